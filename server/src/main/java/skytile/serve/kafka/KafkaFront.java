package skytile.serve.kafka;

import java.util.Optional;
import java.util.UUID;
import java.util.function.Supplier;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.RecordBatch;
import skytile.publish.topic.CountedTopic;
import skytile.publish.topic.ServedTopics;
import skytile.publish.topic.TopicDefinition;
import skytile.serve.coordinator.ConsumerGroups;

/**
 * What all of a node's Kafka connections share.
 *
 * @param self this node's id in the view
 * @param view gives the newest, without blocking
 */
public record KafkaFront(
    int self,
    Supplier<BrokerView> view,
    ServedTopics topics,
    ConsumerGroups groups,
    KafkaLogins logins,
    KafkaLimits limits) {
  /**
   * The topic, if this node leads that partition of it. Otherwise it throws the {@code
   * ApiException} that sends the client to look again.
   *
   * @param epoch the leader epoch as the client knows it
   */
  CountedTopic led(String name, int partition, int epoch) {
    CountedTopic topic =
        find(name, partition).orElseThrow(Errors.UNKNOWN_TOPIC_OR_PARTITION::exception);
    BrokerView now = view.get();
    if (epoch != RecordBatch.NO_PARTITION_LEADER_EPOCH && epoch != now.epoch()) {
      throw (epoch < now.epoch() ? Errors.FENCED_LEADER_EPOCH : Errors.UNKNOWN_LEADER_EPOCH)
          .exception();
    }
    if (now.leaderOf(topic.id(), partition) != self) {
      throw Errors.NOT_LEADER_OR_FOLLOWER.exception();
    }
    return topic;
  }

  /** The topic, if it has that partition. */
  Optional<CountedTopic> find(String name, int partition) {
    return topics
        .find(name)
        .filter(it -> partition >= 0 && partition < it.definition().partitions());
  }

  static UUID idOf(Uuid id) {
    return new UUID(id.getMostSignificantBits(), id.getLeastSignificantBits());
  }

  static Uuid idOf(TopicDefinition topic) {
    return new Uuid(topic.id().getMostSignificantBits(), topic.id().getLeastSignificantBits());
  }
}
