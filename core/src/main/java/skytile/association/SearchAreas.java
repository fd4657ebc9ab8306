package skytile.association;

import static skytile.association.SearchArea.BLOCK_ORDER;
import static skytile.association.SearchArea.CELL_ORDER;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import skytile.sky.Healpix;
import skytile.sky.Squares;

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
  private int reach;

  private SearchAreas(int detections) {
    blocks = new LongArrayList(2 * detections);
    masks = new LongArrayList(2 * detections);
  }

  static SearchArea around(Detections detections, double radians) {
    SearchArea[] parts = new SearchArea[Chunks.count(detections.size())];
    Chunks.forEach(
        detections.size(),
        (chunk, from, to) -> {
          SearchAreas marks = new SearchAreas(to - from);
          for (int detection = from; detection < to; detection++) {
            long cell = detections.cell(detection);
            marks.reach = Squares.reach(radians * Squares.cellsPerRadian(cell, radians));
            Squares.around(cell, marks.reach, marks);
          }
          parts[chunk] = SearchArea.ofBlocks(marks.blocks.toLongArray(), marks.masks.toLongArray());
        });
    return SearchArea.union(List.of(parts));
  }

  @Override
  public void square(int face, int x, int y) {
    int lastX = Squares.clip(x + reach) >> GRID_TO_CELL;
    int lastY = Squares.clip(y + reach) >> GRID_TO_CELL;
    for (int u = Squares.clip(x - reach) >> GRID_TO_CELL; u <= lastX; u = (u | 7) + 1) {
      for (int v = Squares.clip(y - reach) >> GRID_TO_CELL; v <= lastY; v = (v | 7) + 1) {
        int columns = (u & 7) << 3 | (Math.min(lastX, u | 7) & 7);
        int rows = (v & 7) << 3 | (Math.min(lastY, v | 7) & 7);
        blocks.add(Healpix.cell(BLOCK_ORDER, face, u >> 3, v >> 3));
        masks.add(MASK_OF_RECTANGLE[columns << 6 | rows]);
      }
    }
  }
}
