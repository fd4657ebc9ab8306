package skytile.world;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** A network that hands each call straight to its handler. A node's host name is its id. */
public final class DirectLinks {
  private final Map<String, Function<byte[], CompletableFuture<byte[]>>> servers = new HashMap<>();

  public Network of(int node) {
    return new Network() {
      @Override
      public CompletableFuture<byte[]> call(String host, int port, Lane lane, byte[] request) {
        return servers.getOrDefault(host, _ -> Futures.unavailable("refused")).apply(request);
      }

      @Override
      public void serve(Function<byte[], CompletableFuture<byte[]>> handler) {
        servers.put(String.valueOf(node), handler);
      }
    };
  }
}
