package skytile.publish.kafka;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
  private final Map<String, String> topicIds = new HashMap<>();

  /** Those of them that it has found deleted. */
  private final Set<String> deleted = new HashSet<>();

  private final Map<String, TopicPosition> stored = new HashMap<>();

  /** The topics that it has written since its lead was last in any doubt. */
  private final Set<String> unbroken = new HashSet<>();

  /** By topic, since when take-overs have found it short. */
  private final Map<String, Long> shortSinceNanos = new HashMap<>();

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
    topicIds.clear();
    deleted.clear();
    stored.clear();
    endDoubt(Set.of());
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

  Map<String, String> topicIds(List<String> names) {
    Map<String, String> some = new HashMap<>(topicIds);
    some.keySet().retainAll(names);
    return some;
  }

  void noteTopicIds(Map<String, String> ids) {
    topicIds.putAll(ids);
    deleted.removeAll(ids.keySet());
  }

  /**
   * The remedy for a refusal may be to delete the topic, which then begins again. One that was
   * deleted while in use does not, whatever befalls it or the others later.
   */
  void noteRefused(String topic, Throwable why) {
    if (why instanceof TopicWatch.Replaced) {
      deleted.add(topic);
    } else if (!deleted.contains(topic)) {
      topicIds.remove(topic);
    }
  }

  void noteStored(Map<String, TopicPosition> positions) {
    stored.putAll(positions);
    unbroken.addAll(positions.keySet());
  }

  Optional<TopicPosition> lastStored(String topic) {
    return Optional.ofNullable(stored.get(topic));
  }

  /** Throws unless take-overs have found this topic short for {@link #DOUBT}. */
  void requireLongShort(String topic) {
    long since = shortSinceNanos.computeIfAbsent(topic, _ -> nanoTime.getAsLong());
    if (nanoTime.getAsLong() - since < DOUBT.toNanos()) {
      throw InDoubt.isShort(topic);
    }
  }

  /** A take-over has come to its end. A short topic that it has set aside is not doubted anew. */
  void endDoubt(Set<String> setAside) {
    shortSinceNanos.keySet().retainAll(setAside);
  }
}
