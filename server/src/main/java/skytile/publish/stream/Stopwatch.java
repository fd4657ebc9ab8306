package skytile.publish.stream;

import java.util.function.LongSupplier;

/** Adds up the time for which it runs. Any thread may use it. */
final class Stopwatch {
  private final LongSupplier nanoTime;
  private boolean isRunning;
  private long sinceNanos;
  private long earlierNanos;

  Stopwatch(LongSupplier nanoTime) {
    this.nanoTime = nanoTime;
  }

  /** Does nothing if it runs. */
  synchronized void start() {
    sinceNanos = isRunning ? sinceNanos : nanoTime.getAsLong();
    isRunning = true;
  }

  /** Does nothing unless it runs. */
  synchronized void stop() {
    earlierNanos = nanos();
    isRunning = false;
  }

  synchronized long nanos() {
    return earlierNanos + lapNanos();
  }

  /** Since it was last started, or 0 unless it runs. */
  synchronized long lapNanos() {
    return isRunning ? nanoTime.getAsLong() - sinceNanos : 0;
  }
}
