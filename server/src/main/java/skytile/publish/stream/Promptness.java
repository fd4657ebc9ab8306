package skytile.publish.stream;

import java.time.Duration;

/**
 * Whether a stream has lately waited more for the node than for its own reader. It owes the time
 * for which its reader had no room, and pays that back with all other time. So a reader that stops,
 * or is steadily slow, soon ceases to be prompt, and one that keeps up may pause for a moment. One
 * thread at a time may use it.
 */
final class Promptness {
  /** A stream is prompt while it owes less. */
  static final long GRACE_NANOS = Duration.ofMillis(500).toNanos();

  private static final long MOST_OWED_NANOS = 2 * GRACE_NANOS;

  /** A new stream must show that it is prompt, or reconnecting would hold others for ever. */
  private long owedNanos = MOST_OWED_NANOS;

  private long lastNanos;
  private long lastReaderNanos;

  Promptness(long nowNanos) {
    lastNanos = nowNanos;
  }

  /** Takes for how long the reader has kept the stream waiting, in all. */
  long owedNanos(long nowNanos, long readerNanos) {
    long waited = readerNanos - lastReaderNanos;
    long other = nowNanos - lastNanos - waited;
    owedNanos = Math.clamp(owedNanos + waited - other, 0, MOST_OWED_NANOS);
    lastNanos = nowNanos;
    lastReaderNanos = readerNanos;
    return owedNanos;
  }
}
