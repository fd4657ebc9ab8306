package skytile.serve.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import skytile.world.BulkInput;
import skytile.world.Unavailable;

/**
 * A body on its way from the event loop to the one thread that reads it. The socket is not read
 * while this is full, so a body that nobody asks for costs little memory.
 */
final class RequestBody extends BulkInput {
  private static final int NARROW_BYTES = 16 << 10;
  private static final int WIDE_BYTES = 1 << 20;
  private static final long MIN_BYTES_A_SECOND = 64 << 10;

  private final Caller caller;
  private final Duration silence;
  private final Runnable wantsMore;

  /** A copy on the heap, so that tiny chunks cannot pin the large buffers that they came in. */
  private final ByteBuf unread = Unpooled.buffer(0);

  private int windowBytes = NARROW_BYTES;
  private long readBytes;
  private long waitedNanos;
  private boolean wanted;
  private boolean ended;
  private @Nullable RuntimeException failure;

  /**
   * Makes an empty body.
   *
   * @param wantsMore is called at the first read, and whenever a read makes room
   */
  RequestBody(Caller caller, Duration silence, Runnable wantsMore) {
    this.caller = caller;
    this.silence = silence;
    this.wantsMore = wantsMore;
  }

  Caller caller() {
    return caller;
  }

  /** Takes over the buffer. */
  synchronized void add(ByteBuf buffer, boolean last) {
    if (failure == null) {
      unread.discardSomeReadBytes().writeBytes(buffer);
    }
    buffer.release();
    ended = last;
    notifyAll();
  }

  /** Drops what is here and what is still to come, and fails any read. */
  void discard(String reason) {
    fail(new HttpError(400, reason));
  }

  synchronized void fail(RuntimeException why) {
    failure = why;
    unread.clear().capacity(0);
    notifyAll();
  }

  synchronized boolean isFull() {
    return unread.readableBytes() >= windowBytes;
  }

  /** Reads further ahead, once a budget of memory has admitted the body. */
  synchronized void widen() {
    windowBytes = WIDE_BYTES;
    wantsMore.run();
  }

  @Override
  public synchronized int read(byte[] out, int offset, int length) {
    if (!wanted) {
      wanted = true;
      wantsMore.run();
    }
    if (!awaitBytes()) {
      return -1;
    }
    boolean wasFull = isFull();
    int count = Math.min(length, unread.readableBytes());
    unread.readBytes(out, offset, count);
    readBytes += count;
    if (wasFull && !isFull()) {
      wantsMore.run();
    }
    return count;
  }

  /** Waits to know, because a gzip reader takes 0 to mean that no further member follows. */
  @Override
  public synchronized int available() {
    return awaitBytes() ? unread.readableBytes() : 0;
  }

  private boolean awaitBytes() {
    long earnedNanos = TimeUnit.SECONDS.toNanos(readBytes / MIN_BYTES_A_SECOND);
    long allowedNanos = silence.toNanos() + Math.min(0, earnedNanos - waitedNanos);
    while (!unread.isReadable() && !ended && failure == null) {
      if (allowedNanos <= 0) {
        throw new HttpError(
            408,
            "the body paused for %s s, or came slower than %s KiB a second"
                .formatted(silence.toSeconds(), MIN_BYTES_A_SECOND >> 10));
      }
      long start = System.nanoTime();
      caller.isAwaited(true);
      try {
        TimeUnit.NANOSECONDS.timedWait(this, allowedNanos);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new Unavailable("the node is stopping");
      } finally {
        caller.isAwaited(false);
      }
      long waited = System.nanoTime() - start;
      waitedNanos += waited;
      allowedNanos -= waited;
    }
    if (failure != null) {
      throw failure;
    }
    return unread.isReadable();
  }
}
