package skytile.serve.kafka;

import java.util.List;
import java.util.UUID;
import skytile.wire.Tag;

/**
 * The nodes, as consumers are told of them. Every node could serve every partition, and no offset
 * is ever given to another record. So a view only spreads the load, and needs no leader epoch: two
 * nodes that disagree cost a retry, and never an alert.
 *
 * @param brokers in a fixed order. At least one is live
 * @param coordinator the id of the node that has the consumer groups
 */
public record BrokerView(String clusterId, List<Broker> brokers, int coordinator) {
  /** One node, at the address that it advertises. */
  @Tag("KafkaBroker")
  public record Broker(int id, String host, int port, boolean isLive) {
    Broker asLive(boolean live) {
      return new Broker(id, host, port, live);
    }
  }

  public List<Broker> live() {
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
