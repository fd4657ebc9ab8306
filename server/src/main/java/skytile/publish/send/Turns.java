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

  /** For so long after that they come twice as fast, as one large exposure needs. */
  private static final long SPRINT_NANOS = Duration.ofMillis(250).toNanos();

  /** After somebody has had to wait, more of that is expected for so long. */
  private static final long CROWDED_NANOS = Duration.ofSeconds(2).toNanos();

  private final LongSupplier clock;
  private final long mostWaitNanos;
  private final Rate steady;
  private final Rate sprint;
  private volatile long crowdedUntilNanos;

  /** Past the longest wait, the rate gives way. */
  Turns(LongSupplier clock, int perSecond, Duration mostWait) {
    this.clock = clock;
    crowdedUntilNanos = clock.getAsLong();
    mostWaitNanos = mostWait.toNanos();
    long gapNanos = Duration.ofSeconds(1).toNanos() / perSecond;
    steady = new Rate(gapNanos, SPRINT_NANOS);
    sprint = new Rate(gapNanos / 2, 0);
  }

  /** Takes the next free turn, and gives the time until it comes, which may be zero. */
  synchronized Duration take() {
    long now = clock.getAsLong();
    long waitNanos = Math.max(steady.take(now), sprint.take(now));
    if (waitNanos > 0) {
      crowdedUntilNanos = now + CROWDED_NANOS;
    }
    return Duration.ofNanos(waitNanos);
  }

  /**
   * The same, but while other turns are crowded it comes their longest wait later. Streams that get
   * nothing of an exposure know so first, and would wake their readers just ahead of its alerts.
   */
  Duration takeAfter(Turns urgent) {
    boolean isCrowded = clock.getAsLong() - urgent.crowdedUntilNanos < 0;
    return take().plusNanos(isCrowded ? urgent.mostWaitNanos : 0);
  }

  private final class Rate {
    private final long gapNanos;
    private final long mostCreditNanos;
    private long nextNanos;

    Rate(long gapNanos, long extraCreditNanos) {
      this.gapNanos = gapNanos;
      mostCreditNanos = (BURST - 1) * gapNanos + extraCreditNanos;
      nextNanos = clock.getAsLong() - mostCreditNanos;
    }

    long take(long now) {
      long untilNanos = Math.clamp(nextNanos - now, -mostCreditNanos, mostWaitNanos);
      nextNanos = now + untilNanos + gapNanos;
      return Math.max(0, untilNanos);
    }
  }
}
