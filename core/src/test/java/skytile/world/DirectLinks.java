package skytile.world;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import skytile.world.Network.Reply;

/** A network that hands each call straight to its handler. A node's host name is its id. */
public final class DirectLinks {
  private final Map<String, Function<byte[], CompletableFuture<Reply>>> servers = new HashMap<>();

  private final Map<Integer, Double> widths = new HashMap<>();

  /** Only what the network says of the node changes. */
  public void narrow(int node, double width) {
    widths.put(node, width);
  }

  public Network of(int node) {
    return new Network() {
      @Override
      public CompletableFuture<Reply> call(String host, int port, Lane lane, byte[] request) {
        return servers.getOrDefault(host, _ -> Futures.unavailable("refused")).apply(request);
      }

      @Override
      public double width(int other) {
        return widths.getOrDefault(other, 1.0);
      }

      @Override
      public void serve(Function<byte[], CompletableFuture<Reply>> handler) {
        servers.put(String.valueOf(node), handler);
      }
    };
  }
}
