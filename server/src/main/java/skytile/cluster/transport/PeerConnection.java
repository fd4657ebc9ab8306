package skytile.cluster.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.handler.timeout.IdleState;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import skytile.cluster.Timeouts;
import skytile.world.Network.Reply;

/**
 * What both ends of a connection do: send when the socket has room, receive, and notice silence.
 * All of its state belongs to one event loop.
 */
abstract class PeerConnection extends SimpleChannelInboundHandler<ByteBuf>
    implements MessageAssembler.Receiver {
  static final byte[] NOTHING = {};

  private static final int HEARTBEAT_MILLIS = (int) Timeouts.LATE.toMillis();

  /** TCP alone would wait many minutes for a peer that lost power or was cut off. */
  private static final int MAX_SILENCE_MILLIS = (int) Timeouts.ANSWER.toMillis();

  /** After this many bytes the event loop gets to read, and to serve its other connections. */
  private static final int MAX_BYTES_A_TURN = 256 << 10;

  /** Not virtual threads, whose carriers are busy with public requests and never interrupt one. */
  private static final Executor DECODERS =
      Executors.newCachedThreadPool(
          Thread.ofPlatform().name("bulk-message-", 0).daemon().factory());

  final EventLoop loop;
  final SendQueue outbox = new SendQueue();
  final MessageAssembler assembler = new MessageAssembler(this);
  private @Nullable Channel secured;
  private IntConsumer onSent = _ -> {};
  private boolean sendIsDue;
  private @Nullable String endReason;

  PeerConnection(EventLoop loop) {
    this.loop = loop;
  }

  /** The connection is gone for good. */
  abstract void ended(String reason);

  final void attachTo(Channel channel, SslContext tls, IntConsumer onSent) {
    this.onSent = onSent;
    SslHandler cipher = tls.newHandler(channel.alloc());
    cipher.setCloseNotifyFlushTimeoutMillis(1); // a dead peer must not hold up the closing
    channel
        .pipeline()
        .addLast(
            new IdleStateHandler(MAX_SILENCE_MILLIS, HEARTBEAT_MILLIS, 0, TimeUnit.MILLISECONDS),
            cipher,
            this);
    DelayedWrites.addIfAskedFor(channel);
  }

  final void send(Frame.Kind kind, long call, byte[] message) {
    send(kind, call, new Reply(message));
  }

  final void send(Frame.Kind kind, long call, Reply message) {
    outbox.add(kind, call, message);
    sendSoon();
  }

  /**
   * Runs a message's handler: off the event loop if the message is large, since decoding it takes
   * long.
   */
  static void handOn(byte[] message, Runnable task) {
    if (message.length <= Frame.MAX_PIECE_BYTES) {
      task.run();
    } else {
      DECODERS.execute(task);
    }
  }

  private void sendSoon() {
    if (!sendIsDue && !outbox.isEmpty() && secured != null && secured.isWritable()) {
      Channel channel = secured;
      sendIsDue = true;
      // A scheduled task lets the loop poll its sockets first; a plain one would run at once.
      var _ = loop.schedule(() -> sendSome(channel), 0, TimeUnit.NANOSECONDS);
    }
  }

  private void sendSome(Channel channel) {
    int bytes = 0;
    while (bytes < MAX_BYTES_A_TURN && !outbox.isEmpty()) {
      ByteBuf frame = outbox.nextFrame(channel.alloc());
      bytes += frame.readableBytes();
      var _ = channel.write(frame, channel.voidPromise());
    }
    channel.flush();
    onSent.accept(bytes);
    sendIsDue = false;
    sendSoon();
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
    assembler.read(bytes);
  }

  @Override
  public final void channelWritabilityChanged(ChannelHandlerContext context) {
    sendSoon();
  }

  @Override
  public final void userEventTriggered(ChannelHandlerContext context, Object event) {
    switch (event) {
      case SslHandshakeCompletionEvent handshake when handshake.isSuccess() -> {
        secured = context.channel();
        sendSoon();
      }
      case SslHandshakeCompletionEvent handshake -> end(context, "TLS: " + handshake.cause());
      case IdleStateEvent idle when idle.state() == IdleState.READER_IDLE ->
          end(context, "silent for " + MAX_SILENCE_MILLIS + " ms");
      case IdleStateEvent _ when outbox.isEmpty() -> send(Frame.Kind.HEARTBEAT, 0, NOTHING);
      default -> {}
    }
  }

  @Override
  public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    end(context, cause.toString());
  }

  @Override
  public final void channelInactive(ChannelHandlerContext context) {
    secured = null;
    ended(Objects.requireNonNullElse(endReason, "the connection was closed"));
  }

  private void end(ChannelHandlerContext context, String reason) {
    endReason = Objects.requireNonNullElse(endReason, reason); // the first cause is the true one
    var _ = context.close();
  }
}
