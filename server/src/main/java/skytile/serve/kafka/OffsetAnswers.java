package skytile.serve.kafka;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsTopicResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import skytile.cluster.Timeouts;
import skytile.publish.topic.FutureWaits;
import skytile.publish.topic.ServedTopic;
import skytile.world.Futures;
import skytile.world.Unavailable;

/**
 * Answers one request for offsets. librdkafka hands any error of it to its caller, so a node
 * answers whether or not it leads the partition, and waits if it cannot tell yet.
 */
final class OffsetAnswers {
  /** With one more try, it is still under the 30 s that stock clients wait for an answer. */
  private static final Duration PATIENCE = Duration.ofSeconds(15);

  private final KafkaFront front;
  private final OpenPartitions open;
  private final CompletableFuture<?> abandoned;
  private final long beganNanos = System.nanoTime();
  private long deadlineNanos;

  /** With all that any node had served before the request, so that a lag is never understated. */
  private FreshOffsets fresh;

  OffsetAnswers(KafkaFront front, OpenPartitions open, CompletableFuture<?> abandoned) {
    this.front = front;
    this.open = open;
    this.abandoned = abandoned;
    beginTry();
  }

  private void beginTry() {
    deadlineNanos = System.nanoTime() + FreshOffsets.PATIENCE.toNanos();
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
          safeEndOf(topic.name(), asked)
              .ifPresentOrElse(
                  found::setOffset, () -> keepTrying(() -> fill(found, topic.name(), asked)));
        } catch (RuntimeException e) {
          found.setErrorCode(PartitionErrors.codeOf(e));
        }
        ofTopic.partitions().add(found);
      }
      answer.topics().add(ofTopic);
    }
    return answer;
  }

  private Optional<Long> safeEndOf(String topic, ListOffsetsPartition asked) {
    return asked.timestamp() == ListOffsetsRequest.LATEST_TIMESTAMP
            && front.find(topic, asked.partitionIndex()).isPresent()
        ? open.refusals().endOf(partitionOf(topic, asked))
        : Optional.empty();
  }

  private void keepTrying(Runnable step) {
    while (true) {
      try {
        step.run();
        return;
      } catch (RuntimeException e) {
        if (!(Futures.cause(e) instanceof Unavailable) || !mayWait()) {
          throw e;
        }
      }
      FutureWaits.forAny(List.of(abandoned), Timeouts.RETRY.toNanos());
      front.requireServing();
      beginTry();
    }
  }

  /**
   * A client that gives up closes its connection, and so would lose where its {@link Refusals}
   * lead.
   */
  private boolean mayWait() {
    return System.nanoTime() - beganNanos < PATIENCE.toNanos()
        && !abandoned.isDone()
        && open.refusals().size() == 0;
  }

  private static TopicPartition partitionOf(String topic, ListOffsetsPartition asked) {
    return new TopicPartition(topic, asked.partitionIndex());
  }

  private void fill(ListOffsetsPartitionResponse found, String name, ListOffsetsPartition asked) {
    int partition = asked.partitionIndex();
    ServedTopic topic = front.require(name, partition);
    if (asked.timestamp() == ListOffsetsRequest.EARLIEST_TIMESTAMP) {
      found.setOffset(topic.offsetsThrough(0, deadlineNanos).start());
      open.refusals().askedForStart(partitionOf(name, asked));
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
