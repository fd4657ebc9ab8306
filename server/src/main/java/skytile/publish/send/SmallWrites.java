package skytile.publish.send;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Says when one stream's write waits for a {@linkplain Turns turn}, and so carries all that comes
 * meanwhile. One thread at a time may use it.
 */
final class SmallWrites {
  /** A stream that gets more than this within {@link #SPAN_NANOS} needs no turns. */
  static final int MOST_BYTES = 1 << 20;

  private static final long SPAN_NANOS = Duration.ofMillis(300).toNanos();

  private enum Turn {
    NONE,
    AWAITED,
    COME
  }

  private final Turns turns;
  private final LongSupplier clock;

  /** The header does not wait. */
  private Turn turn = Turn.COME;

  private long countedSinceNanos;
  private long countedBytes;
  private long largeUntilNanos;

  SmallWrites(Turns turns, LongSupplier clock) {
    this.turns = turns;
    this.clock = clock;
    countedSinceNanos = clock.getAsLong();
    largeUntilNanos = countedSinceNanos;
  }

  /**
   * Notes a block, and takes a turn for it if it needs one.
   *
   * @return after how long {@link #come} is to be called, or zero if it is not
   */
  Duration announce(int bytes) {
    long now = clock.getAsLong();
    if (now - countedSinceNanos > SPAN_NANOS) {
      countedSinceNanos = now;
      countedBytes = 0;
    }
    countedBytes += bytes;
    largeUntilNanos = countedBytes > MOST_BYTES ? now + SPAN_NANOS : largeUntilNanos;
    if (turn != Turn.NONE || !isSmall()) {
      return Duration.ZERO;
    }
    Duration wait = turns.take();
    turn = wait.isZero() ? Turn.COME : Turn.AWAITED;
    return wait;
  }

  boolean waits() {
    return turn == Turn.AWAITED && isSmall();
  }

  void come() {
    turn = Turn.COME;
  }

  /** All that was at hand has been written. */
  void written() {
    turn = turn == Turn.COME ? Turn.NONE : turn;
  }

  private boolean isSmall() {
    return clock.getAsLong() - largeUntilNanos >= 0;
  }
}
