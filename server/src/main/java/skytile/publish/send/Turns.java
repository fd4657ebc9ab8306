package skytile.publish.send;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Spaces out one kind of a node's writes. Each wakes a reader, which costs far more than a few
 * alerts do, and a machine with thousands of subscriptions drowns if all are woken for every
 * exposure. Any thread may use it.
 */
final class Turns {
  /** After a quiet time, so many turns come at once. */
  static final int BURST = 250;

  private final LongSupplier clock;
  private final long gapNanos;
  private final long mostWaitNanos;
  private long nextNanos;

  /** Past the longest wait, the rate gives way. */
  Turns(LongSupplier clock, int perSecond, Duration mostWait) {
    this.clock = clock;
    gapNanos = Duration.ofSeconds(1).toNanos() / perSecond;
    mostWaitNanos = mostWait.toNanos();
    nextNanos = clock.getAsLong() - BURST * gapNanos;
  }

  /** Takes the next free turn, and gives the time until it comes, which may be zero. */
  synchronized Duration take() {
    long now = clock.getAsLong();
    long untilNanos = Math.clamp(nextNanos - now, -(BURST - 1) * gapNanos, mostWaitNanos);
    nextNanos = now + untilNanos + gapNanos;
    return Duration.ofNanos(Math.max(0, untilNanos));
  }
}
