package skytile.cluster;

import java.util.OptionalLong;
import java.util.function.LongSupplier;
import skytile.world.Scheduler;

/**
 * How hard this process has lately computed, and whether live heads came of it. In a backlog every
 * call waits behind others, so its length tells nothing of the node. A replica that then stood in
 * would only repeat the work, and fall behind with its own. Any thread may use it.
 */
public final class Effort {
  /** With less of its cores, a node that is late is starved or waits for something else. */
  private static final int LEAST_BUSY_PERCENT = 25;

  /** Of each sample, so that the mean is of about the last second. */
  private static final double WEIGHT = 0.25;

  private final Scheduler loop;
  private volatile double percent;
  private volatile OptionalLong headwayNanos = OptionalLong.empty();

  // The control thread owns these.
  private long sampledNanos;
  private long usedNanos;

  Effort(Scheduler loop) {
    this.loop = loop;
  }

  /**
   * Until this is called, the process counts as idle.
   *
   * @param processorNanos gives the time of all its threads so far
   */
  public void measure(LongSupplier processorNanos, int cores) {
    sampledNanos = loop.nanoTime();
    usedNanos = processorNanos.getAsLong();
    loop.every(Timeouts.HEARTBEAT, () -> sample(processorNanos.getAsLong(), cores));
  }

  private void sample(long used, int cores) {
    long now = loop.nanoTime();
    double share = (double) (used - usedNanos) / Math.max(1, now - sampledNanos) / cores;
    double mean = percent;
    percent = mean + WEIGHT * (100 * Math.clamp(share, 0, 1) - mean);
    sampledNanos = now;
    usedNanos = used;
  }

  /** Notes that some live heads have been worked out. */
  public void noteHeadway() {
    headwayNanos = OptionalLong.of(loop.nanoTime());
  }

  /** Of its cores. */
  int percent() {
    return (int) percent;
  }

  /** Whether it is busy and gets on, while an asker who is so busy has little more to spare. */
  boolean isWorthAwaitingFor(int askersPercent) {
    return percent >= LEAST_BUSY_PERCENT
        && 2.0 * askersPercent >= percent
        && headwayNanos.stream().anyMatch(it -> !loop.hasPassed(Timeouts.LATE, it));
  }
}
