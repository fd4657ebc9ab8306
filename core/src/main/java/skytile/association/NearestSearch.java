package skytile.association;

import skytile.sky.Healpix;
import skytile.sky.Squares;

/**
 * Shows a subclass the points near a query, among points sorted by {@link Squares} grid cell. The
 * sorted keys are an implicit quadtree, which is searched from the query outwards within a square
 * that shrinks with each find, so a pile-up costs little more than empty sky.
 *
 * <p>A search holds one query's state, so each chunk of work makes its own.
 */
abstract class NearestSearch implements Squares.Visitor {
  private static final int SCAN_LENGTH = 32;

  // Interleaved cells compare along one axis once the other's bits are masked off.
  private static final long FACE = -1L << (2 * Squares.ORDER);
  private static final long X_AXIS = FACE | Healpix.cell(Squares.ORDER, 0, -1, 0);
  private static final long Y_AXIS = FACE | Healpix.cell(Squares.ORDER, 0, 0, -1);

  private final CellIndex points;
  private double cellsPerRadian;
  private double limitChordSquared;
  private int face;
  private int x;
  private int y;
  private long middleCell;
  private long lowCell;
  private long highCell;

  NearestSearch(CellIndex points) {
    this.points = points;
  }

  /**
   * Looks at a point that may be within the limit, perhaps for a second time.
   *
   * @return the limit from now on, as a squared chord: the same, or less
   */
  abstract double visit(int point, double limitChordSquared);

  /** Visits at least every point within the limit, inclusive, of a query in this grid cell. */
  final void search(long cell, double firstLimitChordSquared) {
    limitChordSquared = firstLimitChordSquared;
    if (points.size() > 0) {
      cellsPerRadian = Squares.cellsPerRadian(cell, Math.sqrt(limitChordSquared));
      Squares.around(cell, reach(), this);
    }
  }

  @Override
  public final void square(int face, int x, int y) {
    this.face = face;
    this.x = x;
    this.y = y;
    middleCell = clippedCell(0);
    fitSquare();
    if (2 * reach() > 1 << points.sideBits()) {
      descend(0, points.size());
    } else {
      searchCorners();
    }
  }

  /** A small square lies in the indexed cells that hold its corners. Its middle one comes first. */
  private void searchCorners() {
    long coarse = -1L << (2 * points.sideBits());
    long middle = middleCell & coarse;
    long crossed = (lowCell ^ highCell) & coarse;
    long otherColumn = crossed & X_AXIS;
    long otherRow = crossed & Y_AXIS;
    descendInto(middle);
    if (otherColumn != 0) {
      descendInto(middle ^ otherColumn);
    }
    if (otherRow != 0) {
      descendInto(middle ^ otherRow);
      if (otherColumn != 0) {
        descendInto(middle ^ crossed);
      }
    }
  }

  private void descendInto(long gridCell) {
    long range = points.pointsAround(gridCell);
    descend((int) (range >>> Integer.SIZE), (int) range);
  }

  private void descend(int from, int to) {
    if (to - from <= SCAN_LENGTH) {
      scan(from, to);
      return;
    }
    long first = cell(from);
    long last = cell(to - 1);
    long varying = Long.MAX_VALUE >>> (Long.numberOfLeadingZeros(first ^ last) - 1);
    if (last < lowCell || first > highCell || overlap(first & ~varying, first | varying) < 0) {
      return;
    }
    int middle = (from + to) >>> 1;
    if (middleCell < cell(middle)) {
      descend(from, middle);
      descend(middle, to);
    } else {
      descend(middle, to);
      descend(from, middle);
    }
  }

  /** Finds the points in the square without a branch, since few are and nothing says which. */
  private void scan(int from, int to) {
    long inside = 0;
    for (int point = from; point < to; point++) {
      inside |= (~overlap(cell(point), cell(point)) >>> 63) << (point - from);
    }
    for (; inside != 0; inside &= inside - 1) {
      int point = from + Long.numberOfTrailingZeros(inside);
      if (overlap(cell(point), cell(point)) >= 0) { // the square may have shrunk
        consider(point);
      }
    }
  }

  /** Negative unless the square meets the rectangle with these corners. */
  private long overlap(long low, long high) {
    return ((high & X_AXIS) - (lowCell & X_AXIS))
        | ((high & Y_AXIS) - (lowCell & Y_AXIS))
        | ((highCell & X_AXIS) - (low & X_AXIS))
        | ((highCell & Y_AXIS) - (low & Y_AXIS));
  }

  private void consider(int point) {
    double narrower = visit(point, limitChordSquared);
    if (narrower < limitChordSquared) {
      limitChordSquared = narrower;
      fitSquare();
    }
  }

  private void fitSquare() {
    int reach = reach();
    lowCell = clippedCell(-reach);
    highCell = clippedCell(reach);
  }

  // At these angles a chord is its arc to ten digits, well inside the stretch's own margin.
  private int reach() {
    return Squares.reach(Math.sqrt(limitChordSquared) * cellsPerRadian);
  }

  private long clippedCell(int offset) {
    return Healpix.cell(Squares.ORDER, face, Squares.clip(x + offset), Squares.clip(y + offset));
  }

  private long cell(int point) {
    return points.gridCell(point);
  }
}
