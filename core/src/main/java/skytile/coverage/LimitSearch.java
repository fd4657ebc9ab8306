package skytile.coverage;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import skytile.exposure.Coverage;
import skytile.exposure.Withdrawals;
import skytile.sky.Vector;
import skytile.world.Bisection;

/**
 * Walks back through one square's lists of visits to an object's last limit, always in the list
 * whose next visit is the latest. For one thread.
 *
 * <p>Most walks end within a few visits. A long one skips many at a time: by comparing ids where
 * the object was detected in them all, by their {@link Gaps} where none covered it, and otherwise
 * by what the search for its last alert found.
 */
final class LimitSearch {
  private static final int BLOCK = ChipCache.blockVisits(0);

  /** What a visit adds to the misses if its chips were tested. One that lay apart adds 1. */
  private static final int TESTED = 4;

  /** After so many tests, the walk of an object with a history asks what an earlier one found. */
  private static final int TESTS_BEFORE_RECALL = 4;

  /** More than a walk by gaps needs, so that those push out no finding that was costly. */
  private static final int TESTS_WORTH_KEEPING = 128;

  /** An object with fewer detections interrupts so few blocks that their gaps suffice. */
  private static final int LEAST_HISTORY = 8;

  private final Square square;
  private final ChipCache chips;
  private final Walk[] walks;
  private double startMjd = Double.NaN;

  /** What is left of a withdrawn visit for some exposure's alerts. */
  private record Remains(long visit, long asOf, Withdrawals withdrawals, Coverage chips) {}

  /** The last that were read. Neighbours mostly end their walks at the same visit. */
  private @Nullable Remains remains;

  // The object at hand.
  private final Walk[] near;
  private long[] detectedIn = {};
  private int detections;
  private Withdrawals withdrawals = Withdrawals.NONE;

  /** If it is set, only the detections after it are known. */
  private @Nullable LimitMark mark;

  /** The last detection that is not after the visit at hand, or -1. */
  private int detection;

  LimitSearch(Square square, List<Visits> lists, ChipCache chips) {
    this.square = square;
    this.chips = chips;
    walks = lists.stream().map(Walk::new).toArray(Walk[]::new);
    near = new Walk[walks.length];
  }

  boolean isOf(Square other) {
    return square.face() == other.face()
        && square.column() == other.column()
        && square.row() == other.row();
  }

  /** As {@link LastLimits#before}. */
  @Nullable UpperLimit before(
      Vector anchor,
      long exposureId,
      double mjd,
      long[] detectedIn,
      int detections,
      Withdrawals withdrawals) {
    mark = null;
    return search(anchor, exposureId, mjd, detectedIn, detections, withdrawals);
  }

  /** As {@link LastLimits#after}. */
  @Nullable LimitMark after(
      LimitMark last,
      Vector anchor,
      long exposureId,
      double mjd,
      long[] detectedSince,
      int detections,
      Withdrawals withdrawals) {
    if (!last.holdsFor(exposureId, mjd, withdrawals)) {
      return null;
    }
    mark = last;
    UpperLimit found = search(anchor, exposureId, mjd, detectedSince, detections, withdrawals);
    // A visit that came before the mark, but has a later time, may have detected the object.
    return found != null && found.exposureId() < last.exposureId()
        ? null
        : new LimitMark(exposureId, mjd, last.latestWith(found));
  }

  private @Nullable UpperLimit search(
      Vector anchor,
      long exposureId,
      double mjd,
      long[] detectedIn,
      int detections,
      Withdrawals withdrawals) {
    int count = 0;
    for (Walk walk : walks) {
      if (mjd != startMjd) {
        walk.start = Bisection.first(walk.visits.size, at -> walk.visits.isAfter(at, mjd));
      }
      if (walk.visits.mayCover(anchor)) {
        walk.begin();
        near[count++] = walk;
      }
    }
    startMjd = mjd;
    this.detectedIn = detectedIn;
    this.detections = detections;
    this.withdrawals = withdrawals;
    detection = detections - 1;
    UpperLimit limit = null;
    try (Coverages pages = chips.open()) {
      for (Walk next; limit == null && (next = latest(count)) != null; ) {
        limit = next.step(anchor, exposureId, pages);
      }
    }
    for (int each = 0; each < count; each++) {
      near[each].keepFindings(anchor);
    }
    return limit;
  }

  private @Nullable Walk latest(int count) {
    Walk latest = null;
    for (int each = 0; each < count; each++) {
      Walk walk = near[each];
      if (walk.end > walk.floor
          && (latest == null || walk.visits.isAfter(walk.end - 1, latest.visits, latest.end - 1))) {
        latest = walk;
      }
    }
    return latest;
  }

  private Coverage standing(long visit, long asOf, Coverages pages) {
    if (remains == null
        || remains.visit() != visit
        || remains.asOf() != asOf
        || !remains.withdrawals().equals(withdrawals)) {
      remains = new Remains(visit, asOf, withdrawals, pages.standing(visit, withdrawals, asOf));
    }
    return remains.chips();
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

  /** The way of the object at hand through one list. */
  private final class Walk {
    final Visits visits;

    /** By level and block. They spare this thread the cache's lock. */
    private final @Nullable Gaps[] @Nullable [] gaps = new Gaps[ChipCache.LEVELS][];

    /** The visits before this place are not after the exposure's time. */
    int start;

    /** The visits before this place are still to be looked at. */
    int end;

    /** The mark settles all visits before this place. */
    int floor;

    /** What the floor was found for. Neighbours were mostly last seen in the same exposure. */
    private long floorId;

    /** The visits from {@link #end} to this place are no limits, for any exposure's alert. */
    private int top;

    /** Grows with each visit in a row that has neither detected nor covered it. */
    private int misses;

    private int tests;
    private NoLimitRanges.@Nullable NoLimits recalled;

    Walk(Visits visits) {
      this.visits = visits;
    }

    void begin() {
      if (mark == null || mark.exposureId() != floorId) {
        floor = mark == null ? 0 : visits.countWithin(mark.exposureId(), mark.mjd());
        floorId = mark == null ? 0 : mark.exposureId();
      }
      end = start;
      top = start;
      misses = 0;
      tests = 0;
      recalled = null;
    }

    /** Gives the next visit if it is a limit, or else passes one visit or more. */
    @Nullable UpperLimit step(Vector anchor, long exposureId, Coverages pages) {
      if (recalled != null && recalled.from() < end && end <= recalled.to()) {
        end = recalled.from();
        return null;
      }
      int missed = end % BLOCK == 0 ? missedBlock(anchor) : 0;
      if (missed > 0) {
        misses += TESTED * missed;
        end -= missed;
        return null;
      }
      int latest = end - 1;
      for (int first = Math.max(floor, latest & -BLOCK); end > first; end--) {
        int at = end - 1;
        if (visits.ids[at] >= exposureId || isSettled(at)) {
          top = at;
        } else if (!visits.mayCover(at, anchor)) {
          misses++;
        } else if (isDetectedIn(visits.ids[at])) {
          misses = 0;
          end = firstOfDetected(at) + 1;
        } else {
          // Another list may have a later visit by now, and that must be tested first.
          return at == latest ? test(at, anchor, exposureId, pages) : null;
        }
      }
      return null;
    }

    /** The mark's own exposure is among them, since it detected the object. */
    private boolean isSettled(int at) {
      return mark != null && visits.ids[at] <= mark.exposureId() && !visits.isAfter(at, mark.mjd());
    }

    private @Nullable UpperLimit test(int at, Vector anchor, long exposureId, Coverages pages) {
      double flux = chips.limitAt(visits, at, anchor, pages, misses >= 4 * TESTED);
      long id = visits.ids[at];
      if (flux > 0 && withdrawals.touches(id, exposureId)) {
        flux = standing(id, exposureId, pages).limitAt(anchor).orElse(0);
        // It is still a limit for alerts from before the withdrawal, so no finding may span it.
        top = at;
      }
      if (flux > 0) {
        return visits.limit(at, flux);
      }
      end = at;
      misses += TESTED;
      if (++tests == TESTS_BEFORE_RECALL && detections >= LEAST_HISTORY) {
        recalled = chips.searches.find(square, visits, anchor);
      }
      return null;
    }

    /** The first visit of this one's block if all since then detected it, or else this one. */
    private int firstOfDetected(int at) {
      int first = at & -BLOCK;
      int from = detection - (at - first);
      if (from >= 0
          && detectedIn[from] == visits.ids[first]
          && Arrays.equals(visits.ids, first, at, detectedIn, from, detection)) {
        detection = from;
        return first;
      }
      return at;
    }

    /**
     * The size of the largest block that ends here and has the anchor in its gaps, or 0. Finding
     * gaps reads all of a block, so unless they are at hand a walk asks only once it has missed a
     * good part of as many visits.
     */
    private int missedBlock(Vector anchor) {
      for (int level = ChipCache.LEVELS - 1; level >= 0; level--) {
        int size = ChipCache.blockVisits(level);
        if (end % size == 0
            && (misses >= size || isAtHand(level, end / size - 1))
            && gaps(level, end / size - 1).holds(anchor)) {
          return size;
        }
      }
      return 0;
    }

    /** After a start the large blocks are, and most small ones are not. */
    private boolean isAtHand(int level, int block) {
      @Nullable Gaps[] known = gaps[level];
      return level > 0
          && ((known != null && known[block] != null)
              || chips.largeGaps(ChipCache.Block.of(square, visits, level, block)) != null);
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

    /** A replay's findings do not replace those of a later exposure. */
    void keepFindings(Vector anchor) {
      if (mark != null) {
        return; // It passes settled visits even if they are limits.
      }
      if (recalled == null
          ? tests >= TESTS_WORTH_KEEPING && detections >= LEAST_HISTORY && end < top
          : top > recalled.to() && end <= recalled.from()) {
        chips.searches.keep(square, visits, anchor, end, top);
      }
    }
  }
}
