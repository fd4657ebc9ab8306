package skytile.publish.kafka;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Whether the publisher has lately been over its quota. Brokers then empty every fetch, and merely
 * delay other requests. So those must rest, or the writer's fetches never pass. Thread-safe.
 */
final class Throttling {
  /** Longer than the window over which brokers count by default. */
  static final Duration REST = Duration.ofSeconds(15);

  private final LongSupplier nanoTime;
  private volatile long untilNanos;

  Throttling(LongSupplier nanoTime) {
    this.nanoTime = nanoTime;
    untilNanos = nanoTime.getAsLong();
  }

  void note() {
    untilNanos = nanoTime.getAsLong() + REST.toNanos();
  }

  boolean isRecent() {
    return nanoTime.getAsLong() - untilNanos < 0;
  }
}
