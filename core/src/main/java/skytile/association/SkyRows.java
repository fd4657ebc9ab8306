package skytile.association;

import java.util.Arrays;
import skytile.exposure.Exposure;
import skytile.exposure.Ids;
import skytile.sky.Healpix;
import skytile.sky.RadixSort;
import skytile.sky.Squares;
import skytile.sky.Vector;

/**
 * All that the rule reads of some detections of one exposure, as columns in the order of their
 * {@link Squares} grid cells, so that neighbours on the sky are mostly neighbours in memory.
 *
 * @param ownIds of the objects that they would found
 * @param xyz three for each: its direction
 * @param rows their places in the whole exposure
 * @param crowds how many of the whole exposure share each one's cell of order 13, itself included
 */
record SkyRows(
    long[] ownIds, double[] xyz, int[] rows, byte[] chips, double[] strengths, int[] crowds) {
  private static final int CROWD_ORDER = 13;

  static SkyRows of(Exposure exposure) {
    int size = exposure.size();
    long[] idOfRow = new long[size];
    long[] cells = new long[size];
    Chunks.forEach(
        size,
        (_, from, to) -> {
          for (int row = from; row < to; row++) {
            idOfRow[row] =
                Healpix.index(Healpix.MAX_ORDER, exposure.ra()[row], exposure.dec()[row]);
            cells[row] = Healpix.parent(idOfRow[row], Squares.ORDER);
          }
        });
    SkyRows all = blank(RadixSort.order(cells));
    Chunks.forEach(size, (_, from, to) -> all.fill(exposure, idOfRow, from, to));
    Chunks.forEach(size, (_, from, to) -> all.countCrowds(from, to));
    return all;
  }

  /** Only for finding candidates. */
  static SkyRows ofPlaces(long[] ownIds, double[] xyz) {
    return new SkyRows(ownIds, xyz, new int[0], new byte[0], new double[0], new int[0]);
  }

  private static SkyRows blank(int[] rows) {
    int size = rows.length;
    return new SkyRows(
        new long[size],
        new double[3 * size],
        rows,
        new byte[size],
        new double[size],
        new int[size]);
  }

  private void fill(Exposure exposure, long[] idOfRow, int from, int to) {
    for (int i = from; i < to; i++) {
      int row = rows[i];
      ownIds[i] = idOfRow[row];
      chips[i] = (byte) Ids.chipOf(exposure.keys()[row]);
      strengths[i] = Exposure.strength(exposure.flux()[row], exposure.fluxErr()[row]);
      xyz[3 * i] = exposure.ra()[row];
      xyz[3 * i + 1] = exposure.dec()[row];
    }
    // Apart from the loop above, whose cache misses then overlap.
    for (int i = from; i < to; i++) {
      Vector vector = Vector.of(xyz[3 * i], xyz[3 * i + 1]);
      xyz[3 * i] = vector.x();
      xyz[3 * i + 1] = vector.y();
      xyz[3 * i + 2] = vector.z();
    }
  }

  /** Counts the cells whose first detection is one of these. */
  private void countCrowds(int from, int to) {
    int first = from;
    while (first > 0 && first < to && crowdCell(first) == crowdCell(first - 1)) {
      first++;
    }
    for (int end = first; first < to; first = end) {
      while (end < size() && crowdCell(end) == crowdCell(first)) {
        end++;
      }
      Arrays.fill(crowds, first, end, end - first);
    }
  }

  private long crowdCell(int detection) {
    return Healpix.parent(ownIds[detection], CROWD_ORDER);
  }

  int size() {
    return ownIds.length;
  }
}
