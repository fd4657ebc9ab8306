package skytile.client;

import java.time.Duration;

/**
 * Tells when a stream comes too slowly to stay with. A node cannot see that its own link starves
 * its subscribers, and it is never silent. So waits inside an exposure add up, and waits between
 * exposures, which show that the stream keeps up, count against them.
 *
 * <p>A long replay, or the reader's own narrow link, looks the same and is no better elsewhere. So
 * each move doubles the allowance, until the stream has kept up again.
 */
final class Trickle {
  private final long leastAllowanceNanos;
  private long allowanceNanos;
  private long waitedNanos;

  Trickle(Duration allowance) {
    leastAllowanceNanos = allowance.toNanos();
    allowanceNanos = leastAllowanceNanos;
  }

  void waited(long nanos, boolean insideAnExposure) {
    waitedNanos += insideAnExposure ? nanos : -nanos;
    if (waitedNanos < 0) {
      waitedNanos = 0;
      allowanceNanos = leastAllowanceNanos;
    }
  }

  /** If so, the count begins again. */
  boolean callsForAMove() {
    if (waitedNanos <= allowanceNanos) {
      return false;
    }
    waitedNanos = 0;
    allowanceNanos *= 2;
    return true;
  }
}
