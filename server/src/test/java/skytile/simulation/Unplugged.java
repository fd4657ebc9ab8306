package skytile.simulation;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import skytile.world.Network;

/** The network of a handler that is only called from its own node. */
final class Unplugged implements Network {
  @Override
  public CompletableFuture<Reply> call(String host, int port, Lane lane, byte[] request) {
    throw new AssertionError("one machine calls no other");
  }

  @Override
  public void serve(Function<byte[], CompletableFuture<Reply>> handler) {}
}
