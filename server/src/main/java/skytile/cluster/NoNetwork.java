package skytile.cluster;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import skytile.world.Futures;
import skytile.world.Network;

/** The network of a node that has no peers, such as a mirror or a warm-up. */
public final class NoNetwork implements Network {
  @Override
  public CompletableFuture<Reply> call(String host, int port, Lane lane, byte[] request) {
    return Futures.unavailable("this node has no peers");
  }

  @Override
  public void serve(Function<byte[], CompletableFuture<Reply>> handler) {}
}
