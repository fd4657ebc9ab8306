package skytile.coverage;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import skytile.coverage.ChipCache.Block;
import skytile.coverage.GapStore.Kept;

/** Puts a square's gaps in the cache ahead of searches, and stores those of its large blocks. */
final class GapKeeper {
  private final ChipCache chips;
  private final GapStore store;

  /** Some blocks of each square that the store has been given. */
  private final Map<Square, Set<Block>> stored = new ConcurrentHashMap<>();

  GapKeeper(ChipCache chips, GapStore store) {
    this.chips = chips;
    this.store = store;
  }

  /** The lists have no exposure after this id. It blocks. */
  void prepare(Square square, List<Visits> lists, long throughId) {
    Map<Block, Visits> blocks = fewestBlocks(square, lists);
    List<Block> large = blocks.keySet().stream().filter(it -> it.level() > 0).toList();
    boolean isDone =
        stored.getOrDefault(square, Set.of()).containsAll(large)
            && large.stream().allMatch(it -> chips.largeGaps(it) != null);
    Map<Block, Kept> earlier = isDone ? Map.of() : restore(square);
    blocks.forEach((block, visits) -> chips.gaps(square, visits, block.level(), block.index()));
    if (!isDone) {
      if (!earlier.keySet().containsAll(large)) {
        store.write(square.name(), throughId, known(square, lists, earlier));
      }
      stored.put(square, Set.copyOf(large));
    }
  }

  private static Map<Block, Visits> fewestBlocks(Square square, List<Visits> lists) {
    Map<Block, Visits> blocks = new LinkedHashMap<>();
    for (Visits visits : lists) {
      for (int level = ChipCache.LEVELS - 1, done = 0; level >= 0; level--) {
        for (int size = ChipCache.blockVisits(level); done + size <= visits.size; done += size) {
          blocks.put(Block.of(square, visits, level, done / size), visits);
        }
      }
    }
    return blocks;
  }

  private Map<Block, Kept> restore(Square square) {
    Map<Block, Kept> found = new LinkedHashMap<>();
    for (Kept kept : store.read(square.name())) {
      Block block = new Block(square, kept.list(), kept.level(), kept.index(), kept.lastId());
      chips.keepLargeGaps(block, Gaps.unpack(square, kept.shapes()));
      found.put(block, kept);
    }
    return found;
  }

  /**
   * The parts of the largest blocks are among them, since a search that ends within one needs
   * those. They come first, so that a small cache keeps the largest.
   */
  private List<Kept> known(Square square, List<Visits> lists, Map<Block, Kept> earlier) {
    List<Kept> all = new ArrayList<>();
    for (int level = 1; level < ChipCache.LEVELS; level++) {
      for (Visits visits : lists) {
        for (int index = 0; index < visits.size / ChipCache.blockVisits(level); index++) {
          Block block = Block.of(square, visits, level, index);
          Kept kept = earlier.get(block);
          Gaps gaps = kept == null ? chips.largeGaps(block) : null;
          if (kept != null) {
            all.add(kept);
          } else if (gaps != null) {
            all.add(new Kept(block.list(), level, index, block.lastId(), gaps.pack()));
          }
        }
      }
    }
    return all;
  }
}
