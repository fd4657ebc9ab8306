package skytile.serve.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import skytile.world.Niceness;

/**
 * A server's event loops, by class of work. A loop takes its sockets in turn, and with hundreds of
 * busy ones a turn lasts a second. So a connection moves to the loops of its class as soon as that
 * is known.
 */
final class EventLoops implements AutoCloseable {
  /** Uploads are few, and their handlers do the work. */
  private static final int TOKEN_LOOPS = 2;

  /** Where every connection begins, and whole answers are written. */
  final EventLoopGroup requests = group("http-loop", cores());

  final EventLoopGroup withToken = group("http-token-loop", TOKEN_LOOPS);

  /** For live streams and the feed's files. */
  final EventLoopGroup live = group("http-live", cores());

  /** For replays, also once they have caught up, and long answers. */
  final EventLoopGroup queries = group("http-query", cores());

  EventLoops() {
    queries.forEach(loop -> loop.execute(Niceness.QUERIES::applyToThisThread));
  }

  /**
   * Moves a connection on which nothing is being written. Nothing else may use it meanwhile, except
   * to close it.
   *
   * @return completes with false if it has closed
   */
  static CompletableFuture<Boolean> move(Channel channel, EventLoopGroup to) {
    if (to.equals(channel.eventLoop().parent())) {
      return CompletableFuture.completedFuture(true);
    }
    CompletableFuture<Boolean> moved = new CompletableFuture<>();
    ChannelFutureListener onClose = _ -> moved.complete(false);
    channel.closeFuture().addListener(onClose);
    var _ = moved.thenRun(() -> channel.closeFuture().removeListener(onClose));
    channel
        .deregister()
        .addListener(
            _ -> to.register(channel).addListener(done -> moved.complete(done.isSuccess())));
    return moved;
  }

  /** Closes every connection. */
  @Override
  public void close() {
    List.of(requests, withToken, live, queries).stream()
        .map(group -> group.shutdownGracefully(0, 2, TimeUnit.SECONDS))
        .toList()
        .forEach(stopped -> stopped.awaitUninterruptibly());
  }

  private static int cores() {
    return Runtime.getRuntime().availableProcessors();
  }

  private static EventLoopGroup group(String name, int size) {
    return new MultiThreadIoEventLoopGroup(
        size, new DefaultThreadFactory(name), Sockets.handlers());
  }
}
