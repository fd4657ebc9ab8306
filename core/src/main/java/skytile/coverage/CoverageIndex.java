package skytile.coverage;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skytile.exposure.Coverage;
import skytile.exposure.ExposureRecord;
import skytile.sky.Cone;
import skytile.sky.Healpix;
import skytile.sky.Position;
import skytile.sky.Vector;
import skytile.world.BoundedCache;
import skytile.world.Invariants;

/**
 * Finds objects' upper limits. It holds 24 bytes for each exposure that has coverage, and reads an
 * exposure's chips only where an object that it did not detect lies near them. What is cached
 * changes no answer. Any thread may use it.
 */
public final class CoverageIndex {
  /** From this many objects on, a map of an exposure's chips is worth making for one use. */
  private static final int OBJECTS_WORTH_A_MAP = 128;

  /** Nearly every search ends within so many of the newest visits. */
  private static final int PREPARED_MAPS = 8;

  private final CoveredExposures exposures = new CoveredExposures();
  private final BoundedCache<Square, Visits> lists;
  private final ChipCache chips;
  private volatile long through;

  /** The supplier opens a reader of the exposures that were added. It costs nothing until read. */
  public CoverageIndex(Supplier<Coverages> coverages, long cacheBytes) {
    lists = new BoundedCache<>(cacheBytes / 4);
    chips = new ChipCache(coverages, cacheBytes - cacheBytes / 4);
  }

  /** The last exposure that was added, or 0. */
  public long through() {
    return through;
  }

  /** All that the index needs of some exposures, whose ids rise. It may be stored. */
  public static long[] pack(Stream<ExposureRecord> exposures) {
    return exposures.flatMapToLong(CoveredExposures::pack).toArray();
  }

  /** Takes the survey's next exposures, which end with this id. */
  public synchronized void add(long[] packed, long lastId) {
    Invariants.check(lastId > through, "exposures are indexed in order");
    exposures.add(packed);
    through = lastId;
  }

  /** For alerts of the exposures that have been added. */
  public synchronized LastLimits lastLimits() {
    return exposures.isEmpty() ? LastLimits.NONE : new Searches();
  }

  /** The few deepest fields that have gained many visits since they were last given. */
  public synchronized List<Cone> takeDeepFields() {
    return exposures.takeDeepFields();
  }

  /** Does now the work that the alerts of a field might otherwise wait for. It blocks. */
  public void prepare(Cone field) {
    for (Square square : Square.near(field.centre(), field.chord())) {
      Visits visits = visits(square);
      for (int level = ChipCache.LEVELS - 1, done = 0; level >= 0; level--) {
        int size = ChipCache.blockVisits(level);
        for (; done + size <= visits.size; done += size) {
          chips.gaps(square, visits, level, done / size);
        }
      }
      try (Coverages pages = chips.open()) {
        for (int at = Math.max(0, visits.size - PREPARED_MAPS); at < visits.size; at++) {
          chips.map(visits, at, pages);
        }
      }
    }
  }

  /**
   * All of an object's limits up to an exposure that has been added, by rising id.
   *
   * @param detectedIn the exposures of its detections, rising
   */
  public List<UpperLimit> limits(long objectId, long asOf, long[] detectedIn) {
    return limits(new long[] {objectId}, asOf, List.of(detectedIn)).getFirst();
  }

  /**
   * The same for each of some objects. An exposure's chips are read once for all neighbours.
   * Nothing is cached, so that look-ups push out nothing that alerts need.
   */
  public List<List<UpperLimit>> limits(long[] objectIds, long asOf, List<long[]> detectedIn) {
    List<List<UpperLimit>> limits =
        Stream.<List<UpperLimit>>generate(ArrayList::new).limit(objectIds.length).toList();
    Vector[] anchors = anchors(objectIds);
    Position[] places = Stream.of(anchors).map(Vector::position).toArray(Position[]::new);
    try (Coverages pages = chips.open()) {
      for (List<Integer> objects : bySquare(anchors)) {
        Visits visits = visitsNear(objects, anchors, asOf);
        for (int at = 0; at < visits.size; at++) {
          Coverage coverage = null;
          ChipMap map = null;
          for (int object : objects) {
            if (!visits.mayCover(at, anchors[object])
                || Arrays.binarySearch(detectedIn.get(object), visits.ids[at]) >= 0) {
              continue;
            }
            if (coverage == null) {
              coverage = pages.of(visits.ids[at]);
              map = objects.size() < OBJECTS_WORTH_A_MAP ? null : new ChipMap(coverage);
            }
            double flux =
                map == null
                    ? coverage.limitAt(anchors[object], places[object]).orElse(0)
                    : map.limitAt(anchors[object]);
            if (flux > 0) {
              limits.get(object).add(visits.limit(at, flux));
            }
          }
        }
      }
    }
    limits.forEach(some -> some.sort(Comparator.comparingLong(UpperLimit::exposureId)));
    return limits;
  }

  /** At least how many limits each object has. It reads no chips. */
  public int[] mostLimits(long[] objectIds, long asOf) {
    int[] counts = new int[objectIds.length];
    Vector[] anchors = anchors(objectIds);
    for (List<Integer> objects : bySquare(anchors)) {
      Visits visits = visitsNear(objects, anchors, asOf);
      for (int object : objects) {
        for (int at = 0; at < visits.size; at++) {
          counts[object] += visits.mayCover(at, anchors[object]) ? 1 : 0;
        }
      }
    }
    return counts;
  }

  private static Vector[] anchors(long[] objectIds) {
    return Arrays.stream(objectIds).mapToObj(Healpix::centreVector).toArray(Vector[]::new);
  }

  private static Iterable<List<Integer>> bySquare(Vector[] anchors) {
    Map<Square, List<Integer>> groups = new LinkedHashMap<>();
    for (int object = 0; object < anchors.length; object++) {
      groups.computeIfAbsent(Square.of(anchors[object]), _ -> new ArrayList<>()).add(object);
    }
    return groups.values();
  }

  private Visits visitsNear(List<Integer> objects, Vector[] anchors, long lastId) {
    Vector first = anchors[objects.getFirst()];
    double spread =
        objects.stream().mapToDouble(it -> first.chordSquared(anchors[it])).max().orElseThrow();
    long[] near;
    synchronized (this) {
      near = exposures.near(first, Math.sqrt(spread), 0, lastId);
    }
    return new Visits().with(near, lastId);
  }

  private synchronized Visits visits(Square square) {
    Visits visits = Objects.requireNonNullElseGet(lists.get(square), Visits::new);
    if (visits.through < through) {
      visits =
          visits.with(
              exposures.near(square.centre(), Square.REACH, visits.through, through), through);
      lists.put(square, visits, visits.bytes());
    }
    return visits;
  }

  private final class Searches implements LastLimits {
    private final Map<Square, LimitSearch> bySquare = new HashMap<>();

    @Override
    public @Nullable UpperLimit before(
        long objectId,
        Vector anchor,
        long exposureId,
        double mjd,
        long[] detectedIn,
        int detections) {
      Square square = Square.of(anchor);
      LimitSearch search = bySquare.get(square);
      if (search == null) {
        search = new LimitSearch(square, visits(square), chips);
        bySquare.put(square, search);
      }
      return search.before(anchor, exposureId, mjd, detectedIn, detections);
    }
  }
}
