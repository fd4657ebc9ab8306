package skytile.cluster.transport;

import java.util.function.DoubleConsumer;
import skytile.cluster.Timeouts;

/**
 * Notices that a connection's link is what its replies wait for: most of its time passes in the
 * middle of messages, and few bytes come. A peer that is only busy keeps its caller waiting between
 * messages, which it then sends whole.
 */
final class TrickleGauge {
  /** This keeps up with crowded exposures. */
  private static final double AMPLE_BYTES_A_SECOND = 30e6;

  /** A spell is judged once it has both this time and so many reads. */
  private static final long SPELL_NANOS = Timeouts.LATE.toNanos();

  private static final int SPELL_READS = 8;

  private final DoubleConsumer onTrickle;
  private long startNanos;
  private long readNanos;
  private int reads;
  private long bytes;
  private long midMessageNanos;

  /** One gap may be a pause of either process. */
  private long longestGapNanos;

  /** The consumer is told what share of an ample rate the link has. */
  TrickleGauge(long nowNanos, DoubleConsumer onTrickle) {
    this.onTrickle = onTrickle;
    startNanos = nowNanos;
    readNanos = nowNanos;
  }

  void read(long nowNanos, int count, boolean wasMidMessage) {
    long gapNanos = wasMidMessage ? nowNanos - readNanos : 0;
    readNanos = nowNanos;
    reads++;
    bytes += count;
    midMessageNanos += gapNanos;
    longestGapNanos = Math.max(longestGapNanos, gapNanos);
    if (reads >= SPELL_READS && nowNanos - startNanos >= SPELL_NANOS) {
      endSpell();
    }
  }

  private void endSpell() {
    long waitedNanos = midMessageNanos - longestGapNanos;
    double share = bytes * 1e9 / waitedNanos / AMPLE_BYTES_A_SECOND;
    if (2 * waitedNanos > readNanos - startNanos && share < 1) {
      onTrickle.accept(share);
    }
    startNanos = readNanos;
    reads = 0;
    bytes = 0;
    midMessageNanos = 0;
    longestGapNanos = 0;
  }
}
