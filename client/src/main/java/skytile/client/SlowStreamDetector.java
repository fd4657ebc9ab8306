package skytile.client;

import java.time.Duration;

/**
 * Tells when a stream comes too slowly to stay with. A node cannot see that its own link starves
 * its subscribers, and it is never silent. So waits inside an exposure add up, and waits between
 * exposures, which show that the stream keeps up, count against them.
 *
 * <p>After a failure the stream is late already, and its next node is whichever answers first. So
 * that node is on trial, with a third of the allowance, until the stream has caught up there. A
 * slow replay, or the reader's own narrow link, looks the same and is no better elsewhere. So each
 * move doubles the next trial.
 */
final class SlowStreamDetector {
  /** 30 MB a second brings a crowded exposure before the next, however long that keeps it busy. */
  private static final long ENOUGH_NANOS_PER_BYTE = 33;

  private final long usualNanos;
  private long trialNanos;
  private long allowanceNanos;
  private long waitedNanos;

  SlowStreamDetector(Duration allowance) {
    usualNanos = allowance.toNanos();
    caughtUp();
  }

  void waited(long nanos, boolean insideAnExposure) {
    if (insideAnExposure) {
      waitedNanos += nanos;
    } else if (nanos < waitedNanos) {
      waitedNanos -= nanos;
    } else if (waitedNanos > 0) {
      caughtUp();
    }
  }

  /** Alerts excuse the wait that they would take on a link that is fast enough. */
  void received(long alertBytes) {
    waitedNanos = Math.max(0, waitedNanos - alertBytes * ENOUGH_NANOS_PER_BYTE);
  }

  boolean callsForAMove() {
    return waitedNanos > allowanceNanos;
  }

  /** How much more waiting inside an exposure calls for a move. */
  long nanosLeft() {
    return allowanceNanos - waitedNanos + 1;
  }

  /** The connection is gone, for this reason or another. */
  void moved() {
    trialNanos *= callsForAMove() ? 2 : 1;
    allowanceNanos = trialNanos;
    waitedNanos = 0;
  }

  private void caughtUp() {
    allowanceNanos = usualNanos;
    trialNanos = usualNanos / 3;
    waitedNanos = 0;
  }
}
