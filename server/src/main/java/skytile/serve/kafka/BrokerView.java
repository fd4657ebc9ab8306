package skytile.serve.kafka;

import java.util.List;
import skytile.publish.topic.ServedTopic;
import skytile.wire.Tag;

/**
 * The nodes, as consumers are told of them. Every node could serve every partition, and no offset
 * is ever given to another record. So a view only spreads the load, and needs no leader epoch: two
 * nodes that disagree cost a retry, and never an alert.
 *
 * @param brokers in a fixed order. At least one is live
 * @param coordinator the id of the node that has the consumer groups
 * @param alternates whether partitions lie as {@link Spread} has them, which release 5.0 does not
 *     know
 */
public record BrokerView(
    String clusterId, List<Broker> brokers, int coordinator, boolean alternates) {
  /** Stands for the address at which each client has reached this node. */
  public static final String AS_REACHED = "";

  /**
   * One node, at the address that it advertises.
   *
   * @param trouble why some of its consumers get no new alerts, or empty
   */
  @Tag("KafkaBroker")
  public record Broker(int id, String host, int port, boolean isLive, String trouble) {
    public Broker(int id, String host, int port, boolean isLive) {
      this(id, host, port, isLive, "");
    }

    public Broker reporting(boolean live, String why) {
      return new Broker(id, host, port, live, why);
    }

    Broker asLive(boolean live) {
      return reporting(live, trouble);
    }
  }

  public BrokerView(String clusterId, List<Broker> brokers, int coordinator) {
    this(clusterId, brokers, coordinator, true);
  }

  BrokerView reachedAt(String host) {
    List<Broker> named =
        brokers.stream()
            .map(
                it -> it.host.equals(AS_REACHED) ? new Broker(it.id, host, it.port, it.isLive) : it)
            .toList();
    return new BrokerView(clusterId, named, coordinator, alternates);
  }

  public List<Broker> live() {
    return brokers.stream().filter(Broker::isLive).toList();
  }

  /**
   * The node that leads the partition while it is live. The topic's id turns its {@link Spread}.
   */
  Broker homeOf(ServedTopic topic, int partition) {
    int nodes = brokers.size();
    if (alternates) {
      int place = Spread.placeOf(partition, topic.partitions(), nodes);
      return brokers.get((turnOf(topic) + place) % nodes);
    }
    return brokers.get(
        topic.partitions() >= nodes
            ? (2 * partition + 1) * nodes / (2 * topic.partitions())
            : (turnOf(topic) + partition) % nodes);
  }

  /** Only the partitions of a node that is not live move. */
  int leaderOf(ServedTopic topic, int partition) {
    Broker home = homeOf(topic, partition);
    if (home.isLive()) {
      return home.id();
    }
    List<Broker> live = live();
    return live.get((turnOf(topic) + partition) % live.size()).id();
  }

  private static int turnOf(ServedTopic topic) {
    return Math.floorMod(topic.id().hashCode(), Short.MAX_VALUE);
  }
}
