package skytile.publish.kafka;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.function.LongSupplier;

/** What a process remembers from one of its writers to the next. */
final class Tenure {
  /**
   * How long a partition must seem short to one new client after another. A broker that has lost it
   * without knowing it tells an old end too, and believing that one would repeat a batch.
   */
  static final Duration DOUBT = Duration.ofSeconds(10);

  final Rivals rivals;

  private final UUID cluster;
  private final Writer writer;
  private final LongSupplier nanoTime;

  /** The ids of the topics that it has published to or stood by for, by name. */
  private Map<String, String> topicIds = Map.of();

  private final Map<String, TopicPosition> stored = new HashMap<>();

  /** The topics that it has written since its lead was last in any doubt. */
  private final Set<String> unbroken = new HashSet<>();

  private OptionalLong shortSinceNanos = OptionalLong.empty();

  /**
   * A process that publishes. Its fields are a stored format.
   *
   * @param process tells a node from a copy of its folder
   */
  record Writer(int node, UUID process) {}

  Tenure(UUID cluster, int node, LongSupplier nanoTime) {
    this.cluster = cluster;
    this.nanoTime = nanoTime;
    writer = new Writer(node, UUID.randomUUID());
    rivals = new Rivals(cluster, nanoTime);
  }

  /** Another node may lead for a while. */
  void interrupt() {
    unbroken.clear();
  }

  /** Another node has been heard to lead. */
  void end() {
    interrupt();
    topicIds = Map.of();
    stored.clear();
    shortSinceNanos = OptionalLong.empty();
  }

  TopicPosition sign(TopicPosition position) {
    return position.writtenBy(cluster, writer);
  }

  /**
   * Whether its writer may be alive and go on. Another node of this cluster has stopped, since this
   * one leads, unless it has taken the topic from this very leader, and so is a copy's.
   */
  boolean isRivals(String topic, TopicPosition position) {
    Writer theirs = position.writer();
    return !position.cluster().equals(cluster)
        || (theirs != null
            && !theirs.equals(writer)
            && (theirs.node() == writer.node() || unbroken.contains(topic)));
  }

  Map<String, String> topicIds() {
    return topicIds;
  }

  void setTopicIds(Map<String, String> ids) {
    topicIds = Map.copyOf(ids);
  }

  void noteStored(Map<String, TopicPosition> positions) {
    stored.putAll(positions);
    unbroken.addAll(positions.keySet());
  }

  Optional<TopicPosition> lastStored(String topic) {
    return Optional.ofNullable(stored.get(topic));
  }

  /** Throws unless take-overs have found some partition short for {@link #DOUBT}. */
  void requireLongShort(String topic) {
    long now = nanoTime.getAsLong();
    shortSinceNanos = OptionalLong.of(shortSinceNanos.orElse(now));
    if (now - shortSinceNanos.getAsLong() < DOUBT.toNanos()) {
      throw InDoubt.isShort(topic);
    }
  }

  /** A take-over has come to its end. */
  void endDoubt() {
    shortSinceNanos = OptionalLong.empty();
  }
}
