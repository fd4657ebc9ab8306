package skytile.filter;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import skytile.filter.Term.Condition;
import skytile.filter.Term.Whole;
import skytile.sky.Healpix;
import skytile.sky.Ranges;
import skytile.table.input.MocReader;

/** Passes alerts whose detection lies in a multi-order coverage map (IVOA MOC) of the sky. */
public final class SkyRegion extends Filter {
  public static final int MAX_CELLS = 2_000_000;

  /** An index files a region by the finest cells of which no more than this many cover it. */
  private static final int MAX_KEYS = 1024;

  /** Cells of 50 arcsec. Each order in use costs every row a look-up, so only even ones are. */
  private static final int FINEST_KEY_ORDER = 12;

  private static final int SEARCH_STEPS = 8;

  private final long[] ranges;

  SkyRegion(long[] ranges) {
    Keys keys = keysOf(ranges, FINEST_KEY_ORDER);
    super(
        Condition.known(
            Form.ofPlace(SEARCH_STEPS, LongArrayList.wrap(ranges)),
            batch -> Ranges.holding(ranges, Derived.cells(batch, Healpix.MAX_ORDER)),
            field -> field.nears(ranges),
            keys),
        false,
        (long) Long.BYTES * ranges.length + keys.memoryBytes());
    this.ranges = ranges;
  }

  /** Just the ids whose anchors lie in it, as {@link Ranges} that nobody changes. */
  public long[] ranges() {
    return ranges;
  }

  /** A hash of its cells, which is the same on every machine. */
  public long fingerprint() {
    return fingerprintOf(Arrays.stream(ranges));
  }

  @Override
  List<Screen.Clause> clauses() {
    return ranges.length <= Screen.MOST_BYTES / Long.BYTES
        ? List.of(new Screen.RegionClause(ranges))
        : List.of();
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

  private static Keys keysOf(long[] ranges, int order) {
    LongArrayList cells = new LongArrayList();
    long cell = 0;
    for (int at = 0; at < ranges.length; at += 2) {
      long last = Healpix.parent(ranges[at + 1] - 1, order);
      for (cell = Math.max(cell, Healpix.parent(ranges[at], order)); cell <= last; cell++) {
        if (cells.size() == MAX_KEYS) {
          return keysOf(ranges, order - 2);
        }
        cells.add(cell);
      }
    }
    Whole probe =
        Whole.of(
            Form.ofPlace(1, "cell " + order), Long.SIZE - 1, batch -> Derived.cells(batch, order));
    return Keys.of(probe, cells.longStream());
  }
}
