package skytile.verify;

/** Nested HEALPix cells of order 29, by the formulas of docs/reference/association.md. */
final class Cells {
  private static final int ORDER = 29;
  private static final long SIDE = 1L << ORDER;
  private static final long EVEN_BITS = 0x0155555555555555L;
  private static final long ODD_BITS = EVEN_BITS << 1;

  private Cells() {}

  static long of(double raDeg, double decDeg) {
    double colatitude = Math.PI / 2 - Math.toRadians(decDeg);
    double z = StrictMath.cos(colatitude);
    double quarters = Math.toRadians(raDeg) * (2 / Math.PI);
    if (quarters >= 4) {
      quarters -= 4;
    }
    return Math.abs(z) <= 2.0 / 3 ? inBelt(quarters, z) : inCap(quarters, z, colatitude);
  }

  static Point centre(long cell) {
    long face = cell >> (2 * ORDER);
    long row = face / 4;
    long x = Long.compress(cell, EVEN_BITS);
    long y = Long.compress(cell, ODD_BITS);
    long ring = (2 + row) * SIDE - x - y - 1;
    long fromPole = Math.min(ring, 4 * SIDE - ring);
    double z;
    double across;
    if (fromPole < SIDE) {
      double share = (double) fromPole / SIDE;
      double drop = share * share / 3;
      z = ring < SIDE ? 1 - drop : drop - 1;
      across = Math.sqrt(drop * (2 - drop));
    } else {
      z = (double) (2 * SIDE - ring) * (2.0 / 3) / SIDE;
      across = Math.sqrt((1 - z) * (1 + z));
    }
    double middle = (double) (2 * (face % 4) + (row == 1 ? 0 : 1));
    double ra = Math.PI / 4 * (middle + (double) (x - y) / (double) Math.min(fromPole, SIDE));
    return new Point(across * StrictMath.cos(ra), across * StrictMath.sin(ra), z);
  }

  private static long inBelt(double quarters, double z) {
    long i = (long) (SIDE * (0.5 + quarters) - SIDE * (z * 0.75));
    long j = (long) (SIDE * (0.5 + quarters) + SIDE * (z * 0.75));
    long a = i >> ORDER;
    long b = j >> ORDER;
    long face = a == b ? 4 + a % 4 : a < b ? a % 4 : 8 + b % 4;
    return cell(face, j % SIDE, SIDE - 1 - i % SIDE);
  }

  private static long inCap(double quarters, double z, double colatitude) {
    long quarter = (long) quarters;
    double along = quarters - (double) quarter;
    double width =
        Math.min(colatitude, Math.PI - colatitude) < 0.01
            ? SIDE * StrictMath.sin(colatitude) / Math.sqrt((1 + Math.abs(z)) / 3)
            : SIDE * Math.sqrt(3 * (1 - Math.abs(z)));
    long i = Math.min((long) (along * width), SIDE - 1);
    long j = Math.min((long) ((1 - along) * width), SIDE - 1);
    return z > 0 ? cell(quarter, SIDE - 1 - j, SIDE - 1 - i) : cell(8 + quarter, i, j);
  }

  private static long cell(long face, long x, long y) {
    return face << (2 * ORDER) | Long.expand(x, EVEN_BITS) | Long.expand(y, ODD_BITS);
  }
}
