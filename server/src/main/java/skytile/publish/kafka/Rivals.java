package skytile.publish.kafka;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;

/**
 * Decides when a topic may be taken from another cluster or mirror. It outlives a writer.
 *
 * <p>A publisher that is new to a topic takes it at once if it finds it at rest, as a restored
 * cluster does. That repeats nothing, since the other cannot begin an exposure once it is fenced.
 * Otherwise the other may be alive, and keeps the topic until it has owed it alerts for {@link
 * #SILENCE} without storing a new position. An idle publisher stores none, and owes none.
 */
final class Rivals {
  static final Duration SILENCE = Duration.ofSeconds(20);

  /** What is known of one topic. */
  private static final class Seen {
    /** One of our own, or else the first that was read. */
    final TopicPosition first;

    TopicPosition last;
    OptionalLong owedSinceNanos = OptionalLong.empty();
    boolean isReported;

    Seen(TopicPosition first) {
      this.first = first;
      last = first;
    }
  }

  private final LongSupplier nanoTime;
  private final Map<String, Seen> seen = new HashMap<>();

  Rivals(LongSupplier nanoTime) {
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
    // A publisher that fails at each attempt still claims anew, with other ends.
    if (!theirs.withEnds(null).equals(known.last.withEnds(null))) {
      known.owedSinceNanos = OptionalLong.empty();
      known.isReported = false;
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
    return hasOwedLong(known);
  }

  /** The clusters that have fallen silent, each once for a silence. */
  Set<UUID> newlySilent() {
    Set<Seen> silent =
        seen.values().stream()
            .filter(known -> !known.isReported && hasOwedLong(known))
            .collect(Collectors.toSet());
    silent.forEach(known -> known.isReported = true);
    return silent.stream().map(known -> known.last.cluster()).collect(Collectors.toSet());
  }

  private boolean hasOwedLong(Seen known) {
    return known.owedSinceNanos.stream()
        .anyMatch(since -> nanoTime.getAsLong() - since >= SILENCE.toNanos());
  }

  private Seen of(String topic) {
    return Objects.requireNonNull(seen.get(topic));
  }
}
