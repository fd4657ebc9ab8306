package skytile.world;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Whether a disk's latest reads were slow on average. Busy processors or a pause hold up only one
 * read in hundreds, so they do not count. The verdict stands until more reads change it.
 *
 * <p>Reads also wait when a sound disk gives all that it can, as for a cold field. It is then
 * <em>streaming</em>, and not slow: another replica would have to read the same from its own disk.
 * Any thread may use it.
 */
public final class ReadTimes {
  /** Those of all real files. */
  public static final ReadTimes OF_PROCESS = new ReadTimes(ReadTimes::diskBytesOfProcess);

  private static final Pattern READ_BYTES = Pattern.compile("read_bytes: (\\d+)");

  private static final long SLOW_NANOS = Duration.ofMillis(10).toNanos();
  private static final long QUICK_NANOS = SLOW_NANOS / 10;
  private static final long MOST_NANOS = SLOW_NANOS * 10;

  /** The mean is of about so many. */
  private static final int READS = 128;

  /**
   * A quarter of an ordinary disk's speed, at which a third of a crowded field still takes under a
   * minute.
   */
  private static final double STREAMING_BYTES_A_NANO = 0.06;

  /** It outlasts the work between two bursts of reading. */
  private static final long STREAMING_NANOS = Duration.ofSeconds(1).toNanos();

  private final LongSupplier diskBytes;
  private final AtomicLong meanNanos = new AtomicLong();
  private long sampledBytes = Long.MAX_VALUE;
  private long sampledNanos;
  private volatile long streamingNanosLeft;

  /**
   * @param diskBytes how many have come from the disk itself so far, and not from a cache
   */
  public ReadTimes(LongSupplier diskBytes) {
    this.diskBytes = diskBytes;
  }

  /** It is 0 where Linux does not say. */
  private static long diskBytesOfProcess() {
    try {
      String counters = Files.readString(Path.of("/proc/self/io"));
      Matcher read = READ_BYTES.matcher(counters);
      return read.find() ? Long.parseLong(read.group(1)) : 0;
    } catch (IOException _) {
      return 0;
    }
  }

  /** Is to be called several times a second. */
  public synchronized void sample(long nowNanos) {
    long bytes = diskBytes.getAsLong();
    long nanos = nowNanos - sampledNanos;
    if (bytes > sampledBytes && bytes - sampledBytes >= STREAMING_BYTES_A_NANO * nanos) {
      streamingNanosLeft = STREAMING_NANOS;
      meanNanos.set(0);
    } else if (isStreaming()) {
      streamingNanosLeft = streamingNanosLeft - nanos;
    }
    sampledBytes = bytes;
    sampledNanos = nowNanos;
  }

  public boolean isStreaming() {
    return streamingNanosLeft > 0;
  }

  public void note(long nanos) {
    // On a sound disk, threads do not contend for the mean.
    if (nanos > QUICK_NANOS || meanNanos.get() > QUICK_NANOS) {
      meanNanos.updateAndGet(mean -> mean + (Math.min(nanos, MOST_NANOS) - mean) / READS);
    }
  }

  public boolean areSlow() {
    return meanNanos.get() > SLOW_NANOS && !isStreaming();
  }
}
