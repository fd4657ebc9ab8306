package skytile.publish.kafka;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.function.LongSupplier;

/**
 * Decides when a topic may be taken from another cluster or mirror. It outlives a writer.
 *
 * <p>A publisher that is new to a topic takes it at once if it finds it at rest, as a restored
 * cluster does. That repeats nothing, since the other cannot begin an exposure after that.
 * Otherwise the other may be alive, and keeps the topic until it has owed it alerts for {@link
 * #SILENCE} without storing a new position. An idle publisher stores none, and owes none.
 *
 * <p>An earlier process of the same node has usually died, but may run on in a copy of its folder.
 * It gets {@link #SILENCE_OF_SAME_FOLDER} to show that, and is then a publisher like any other.
 */
final class Rivals {
  static final Duration SILENCE = Duration.ofSeconds(20);
  static final Duration SILENCE_OF_SAME_FOLDER = Duration.ofSeconds(2);

  /** What is known of one topic. */
  private static final class Seen {
    /** One of our own, or else the first that was read. */
    final TopicPosition first;

    TopicPosition last;
    OptionalLong owedSinceNanos = OptionalLong.empty();

    Seen(TopicPosition first) {
      this.first = first;
      last = first;
    }
  }

  private final UUID cluster;
  private final LongSupplier nanoTime;
  private final Map<String, Seen> seen = new HashMap<>();

  Rivals(UUID cluster, LongSupplier nanoTime) {
    this.cluster = cluster;
    this.nanoTime = nanoTime;
  }

  /**
   * Notes that a take-over has found another's position.
   *
   * @param ours an earlier one of this cluster's, if any is known
   * @return the position by which this publisher first knew the topic
   */
  TopicPosition meet(String topic, TopicPosition theirs, Optional<TopicPosition> ours) {
    Seen known = seen.get(topic);
    if (known == null || !known.first.topicId().equals(theirs.topicId())) {
      seen.put(topic, new Seen(ours.orElse(theirs)));
    }
    hear(topic, theirs);
    return of(topic).first;
  }

  void hear(String topic, TopicPosition theirs) {
    Seen known = of(topic);
    // A publisher that fails at each attempt still claims anew.
    if (!progressOf(theirs).equals(progressOf(known.last))) {
      known.owedSinceNanos = OptionalLong.empty();
    }
    known.last = theirs;
  }

  boolean mayTake(String topic, long lastDecided) {
    Seen known = of(topic);
    return (known.first.equals(known.last) && known.last.isAtRest())
        || isSilent(topic, lastDecided);
  }

  /** The time counts from the first call at which this survey has something to add. */
  boolean isSilent(String topic, long lastDecided) {
    Seen known = of(topic);
    if (lastDecided <= known.last.completeThrough() || lastDecided < known.last.digestAsOf()) {
      return false;
    }
    if (known.owedSinceNanos.isEmpty()) {
      known.owedSinceNanos = OptionalLong.of(nanoTime.getAsLong());
    }
    return nanoTime.getAsLong() - known.owedSinceNanos.getAsLong()
        >= (isFormerSelf(topic) ? SILENCE_OF_SAME_FOLDER : SILENCE).toNanos();
  }

  /** Whether its writer is an earlier process of this node that has shown no sign of life. */
  boolean isFormerSelf(String topic) {
    Seen known = of(topic);
    return known.last.cluster().equals(cluster) && known.first.equals(known.last);
  }

  private static TopicPosition progressOf(TopicPosition position) {
    return position.withEnds(null).withEpochs(null).withFilter(null, 0).withUnchecked(null);
  }

  private Seen of(String topic) {
    return Objects.requireNonNull(seen.get(topic));
  }
}
