package skytile.filter;

import java.util.BitSet;
import java.util.function.IntToLongFunction;
import skytile.alert.AlertColumns;
import skytile.sky.Cone;
import skytile.sky.Ranges;
import skytile.table.MocReader;

/** Passes alerts whose detection lies in a multi-order coverage map (IVOA MOC) of the sky. */
public final class SkyRegion implements Filter {
  public static final int MAX_CELLS = 2_000_000;

  private final long[] ranges;

  private SkyRegion(long[] ranges) {
    this.ranges = ranges;
  }

  /** Reads a MOC in FITS, ASCII or JSON. */
  public static SkyRegion read(byte[] moc) {
    return read(moc, MAX_CELLS);
  }

  /** The same, with a lower limit on its cells or ranges. */
  public static SkyRegion read(byte[] moc, int maxCells) {
    MocCells cells = new MocCells(maxCells);
    if (MocReader.isFits(moc)) {
      MocReader.read(
          moc,
          maxCells,
          (order, first, last) -> cells.add(MocCells.checkOrder(order), first, last));
    } else {
      MocText.read(moc, cells);
    }
    return new SkyRegion(cells.union());
  }

  @Override
  public BitSet passing(AlertColumns alerts) {
    IntToLongFunction cells = Derived.cells(alerts);
    BitSet passing = new BitSet(alerts.size());
    // Rows are nearly in sky order, so long runs of them fall between the same two bounds.
    for (int row = 0; row < alerts.size(); ) {
      int bounds = Ranges.boundsUpTo(ranges, cells.applyAsLong(row));
      long start = bounds == 0 ? 0 : ranges[bounds - 1];
      long end = bounds == ranges.length ? Long.MAX_VALUE : ranges[bounds];
      int first = row;
      while (row < alerts.size()
          && cells.applyAsLong(row) >= start
          && cells.applyAsLong(row) < end) {
        row++;
      }
      passing.set(first, row, bounds % 2 == 1);
    }
    return passing;
  }

  @Override
  public boolean reaches(Cone field) {
    return field.nears(ranges);
  }

  @Override
  public long memoryBytes() {
    return (long) Long.BYTES * ranges.length;
  }
}
