package skytile.serve.kafka;

import java.util.List;
import java.util.UUID;

/**
 * The nodes, as consumers are told of them. Every node could serve every partition, so a view only
 * spreads the load: two nodes that disagree cost a retry, and never an alert.
 *
 * @param epoch every partition's leader epoch. It must rise with each change, also across a
 *     restore, since clients ignore a view that is older than one they have had
 * @param brokers in a fixed order. At least one is live
 * @param coordinator the id of the node that has the consumer groups
 */
public record BrokerView(String clusterId, int epoch, List<Broker> brokers, int coordinator) {
  /** One node, at the address that it advertises. */
  public record Broker(int id, String host, int port, boolean isLive) {}

  List<Broker> live() {
    return brokers.stream().filter(Broker::isLive).toList();
  }

  /** A topic's partitions go round the nodes. Only those of a node that is not live move. */
  int leaderOf(UUID topic, int partition) {
    int turn = Math.floorMod(topic.hashCode(), brokers.size()) + partition;
    Broker home = brokers.get(turn % brokers.size());
    if (home.isLive()) {
      return home.id();
    }
    List<Broker> live = live();
    return live.get(turn / brokers.size() % live.size()).id();
  }
}
