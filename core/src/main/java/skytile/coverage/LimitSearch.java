package skytile.coverage;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import skytile.sky.Vector;
import skytile.world.Bisection;

/**
 * Walks back through one square's visits to an object's last limit. For one thread.
 *
 * <p>Most walks end within a few visits. A long one passes whole blocks of them: by comparing ids
 * where the object was detected in them all, and by their {@link Gaps} where none covered it.
 */
final class LimitSearch {
  private static final int BLOCK = ChipCache.blockVisits(0);

  /** What a visit adds to the misses if its chips were tested. One that lay apart adds 1. */
  private static final int TESTED = 4;

  private final Square square;
  private final Visits visits;
  private final ChipCache chips;

  /** By level and block. They spare this thread the cache's lock. */
  private final @Nullable Gaps[] @Nullable [] gaps = new Gaps[ChipCache.LEVELS][];

  private double startMjd = Double.NaN;
  private int start;

  // The object at hand.
  private long[] detectedIn = {};
  private int detections;

  /** The last detection that is not after the visit at hand, or -1. */
  private int detection;

  /** Grows with each visit in a row that has neither detected nor covered it. */
  private int misses;

  LimitSearch(Square square, Visits visits, ChipCache chips) {
    this.square = square;
    this.visits = visits;
    this.chips = chips;
  }

  /** As {@link LastLimits#before}. */
  @Nullable UpperLimit before(
      Vector anchor, long exposureId, double mjd, long[] detectedIn, int detections) {
    if (mjd != startMjd) {
      startMjd = mjd;
      start = Bisection.first(visits.size, at -> visits.isAfter(at, mjd));
    }
    this.detectedIn = detectedIn;
    this.detections = detections;
    detection = detections - 1;
    misses = 0;
    try (Coverages pages = chips.open()) {
      UpperLimit limit = null;
      for (int end = start; end > 0 && limit == null; ) {
        int missed = missedBefore(end, anchor);
        if (missed > 0) {
          misses += TESTED * missed;
          end -= missed;
        } else {
          int first = (end - 1) & -BLOCK;
          limit = walk(first, end, anchor, exposureId, pages);
          end = first;
        }
      }
      return limit;
    }
  }

  /**
   * The size of the largest block that ends here and has the anchor in its gaps, or 0. Finding gaps
   * reads all of a block, so a walk asks only once it has missed a good part of as many visits.
   */
  private int missedBefore(int end, Vector anchor) {
    for (int level = ChipCache.LEVELS - 1; level >= 0; level--) {
      int size = ChipCache.blockVisits(level);
      if (misses >= size && (end & size - 1) == 0 && gaps(level, end / size - 1).holds(anchor)) {
        return size;
      }
    }
    return 0;
  }

  private Gaps gaps(int level, int block) {
    @Nullable Gaps[] known = gaps[level];
    if (known == null) {
      known = gaps[level] = new Gaps[visits.size / ChipCache.blockVisits(level)];
    }
    Gaps found = known[block];
    if (found == null) {
      found = known[block] = chips.gaps(square, visits, level, block);
    }
    return found;
  }

  /** Tests each visit of a range, from the last. */
  private @Nullable UpperLimit walk(
      int first, int end, Vector anchor, long exposureId, Coverages pages) {
    long[] ids = visits.ids;
    for (int at = end - 1; at >= first; at--) {
      if (ids[at] >= exposureId) {
        continue;
      }
      if (!visits.mayCover(at, anchor)) {
        misses++;
      } else if (isDetectedIn(ids[at])) {
        misses = 0;
        int from = detection - (at - first);
        if (from >= 0
            && detectedIn[from] == ids[first]
            && Arrays.equals(ids, first, at, detectedIn, from, detection)) {
          detection = from;
          return null;
        }
      } else {
        double flux = chips.limitAt(visits, at, anchor, pages, misses >= 4 * TESTED);
        if (flux > 0) {
          return visits.limit(at, flux);
        }
        misses += TESTED;
      }
    }
    return null;
  }

  /** It is quickest when each id is just below the one before. */
  private boolean isDetectedIn(long id) {
    if (detection >= 0 && detectedIn[detection] > id) {
      detection--;
    }
    if ((detection >= 0 && detectedIn[detection] > id)
        || (detection + 1 < detections && detectedIn[detection + 1] <= id)) {
      detection = Bisection.first(detections, at -> detectedIn[at] > id) - 1;
    }
    return detection >= 0 && detectedIn[detection] == id;
  }
}
