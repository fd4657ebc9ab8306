package skytile.stream;

import java.time.Duration;
import java.util.Arrays;
import java.util.function.ToLongFunction;
import skytile.world.Scheduler;

/**
 * Where a node's subscribers are reading, so that a cache can drop the window that is wanted last.
 * Once they are further apart than the cache is long, dropping the oldest would drop each window
 * just before the hindmost get to it.
 */
record Herd(Scheduler loop, Places places) {
  /** A subscriber that has not read for this long is slow or idle, and nothing is kept for it. */
  private static final Duration MOVING = Duration.ofMillis(300);

  /** How far a batch now is ahead of the nearest subscriber. */
  ToLongFunction<Batch> distances() {
    return distances(places.marksSince(loop.nanoTime() - MOVING.toNanos()));
  }

  static ToLongFunction<Batch> distances(long[] marks) {
    Arrays.sort(marks);
    return batch -> {
      int found = Arrays.binarySearch(marks, batch.mark());
      int behind = found >= 0 ? found : -found - 2;
      return behind < 0 ? Long.MAX_VALUE : batch.mark() - marks[behind];
    };
  }
}
