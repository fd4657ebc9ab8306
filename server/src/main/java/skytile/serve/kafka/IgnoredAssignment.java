package skytile.serve.kafka;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingInt;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.types.SchemaException;

/**
 * Wakes a member that has been given more partitions, and goes on as if it had not. One connection
 * owns it.
 *
 * <p>kafka-python 2.3 does that for good, if it has joined again for a new topic and its poll ends
 * while the assignment is on its way. It takes that up once a heartbeat says that the group is
 * rebalancing. It shows by not asking for its offsets, which in other clients may only mean that
 * they seek by themselves. Those all ask each connection for its versions, and are left alone.
 */
final class IgnoredAssignment {
  /** The first may come right after the assignment. */
  private static final int HEARTBEATS = 2;

  private final KafkaFront front;
  private boolean hasAskedForVersions;
  private Map<String, Integer> partitionsByTopic = Map.of();

  /** Until it is woken, or 0 if it has no need to be. */
  private int heartbeatsLeft;

  IgnoredAssignment(KafkaFront front) {
    this.front = front;
  }

  /** Sees every answer before the client does. */
  ApiMessage amend(ApiMessage answer) {
    switch (answer) {
      case ApiVersionsResponseData _ -> hasAskedForVersions = true;
      case SyncGroupResponseData it when !hasAskedForVersions && it.errorCode() == 0 ->
          note(countsOf(it.assignment()));
      case OffsetFetchResponseData _ -> heartbeatsLeft = 0;
      case HeartbeatResponseData it when heartbeatsLeft > 0 && it.errorCode() == 0 -> {
        if (--heartbeatsLeft == 0) {
          it.setErrorCode(Errors.REBALANCE_IN_PROGRESS.code());
        }
      }
      default -> {}
    }
    return answer;
  }

  private void note(Map<String, Integer> next) {
    boolean gains =
        next.entrySet().stream()
            .anyMatch(it -> it.getValue() > partitionsByTopic.getOrDefault(it.getKey(), 0));
    heartbeatsLeft = gains ? HEARTBEATS : 0;
    partitionsByTopic = next;
  }

  private Map<String, Integer> countsOf(byte[] assignment) {
    return partitionsOf(assignment, front).stream()
        .collect(groupingBy(TopicPartition::topic, summingInt(_ -> 1)));
  }

  /** Those of a classic member's assignment that exist. */
  static List<TopicPartition> partitionsOf(byte[] assignment, KafkaFront front) {
    try {
      return ConsumerProtocol.deserializeAssignment(ByteBuffer.wrap(assignment))
          .partitions()
          .stream()
          .filter(it -> front.find(it.topic(), it.partition()).isPresent())
          .toList();
    } catch (SchemaException notOfAConsumer) {
      return List.of();
    }
  }
}
