package skytile.coverage;

import java.lang.ref.WeakReference;
import java.util.function.Supplier;
import java.util.stream.Stream;
import skytile.sky.Vector;
import skytile.world.BoundedCache;

/**
 * What is worked out from chips and kept: a map of each exposure that is often tested, and the gaps
 * of blocks of visits. A block has 64 visits, or 16 blocks of the level below. Any thread may use
 * it.
 */
final class ChipCache {
  static final int LEVELS = 3;

  private static final int PARTS = 16;

  /** A map costs as much to make as this many tests without it. */
  private static final int TESTS_WORTH_A_MAP = 24;

  /** Every search passes these, so they get their maps at once. */
  private static final int RECENT_VISITS = 96;

  /** A list of visits only gains entries, so the last one and its place name all before it. */
  private record Block(Square square, int level, int index, long lastId) {}

  private final Supplier<Coverages> coverages;
  private final BoundedCache<Long, ChipMap> maps;

  /** Each level has its own bound, so that the many small blocks push out no large one. */
  private final BoundedCache<Block, Gaps> smallBlocks;

  private final BoundedCache<Block, Gaps> largeBlocks;

  /** Threads that want the same small block wait for the first. */
  private final Object[] locks = Stream.generate(Object::new).limit(64).toArray();

  ChipCache(Supplier<Coverages> coverages, long bytes) {
    this.coverages = coverages;
    maps = new BoundedCache<>(bytes / 2);
    smallBlocks = new BoundedCache<>(bytes / 3);
    largeBlocks = new BoundedCache<>(bytes / 6);
  }

  static int blockVisits(int level) {
    return 64 << (4 * level);
  }

  Coverages open() {
    return coverages.get();
  }

  /** The depth of the deepest chip of a visit that holds a direction, or 0. */
  double limitAt(Visits visits, int at, Vector direction, Coverages pages) {
    WeakReference<ChipMap> kept = visits.maps[at];
    ChipMap map = kept == null ? null : kept.get();
    if (map == null) {
      if (at < visits.size - RECENT_VISITS && visits.tests[at]++ < TESTS_WORTH_A_MAP) {
        return pages.of(visits.ids[at]).limitAt(direction).orElse(0);
      }
      map = map(visits, at, pages);
    }
    return map.limitAt(direction);
  }

  ChipMap map(Visits visits, int at, Coverages pages) {
    long id = visits.ids[at];
    ChipMap map = maps.get(id);
    if (map == null) {
      map = new ChipMap(pages.of(id));
      maps.put(id, map, map.bytes());
    }
    visits.maps[at] = new WeakReference<>(map);
    visits.tests[at] = 0;
    return map;
  }

  Gaps gaps(Square square, Visits visits, int level, int index) {
    int end = (index + 1) * blockVisits(level);
    Block block = new Block(square, level, index, visits.ids[end - 1]);
    BoundedCache<Block, Gaps> cache = level == 0 ? smallBlocks : largeBlocks;
    Gaps gaps = cache.get(block);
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
      cache.put(block, gaps, gaps.bytes());
    }
    return gaps == null ? read(block, visits, end) : gaps;
  }

  private Gaps read(Block block, Visits visits, int end) {
    synchronized (locks[Math.floorMod(block.hashCode(), locks.length)]) {
      Gaps gaps = smallBlocks.get(block);
      if (gaps == null) {
        gaps = new Gaps(block.square());
        try (Coverages pages = open()) {
          for (int at = end - blockVisits(0); at < end; at++) {
            gaps.subtract(pages.of(visits.ids[at]));
          }
        }
        smallBlocks.put(block, gaps, gaps.bytes());
      }
      return gaps;
    }
  }
}
