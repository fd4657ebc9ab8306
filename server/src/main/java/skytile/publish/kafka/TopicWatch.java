package skytile.publish.kafka;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import skytile.world.BadInput;
import skytile.world.Futures;

/**
 * Notices that a topic in use has been deleted or made anew. Kafka's producer goes by names, so it
 * would write on into the new topic, which lacks all earlier alerts. One thread uses this.
 */
final class TopicWatch {
  /** A topic is not the one that was being published to. */
  static final class Replaced extends BadInput {
    Replaced(String topic) {
      super(
          ("topic '%s' was deleted while it was being published to. Warn its consumers. To begin it"
                  + " again, stop the nodes, delete it unless it is empty, and set kafka-from")
              .formatted(topic));
    }
  }

  private static final Duration PERIOD = Duration.ofMillis(500);

  private final Topics topics;
  private Map<String, String> ids = Map.of();
  private CompletableFuture<Void> asked = CompletableFuture.completedFuture(null);
  private long askedNanos;

  TopicWatch(Topics topics) {
    this.topics = topics;
  }

  /** Begins to watch these topics, given each one's id by its name. */
  void watch(Map<String, String> topicIds) {
    ids = topicIds;
    askedNanos = System.nanoTime();
  }

  /**
   * Never waits for the brokers: it throws {@link Replaced} on their last answer, and asks again.
   */
  void check() {
    if (asked.isCompletedExceptionally() && asked.exceptionNow() instanceof Replaced replaced) {
      throw replaced;
    }
    if (asked.isDone() && System.nanoTime() - askedNanos > PERIOD.toNanos()) {
      askedNanos = System.nanoTime();
      asked = compare(ids);
    }
  }

  /** Fails with {@link Replaced} if one of these topics is missing or has another id. */
  CompletableFuture<Void> compare(Map<String, String> topicIds) {
    return CompletableFuture.allOf(
        topicIds.entrySet().stream()
            .map(topic -> compare(topic.getKey(), topic.getValue()))
            .toArray(CompletableFuture[]::new));
  }

  private CompletableFuture<Void> compare(String name, String expected) {
    return topics
        .idOf(name)
        .exceptionallyCompose(
            failure ->
                Futures.cause(failure) instanceof UnknownTopicOrPartitionException
                    ? CompletableFuture.completedFuture("")
                    : CompletableFuture.failedFuture(failure))
        .thenAccept(
            id -> {
              if (!id.equals(expected)) {
                throw new Replaced(name);
              }
            });
  }
}
