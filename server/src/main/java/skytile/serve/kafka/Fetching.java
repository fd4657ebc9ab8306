package skytile.serve.kafka;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.FetchableTopicResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchResponse;
import skytile.publish.topic.FutureWaits;

/**
 * One fetch, which takes from its partitions in turn and waits while it has nothing.
 *
 * <p>It ignores the client's limit for each partition, which at its default would hold a far reader
 * to a megabyte for each round trip. It also ignores the least size: alerts come in bursts, and
 * waiting would only add the next exposure's. It offers no fetch session.
 *
 * @param deadlineNanos when it is answered even if it has nothing
 */
record Fetching(
    KafkaFront front,
    KafkaLimits limits,
    OpenPartitions open,
    KafkaAnswer answer,
    long maxBytes,
    long deadlineNanos) {
  /** How long an answer that has some records waits for others that are being built. */
  private static final Duration LINGER = Duration.ofMillis(100);

  /** How long past its deadline it goes on reading records that are not at hand. */
  private static final Duration OVERTIME = Duration.ofSeconds(1);

  static long deadlineOf(FetchRequestData request) {
    long waitMillis = Math.clamp(request.maxWaitMs(), 0, KafkaLimits.MAX_FETCH_WAIT.toMillis());
    return System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(waitMillis);
  }

  /** Every client answers this by reading the view again, and keeps its offsets. */
  static FetchResponseData refusal(FetchRequestData request) {
    var response = new FetchResponseData();
    for (var topic : request.topics()) {
      var ofTopic = new FetchableTopicResponse().setTopic(topic.topic());
      for (var asked : topic.partitions()) {
        ofTopic
            .partitions()
            .add(FetchResponse.partitionResponse(asked.partition(), Errors.NOT_LEADER_OR_FOLLOWER));
      }
      response.responses().add(ofTopic);
    }
    return response;
  }

  FetchResponseData run(FetchRequestData request, CompletableFuture<?> abandoned) {
    var response = new FetchResponseData();
    if (request.sessionId() != 0) {
      return response.setErrorCode(Errors.FETCH_SESSION_ID_NOT_FOUND.code());
    }
    List<FetchedPartition> partitions = new ArrayList<>();
    var givenOut = new FreshOffsets(front.topics()::lastGivenOut);
    Set<TopicPartition> seen = new HashSet<>();
    for (var topic : request.topics()) {
      var ofTopic = new FetchableTopicResponse().setTopic(topic.topic());
      for (var asked : topic.partitions()) {
        if (seen.add(new TopicPartition(topic.topic(), asked.partition()))) {
          partitions.add(new FetchedPartition(this, givenOut, topic.topic(), asked));
          ofTopic.partitions().add(partitions.getLast().response());
        }
      }
      response.responses().add(ofTopic);
    }
    open.closeUnused();
    gather(partitions, abandoned);
    KafkaFront.SENT.increment((double) answer.reserved());
    return response;
  }

  /** Whether it has some records, and must go without more. */
  boolean isOverdue() {
    return answer.reserved() > 0 && System.nanoTime() - deadlineNanos > OVERTIME.toNanos();
  }

  private void gather(List<FetchedPartition> partitions, CompletableFuture<?> abandoned) {
    long endNanos = open.refusals().awaitsQuestion() ? System.nanoTime() : deadlineNanos;
    while (true) {
      List<CompletableFuture<?>> news = new ArrayList<>(List.of(abandoned));
      boolean hasMore = false;
      boolean isBuilding = false;
      boolean isOver = false;
      for (FetchedPartition partition : partitions) {
        switch (partition.step()) {
          case FetchedPartition.Step.Added _ -> hasMore = true;
          case FetchedPartition.Step.Stopped _ -> isOver = true;
          case FetchedPartition.Step.AtEnd(var counted) -> news.add(counted);
          case FetchedPartition.Step.Building(var built) -> {
            isBuilding = true;
            news.add(built);
          }
        }
      }
      long leftNanos = endNanos - System.nanoTime();
      if (answer.reserved() > 0 && leftNanos > LINGER.toNanos()) {
        endNanos = System.nanoTime() + LINGER.toNanos();
        leftNanos = LINGER.toNanos();
      }
      boolean isWorthWaiting = leftNanos > 0 && (answer.reserved() == 0 || isBuilding);
      if (isOver || abandoned.isDone() || !(hasMore || isWorthWaiting)) {
        return;
      }
      if (!hasMore) {
        FutureWaits.forAny(news, leftNanos);
      }
    }
  }
}
