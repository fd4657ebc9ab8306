package skytile.control;

import java.time.Duration;
import skytile.cluster.Timeouts;
import skytile.world.Scheduler;

/**
 * Whether publishing has stood still for too long in one term, whatever the cause. A leader cannot
 * tell its own fault from work that is slow anywhere, and a hand-over throws that work away. So the
 * patience grows with what the work has been seen to need, and the lead settles in a cluster that
 * is merely slow. The control thread owns this.
 */
final class Headway {
  /** It outlasts a call that waits for a disk, whose failure would name the cause. */
  private static final Duration LEAST_PATIENCE = Timeouts.SLOW.plus(Timeouts.SILENT);

  private static final Duration HALF_LIFE = Duration.ofMinutes(1);

  private final Scheduler loop;
  private final long publishedBefore;
  private long published;
  private long sinceNanos;
  private long patienceNanos;

  /** The longest that a step has lately taken, as of {@link #sinceNanos}. */
  private double slowestNanos;

  /**
   * Begins a term.
   *
   * @param inherited for how long publishing had stood still by then. Earlier leaders may have
   *     needed more than that
   * @param hasTried whether this node was one of those. If not, the time may as well have been an
   *     outage
   */
  Headway(Scheduler loop, long published, Duration inherited, boolean hasTried) {
    this.loop = loop;
    this.published = published;
    publishedBefore = published;
    sinceNanos = loop.nanoTime();
    long nanos =
        Math.min(inherited.toNanos(), hasTried ? Long.MAX_VALUE : LEAST_PATIENCE.toNanos());
    patienceNanos = nanos + Math.min(3 * nanos, Timeouts.LASTING.toNanos());
  }

  /** Called at each tick. Says whether something has been published since the last. */
  boolean observe(long lastPublished, long lastSaved) {
    boolean hasMoved = lastPublished != published;
    if (hasMoved || lastPublished == lastSaved) {
      long nanos = loop.nanoTime() - sinceNanos;
      double faded = slowestNanos * Math.pow(0.5, (double) nanos / HALF_LIFE.toNanos());
      slowestNanos = hasMoved ? Math.max(faded, (double) nanos) : faded;
      patienceNanos = (long) (3 * slowestNanos);
      published = lastPublished;
      sinceNanos += nanos;
    }
    return hasMoved;
  }

  /** No leader could have published until now, so the wait begins anew. */
  void excuse() {
    sinceNanos = loop.nanoTime();
  }

  boolean hasMoved() {
    return published != publishedBefore;
  }

  boolean isOverdue() {
    return loop.nanoTime() - sinceNanos >= Math.max(LEAST_PATIENCE.toNanos(), patienceNanos);
  }
}
