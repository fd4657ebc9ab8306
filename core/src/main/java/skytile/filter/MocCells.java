package skytile.filter;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import skytile.sky.Healpix;
import skytile.sky.Ranges;
import skytile.world.BadInput;

/** The cells of a MOC as they are read: of any orders, in any sequence, and maybe overlapping. */
final class MocCells {
  private final int maxEntries;
  private final LongArrayList starts = new LongArrayList();
  private final LongArrayList ends = new LongArrayList();

  MocCells(int maxEntries) {
    this.maxEntries = maxEntries;
  }

  static int checkOrder(long order) {
    if (order < 0 || order > Healpix.MAX_ORDER) {
      throw new BadInput("order %s is not from 0 to %s".formatted(order, Healpix.MAX_ORDER));
    }
    return (int) order;
  }

  /** Adds the cells from {@code first} to {@code last}, inclusive. */
  void add(int order, long first, long last) {
    if (first < 0 || first > last || last >= Healpix.cellCount(order)) {
      throw new BadInput(
          "%s/%s is not among the cells of that order, which rise from 0 to %s"
              .formatted(
                  order, first == last ? first : first + "-" + last, Healpix.cellCount(order) - 1));
    }
    if (starts.size() == maxEntries) {
      throw new BadInput.TooLarge(
          "the MOC has more than the limit of %s cells or ranges. Degrade it to a lower order"
              .formatted(maxEntries));
    }
    starts.add(Healpix.firstId(order, first));
    ends.add(Healpix.firstId(order, last + 1));
  }

  long[] union() {
    return Ranges.union(starts, ends);
  }
}
