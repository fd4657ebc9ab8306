package skytile.publish.kafka;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import skytile.exposure.Ids;

/**
 * The exposures that earlier releases published to a topic, and that the {@link TopicAudit} has yet
 * to find there. Its fields are a stored format.
 *
 * @param condition that is taken to have chosen their alerts; empty for all
 * @param offsets of each partition, before which those alerts do not lie
 * @param foundFrom every alert from this exposure up to {@code from} has been found
 * @param hole at which the check has stopped; or null
 */
record Unchecked(
    long from,
    long through,
    String condition,
    List<Long> offsets,
    long foundFrom,
    @Nullable Hole hole) {
  /**
   * An alert that was not found.
   *
   * @param offset of the record that would follow it
   */
  record Hole(long alertId, int partition, long offset) {
    /** Once its partition begins here, the alert would have expired too. */
    long endingStart() {
      return Math.max(1, offset);
    }
  }

  boolean hasEnded() {
    return from > through;
  }

  /** Whether an alert is missing that no filter can have left out. */
  boolean showsGap() {
    return hole != null && condition.isEmpty();
  }

  Unchecked restFrom(long exposureId, List<Long> reached) {
    Hole ahead = hole == null || Ids.exposureOf(hole.alertId()) < exposureId ? null : hole;
    return new Unchecked(exposureId, through, condition, List.copyOf(reached), foundFrom, ahead);
  }

  /** Alerts up to this exposure may be missing, and need not halt the topic. */
  Unchecked excusing(long exposureId) {
    return new Unchecked(
        from, through, condition, offsets, Math.max(foundFrom, exposureId + 1), hole);
  }

  Unchecked with(@Nullable Hole found) {
    return new Unchecked(from, through, condition, offsets, foundFrom, found);
  }

  /** Without a hole that lies before its partition's start. */
  Unchecked within(List<Long> starts) {
    if (hole == null || starts.get(hole.partition()) < hole.endingStart()) {
      return this;
    }
    List<Long> fromStart = new ArrayList<>(offsets);
    fromStart.set(hole.partition(), 0L);
    return with(null).restFrom(from, fromStart);
  }

  /**
   * @param knownFrom the first exposure that the topic is known to have been owed, by this filter
   */
  void requireNoHole(String topic, long knownFrom) {
    if (hole == null) {
      return;
    }
    long exposureId = Ids.exposureOf(hole.alertId());
    String remedy =
        "delete the records of partition %s before offset %s"
            .formatted(hole.partition(), hole.endingStart());
    if (condition.isEmpty() && exposureId >= knownFrom) {
      throw new Tail.Gap(topic, remedy);
    }
    throw new TopicRefused(
        topic,
        ("topic '%s' lacks alert %s, of exposure %s. If it %s%s. Otherwise the brokers lost alerts:"
                + " warn its consumers, and set it past the loss")
            .formatted(
                topic,
                hole.alertId(),
                exposureId,
                condition.isEmpty()
                    ? "began later, set kafka-from to its first exposure"
                    : "began later or had another filter, set kafka-from to this filter's first"
                        + " exposure",
                knownFrom > exposureId ? ", which is at most " + knownFrom : ""));
  }
}
