package skytile.serve.kafka;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Metrics;
import io.netty.channel.socket.SocketChannel;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.Errors;
import skytile.cluster.Timeouts;
import skytile.limit.Holder;
import skytile.limit.Origin;
import skytile.publish.topic.ServedTopic;
import skytile.publish.topic.ServedTopics;
import skytile.serve.coordinator.ConsumerGroups;
import skytile.serve.http.OtherProtocol;
import skytile.world.Unavailable;

/**
 * What all of a node's Kafka connections share.
 *
 * @param self this node's id in the view
 * @param view gives the newest, without blocking. While it throws {@link Unavailable}, every
 *     request closes its connection, so that clients ask another node
 * @param refreshTopics blocks until the topics are those that were declared before the call
 */
public record KafkaFront(
    int self,
    Supplier<BrokerView> view,
    Departures departures,
    MemberShares shares,
    ServedTopics topics,
    Runnable refreshTopics,
    ConsumerGroups groups,
    KafkaLogins logins,
    SharedRefusals refusals)
    implements OtherProtocol {
  /** It is here so that it is served from the start, before any fetch. */
  static final Counter SENT =
      Counter.builder("skytile.kafka.sent.bytes")
          .description("About what the records take that Kafka's consumers have fetched")
          .register(Metrics.globalRegistry);

  @Override
  public Holder take(SocketChannel channel, Origin origin, Shared shared) {
    return KafkaConnection.open(channel, origin, this, KafkaLimits.within(shared));
  }

  /** Loads the protocol's classes, which takes longer than some clients wait for a first answer. */
  public static void warmUp() {
    KafkaRequest.prepare();
  }

  /** Throws {@link Unavailable} while this node could only mislead a client. */
  public void requireServing() {
    if (!topics.awaitLoaded(Timeouts.LATE)) {
      throw new Unavailable("this node has yet to read the survey's topics");
    }
    var _ = view.get();
  }

  /**
   * Blocks until this node has any of these that exist. A client may have heard of a new topic from
   * another node, and some give up, or skip to the end, if it is called unknown once.
   */
  void catchUpUnlessKnown(Stream<Optional<ServedTopic>> lookedUp) {
    if (lookedUp.anyMatch(Optional::isEmpty)) {
      refreshTopics.run();
    }
  }

  /**
   * The topic, if this node leads that partition of it. Otherwise it throws the {@code
   * ApiException} that sends the client to look again.
   */
  ServedTopic led(String name, int partition) {
    ServedTopic topic = require(name, partition);
    if (view.get().leaderOf(topic, partition) != self) {
      throw Errors.NOT_LEADER_OR_FOLLOWER.exception();
    }
    return topic;
  }

  /** The same, whichever node leads it. */
  ServedTopic require(String name, int partition) {
    return find(name, partition).orElseThrow(Errors.UNKNOWN_TOPIC_OR_PARTITION::exception);
  }

  /** The topic, if it has that partition. */
  Optional<ServedTopic> find(String name, int partition) {
    return topics.find(name).filter(it -> partition >= 0 && partition < it.partitions());
  }

  static UUID idOf(Uuid id) {
    return new UUID(id.getMostSignificantBits(), id.getLeastSignificantBits());
  }

  static Uuid idOf(ServedTopic topic) {
    return new Uuid(topic.id().getMostSignificantBits(), topic.id().getLeastSignificantBits());
  }
}
