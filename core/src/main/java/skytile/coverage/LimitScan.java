package skytile.coverage;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import skytile.exposure.Coverage;
import skytile.exposure.Withdrawals;
import skytile.sky.Position;
import skytile.sky.Vector;

/**
 * Finds all the limits of some objects, in steps that any threads may take at once. An exposure's
 * chips are read once for all neighbours. Nothing is cached, so that look-ups push out nothing that
 * alerts need.
 */
public final class LimitScan {
  /** Objects of one square, by their numbers, and the visits that may have covered any. */
  record Group(List<Integer> objects, Visits visits) {}

  /** A step takes about 20 ms, whether it reads many visits or tests many objects. */
  private static final int VISITS_A_STEP = 1024;

  private static final int TESTS_A_STEP = 8192;

  /** From this many objects on, a map of an exposure's chips is worth making for one use. */
  private static final int OBJECTS_WORTH_A_MAP = 128;

  private final Supplier<Coverages> coverages;
  private final Vector[] anchors;
  private final List<Group> groups;
  private final Withdrawals withdrawals;
  private final long asOf;
  private final List<List<UpperLimit>> limits;

  LimitScan(
      Supplier<Coverages> coverages,
      Vector[] anchors,
      List<Group> groups,
      Withdrawals withdrawals,
      long asOf) {
    this.withdrawals = withdrawals;
    this.asOf = asOf;
    this.coverages = coverages;
    this.anchors = anchors;
    this.groups = groups;
    limits = Stream.<List<UpperLimit>>generate(ArrayList::new).limit(anchors.length).toList();
  }

  /** An upper bound on how many exposures covered each object. It reads no chips. */
  public int[] mostLimits() {
    int[] counts = new int[anchors.length];
    for (Group group : groups) {
      for (int object : group.objects()) {
        for (int at = 0; at < group.visits().size; at++) {
          counts[object] += group.visits().mayCover(at, anchors[object]) ? 1 : 0;
        }
      }
    }
    return counts;
  }

  /**
   * Each is to be run once, and blocks.
   *
   * @param detectedIn the exposures of each object's detections, rising
   */
  public List<Runnable> steps(List<long[]> detectedIn) {
    List<Runnable> steps = new ArrayList<>();
    for (Group group : groups) {
      int tests = Math.min(group.objects().size(), OBJECTS_WORTH_A_MAP);
      int length = Math.min(VISITS_A_STEP, TESTS_A_STEP / tests);
      for (int from = 0; from < group.visits().size; from += length) {
        int first = from;
        steps.add(
            () -> scan(group, first, Math.min(group.visits().size, first + length), detectedIn));
      }
    }
    return steps;
  }

  /** Each object's limits by rising id, once all steps have ended. */
  public synchronized List<List<UpperLimit>> limits() {
    limits.forEach(some -> some.sort(Comparator.comparingLong(UpperLimit::exposureId)));
    return limits;
  }

  private void scan(Group group, int first, int end, List<long[]> detectedIn) {
    Visits visits = group.visits();
    List<Integer> objects = group.objects();
    boolean usesMaps = objects.size() >= OBJECTS_WORTH_A_MAP;
    List<Position> places =
        usesMaps ? List.of() : objects.stream().map(it -> anchors[it].position()).toList();
    try (Coverages pages = coverages.get()) {
      for (int at = first; at < end; at++) {
        Coverage coverage = null;
        ChipMap map = null;
        for (int nth = 0; nth < objects.size(); nth++) {
          int object = objects.get(nth);
          if (!visits.mayCover(at, anchors[object])
              || Arrays.binarySearch(detectedIn.get(object), visits.ids[at]) >= 0) {
            continue;
          }
          if (coverage == null) {
            coverage = pages.standing(visits.ids[at], withdrawals, asOf);
            map = usesMaps && !coverage.isEmpty() ? new ChipMap(coverage) : null;
          }
          double flux =
              map == null
                  ? coverage.limitAt(anchors[object], places.get(nth)).orElse(0)
                  : map.limitAt(anchors[object]);
          if (flux > 0) {
            add(object, visits.limit(at, flux));
          }
        }
      }
    }
  }

  private synchronized void add(int object, UpperLimit limit) {
    limits.get(object).add(limit);
  }
}
