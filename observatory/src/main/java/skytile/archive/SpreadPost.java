package skytile.archive;

import java.net.URI;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import skytile.client.Client;
import skytile.client.Endpoints;

/**
 * An {@link AdminPost} that first asks the node with the fewest requests under way, so that a slow
 * or distant one gets few. Any thread may use it.
 */
public final class SpreadPost implements Function<String, byte[]>, AutoCloseable {
  private record Way(Client client, AtomicInteger requests) {}

  private final List<Way> ways = new ArrayList<>();

  public SpreadPost(Endpoints cluster) {
    List<URI> nodes = new ArrayList<>(cluster.nodes());
    while (ways.size() < nodes.size()) {
      Client client = new Client(new Endpoints(nodes, cluster.token(), cluster.ca()));
      ways.add(new Way(client, new AtomicInteger()));
      Collections.rotate(nodes, -1);
    }
  }

  public int nodes() {
    return ways.size();
  }

  @Override
  public byte[] apply(String target) {
    Way way = Collections.min(ways, Comparator.comparingInt(it -> it.requests.get()));
    way.requests.incrementAndGet();
    try {
      return new AdminPost(way.client).apply(target);
    } finally {
      way.requests.decrementAndGet();
    }
  }

  @Override
  public void close() {
    ways.forEach(way -> way.client.close());
  }
}
