package skytile.sky;

/**
 * Nested HEALPix cells (Górski et al. 2005). Object ids come from here, so no result may ever
 * change by a bit.
 *
 * <p>The sky has 12 square faces: 0 to 3 in the north, 4 to 7 on the equator, 8 to 11 in the south.
 * Within a face, x grows to the north-east and y to the north-west, and an index is the face
 * followed by the bits of y and x, interleaved. A position on an edge goes to the cell that healpy
 * gives it.
 */
public final class Healpix {
  /** The order of object ids: cells of 0.4 milliarcseconds. */
  public static final int MAX_ORDER = 29;

  static final long X_BITS = 0x5555555555555555L;
  static final long Y_BITS = X_BITS << 1;

  private static final long SIDE = 1L << MAX_ORDER;
  private static final double CAP_Z = 2.0 / 3;
  private static final double NEAR_POLE_RADIANS = 0.01;

  private Healpix() {}

  public static long cellCount(int order) {
    return 12L << (2 * order);
  }

  /** No point of a cell is further from its centre than this many radians. */
  public static double reach(int order) {
    return 1.1 / (1L << order);
  }

  /** The cell of this order that holds a cell of order 29. */
  public static long parent(long id, int order) {
    return id >>> (2 * (MAX_ORDER - order));
  }

  /** The first id of order 29 in a cell. That of {@code cell + 1} is the cell's exclusive end. */
  public static long firstId(int order, long cell) {
    return cell << (2 * (MAX_ORDER - order));
  }

  /** The cell that holds a position, whose ra is in [0, 360] and dec within ±90. */
  public static long index(int order, double raDeg, double decDeg) {
    double colatitude = Math.PI / 2 - Math.toRadians(decDeg);
    double z = Sines.cos(colatitude);
    double quarters = Math.toRadians(raDeg) * (2 / Math.PI);
    if (quarters >= 4) {
      quarters -= 4;
    }
    long id = Math.abs(z) <= CAP_Z ? inBelt(quarters, z) : inCap(quarters, z, colatitude);
    return parent(id, order);
  }

  private static long inBelt(double quarters, double z) {
    double east = SIDE * (0.5 + quarters);
    double north = SIDE * (z * 0.75);
    long southEast = (long) (east - north);
    long northEast = (long) (east + north);
    int a = (int) (southEast >> MAX_ORDER);
    int b = (int) (northEast >> MAX_ORDER);
    int face = a == b ? 4 + (a & 3) : a < b ? a & 3 : 8 + (b & 3);
    return cell(MAX_ORDER, face, northEast & (SIDE - 1), ~southEast & (SIDE - 1));
  }

  private static long inCap(double quarters, double z, double colatitude) {
    int column = (int) quarters;
    double across = quarters - column;
    double height = Math.abs(z);
    // Next to a pole, 1 - z has lost its digits, but the sine has not.
    double fromPole =
        Math.min(colatitude, Math.PI - colatitude) < NEAR_POLE_RADIANS
            ? SIDE * Sines.sin(colatitude) / Math.sqrt((1 + height) / 3)
            : SIDE * Math.sqrt(3 * (1 - height));
    long east = Math.min((long) (across * fromPole), SIDE - 1);
    long west = Math.min((long) ((1 - across) * fromPole), SIDE - 1);
    return z > 0
        ? cell(MAX_ORDER, column, SIDE - 1 - west, SIDE - 1 - east)
        : cell(MAX_ORDER, 8 + column, east, west);
  }

  /** The centre of a cell of order 29: for an object's id, its anchor. */
  public static Position centre(long id) {
    return centre(MAX_ORDER, id);
  }

  /**
   * The direction of that position, which rounding sets a little off {@link #centreVector}. Queries
   * measure from it, since it is all that their users can know.
   */
  public static Vector shownCentre(long id) {
    return centre(id).vector();
  }

  public static Position centre(int order, long cell) {
    return centreVector(order, cell).position();
  }

  /** The centre of a cell of order 29: for an object's id, its anchor. */
  public static Vector centreVector(long id) {
    return centreVector(MAX_ORDER, id);
  }

  public static Vector centreVector(int order, long cell) {
    long side = 1L << order;
    int face = face(order, cell);
    long x = x(order, cell);
    long y = y(order, cell);
    long ring = ring(order, face, x, y);
    long fromPole = Math.min(ring, 4 * side - ring);
    double z;
    double cosDec;
    if (fromPole < side) {
      double share = (double) fromPole / side;
      double drop = share * share / 3;
      z = ring < side ? 1 - drop : drop - 1;
      cosDec = Math.sqrt(drop * (2 - drop));
    } else {
      z = (2 * side - ring) * CAP_Z / side;
      cosDec = Math.sqrt((1 - z) * (1 + z));
    }
    int faceEighths = 2 * (face & 3) + (face / 4 == 1 ? 0 : 1);
    double ra = Math.PI / 4 * (faceEighths + (double) (x - y) / Math.min(fromPole, side));
    return new Vector(cosDec * Sines.cos(ra), cosDec * Sines.sin(ra), z);
  }

  /**
   * Rings of equal latitude count from 1 at the north pole. The caps hold one side's worth each.
   */
  static long ring(int order, int face, long x, long y) {
    return ((2L + face / 4) << order) - x - y - 1;
  }

  /** The index of the cell at (x, y) on a face. */
  public static long cell(int order, int face, long x, long y) {
    return (long) face << (2 * order) | Long.expand(x, X_BITS) | Long.expand(y, Y_BITS);
  }

  static int face(int order, long cell) {
    return (int) (cell >>> (2 * order));
  }

  static int x(int order, long cell) {
    return (int) Long.compress(cell, X_BITS) & ((1 << order) - 1);
  }

  static int y(int order, long cell) {
    return (int) Long.compress(cell, Y_BITS) & ((1 << order) - 1);
  }
}
