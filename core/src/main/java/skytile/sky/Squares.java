package skytile.sky;

/**
 * Bounds a small cone by a square in the grid of a HEALPix face, with no trigonometry.
 *
 * <p>A step of one radian changes a face's x or y by at most 1.021 sides in the equatorial belt and
 * 1.452 in the caps (the largest gradients of the projection). That stays true across an edge, once
 * the next face is unfolded beside this one. A short path crosses at most two edges, so unfolding
 * twice reaches every face about a corner, be there three or four.
 */
public final class Squares {
  /** The grid's order: cells of 0.4 arcsec. */
  public static final int ORDER = 19;

  private static final int SIDE = 1 << ORDER;
  private static final double BELT_STRETCH = 1.03;
  private static final double CAP_STRETCH = 1.46;

  /** No place has a larger {@link #cellsPerRadian}. */
  public static final double MOST_CELLS_PER_RADIAN = SIDE * CAP_STRETCH;

  /** Is called with each square, whose centre may lie off its face. Squares may overlap. */
  public interface Visitor {
    void square(int face, int x, int y);
  }

  private Squares() {}

  /** The most cells that x or y changes by per radian, within this many radians of a grid cell. */
  public static double cellsPerRadian(long cell, double radians) {
    long ring =
        Healpix.ring(
            ORDER, Healpix.face(ORDER, cell), Healpix.x(ORDER, cell), Healpix.y(ORDER, cell));
    boolean nearCap = Math.abs(ring - 2L * SIDE) + 2 * CAP_STRETCH * SIDE * radians + 2 >= SIDE;
    return SIDE * (nearCap ? CAP_STRETCH : BELT_STRETCH);
  }

  /** How many cells a square must reach to each side of its middle one, for a length in cells. */
  public static int reach(double cells) {
    return (int) cells + 1;
  }

  /**
   * Visits the square about a grid cell, on its own face first and then on each that it touches.
   */
  public static void around(long cell, int reach, Visitor visitor) {
    int face = Healpix.face(ORDER, cell);
    int x = Healpix.x(ORDER, cell);
    int y = Healpix.y(ORDER, cell);
    visitor.square(face, x, y);
    if (Math.min(x, y) < reach || Math.max(x, y) + reach >= SIDE) {
      unfold(
          face,
          x,
          y,
          reach,
          (f, u, v) -> {
            visitor.square(f, u, v);
            unfold(f, u, v, reach, visitor);
          });
    }
  }

  /** Brings a coordinate onto the face. */
  public static int clip(int coordinate) {
    return Math.max(0, Math.min(coordinate, SIDE - 1));
  }

  // A centre that is already beyond an edge came in over it, so that edge is not crossed again.
  private static void unfold(int face, int x, int y, int reach, Visitor next) {
    int row = face / 4;
    int column = face & 3;
    int east = (column + 1) & 3;
    int west = (column + 3) & 3;
    if (x < SIDE && x + reach >= SIDE) {
      if (row == 0) {
        next.square(east, y, 2 * SIDE - 1 - x);
      } else {
        next.square(row == 1 ? column : 4 + east, x - SIDE, y);
      }
    }
    if (y < SIDE && y + reach >= SIDE) {
      if (row == 0) {
        next.square(west, 2 * SIDE - 1 - y, x);
      } else {
        next.square(row == 1 ? west : 4 + column, x, y - SIDE);
      }
    }
    if (x >= 0 && x < reach) {
      if (row == 2) {
        next.square(8 + west, y, -1 - x);
      } else {
        next.square(row == 1 ? 8 + west : 4 + column, x + SIDE, y);
      }
    }
    if (y >= 0 && y < reach) {
      if (row == 2) {
        next.square(8 + east, -1 - y, x);
      } else {
        next.square(row == 1 ? 8 + column : 4 + east, x, y + SIDE);
      }
    }
  }
}
