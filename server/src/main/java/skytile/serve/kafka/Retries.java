package skytile.serve.kafka;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import org.apache.kafka.common.TopicPartition;

/**
 * Spaces out one connection's attempts to open the streams that the node has refused it. A client
 * asks again at once, and each attempt costs the control thread a read of the ledger. Once one of
 * them is served, all may try.
 */
final class Retries {
  static final Duration APART = Duration.ofSeconds(1);

  /** The others in the row may no longer be the client's. */
  static final Duration LONGEST = APART.multipliedBy(8);

  private final LongSupplier nanos;
  private final Map<TopicPartition, Long> dueNanos = new HashMap<>();
  private long lastDueNanos;

  Retries(LongSupplier nanos) {
    this.nanos = nanos;
  }

  void refused(TopicPartition partition) {
    long now = nanos.getAsLong();
    long ahead = dueNanos.isEmpty() ? 0 : Math.max(0, lastDueNanos - now);
    lastDueNanos = now + Math.min(ahead + APART.toNanos(), LONGEST.toNanos());
    dueNanos.put(partition, lastDueNanos);
  }

  void served(TopicPartition partition) {
    if (dueNanos.containsKey(partition)) {
      dueNanos.clear();
    }
  }

  /** Until it may try again, or 0. */
  long waitNanos(TopicPartition partition) {
    long now = nanos.getAsLong();
    return Math.max(0, dueNanos.getOrDefault(partition, now) - now);
  }

  int size() {
    return dueNanos.size();
  }

  void clear() {
    dueNanos.clear();
  }
}
