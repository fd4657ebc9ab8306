package skytile.publish.topic;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * When the last page of counts is worth storing again. What is not stored must be replayed after a
 * crash, while consumers wait, so it is bounded in exposures as well as in time.
 */
public final class CountSaves {
  /** At a telescope's pace this comes first. */
  static final Duration LONGEST = Duration.ofMinutes(5);

  private static final Duration SHORTEST = Duration.ofSeconds(5);
  private static final int MOST_EXPOSURES = 16;

  private final LongSupplier nanos;
  private final long savedThrough;
  private final long savedNanos;

  /** Just after it has been stored. */
  public CountSaves(long savedThrough, LongSupplier nanos) {
    this.nanos = nanos;
    this.savedThrough = savedThrough;
    savedNanos = nanos.getAsLong();
  }

  boolean lacks(long exposureId) {
    return exposureId > savedThrough;
  }

  public boolean isDue(long countedThrough) {
    Duration wait = countedThrough - savedThrough >= MOST_EXPOSURES ? SHORTEST : LONGEST;
    return lacks(countedThrough) && nanos.getAsLong() - savedNanos >= wait.toNanos();
  }
}
