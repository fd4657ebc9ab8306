package skytile.catalog;

import skytile.sky.Vector;

/** A direction about which the trees of boxes are searched, and what to do with the rows there. */
abstract sealed class Sought {
  /** Whether only the rows count whose own radius holds it. */
  final boolean usesOwnRadii;

  double x;
  double y;
  double z;

  /** No row that is further counts. It may fall as the search goes on. */
  double chordSquared;

  private Sought(boolean usesOwnRadii) {
    this.usesOwnRadii = usesOwnRadii;
  }

  final void moveTo(Vector direction, double mostChordSquared) {
    x = direction.x();
    y = direction.y();
    z = direction.z();
    chordSquared = mostChordSquared;
  }

  /** Whether a radius reaches so far. Both are squared chords, and a missing radius is negative. */
  abstract boolean isReached(double gapSquared, double radiusSquared);

  /** Takes a row that counts: its ball as in a {@link CatalogPage}, at an offset in an array. */
  abstract void take(double[] balls, int at, double itsChordSquared, int row, long place);

  /** The squared chord to a ball's centre, or infinity if that row does not count. */
  final double apart(double[] balls, int at) {
    double dx = x - balls[at];
    double dy = y - balls[at + 1];
    double dz = z - balls[at + 2];
    double apart = dx * dx + dy * dy + dz * dz;
    return apart <= chordSquared && (!usesOwnRadii || isReached(apart, balls[at + 3]))
        ? apart
        : Double.POSITIVE_INFINITY;
  }

  /** Keeps the nearest row, and of equally near ones the first in the table. */
  static final class Nearest extends Sought {
    private int row;
    long place;

    Nearest(boolean usesOwnRadii) {
      super(usesOwnRadii);
    }

    void begin(Vector direction, double reachSquared) {
      moveTo(direction, reachSquared);
      row = Integer.MAX_VALUE;
      place = CatalogSearch.NOWHERE;
    }

    @Override
    boolean isReached(double gapSquared, double radiusSquared) {
      return gapSquared <= radiusSquared;
    }

    @Override
    void take(double[] balls, int at, double itsChordSquared, int itsRow, long itsPlace) {
      if (itsChordSquared < chordSquared || itsRow < row) {
        chordSquared = itsChordSquared;
        row = itsRow;
        place = itsPlace;
      }
    }
  }

  /**
   * Keeps every row that could count for any direction in a small circle, unless they are many.
   * Alerts come in the order of their cells, so the next dozens need only test those. The circle
   * shrinks where rows are dense, and grows where they are sparse.
   */
  static final class Neighbourhood extends Sought {
    private static final int MOST_ROWS = 96;
    private static final double LEAST_CHORD = Vector.chordOf(15);
    private static final double MOST_CHORD = Vector.chordOf(500);

    /** Far above any rounding. */
    private static final double MARGIN = 1.001;

    private final double[] kept = new double[CatalogPage.STRIDE * MOST_ROWS];
    private final int[] rows = new int[MOST_ROWS];
    private final long[] places = new long[MOST_ROWS];
    private double chord = Vector.chordOf(100);
    private int count = MOST_ROWS / 4;
    private boolean hasBegun;

    Neighbourhood(boolean usesOwnRadii) {
      super(usesOwnRadii);
    }

    boolean holds(Vector direction) {
      return hasBegun && direction.chordSquared(x, y, z) <= chord * chord;
    }

    void begin(Vector centre, double reachSquared) {
      double change = count > MOST_ROWS / 2 ? 0.7 : count < MOST_ROWS / 4 ? 1.2 : 1;
      chord = Math.clamp(change * chord, LEAST_CHORD, MOST_CHORD);
      moveTo(centre, widened(reachSquared));
      count = 0;
      hasBegun = true;
    }

    private double widened(double reachSquared) {
      double reach = Math.sqrt(reachSquared) + MARGIN * chord;
      return reach * reach;
    }

    @Override
    boolean isReached(double gapSquared, double radiusSquared) {
      return gapSquared <= widened(radiusSquared);
    }

    @Override
    void take(double[] balls, int at, double itsChordSquared, int row, long place) {
      if (count == MOST_ROWS) {
        chordSquared = -1; // which ends the search
        return;
      }
      System.arraycopy(balls, at, kept, CatalogPage.STRIDE * count, CatalogPage.STRIDE);
      rows[count] = row;
      places[count++] = place;
    }

    /** False if it has given up on some. */
    boolean hasAll() {
      return chordSquared >= 0;
    }

    void offerTo(Nearest nearest) {
      for (int each = 0; each < count; each++) {
        double apart = nearest.apart(kept, CatalogPage.STRIDE * each);
        if (apart < Double.POSITIVE_INFINITY) {
          nearest.take(kept, CatalogPage.STRIDE * each, apart, rows[each], places[each]);
        }
      }
    }
  }
}
