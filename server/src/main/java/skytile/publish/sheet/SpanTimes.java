package skytile.publish.sheet;

import java.time.Duration;
import skytile.owner.Screener;

/**
 * Tells {@link Strides} how long a span its time allows. It aims at a time for the work alone, as
 * replicas may also wait for cores, and shorter spans would then only wait more often.
 *
 * <p>One exposure's time may be all waiting, or all work, and a span of two shows which. Once the
 * replicas have given up, that is tried only where they would finish it either way.
 */
final class SpanTimes {
  private static final long AIMED_NANOS = Duration.ofSeconds(2).toNanos();

  /** What a span may take however short it is; or 0 if that is little, or not known. */
  private long waitNanos;

  private boolean wasGivenUp;

  /** How many times as long as the last span the next may be. */
  double growthAfter(int exposures, long nanos) {
    if (exposures > 1) {
      waitNanos = 2 * nanos < waitNanos ? 0 : waitNanos;
      double growth = (double) AIMED_NANOS / Math.max(1, nanos - waitNanos);
      // Small cuts would take long to show a wait that is just past the aim.
      return growth < 1 ? Math.min(growth, 0.5) : growth;
    }
    boolean triesTwo =
        2 * nanos > AIMED_NANOS && (!wasGivenUp || 2 * nanos < Screener.PATIENCE.toNanos());
    waitNanos = triesTwo ? nanos : 0;
    return triesTwo ? 2 : (double) AIMED_NANOS / Math.max(1, nanos);
  }

  void noteGivenUp() {
    wasGivenUp = true;
    waitNanos = 0;
  }
}
