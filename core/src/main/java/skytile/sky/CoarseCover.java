package skytile.sky;

import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * Ids that hold many cones, found far faster than by {@link Cone#cover}. A small cone gets about
 * four cells, which have up to 50 times its area.
 */
public final class CoarseCover {
  /** {@link Squares} holds for cones that are well inside a face's size. */
  private static final double SMALL_RADIANS = Math.toRadians(10);

  private final LongArrayList starts = new LongArrayList();
  private final LongArrayList ends = new LongArrayList();

  /** Adds the cone whose rim is this far from its centre, in a straight line. */
  public void add(Vector centre, double chord) {
    double radians = 2 * StrictMath.asin(Math.min(1, chord / 2));
    if (radians > SMALL_RADIANS) {
      long[] cover = new Cone(centre, radians / Vector.radians(1)).cover();
      for (int at = 0; at < cover.length; at += 2) {
        addRange(cover[at], cover[at + 1]);
      }
      return;
    }
    Position place = centre.position();
    long cell = Healpix.index(Squares.ORDER, place.raDeg(), place.decDeg());
    int reach = Squares.reach(radians * Squares.cellsPerRadian(cell, radians));
    Squares.around(cell, reach, (face, x, y) -> addSquare(face, x, y, reach));
  }

  /** As {@link Ranges}. */
  public long[] ranges() {
    return Ranges.union(starts, ends);
  }

  private void addSquare(int face, int x, int y, int reach) {
    int shift = Integer.SIZE - Integer.numberOfLeadingZeros(2 * reach);
    int order = Squares.ORDER - shift;
    for (int u = Squares.clip(x - reach) >> shift; u <= Squares.clip(x + reach) >> shift; u++) {
      for (int v = Squares.clip(y - reach) >> shift; v <= Squares.clip(y + reach) >> shift; v++) {
        long cell = Healpix.cell(order, face, u, v);
        addRange(Healpix.firstId(order, cell), Healpix.firstId(order, cell + 1));
      }
    }
  }

  private void addRange(long start, long end) {
    starts.add(start);
    ends.add(end);
  }
}
