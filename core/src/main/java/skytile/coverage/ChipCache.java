package skytile.coverage;

import java.lang.ref.WeakReference;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skytile.exposure.Coverage;
import skytile.sky.Vector;
import skytile.world.BoundedCache;

/**
 * What is worked out from chips and kept: a map of each exposure that is often tested, a pose of
 * each that was tested at all, the gaps of blocks of visits, and what long searches found. A block
 * has 64 visits, or 16 blocks of the level below. Any thread may use it.
 */
final class ChipCache {
  static final int LEVELS = 3;

  private static final int PARTS = 16;

  /** A map costs as much to make as this many tests without it, of visits on an open page. */
  private static final int MAP_COST = 24;

  /** A test that must first open a page. Those that a pose leaves are too rare to count so. */
  private static final int LONE_TEST_COST = 12;

  /** Every search passes these, so they get their maps at once. */
  private static final int RECENT_VISITS = 96;

  /** A list of visits only gains entries, so the last one and its place name all before it. */
  record Block(Square square, long list, int level, int index, long lastId) {
    static Block of(Square square, Visits visits, int level, int index) {
      long lastId = visits.ids[(index + 1) * blockVisits(level) - 1];
      return new Block(square, visits.name, level, index, lastId);
    }
  }

  private final Supplier<Coverages> coverages;

  /** Maps by their exposure's id, and the gaps of the smallest blocks. */
  private final BoundedCache<Object, Object> details;

  private final long detailBytes;

  /** They have their own bound, so that the many details push out none of them. */
  private final BoundedCache<Block, Gaps> largeBlocks;

  final NoLimitRanges searches;
  private final Poses poses;

  /** Threads that want the same small block wait for the first. */
  private final Object[] locks = Stream.generate(Object::new).limit(64).toArray();

  ChipCache(Supplier<Coverages> coverages, GapStore store, PoseShelf shelf, long bytes) {
    this.coverages = coverages;
    largeBlocks = new BoundedCache<>(bytes / 12);
    searches = new NoLimitRanges(store, bytes / 12);
    poses = new Poses(shelf, bytes / 4);
    detailBytes = bytes - bytes / 6 - bytes / 4;
    details = new BoundedCache<>(detailBytes);
  }

  /** Does without so much of its memory, until the next call. */
  void lend(long bytes) {
    details.resize(detailBytes - bytes);
  }

  static int blockVisits(int level) {
    return 64 << (4 * level);
  }

  Coverages open() {
    return coverages.get();
  }

  /**
   * The depth of the deepest chip of a visit that holds a direction, or 0. The visit gets a map
   * once its tests have cost as much as one.
   *
   * @param isInRun whether the search has just missed several visits, whose page is likely open
   */
  double limitAt(Visits visits, int at, Vector direction, Coverages pages, boolean isInRun) {
    WeakReference<ChipSummary> kept = visits.maps[at];
    ChipSummary summary = kept == null ? null : kept.get();
    if (summary == null) {
      ChipSummary map = (ChipSummary) details.get(visits.ids[at]);
      summary = map != null ? map : poses.inMemory(visits.ids[at]);
      visits.maps[at] = summary == null ? null : new WeakReference<>(summary);
      summary = summary != null ? summary : poses.shelved(visits.ids[at]);
    }
    double flux = summary == null ? Double.NaN : summary.limitAt(direction);
    if (!Double.isNaN(flux)) {
      return flux;
    }
    Coverage coverage = pages.of(visits.ids[at]);
    if (summary == null || summary instanceof ChipPattern.Pose) {
      if (at >= visits.size - RECENT_VISITS || visits.costs[at] >= MAP_COST) {
        keepMap(visits, at, ChipSummary.of(coverage));
      } else {
        if (summary == null && visits.costs[at] == 0) {
          poses.learn(visits.ids[at], coverage);
        }
        visits.costs[at] += (byte) (isInRun || summary != null ? 1 : LONE_TEST_COST);
      }
    }
    return coverage.limitAt(direction).orElse(0);
  }

  private void keepMap(Visits visits, int at, ChipSummary map) {
    details.put(visits.ids[at], map, map.bytes());
    visits.maps[at] = new WeakReference<>(map);
    visits.costs[at] = 0;
  }

  /** Those of a large block, if they are at hand. */
  @Nullable Gaps largeGaps(Block block) {
    return largeBlocks.get(block);
  }

  void keepLargeGaps(Block block, Gaps gaps) {
    largeBlocks.put(block, gaps, gaps.bytes());
  }

  Gaps gaps(Square square, Visits visits, int level, int index) {
    int end = (index + 1) * blockVisits(level);
    Block block = Block.of(square, visits, level, index);
    Gaps gaps = level == 0 ? (Gaps) details.get(block) : largeBlocks.get(block);
    if (gaps == null && level > 0) {
      gaps = new Gaps(square);
      // Each thread starts elsewhere, so several that want one block share its parts.
      int first = (int) (Thread.currentThread().threadId() * 7 % PARTS);
      Gaps[] parts = new Gaps[PARTS];
      for (int step = 0; step < PARTS; step++) {
        int part = (first + step) % PARTS;
        parts[part] = gaps(square, visits, level - 1, index * PARTS + part);
      }
      Stream.of(parts).forEach(gaps::intersect);
      keepLargeGaps(block, gaps);
    }
    return gaps == null ? read(block, visits, end) : gaps;
  }

  private Gaps read(Block block, Visits visits, int end) {
    synchronized (locks[Math.floorMod(block.hashCode(), locks.length)]) {
      Gaps gaps = (Gaps) details.get(block);
      if (gaps == null) {
        gaps = new Gaps(block.square());
        try (Coverages pages = open()) {
          for (int at = end - blockVisits(0); at < end && !gaps.isGivenUp(); at++) {
            gaps.subtract(pages.of(visits.ids[at]));
          }
        }
        details.put(block, gaps, gaps.bytes());
      }
      return gaps;
    }
  }
}
