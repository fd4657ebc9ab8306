package skytile.coverage;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skytile.coverage.VisitPage.VisitsWanted;
import skytile.exposure.ExposureRecord;
import skytile.exposure.Withdrawals;
import skytile.sky.Cone;
import skytile.sky.Healpix;
import skytile.sky.Vector;
import skytile.world.Invariants;

/**
 * Finds objects' upper limits. It holds 24 bytes for each exposure that has coverage, and reads an
 * exposure's chips only where an object that it did not detect lies near them. What is cached
 * changes no answer. Any thread may use it.
 */
public final class CoverageIndex {
  /** Searches on a grid of this side in each square make the maps that alerts will want. */
  private static final int REHEARSED_ACROSS = 64;

  private static final int STORED_EVERY_ADDS = 16;

  private final CoveredExposures exposures = new CoveredExposures();
  private final VisitLists lists;
  private final ChipCache chips;
  private final GapKeeper gaps;
  private int addsSinceStored;
  private volatile long through;
  private volatile Withdrawals withdrawals = Withdrawals.NONE;

  /** The supplier opens a reader of the exposures that were added. It costs nothing until read. */
  public CoverageIndex(Supplier<Coverages> coverages, long cacheBytes) {
    this(coverages, GapStore.NONE, PoseShelf.NONE, cacheBytes);
  }

  public CoverageIndex(
      Supplier<Coverages> coverages, GapStore store, PoseShelf shelf, long cacheBytes) {
    lists = new VisitLists(cacheBytes / 5, cacheBytes / 2);
    chips = new ChipCache(coverages, store, shelf, cacheBytes - cacheBytes / 5);
    gaps = new GapKeeper(chips, store);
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
    addsSinceStored = Math.min(STORED_EVERY_ADDS, addsSinceStored + 1);
  }

  /** Takes all the survey's withdrawals, before the exposures that carry them are added. */
  public void heed(Withdrawals all) {
    withdrawals = all;
  }

  /** At least those that hold for the exposures that have been added. */
  public Withdrawals withdrawals() {
    return withdrawals;
  }

  /** For alerts of the exposures that have been added. */
  public synchronized LastLimits lastLimits() {
    return exposures.isEmpty() ? LastLimits.NONE : new Searches();
  }

  /** The few deepest fields that have gained many visits since they were last given. */
  public synchronized List<Cone> takeDeepFields() {
    return exposures.takeDeepFields();
  }

  /** Whether it is time to {@link #storeSearches}. It says so once each time. */
  public synchronized boolean takeTurnToStore() {
    boolean isDue = addsSinceStored == STORED_EVERY_ADDS && chips.searches.haveChanged();
    addsSinceStored = isDue ? 0 : addsSinceStored;
    return isDue;
  }

  /** Stores what long searches have found, for the next start. It blocks. */
  public void storeSearches() {
    chips.searches.store(this::through);
  }

  /** Does now the work that the alerts of a field might otherwise wait for. It blocks. */
  public void prepare(Cone field) {
    for (Square square : Square.near(field.centre(), field.chord())) {
      List<Visits> visits = visits(square);
      gaps.prepare(square, visits, through);
      LimitSearch search = new LimitSearch(square, visits, chips);
      square
          .grid(REHEARSED_ACROSS)
          .filter(field::contains)
          .forEach(
              place ->
                  search.before(
                      place, Long.MAX_VALUE, Double.MAX_VALUE, new long[0], 0, Withdrawals.NONE));
    }
  }

  /**
   * All of an object's limits up to an exposure that has been added, by rising id. It blocks.
   *
   * @param detectedIn the exposures of its detections, rising
   */
  public List<UpperLimit> limits(long objectId, long asOf, long[] detectedIn) {
    LimitScan scan = scan(new long[] {objectId}, asOf);
    scan.steps(List.of(detectedIn)).forEach(Runnable::run);
    return scan.limits().getFirst();
  }

  /** Begins the same for many objects, and for many threads. */
  public LimitScan scan(long[] objectIds, long asOf) {
    Vector[] anchors =
        Arrays.stream(objectIds).mapToObj(Healpix::centreVector).toArray(Vector[]::new);
    Map<Square, List<Integer>> bySquare = new LinkedHashMap<>();
    for (int object = 0; object < anchors.length; object++) {
      bySquare.computeIfAbsent(Square.of(anchors[object]), _ -> new ArrayList<>()).add(object);
    }
    List<LimitScan.Group> groups = new ArrayList<>();
    bySquare.forEach(
        (square, objects) ->
            groups.add(new LimitScan.Group(objects, new Visits(0).with(near(square, asOf)))));
    return new LimitScan(chips::open, anchors, groups, withdrawals, asOf);
  }

  /** The visits to a place among the next so many exposures that came near it. It blocks. */
  public VisitPage visitsTo(VisitsWanted wanted, int count) {
    Vector[] place = {Vector.of(wanted.raDeg(), wanted.decDeg())};
    List<CoveredExposures.CellSoFar> cells;
    synchronized (this) { // Alerts wait for this lock, so the search is outside it.
      cells = exposures.cellsNear(place[0]);
    }
    long[] near = CoveredExposures.holding(cells, wanted, count + 1);
    int end = Math.min(near.length, count * CoveredExposures.LONGS);
    var group = new LimitScan.Group(List.of(0), new Visits(0).with(Arrays.copyOf(near, end)));
    LimitScan scan = new LimitScan(chips::open, place, List.of(group), withdrawals, wanted.asOf());
    scan.steps(List.of(new long[0])).forEach(Runnable::run);
    return new VisitPage(
        scan.limits().getFirst(),
        end < near.length ? Optional.of(CoveredExposures.id(near, end)) : Optional.empty());
  }

  private synchronized long[] near(Square square, long lastId) {
    return exposures.near(square, 0, lastId);
  }

  private synchronized List<Visits> visits(Square square) {
    List<Visits> visits = lists.of(square, through, exposures);
    chips.lend(lists.borrowedBytes());
    return visits;
  }

  private final class Searches implements LastLimits {
    private final Map<Square, LimitSearch> bySquare = new HashMap<>();

    /** Neighbours come together. */
    private @Nullable LimitSearch last;

    @Override
    public @Nullable UpperLimit before(
        long objectId,
        Vector anchor,
        long exposureId,
        double mjd,
        long[] detectedIn,
        int detections,
        Withdrawals withdrawals) {
      return at(anchor).before(anchor, exposureId, mjd, detectedIn, detections, withdrawals);
    }

    @Override
    public @Nullable LimitMark after(
        LimitMark mark,
        Vector anchor,
        long exposureId,
        double mjd,
        long[] detectedSince,
        int detections,
        Withdrawals withdrawals) {
      return at(anchor)
          .after(mark, anchor, exposureId, mjd, detectedSince, detections, withdrawals);
    }

    private LimitSearch at(Vector anchor) {
      Square square = Square.of(anchor);
      if (last == null || !last.isOf(square)) {
        last = bySquare.computeIfAbsent(square, it -> new LimitSearch(it, visits(it), chips));
      }
      return last;
    }
  }
}
