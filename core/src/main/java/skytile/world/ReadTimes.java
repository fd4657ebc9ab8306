package skytile.world;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Whether a disk's latest reads were slow on average. Busy processors or a pause hold up only one
 * read in hundreds, so they do not count. The verdict stands until more reads change it. Any thread
 * may use it.
 */
public final class ReadTimes {
  /** Those of all real files. */
  public static final ReadTimes OF_PROCESS = new ReadTimes();

  private static final long SLOW_NANOS = Duration.ofMillis(10).toNanos();
  private static final long QUICK_NANOS = SLOW_NANOS / 10;
  private static final long MOST_NANOS = SLOW_NANOS * 10;

  /** The mean is of about so many. */
  private static final int READS = 128;

  private final AtomicLong meanNanos = new AtomicLong();

  public void note(long nanos) {
    // On a sound disk, threads do not contend for the mean.
    if (nanos > QUICK_NANOS || meanNanos.get() > QUICK_NANOS) {
      meanNanos.updateAndGet(mean -> mean + (Math.min(nanos, MOST_NANOS) - mean) / READS);
    }
  }

  public boolean areSlow() {
    return meanNanos.get() > SLOW_NANOS;
  }
}
