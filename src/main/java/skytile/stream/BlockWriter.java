package skytile.stream;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import skytile.world.Futures;
import skytile.world.Unavailable;

/**
 * Writes a subscription to a connection. A block ends with the alert that fills it, or with its
 * exposure, so the bytes depend on the alerts and the format alone.
 */
public final class BlockWriter implements Subscriber {
  static final int BLOCK_BYTES = 128 << 10;

  /** Kept free at the front of a block, for its count and length. */
  private static final int OPENING_BYTES = 10;

  private static final byte[] CLOSING = AvroContainer.closing();

  private final Subscription subscription;
  private final Format format;
  private final Outlet outlet;
  private final Outbox outbox;
  private final boolean isSentAsItIs;
  private @Nullable ByteBuf block;
  private int count;
  private int length;
  private long completeThrough;

  private BlockWriter(Subscription subscription, Format format, Outlet outlet) {
    this.subscription = subscription;
    this.format = format;
    this.outlet = outlet;
    outbox = new Outbox(outlet, subscription.spare());
    isSentAsItIs = format instanceof AvroContainer avro && avro.isUncompressed();
    completeThrough = subscription.start().from() - 1;
  }

  /** Streams until the subscription ends or fails, or the connection closes. */
  public static void connect(Subscription subscription, Format format, Outlet outlet) {
    BlockWriter writer = new BlockWriter(subscription, format, outlet);
    Futures.whenDone(
        outlet.closed(),
        () -> {
          subscription.close();
          outlet.executor().execute(writer::discard);
        });
    byte[] header = format.header(subscription.start().recipe());
    outlet
        .executor()
        .execute(
            () -> {
              writer.outbox.add(Unpooled.wrappedBuffer(header));
              writer.heartbeat();
              subscription.deliverTo(writer, outlet.executor());
            });
  }

  @Override
  public CompletableFuture<?> room() {
    return outbox.room();
  }

  @Override
  public int take(Window window, int from, int to) {
    if (window.recipe() != subscription.start().recipe()) {
      throw new Unavailable("the alert schema changes here");
    }
    int tag = format.tagsAlerts() ? 1 : 0;
    int end = from;
    int added;
    do {
      end++;
      added = window.length(from, end) + tag * (end - from);
    } while (end < to && length + added < BLOCK_BYTES);
    ByteBuffer out = extend(added);
    if (tag == 0) {
      window.copy(from, end, out);
    } else {
      for (int row = from; row < end; row++) {
        window.copy(row, row + 1, out.put((byte) 0));
      }
    }
    count += end - from;
    length += added;
    if (length >= BLOCK_BYTES) {
      flush();
    }
    return end;
  }

  @Override
  public void completed(long exposureId) {
    flush();
    completeThrough = exposureId;
    sendProgress();
  }

  @Override
  public void heartbeat() {
    if (room().isDone()) {
      sendProgress();
    }
  }

  @Override
  public void ended() {
    outbox.end();
  }

  @Override
  public void failed(Throwable why) {
    outlet.abort();
  }

  private void sendProgress() {
    if (format.hasProgress()) {
      outbox.add(Unpooled.wrappedBuffer(format.progress(completeThrough)));
    }
  }

  private ByteBuffer extend(int bytes) {
    int front = isSentAsItIs ? OPENING_BYTES : 0;
    if (block == null) {
      int capacity = front + bytes + CLOSING.length;
      block = isSentAsItIs ? outlet.allocator().ioBuffer(capacity) : Unpooled.buffer(capacity);
    }
    block.writerIndex(front + length).ensureWritable(bytes + CLOSING.length);
    return block.writerIndex(front + length + bytes).internalNioBuffer(front + length, bytes);
  }

  private void flush() {
    ByteBuf full = block;
    if (full == null) {
      return;
    }
    int alerts = count;
    int bytes = length;
    block = null;
    count = 0;
    length = 0;
    if (isSentAsItIs) {
      byte[] opening = AvroContainer.opening(alerts, bytes);
      int start = OPENING_BYTES - opening.length;
      outbox.add(full.setBytes(start, opening).readerIndex(start).writeBytes(CLOSING));
    } else {
      byte[] raw = full.array();
      outbox.add(
          subscription.render(bytes, () -> format.block(alerts, raw, bytes)),
          (long) format.growth() * bytes);
    }
  }

  private void discard() {
    if (block != null) {
      block.release();
      block = null;
    }
  }
}
