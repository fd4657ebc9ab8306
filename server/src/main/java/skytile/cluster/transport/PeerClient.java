package skytile.cluster.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;
import org.jspecify.annotations.Nullable;
import skytile.world.Network.Reply;
import skytile.world.Unavailable;

/** The side of a connection that sends requests. Calls queue here while it is still being made. */
final class PeerClient extends PeerConnection {
  static final int MAX_OPEN_CALLS = 16_384;

  private final String peer;
  private final Consumer<PeerClient> onEnd;
  private final Map<Long, CompletableFuture<Reply>> open = new HashMap<>();
  private final TrickleGauge gauge;
  private long lastCall;
  private @Nullable Unavailable failure;

  PeerClient(
      EventLoop loop,
      String peer,
      byte[] greeting,
      DoubleConsumer onTrickle,
      Consumer<PeerClient> onEnd) {
    super(loop);
    gauge = new TrickleGauge(System.nanoTime(), onTrickle);
    this.peer = peer;
    this.onEnd = onEnd;
    outbox.add(Frame.Kind.HEARTBEAT, 0, greeting);
  }

  /** Any thread may call. */
  CompletableFuture<Reply> call(byte[] request) {
    CompletableFuture<Reply> reply = new CompletableFuture<>();
    loop.execute(() -> begin(request, reply));
    return reply;
  }

  private void begin(byte[] request, CompletableFuture<Reply> reply) {
    if (failure != null) {
      reply.completeExceptionally(failure);
    } else if (open.size() >= MAX_OPEN_CALLS || !outbox.hasRoomFor(request.length)) {
      reply.completeExceptionally(unavailable("no room for " + request.length + " more bytes"));
    } else if (!reply.isDone()) {
      long call = ++lastCall;
      open.put(call, reply);
      send(Frame.Kind.REQUEST, call, request);
      var _ =
          reply.exceptionally(
              _ -> {
                loop.execute(() -> cancel(call));
                return new Reply(NOTHING);
              });
    }
  }

  private void cancel(long call) {
    if (open.remove(call) != null) {
      outbox.drop(it -> it == call);
      assembler.drop(call);
      send(Frame.Kind.CANCEL, call, NOTHING);
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
    gauge.read(System.nanoTime(), bytes.readableBytes(), assembler.isMidMessage());
    super.channelRead0(context, bytes);
  }

  @Override
  public boolean wants(Frame frame) {
    return open.containsKey(frame.call());
  }

  @Override
  public void receive(Frame.Kind kind, long call, Reply message) {
    CompletableFuture<Reply> reply = open.remove(call);
    if (reply != null && kind == Frame.Kind.REPLY) {
      handOn(
          message.bytes(),
          () -> {
            if (!reply.complete(message)) {
              message.discard();
            }
          });
    } else if (reply != null) {
      reply.completeExceptionally(unavailable(new String(message.bytes(), UTF_8)));
    }
  }

  @Override
  void ended(String reason) {
    Unavailable lost = unavailable(reason);
    failure = lost;
    onEnd.accept(this); // first, so that a caller who tries again at once gets a new connection
    List<CompletableFuture<Reply>> replies = List.copyOf(open.values());
    open.keySet().forEach(assembler::drop);
    open.clear();
    replies.forEach(reply -> reply.completeExceptionally(lost));
  }

  private Unavailable unavailable(String reason) {
    return new Unavailable("cannot call " + peer + ": " + reason);
  }
}
