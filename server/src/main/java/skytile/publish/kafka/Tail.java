package skytile.publish.kafka;

import static skytile.publish.kafka.OwnHistory.BEGIN_AGAIN;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import skytile.exposure.Ids;

/**
 * What a partition held past its position when the writer began. It is read in step with the
 * stream, so the writer sends just what the partition lacks, and a gap shows to every writer that
 * comes to it, whoever saw it happen.
 */
final class Tail {
  interface Source {
    /** The next alerts from an offset on. None at the tail's end. */
    List<HeldAlert> from(long offset);
  }

  enum Finding {
    /** The alert is there, or may have expired. */
    COVERED,
    /** It is missing, and a later one is there. */
    PASSED_OVER,
    /** It comes after all that the partition holds. */
    TO_SEND
  }

  /** Sending what is missing would put it behind later alerts, where consumers drop it. */
  static final class Gap extends TopicRefused {
    Gap(String topic, String remedy) {
      super(
          topic,
          "the brokers lost alerts of topic '%s', and later ones lie after the gap. Warn its consumers, and %s, or %s"
              .formatted(topic, remedy, BEGIN_AGAIN));
    }

    /** One that lies just past the topic's position, in a partition that may not be known. */
    static Gap ahead(String topic, @Nullable Integer partition) {
      return new Gap(
          topic,
          "delete the records of %s to go on from the gap"
              .formatted(partition == null ? "every partition" : "partition " + partition));
    }
  }

  private final Source source;
  private final long end;
  private final long expiredThrough;
  private final Deque<HeldAlert> ahead = new ArrayDeque<>();
  private long next;

  /** Retention has removed records from before the next one that is to be found. */
  private boolean followsExpired;

  /**
   * @param passed the end in the position
   * @param start the partition's oldest offset
   */
  Tail(Source source, PartitionEnd passed, long start, long end) {
    this.source = source;
    this.end = end;
    expiredThrough = passed.expiredThrough();
    next = Math.max(passed.offset(), start);
    followsExpired = start > passed.offset();
  }

  /** One for each of the ends in a position. */
  static List<Tail> ofEach(
      AlertReader reader,
      String topic,
      List<PartitionEnd> passed,
      List<Long> starts,
      List<Long> ends) {
    return IntStream.range(0, passed.size())
        .mapToObj(
            i ->
                new Tail(
                    from -> reader.alerts(new TopicPartition(topic, i), from, ends.get(i)),
                    passed.get(i),
                    starts.get(i),
                    ends.get(i)))
        .toList();
  }

  /**
   * Moves on to the stream's next alert of this partition.
   *
   * @param onFound is given its offset, if it is there
   */
  Finding find(TopicSubscriber.Alert alert, LongConsumer onFound) {
    if (Ids.exposureOf(alert.alertId()) <= expiredThrough) {
      return Finding.COVERED;
    }
    HeldAlert held = peek() == null ? null : moveTo(Place.after(alert));
    if (held == null) {
      return Finding.TO_SEND;
    }
    if (held.alertId() != alert.alertId()) {
      return followsExpired ? Finding.COVERED : Finding.PASSED_OVER;
    }
    if (!held.hasValue(alert.value())) {
      throw new OwnHistory.Foreign(
          "topic '%s' has another survey's alert %s. Warn its consumers, and %s"
              .formatted(alert.topic(), alert.alertId(), BEGIN_AGAIN));
    }
    onFound.accept(held.offset());
    return Finding.COVERED;
  }

  /** The same for an alert that was sent long ago: true unless it is there or may have expired. */
  boolean lacks(Place afterAlert, LongConsumer onFound) {
    HeldAlert first = peek();
    if (first != null && afterAlert.isPast(first.after())) {
      followsExpired = false; // an earlier one is kept, which a wider filter may have chosen
    }
    HeldAlert held = moveTo(afterAlert);
    if (held == null || held.alertId() != afterAlert.alertId()) {
      return !followsExpired;
    }
    onFound.accept(held.offset());
    return false;
  }

  /** Of the first alert that it has not passed, or else its end. */
  long offset() {
    HeldAlert held = peek();
    return held == null ? end : held.offset();
  }

  /** The alert before this place, which it passes, or else the first after it. */
  private @Nullable HeldAlert moveTo(Place place) {
    for (HeldAlert held = peek(); held != null; held = peek()) {
      int order = Place.ORDER.compare(held.after(), place);
      if (order > 0) {
        return held;
      }
      ahead.removeFirst();
      if (order == 0) {
        followsExpired = false;
        return held;
      }
    }
    return null;
  }

  /** Reads its next alerts, unless it holds some. */
  void fill() {
    if (ahead.isEmpty() && next < end) {
      ahead.addAll(source.from(next));
      next = ahead.isEmpty() ? end : ahead.getLast().offset() + 1;
    }
  }

  private @Nullable HeldAlert peek() {
    fill();
    return ahead.peekFirst();
  }
}
