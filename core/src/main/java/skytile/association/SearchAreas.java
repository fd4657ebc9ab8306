package skytile.association;

import static skytile.association.SearchArea.BLOCK_ORDER;
import static skytile.association.SearchArea.CELL_ORDER;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import skytile.sky.Healpix;
import skytile.sky.Squares;
import skytile.world.Bisection;

/**
 * Finds the ids that detections could match. Each detection's square marks a rectangle of cells in
 * the few blocks that it touches.
 */
final class SearchAreas implements Squares.Visitor {
  private static final int GRID_TO_CELL = Squares.ORDER - CELL_ORDER;

  /** By the first and last column and then row, in 3 bits each. */
  private static final long[] MASK_OF_RECTANGLE = new long[1 << 12];

  static {
    for (int rectangle = 0; rectangle < MASK_OF_RECTANGLE.length; rectangle++) {
      for (int x = rectangle >> 9; x <= (rectangle >> 6 & 7); x++) {
        for (int y = rectangle >> 3 & 7; y <= (rectangle & 7); y++) {
          MASK_OF_RECTANGLE[rectangle] |= 1L << Healpix.cell(3, 0, x, y);
        }
      }
    }
  }

  private final LongArrayList blocks;
  private final LongArrayList masks;

  // It keeps the blocks from one up to another. Any others belong to other chunks.
  private final long fromBlock;
  private final long toBlock;
  private final LongArrayList strayBlocks = new LongArrayList();
  private final LongArrayList strayMasks = new LongArrayList();
  private int reach;

  private SearchAreas(Detections detections, int from, int to, double radians) {
    blocks = new LongArrayList(2 * (to - from));
    masks = new LongArrayList(2 * (to - from));
    fromBlock = from == 0 ? 0 : Healpix.parent(detections.ownId(from), BLOCK_ORDER);
    toBlock =
        to == detections.size()
            ? Long.MAX_VALUE
            : Healpix.parent(detections.ownId(to), BLOCK_ORDER);
    for (int detection = from; detection < to; detection++) {
      long cell = detections.cell(detection);
      reach = Squares.reach(radians * Squares.cellsPerRadian(cell, radians));
      Squares.around(cell, reach, this);
    }
  }

  /**
   * Each chunk of detections gets the blocks of one stretch, so that all are sorted side by side.
   */
  static SearchArea around(Detections detections, double radians) {
    SearchAreas[] parts = new SearchAreas[Chunks.count(detections.size())];
    Chunks.forEach(
        detections.size(),
        (chunk, from, to) -> parts[chunk] = new SearchAreas(detections, from, to, radians));
    for (SearchAreas part : parts) {
      for (int at = 0; at < part.strayBlocks.size(); at++) {
        long block = part.strayBlocks.getLong(at);
        parts[Bisection.first(parts.length, it -> parts[it].toBlock > block)].mark(
            block, part.strayMasks.getLong(at));
      }
    }
    List<SearchArea> sorted =
        Chunks.map(
            List.of(parts),
            part -> SearchArea.ofBlocks(part.blocks.toLongArray(), part.masks.toLongArray()));
    return new SearchArea(
        Chunks.join(sorted.stream().map(SearchArea::ranges).toArray(long[][]::new)),
        Chunks.join(sorted.stream().map(SearchArea::masks).toArray(long[][]::new)));
  }

  private void mark(long block, long mask) {
    boolean isOwn = block >= fromBlock && block < toBlock;
    (isOwn ? blocks : strayBlocks).add(block);
    (isOwn ? masks : strayMasks).add(mask);
  }

  @Override
  public void square(int face, int x, int y) {
    int lastX = Squares.clip(x + reach) >> GRID_TO_CELL;
    int lastY = Squares.clip(y + reach) >> GRID_TO_CELL;
    for (int u = Squares.clip(x - reach) >> GRID_TO_CELL; u <= lastX; u = (u | 7) + 1) {
      for (int v = Squares.clip(y - reach) >> GRID_TO_CELL; v <= lastY; v = (v | 7) + 1) {
        int columns = (u & 7) << 3 | (Math.min(lastX, u | 7) & 7);
        int rows = (v & 7) << 3 | (Math.min(lastY, v | 7) & 7);
        mark(
            Healpix.cell(BLOCK_ORDER, face, u >> 3, v >> 3),
            MASK_OF_RECTANGLE[columns << 6 | rows]);
      }
    }
  }
}
