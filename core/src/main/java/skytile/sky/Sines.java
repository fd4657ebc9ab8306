package skytile.sky;

/**
 * {@link StrictMath}'s sine and cosine, bit for bit. Those allocate an array in every call, and a
 * detection meets about thirty on its way. These take the same steps for the angles that need no
 * second round of reduction, and leave the few others to them.
 */
public final class Sines {
  private static final double MAX_RADIANS = 8;

  /** Nearer than this to a multiple of a right angle, the reduction may lose too many digits. */
  private static final double LEAST_REST = 1e-5;

  /** The first 33 bits of a right angle, whose small multiples are exact, and the next 53. */
  private static final double RIGHT_HEAD = 0x1.921fb544p0;

  private static final double RIGHT_TAIL = 0x1.0b4611a626331p-34;

  private Sines() {}

  public static double sin(double radians) {
    double ofSize = turned(Math.abs(radians), 0);
    return Double.isNaN(ofSize) ? StrictMath.sin(radians) : Math.copySign(1.0, radians) * ofSize;
  }

  public static double cos(double radians) {
    double ofSize = turned(Math.abs(radians), 1);
    return Double.isNaN(ofSize) ? StrictMath.cos(radians) : ofSize;
  }

  /** The sine of an angle plus some right angles, or NaN if it is one of the few. */
  private static double turned(double angle, int rightAngles) {
    double whole = Math.rint(angle * (2 / Math.PI));
    double head = angle - whole * RIGHT_HEAD;
    double tail = whole * RIGHT_TAIL;
    double rest = head - tail;
    // Half-way between two right angles, StrictMath does not always take the nearer one.
    if (!(angle < MAX_RADIANS
        && Math.abs(Math.abs(rest) - Math.PI / 8) < Math.PI / 8 - LEAST_REST)) {
      return Double.NaN;
    }
    double lost = (head - rest) - tail;
    int quadrant = (int) whole + rightAngles;
    double size = (quadrant & 1) == 0 ? sineOf(rest, lost, whole == 0) : cosineOf(rest, lost);
    return (quadrant & 2) == 0 ? size : -size;
  }

  private static double sineOf(double x, double lost, boolean isExact) {
    double square = x * x;
    double cube = square * x;
    double series = -0x1.ae5e68a2b9cebp-26 + square * 0x1.5d93a5acfd57cp-33;
    series = 0x1.71de357b1fe7dp-19 + square * series;
    series = -0x1.a01a019c161d5p-13 + square * series;
    series = 0x1.111111110f8a6p-7 + square * series;
    double third = -0x1.5555555555549p-3;
    return isExact
        ? x + cube * (third + square * series)
        : x - ((square * (0.5 * lost - cube * series) - lost) - cube * third);
  }

  private static double cosineOf(double x, double lost) {
    double square = x * x;
    double series = 0x1.1ee9ebdb4b1c4p-29 + square * -0x1.8fae9be8838d4p-37;
    series = -0x1.27e4f809c52adp-22 + square * series;
    series = 0x1.a01a019cb159p-16 + square * series;
    series = -0x1.6c16c16c15177p-10 + square * series;
    series = 0x1.555555555554cp-5 + square * series;
    double shared = sharedPart(x);
    return (1 - shared) - ((0.5 * square - shared) - (square * (square * series) - x * lost));
  }

  /** What is taken off both of the cosine's first terms, so that less is lost in rounding. */
  private static double sharedPart(double x) {
    long highWord = Double.doubleToRawLongBits(Math.abs(x)) >>> Integer.SIZE;
    if (highWord < 0x3fd33333) {
      return 0;
    }
    return highWord > 0x3fe90000 ? 0.28125 : Double.longBitsToDouble(highWord << Integer.SIZE) / 4;
  }
}
