package skytile.store.index;

import java.util.BitSet;
import java.util.stream.IntStream;
import skytile.store.Region;

/**
 * Where on the sky a run has objects, so that the reads of other fields need not open it.
 *
 * @param cells a bit for each HEALPix cell of order 5 from {@code firstCell} on, the lowest first.
 *     None in a run that does not say
 */
public record SkyCells(int firstCell, long[] cells) {
  public static final SkyCells UNKNOWN = new SkyCells(0, new long[0]);
  private static final int CELL_SHIFT = 48;
  static final int CELLS = cellOf(Region.VISITS);

  public static int cellOf(long objectId) {
    return (int) (objectId >>> CELL_SHIFT);
  }

  public static SkyCells of(BitSet cells) {
    int first = Math.max(0, cells.nextSetBit(0));
    return new SkyCells(first, cells.get(first, cells.length()).toLongArray());
  }

  /**
   * The cells in which it may have objects, from the one id up to, but not including, the other.
   */
  public IntStream cellsIn(long fromKey, long toKey) {
    return IntStream.rangeClosed(cellOf(fromKey), lastCell(toKey)).filter(this::has);
  }

  public boolean meets(long fromKey, long toKey) {
    for (int cell = Math.max(firstCell, cellOf(fromKey)), last = lastCell(toKey);
        cell <= last;
        cell++) {
      if (has(cell)) {
        return true;
      }
    }
    return false;
  }

  private int lastCell(long toKey) {
    int last = cells.length == 0 ? CELLS - 1 : firstCell + Long.SIZE * cells.length - 1;
    return toKey <= 0 ? -1 : Math.min(last, cellOf(toKey - 1));
  }

  private boolean has(int cell) {
    int bit = cell - firstCell;
    return cells.length == 0 || (bit >= 0 && (cells[bit / Long.SIZE] >>> bit & 1) != 0);
  }
}
