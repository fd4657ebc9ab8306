package skytile.serve.kafka;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.apache.kafka.common.TopicPartition;
import skytile.publish.offsets.SafeEnds;

/**
 * One connection's fetches that were out of range. A stock consumer then asks for the end, and
 * would skip all before it. So it is told of an end at which it skips nothing.
 *
 * <p>If a rebalance comes between its question and the answer, librdkafka fetches from its commit,
 * and half a second later asks again and jumps to that end. So the doubt outlasts such a fetch.
 */
final class Refusals {
  /** For the question to come. No fetch waits meanwhile, since it would hold that up. */
  static final Duration HURRY = Duration.ofSeconds(2);

  static final Duration ASKS_AGAIN_WITHIN = Duration.ofSeconds(10);

  private sealed interface Doubt {
    long end();
  }

  private record Refused(long earliest, long end, long atNanos) implements Doubt {}

  /** It has gone on from another offset than the one that it was to be told. */
  private record Moved(long end, long atNanos) implements Doubt {}

  private final LongSupplier nanos;
  private final Map<TopicPartition, Doubt> doubts = new HashMap<>();

  Refusals(LongSupplier nanos) {
    this.nanos = nanos;
  }

  void refused(TopicPartition partition, SafeEnds ends) {
    doubts.put(partition, new Refused(ends.earliest(), ends.latest(), nanos.getAsLong()));
  }

  /**
   * Hears of a fetch that is in range, and gives the offset from which to serve it. One that goes
   * to the partition's start has reset by the other policy.
   */
  long fetched(TopicPartition partition, long offset, long start) {
    if (!(doubts.get(partition) instanceof Refused doubt)) {
      return offset;
    }
    if (offset == start || offset == doubt.end) {
      doubts.remove(partition);
    } else {
      doubts.put(partition, new Moved(offset, nanos.getAsLong()));
    }
    return offset == start ? doubt.earliest : offset;
  }

  /** What it must be told in place of the true end. */
  Optional<Long> endOf(TopicPartition partition) {
    doubts
        .values()
        .removeIf(it -> it instanceof Moved at && !isWithin(ASKS_AGAIN_WITHIN, at.atNanos));
    return Optional.ofNullable(doubts.get(partition)).map(Doubt::end);
  }

  boolean awaitsQuestion() {
    return doubts.values().stream()
        .anyMatch(it -> it instanceof Refused at && isWithin(HURRY, at.atNanos));
  }

  int size() {
    return doubts.size();
  }

  void clear() {
    doubts.clear();
  }

  private boolean isWithin(Duration time, long ofNanos) {
    return nanos.getAsLong() - ofNanos < time.toNanos();
  }
}
