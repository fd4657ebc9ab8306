package skytile.serve.http;

import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import skytile.world.Niceness;

/**
 * A server's event loops, by class of work. A loop takes its sockets in turn, and with hundreds of
 * busy streams one turn lasts a second. So every connection begins on loops that carry no stream,
 * where uploads stay, and a streamed answer moves to the loops of its class for good.
 */
final class EventLoops implements AutoCloseable {
  final EventLoopGroup requests = group("http-loop");
  private final EventLoopGroup live = group("http-live");
  private final EventLoopGroup others = group("http-replay");

  EventLoops() {
    // A replay that has caught up stays on these, so they give way no more than delivery does.
    others.forEach(loop -> loop.execute(Niceness.DELIVERY::applyToThisThread));
  }

  /**
   * Moves a connection on which nothing is being written. Nothing else may use it meanwhile, except
   * to close it.
   *
   * @return completes with false if it has closed
   */
  CompletableFuture<Boolean> move(Channel channel, boolean isLive) {
    CompletableFuture<Boolean> moved = new CompletableFuture<>();
    channel.closeFuture().addListener(_ -> moved.complete(false));
    channel
        .deregister()
        .addListener(
            _ ->
                (isLive ? live : others)
                    .register(channel)
                    .addListener(done -> moved.complete(done.isSuccess())));
    return moved;
  }

  /** Closes every connection. */
  @Override
  public void close() {
    List.of(requests, live, others).stream()
        .map(group -> group.shutdownGracefully(0, 2, TimeUnit.SECONDS))
        .toList()
        .forEach(stopped -> stopped.awaitUninterruptibly());
  }

  private static EventLoopGroup group(String name) {
    return new MultiThreadIoEventLoopGroup(
        Runtime.getRuntime().availableProcessors(),
        new DefaultThreadFactory(name),
        Sockets.handlers());
  }
}
