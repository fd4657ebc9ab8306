package skytile.world;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import skytile.world.Network.Reply;

/** A network that hands each call straight to its handler. A node's host name is its id. */
public final class DirectLinks {
  private final Map<String, Function<byte[], CompletableFuture<Reply>>> servers = new HashMap<>();

  public Network of(int node) {
    return new Network() {
      @Override
      public CompletableFuture<Reply> call(String host, int port, Lane lane, byte[] request) {
        return servers.getOrDefault(host, _ -> Futures.unavailable("refused")).apply(request);
      }

      @Override
      public void serve(Function<byte[], CompletableFuture<Reply>> handler) {
        servers.put(String.valueOf(node), handler);
      }
    };
  }
}
