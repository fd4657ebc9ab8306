package skytile.publish.stream;

import java.time.Duration;

/**
 * Whether the node sets a stream's pace, or its reader. A reader is prompt unless it has lately
 * been without room for most of the time. Any thread may use it.
 */
final class Promptness {
  private static final long ALLOWED_NANOS = Duration.ofMillis(500).toNanos();
  private static final long MOST_OWED_NANOS = Duration.ofSeconds(6).toNanos();

  /** Time with room makes up for so many times as long without. */
  private static final int CREDIT = 3;

  private boolean hasRoom = true;
  private long sinceNanos;
  private long owedNanos;

  Promptness(long nowNanos) {
    sinceNanos = nowNanos;
  }

  synchronized void note(boolean hasRoomNow, long nowNanos) {
    owedNanos = owedAt(nowNanos);
    sinceNanos = nowNanos;
    hasRoom = hasRoomNow;
  }

  synchronized boolean isPrompt(long nowNanos) {
    return owedAt(nowNanos) < ALLOWED_NANOS;
  }

  /** Whether it has not been prompt for some seconds, and so has itself to blame for a lag. */
  synchronized boolean isSlow(long nowNanos) {
    return owedAt(nowNanos) > MOST_OWED_NANOS / 2;
  }

  private long owedAt(long nowNanos) {
    long nanos = nowNanos - sinceNanos;
    return Math.clamp(owedNanos + (hasRoom ? -CREDIT * nanos : nanos), 0, MOST_OWED_NANOS);
  }
}
