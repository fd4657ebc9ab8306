package skytile.cluster.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.world.Futures;
import skytile.world.Network.Reply;

/** The side of a connection that answers requests. */
final class PeerServer extends PeerConnection {
  private static final Logger LOG = LoggerFactory.getLogger(PeerServer.class);

  private final Channel channel;
  private final Addressee self;
  private final Function<byte[], CompletableFuture<Reply>> handler;

  /** The calls in progress. Each future completes if its caller cancels or disconnects. */
  private final Map<Long, CompletableFuture<Void>> open = new HashMap<>();

  private @Nullable String mistake;

  PeerServer(Channel channel, Addressee self, Function<byte[], CompletableFuture<Reply>> handler) {
    super(channel.eventLoop());
    this.channel = channel;
    this.self = self;
    this.handler = handler;
  }

  @Override
  public boolean wants(Frame frame) {
    return frame.kind() != Frame.Kind.HEARTBEAT || frame.messageBytes() > 0;
  }

  @Override
  public void receive(Frame.Kind kind, long call, Reply content) {
    byte[] message = content.bytes();
    if (kind == Frame.Kind.REQUEST && mistake != null) {
      send(Frame.Kind.REFUSAL, call, mistake.getBytes(UTF_8));
    } else if (kind == Frame.Kind.REQUEST) {
      CompletableFuture<Void> left = new CompletableFuture<>();
      open.put(call, left);
      handOn(message, () -> handle(call, message, left));
    } else if (kind == Frame.Kind.HEARTBEAT) {
      channel.config().setOption(ChannelOption.IP_TOS, (int) message[0]);
      Addressee.in(message).filter(meant -> !meant.equals(self)).ifPresent(this::refuseAll);
    } else {
      Optional.ofNullable(open.remove(call)).ifPresent(left -> left.complete(null));
      assembler.drop(call);
      outbox.drop(it -> it == call);
    }
  }

  /** The connection stays, so that this is logged once and not at every call. */
  private void refuseAll(Addressee meant) {
    mistake = "the call is for %s, but this is %s".formatted(meant, self);
    LOG.warn("refusing {}: {}", channel.remoteAddress(), mistake);
  }

  private void handle(long call, byte[] request, CompletableFuture<Void> left) {
    CompletableFuture<Reply> handled = Futures.attempt(() -> handler.apply(request));
    Futures.whenDone(left, () -> handled.cancel(false));
    var _ = handled.whenCompleteAsync((reply, failure) -> answer(call, reply, failure), loop);
  }

  private void answer(long call, Reply reply, @Nullable Throwable failure) {
    if (open.remove(call) == null) {
      Optional.ofNullable(reply).ifPresent(Reply::discard);
      return;
    }
    if (failure != null) {
      LOG.error("a request from another node failed", failure);
      send(Frame.Kind.REFUSAL, call, "it failed to answer; see its log".getBytes(UTF_8));
    } else if (outbox.hasRoomFor(SendQueue.lengthOf(reply))) {
      send(Frame.Kind.REPLY, call, reply);
    } else {
      String reason = "it has no room for a reply of " + SendQueue.lengthOf(reply) + " bytes";
      reply.discard();
      send(Frame.Kind.REFUSAL, call, reason.getBytes(UTF_8));
    }
  }

  @Override
  void ended(String reason) {
    open.values().forEach(left -> left.complete(null));
    open.clear();
    outbox.drop(_ -> true);
    LOG.debug("a connection from another node ended: {}", reason);
  }
}
