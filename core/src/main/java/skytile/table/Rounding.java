package skytile.table;

/** What a decimal text says beyond the double that is nearest to it. Few texts are read again. */
final class Rounding {
  /** The bits of a double below the one that is worth half a float's step. */
  private static final long BELOW_HALF_A_STEP = (1L << 28) - 1;

  /** Short of an underflow, texts of so many digits never share a double. */
  private static final int DISTINCT_DIGITS = 15;

  private Rounding() {}

  /** A double that lies halfway between two floats does not tell which of them is nearer. */
  static float nearestFloat(double nearest, char[] chars, int offset, int length) {
    float narrowed = (float) nearest;
    return (Double.doubleToRawLongBits(nearest) & BELOW_HALF_A_STEP) == 0 && narrowed != nearest
        ? Float.parseFloat(new String(chars, offset, length))
        : narrowed;
  }

  /** Whether the double is whole, and the text has more significant digits than it has places. */
  static boolean hidesFraction(double nearest, char[] chars, int offset, int length) {
    if (nearest != Math.rint(nearest) || (length <= DISTINCT_DIGITS && nearest != 0)) {
      return false;
    }
    double leastOfThatLength = 0;
    for (int at = offset; at < offset + length && chars[at] != 'e' && chars[at] != 'E'; at++) {
      if (chars[at] == '0') {
        leastOfThatLength *= 10;
      } else if (chars[at] >= '1' && chars[at] <= '9') {
        leastOfThatLength = Math.max(1, 10 * leastOfThatLength);
        if (leastOfThatLength > Math.abs(nearest)) {
          return true;
        }
      }
    }
    return false;
  }
}
