package skytile.publish.kafka;

import static skytile.publish.kafka.OwnHistory.BEGIN_AGAIN;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import skytile.exposure.Ids;
import skytile.world.BadInput;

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

  /** Sending what is missing would put it behind later alerts, where consumers drop it. */
  static final class Gap extends BadInput {
    Gap(String topic) {
      super(
          "the brokers lost alerts of topic '%s', and later ones lie after the gap. Warn its consumers, and %s"
              .formatted(topic, BEGIN_AGAIN));
    }
  }

  private final Source source;
  private final long end;
  private final long filterFrom;
  private final long expiredThrough;
  private final Deque<HeldAlert> ahead = new ArrayDeque<>();
  private long next;

  /** Retention has removed records from before the next one that is to be found. */
  private boolean followsExpired;

  /**
   * @param passed the end in the position
   * @param start the partition's oldest offset
   * @param filterFrom the exposure from which the tail was chosen as the stream is
   */
  Tail(Source source, PartitionEnd passed, long start, long end, long filterFrom) {
    this.source = source;
    this.end = end;
    this.filterFrom = filterFrom;
    expiredThrough = passed.expiredThrough();
    next = Math.max(passed.offset(), start);
    followsExpired = start > passed.offset();
  }

  /**
   * Moves on to the stream's next alert of this partition. Throws {@link Gap}.
   *
   * @param onFound is given its offset, if it is there
   * @return false if it is to be sent, since it comes after all that the partition holds
   */
  boolean covers(TopicSubscriber.Alert alert, LongConsumer onFound) {
    if (Ids.exposureOf(alert.alertId()) <= expiredThrough) {
      return true;
    }
    for (HeldAlert held = peek(); held != null; held = peek()) {
      int order = HeldAlert.ORDER.compare(held.alert(), alert);
      if (order > 0) {
        if (Ids.exposureOf(alert.alertId()) >= filterFrom && !followsExpired) {
          throw new Gap(alert.topic());
        }
        return true;
      }
      ahead.removeFirst();
      if (order == 0) {
        if (!Arrays.equals(held.alert().value(), alert.value())) {
          throw new BadInput(
              "topic '%s' has another survey's alert %s. Warn its consumers, and %s"
                  .formatted(alert.topic(), alert.alertId(), BEGIN_AGAIN));
        }
        followsExpired = false;
        onFound.accept(held.offset());
        return true;
      }
    }
    return false;
  }

  private @Nullable HeldAlert peek() {
    if (ahead.isEmpty() && next < end) {
      ahead.addAll(source.from(next));
      next = ahead.isEmpty() ? end : ahead.getLast().offset() + 1;
    }
    return ahead.peekFirst();
  }
}
