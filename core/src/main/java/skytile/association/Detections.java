package skytile.association;

import java.util.Arrays;
import java.util.function.IntPredicate;
import skytile.exposure.Exposure;
import skytile.exposure.Ids;
import skytile.sky.Healpix;
import skytile.sky.RadixSort;
import skytile.sky.Squares;
import skytile.sky.Vector;
import skytile.world.Bisection;

/**
 * An exposure's detections, numbered in the order of their {@link Squares} grid cells, so that
 * neighbours on the sky are mostly neighbours in memory.
 */
final class Detections {
  /** Enough for {@link Exposure#MAX_DETECTIONS}; with a grid cell's 42 it fills a positive long. */
  private static final int ROW_BITS = 21;

  private static final int CROWD_ORDER = 13;

  private final Exposure exposure;
  private final long[] idOfRow;
  private final long[] cellAndRow;
  private final double[] xyz;
  private final int[] ofRow;
  private final int[] crowds;
  private final byte[] chips;
  private final CellIndex index;

  /** Each chip's first row. */
  private final int[] chipStarts = new int[Ids.MAX_CHIP + 2];

  Detections(Exposure exposure, Scale scale) {
    this.exposure = exposure;
    int size = exposure.size();
    double[] ra = exposure.ra();
    double[] dec = exposure.dec();
    idOfRow = new long[size];
    cellAndRow = new long[size];
    xyz = new double[3 * size];
    ofRow = new int[size];
    crowds = new int[size];
    chips = new byte[size];
    long[] cells = new long[size];
    Chunks.forEach(
        size,
        (_, from, to) -> {
          for (int row = from; row < to; row++) {
            idOfRow[row] = Healpix.index(Healpix.MAX_ORDER, ra[row], dec[row]);
            cells[row] = Healpix.parent(idOfRow[row], Squares.ORDER);
          }
        });
    int[] rows = RadixSort.order(cells);
    Chunks.forEach(
        size,
        (_, from, to) -> {
          for (int i = from; i < to; i++) {
            int row = rows[i];
            cellAndRow[i] = cells[row] << ROW_BITS | row;
            chips[i] = (byte) Ids.chipOf(exposure.keys()[row]);
            ofRow[row] = i;
            xyz[3 * i] = ra[row];
            xyz[3 * i + 1] = dec[row];
          }
          // Apart from the loop above, whose cache misses then overlap.
          for (int i = from; i < to; i++) {
            Vector vector = Vector.of(xyz[3 * i], xyz[3 * i + 1]);
            xyz[3 * i] = vector.x();
            xyz[3 * i + 1] = vector.y();
            xyz[3 * i + 2] = vector.z();
          }
        });
    Chunks.forEach(size, (_, from, to) -> countCrowds(from, to));
    index = new CellIndex(cellAndRow, ROW_BITS, scale);
    Arrays.setAll(
        chipStarts, chip -> Bisection.first(size, row -> Ids.chipOf(exposure.keys()[row]) >= chip));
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
    return cell(detection) >>> (2 * (Squares.ORDER - CROWD_ORDER));
  }

  /** How many detections share this one's cell of order 13, itself included. */
  int crowd(int detection) {
    return crowds[detection];
  }

  int chip(int detection) {
    return Byte.toUnsignedInt(chips[detection]);
  }

  boolean hasChip(int chip) {
    return chipStarts[chip + 1] > chipStarts[chip];
  }

  /** One more than the last chip that has any detections. */
  int chips() {
    return size() == 0 ? 0 : Ids.chipOf(exposure.keys()[size() - 1]) + 1;
  }

  /** The chip's detections that pass. */
  int[] ofChip(int chip, IntPredicate passes) {
    int[] passed = new int[chipStarts[chip + 1] - chipStarts[chip]];
    int count = 0;
    for (int row = chipStarts[chip]; row < chipStarts[chip + 1]; row++) {
      passed[count] = ofRow[row];
      count += passes.test(ofRow[row]) ? 1 : 0;
    }
    return Arrays.copyOf(passed, count);
  }

  int ofRow(int row) {
    return ofRow[row];
  }

  int size() {
    return cellAndRow.length;
  }

  CellIndex index() {
    return index;
  }

  long cell(int detection) {
    return cellAndRow[detection] >>> ROW_BITS;
  }

  /** Rows rise with alert ids, so they break the rule's ties. */
  int row(int detection) {
    return (int) cellAndRow[detection] & ((1 << ROW_BITS) - 1);
  }

  /** The id of the object that this detection would found. */
  long ownId(int detection) {
    return idOfRow[row(detection)];
  }

  Vector vector(int detection) {
    return new Vector(xyz[3 * detection], xyz[3 * detection + 1], xyz[3 * detection + 2]);
  }

  double chordSquared(int detection, Vector from) {
    return from.chordSquared(xyz[3 * detection], xyz[3 * detection + 1], xyz[3 * detection + 2]);
  }

  /** Whether {@code a} comes before {@code b}, strongest first. */
  boolean outranks(int a, int b) {
    double first = strength(row(a));
    double second = strength(row(b));
    return first > second || (first == second && row(a) < row(b));
  }

  private double strength(int row) {
    return Exposure.strength(exposure.flux()[row], exposure.fluxErr()[row]);
  }
}
