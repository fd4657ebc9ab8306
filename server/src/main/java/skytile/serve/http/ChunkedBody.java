package skytile.serve.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.socket.DuplexChannel;
import io.netty.channel.unix.UnixChannel;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import skytile.limit.BytePace;
import skytile.limit.GroupAllowance;
import skytile.limit.MemoryShare;
import skytile.limit.Origin;
import skytile.publish.send.StreamSocket;

/**
 * The body of a streamed response. Any thread may call it, and calls take effect in the order in
 * which they were made. Futures complete on an event loop, so what follows them must be light.
 */
public final class ChunkedBody implements StreamConnection, StreamSocket {
  private static final int LOOKS_A_STALL = 6;
  private static final byte[] CRLF = {'\r', '\n'};

  /** What Netty is given when the kernel is full, so that it tells when there is room again. */
  private static final int PROBE_BYTES = 256;

  /** What is offered must be copied for TLS, and stays so while the reader stalls. */
  private static final int MOST_COPIED_BYTES = 256 << 10;

  /** The size of a copy once stalled readers hold {@link #MOST_STUCK_BYTES} of them together. */
  private static final int LEAST_COPIED_BYTES = 8000;

  private static final long MOST_STUCK_BYTES = MemoryShare.LIVE_ALERTS.bytes() / 16;
  private static final AtomicLong STUCK_BYTES = new AtomicLong();

  private final ChannelHandlerContext socket;
  private final Caller caller;
  private final CompletableFuture<Void> closed = new CompletableFuture<>();
  private final boolean isChunked;
  private final boolean hasTls;
  private volatile Supplier<Optional<BytePace>> pace = Optional::empty;
  private int unsentChunks;
  private boolean isWatching;
  private long acknowledgedBytes;

  /** Of a declared length, which takes the place of the chunks' framing. */
  private long bytesLeft;

  /** Of the chunk that {@link #offer} has begun. */
  private int chunkBytesLeft;

  /** Whether the response's head is known to have left Netty. */
  private boolean isHeadSent;

  private CompletableFuture<?> writable = CompletableFuture.completedFuture(null);

  /** Writes to this context pass below the HTTP encoder, so that a chunk can be many buffers. */
  ChunkedBody(ChannelHandlerContext socket, Caller caller, OptionalLong length) {
    isChunked = length.isEmpty();
    bytesLeft = length.orElse(Long.MAX_VALUE);
    hasTls = socket.pipeline().get(SslHandler.class) != null;
    this.caller = caller;
    this.socket = socket;
    socket.channel().closeFuture().addListener(_ -> closed.complete(null));
  }

  /**
   * Sends the buffers as one chunk, and releases them. Direct ones are not copied, so subscribers
   * can share one through {@code retainedSlice}. Nothing else bounds what is queued: the caller
   * waits for the future before it is more than a few writes ahead.
   *
   * @return true once the socket has taken all of it; false if the connection is closed
   */
  @Override
  public CompletableFuture<Boolean> write(List<ByteBuf> buffers) {
    CompletableFuture<Boolean> sent = new CompletableFuture<>();
    Runnable discard =
        () -> {
          buffers.forEach(ReferenceCountUtil::release);
          sent.complete(false);
        };
    long bytes = buffers.stream().mapToLong(ByteBuf::readableBytes).sum();
    if (bytes == 0) {
      // An empty chunk would be the last one.
      buffers.forEach(ReferenceCountUtil::release);
      return CompletableFuture.completedFuture(!closed.isDone());
    }
    inOrder(
        () -> {
          bytesLeft -= bytes;
          if (bytesLeft < 0) {
            discard.run();
            abort();
            return;
          }
          var _ = socket.write(framing(Long.toHexString(bytes) + "\r\n"), socket.voidPromise());
          for (ByteBuf buffer : buffers) {
            var _ = socket.write(buffer, socket.voidPromise());
          }
          follow(flush("\r\n"), bytes, sent);
        },
        discard);
    return sent;
  }

  @Override
  public int offer(List<ByteBuffer> bytes) {
    boolean isDirect = isHeadSent && socket.channel() instanceof UnixChannel && !hasTls;
    int mostCopied = STUCK_BYTES.get() < MOST_STUCK_BYTES ? MOST_COPIED_BYTES : LEAST_COPIED_BYTES;
    int offered = 0;
    for (ByteBuffer some : bytes) {
      offered += some.remaining();
    }
    offered = isDirect ? offered : Math.min(offered, mostCopied);
    offered = Math.min(offered, pace.get().map(BytePace::stepBytes).orElse(offered));
    GatheredWrite write = new GatheredWrite();
    if (chunkBytesLeft == 0) {
      chunkBytesLeft = offered;
      write.add(ByteBuffer.wrap((Integer.toHexString(offered) + "\r\n").getBytes(US_ASCII)));
    }
    int start = write.length();
    int end = start + Math.min(offered, chunkBytesLeft);
    for (ByteBuffer some : bytes) {
      write.add(some.limit(some.position() + Math.min(some.remaining(), end - write.length())));
    }
    if (end - start == chunkBytesLeft) {
      write.add(ByteBuffer.wrap(CRLF));
    }
    int sent = isDirect ? writeDirectly(write) : 0;
    if (sent < write.length()) {
      // The copy never ends inside the chunk's framing.
      int to = isDirect && sent + PROBE_BYTES < end ? sent + PROBE_BYTES : write.length();
      writeCopy(write.copy(sent, to, socket.alloc()));
      sent = to;
    }
    int taken = Math.min(sent, end) - start;
    chunkBytesLeft -= taken;
    caller.sent(taken);
    long waitNanos = pace.get().map(it -> it.charge(taken)).orElse(0L);
    if (waitNanos > 0) {
      var rested =
          new CompletableFuture<Boolean>().completeOnTimeout(true, waitNanos, TimeUnit.NANOSECONDS);
      writable = CompletableFuture.allOf(writable, rested);
    }
    return taken;
  }

  /** Holds what is {@link #offer offered} to a group's rate. Call it before the first. */
  public void paceBy(GroupAllowance group) {
    pace = group::pace;
  }

  /** After a failure, the copy that follows fails too, and Netty closes the connection. */
  private int writeDirectly(GatheredWrite write) {
    try {
      return write.writeTo((UnixChannel) socket.channel());
    } catch (IOException reset) {
      return 0;
    }
  }

  private void writeCopy(ByteBuf copy) {
    int bytes = copy.readableBytes();
    CompletableFuture<Boolean> sent = new CompletableFuture<>();
    STUCK_BYTES.addAndGet(bytes);
    writable =
        sent.thenAccept(
            isSent -> {
              STUCK_BYTES.addAndGet(-bytes);
              isHeadSent = true;
              if (!isSent) {
                abort();
              }
            });
    follow(socket.writeAndFlush(copy), 0, sent);
  }

  @Override
  public CompletableFuture<?> writable() {
    return writable;
  }

  @Override
  public void execute(Runnable task) {
    inOrder(task, () -> {});
  }

  @Override
  public Origin origin() {
    return caller.origin();
  }

  @Override
  public void schedule(Duration delay, Runnable task) {
    try {
      // From another thread, this wakes the loop only if nothing else is due sooner.
      var _ = socket.executor().schedule(task, delay.toNanos(), TimeUnit.NANOSECONDS);
    } catch (RejectedExecutionException _) {
      // The server has stopped.
    }
  }

  private void follow(ChannelFuture written, long bytes, CompletableFuture<Boolean> sent) {
    if (unsentChunks++ == 0) {
      caller.isAwaited(true);
    }
    written.addListener(
        write -> {
          caller.hasRead();
          caller.isAwaited(--unsentChunks > 0);
          caller.sent(write.isSuccess() ? bytes : 0);
          sent.complete(write.isSuccess());
        });
    watchReader();
  }

  /**
   * The kernel takes more of a write only once a good part of its megabytes has gone, so a reader
   * that is steady but slow shows only in what it acknowledges.
   */
  private void watchReader() {
    if (unsentChunks > 0 && !isWatching) {
      isWatching = true;
      var _ =
          socket
              .executor()
              .schedule(
                  this::lookAtReader,
                  caller.stall().toNanos() / LOOKS_A_STALL,
                  TimeUnit.NANOSECONDS);
    }
  }

  private void lookAtReader() {
    isWatching = false;
    if (unsentChunks > 0 && socket.channel().isActive()) {
      long acknowledged = Sockets.acknowledgedBytes(socket.channel());
      if (acknowledged > acknowledgedBytes) {
        acknowledgedBytes = acknowledged;
        caller.hasRead();
      }
      watchReader();
    }
  }

  /** Ends cleanly, after all that was written. */
  @Override
  public void end() {
    inOrder(() -> flush("0\r\n\r\n").addListener(_ -> leaveToReader()), () -> {});
  }

  /**
   * The kernel resets a closed socket whose reader stalls for a minute or two, with the end unsent.
   * So only its output is shut, and the reader closes it.
   */
  private void leaveToReader() {
    closed.complete(null);
    SslHandler tls = socket.pipeline().get(SslHandler.class);
    (tls == null ? socket.newSucceededFuture() : tls.closeOutbound())
        .addListener(
            _ ->
                ((DuplexChannel) socket.channel())
                    .shutdownOutput()
                    .addListener(ChannelFutureListener.CLOSE_ON_FAILURE));
  }

  @Override
  public long fullWindowNanos() {
    return Sockets.fullWindowNanos(socket.channel());
  }

  /** Closes without the last chunk, so that the client sees a cut. Queued writes are dropped. */
  @Override
  public void abort() {
    caller.evict();
  }

  /** Completes when the socket has taken the end, or the connection has closed for any reason. */
  @Override
  public CompletableFuture<Void> closed() {
    return closed;
  }

  private ChannelFuture flush(String text) {
    return socket.writeAndFlush(framing(text));
  }

  private ByteBuf framing(String text) {
    return ByteBufUtil.writeAscii(socket.alloc(), isChunked ? text : "");
  }

  private void inOrder(Runnable ifOpen, Runnable ifClosed) {
    try {
      socket
          .executor()
          .execute(
              () -> (socket.channel().isActive() && !closed.isDone() ? ifOpen : ifClosed).run());
    } catch (RejectedExecutionException serverStopped) {
      ifClosed.run();
    }
  }
}
