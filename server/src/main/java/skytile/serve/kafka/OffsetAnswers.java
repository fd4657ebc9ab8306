package skytile.serve.kafka;

import java.util.Optional;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsTopicResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import skytile.publish.topic.ServedTopic;

/** Answers one request for offsets. */
final class OffsetAnswers {
  private final KafkaFront front;
  private final OpenPartitions open;
  private final long deadlineNanos = System.nanoTime() + FreshOffsets.PATIENCE.toNanos();

  /** With all that any node had served before the request, so that a lag is never understated. */
  private final FreshOffsets fresh;

  OffsetAnswers(KafkaFront front, OpenPartitions open) {
    this.front = front;
    this.open = open;
    fresh = new FreshOffsets(front.topics()::lastDecided);
  }

  ListOffsetsResponseData list(ListOffsetsRequest request) {
    var answer = new ListOffsetsResponseData();
    for (var topic : request.topics()) {
      var ofTopic = new ListOffsetsTopicResponse().setName(topic.name());
      for (ListOffsetsPartition asked : topic.partitions()) {
        var found = new ListOffsetsPartitionResponse().setPartitionIndex(asked.partitionIndex());
        try {
          if (request.duplicatePartitions().contains(partitionOf(topic.name(), asked))) {
            throw Errors.INVALID_REQUEST.exception();
          }
          fill(found, topic.name(), asked);

        } catch (RuntimeException e) {
          found.setErrorCode(PartitionErrors.codeOf(e));
        }
        ofTopic.partitions().add(found);
      }
      answer.topics().add(ofTopic);
    }
    return answer;
  }

  private static TopicPartition partitionOf(String topic, ListOffsetsPartition asked) {
    return new TopicPartition(topic, asked.partitionIndex());
  }

  private void fill(ListOffsetsPartitionResponse found, String name, ListOffsetsPartition asked) {
    int partition = asked.partitionIndex();
    Optional<Long> safeEnd = open.refusals().endOf(partitionOf(name, asked));
    // Even if the partition has moved meanwhile, since its next leader knows of no refusal.
    if (asked.timestamp() == ListOffsetsRequest.LATEST_TIMESTAMP && safeEnd.isPresent()) {
      found.setOffset(safeEnd.get());
      return;
    }
    ServedTopic topic = front.led(name, partition);
    if (asked.timestamp() == ListOffsetsRequest.EARLIEST_TIMESTAMP) {
      found.setOffset(topic.offsetsThrough(0, deadlineNanos).start());
    } else if (asked.timestamp() == ListOffsetsRequest.LATEST_TIMESTAMP) {
      found.setOffset(fresh.of(topic).end(partition));
    } else if (asked.timestamp() >= 0) {
      fresh
          .of(topic)
          .firstFrom(partition, asked.timestamp())
          .ifPresent(place -> found.setOffset(place.firstOffset()).setTimestamp(place.millis()));
    } else {
      throw Errors.UNSUPPORTED_VERSION.exception();
    }
  }
}
