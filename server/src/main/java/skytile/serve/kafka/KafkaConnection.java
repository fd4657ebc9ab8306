package skytile.serve.kafka;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.limit.Holder;
import skytile.limit.Limiter;
import skytile.limit.Origin;
import skytile.serve.http.LinkClock;
import skytile.world.BadInput;
import skytile.world.Futures;
import skytile.world.Unavailable;

/**
 * One client's socket. It cuts the input into requests, and has them answered one at a time and in
 * order, each on a virtual thread. The protocol has no answer for a request that cannot be read, so
 * such a one closes the connection. Only the event loop changes its state.
 */
final class KafkaConnection extends SimpleChannelInboundHandler<ByteBuf> implements Holder {
  private static final Logger LOG = LoggerFactory.getLogger(KafkaConnection.class);
  private static final Executor THREADS =
      task -> Thread.ofVirtual().name("kafka-request").start(task);

  private final SocketChannel channel;
  private final KafkaLimits limits;
  private final Origin origin;
  private final LinkClock link;
  private final KafkaSession session;
  private ByteBuf input = Unpooled.buffer(0);
  private Limiter.@Nullable Permit inputPermit;

  /** Ends when the last request's answer has been written, or given up. */
  private CompletableFuture<Void> answered = CompletableFuture.completedFuture(null);

  private volatile boolean hasAsked;
  private volatile boolean isWorking;
  private volatile long waitingSinceNanos = System.nanoTime();

  private KafkaConnection(
      SocketChannel channel, Origin origin, KafkaFront front, KafkaLimits limits) {
    this.channel = channel;
    this.origin = origin;
    this.limits = limits;
    link = new LinkClock(channel);
    session =
        new KafkaSession(
            front,
            limits,
            this,
            link,
            channel.remoteAddress().getAddress(),
            channel.localAddress().getAddress().getHostAddress());
  }

  /**
   * Adds its handlers to the channel, or throws {@link Unavailable} at the limit on connections.
   */
  static Holder open(SocketChannel channel, Origin origin, KafkaFront front, KafkaLimits limits) {
    var connection = new KafkaConnection(channel, origin, front, limits);
    long quietMillis = OpenPartitions.KEPT.toMillis();
    channel
        .pipeline()
        .addLast(new IdleStateHandler(0, 0, quietMillis, TimeUnit.MILLISECONDS), connection);
    return connection;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
    if (channel.isActive()) {
      input.writeBytes(bytes);
      advance();
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof IdleStateEvent) {
      if (waitedNanos() >= limits.idle().toNanos() || (answered.isDone() && !session.rest())) {
        evict();
      }
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    fail(failure);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    input = Unpooled.EMPTY_BUFFER;
    release(inputPermit);

    session.abandon();
    Futures.whenDone(answered, session::close);
  }

  @Override
  public Origin origin() {
    return origin;
  }

  @Override
  public State state() {
    if (waitedNanos() >= limits.stall().toNanos()) {
      return hasAsked ? State.STALLED : State.IDLE;
    }
    return State.ACTIVE;
  }

  @Override
  public long waitedNanos() {
    return isWorking ? 0 : System.nanoTime() - waitingSinceNanos;
  }

  @Override
  public boolean takesTurns() {
    return true;
  }

  @Override
  public void evict() {
    var _ = channel.close();
  }

  /** Starts the next request if it is whole and has its turn. Until then the socket is not read. */
  private void advance() {
    boolean isWhole = hasWholeRequest();
    if (isWhole && answered.isDone()) {
      byte[] request = new byte[input.readInt()];
      input.readBytes(request);
      input = input.copy();
      start(ByteBuffer.wrap(request));
      isWhole = hasWholeRequest();
    }
    release(inputPermit);
    inputPermit = input.isReadable() ? limits.input().take(this, input.capacity()) : null;
    channel.config().setAutoRead(!isWhole);
  }

  private boolean hasWholeRequest() {
    if (input.readableBytes() < Integer.BYTES) {
      return false;
    }
    int size = input.getInt(input.readerIndex());
    if (size < 0 || size > KafkaLimits.MAX_REQUEST_BYTES) {
      throw new BadInput(
          "a request of %s bytes is past the limit of %s"
              .formatted(Integer.toUnsignedString(size), KafkaLimits.MAX_REQUEST_BYTES));
    }
    return input.readableBytes() >= Integer.BYTES + size;
  }

  private void start(ByteBuffer request) {
    hasAsked = true;
    isWorking = true;
    answered =
        CompletableFuture.supplyAsync(() -> session.answer(request), THREADS)
            .thenCompose(this::send);
    Futures.listen(
        answered.thenRunAsync(this::advanceIfOpen, channel.eventLoop()), _ -> {}, this::fail);
  }

  private void advanceIfOpen() {
    if (channel.isActive()) {
      advance();
    }
  }

  /** The answer counts in the limits until the socket has taken all of it. */
  private CompletableFuture<Void> send(KafkaAnswer answer) {
    waitingSinceNanos = System.nanoTime();
    isWorking = false;
    CompletableFuture<Void> sent = new CompletableFuture<>();
    boolean mayBeLarge = answer.reserved() > 0;
    channel
        .writeAndFlush(answer.framed())
        .addListener(
            write -> {
              answer.close();
              waitingSinceNanos = System.nanoTime();
              if (!write.isSuccess()) {
                evict();
              }
              sent.complete(null);
            });
    if (mayBeLarge) {
      link.watch();
    }
    return sent;
  }

  private void fail(Throwable failure) {
    Throwable cause = Futures.cause(failure);
    if (cause instanceof BadInput
        || cause instanceof Unavailable
        || cause instanceof IOException
        || cause instanceof DecoderException
        || !channel.isActive()) {
      LOG.debug("closing the Kafka connection from {}: {}", origin.address(), cause.toString());
    } else {
      LOG.error("a Kafka request from {} has failed", origin.address(), cause);
    }
    evict();
  }

  private static void release(Limiter.@Nullable Permit permit) {
    if (permit != null) {
      permit.close();
    }
  }
}
