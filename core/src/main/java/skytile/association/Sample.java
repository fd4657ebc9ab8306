package skytile.association;

/**
 * Numbers whose order statistics are wanted. Each is found by radix selection, in linear time for
 * any values, and is what a sort would put in that place. For one thread.
 */
final class Sample {
  private static final int DIGIT_BITS = 8;

  /** They compare as the values do. */
  private final long[] keys;

  private final long[] remaining;

  /** Of the values from one place up to another, none of which is NaN. */
  Sample(double[] values, int from, int to) {
    keys = new long[to - from];
    remaining = new long[keys.length];
    for (int at = 0; at < keys.length; at++) {
      keys[at] = flipIfNegative(Double.doubleToRawLongBits(values[from + at]));
    }
  }

  /** Of an even number, the higher of the two. */
  double median() {
    return at(size() / 2);
  }

  int size() {
    return keys.length;
  }

  int countUpTo(double limit) {
    long limitKey = flipIfNegative(Double.doubleToRawLongBits(limit));
    int count = 0;
    for (long key : keys) {
      count += key <= limitKey ? 1 : 0;
    }
    return count;
  }

  /** The value that has this many before it. */
  double at(int rank) {
    long[] from = keys;
    int size = keys.length;
    int before = rank;
    while (true) {
      long least = Long.MAX_VALUE;
      long most = Long.MIN_VALUE;
      for (int at = 0; at < size; at++) {
        least = Math.min(least, from[at]);
        most = Math.max(most, from[at]);
      }
      if (least == most) {
        return Double.longBitsToDouble(flipIfNegative(least));
      }
      int shift = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(most - least) - DIGIT_BITS);
      int[] counts = new int[1 << DIGIT_BITS];
      for (int at = 0; at < size; at++) {
        counts[(int) ((from[at] - least) >>> shift)]++;
      }
      int digit = 0;
      for (; before >= counts[digit]; digit++) {
        before -= counts[digit];
      }
      for (int at = 0, kept = 0; kept < counts[digit]; at++) {
        long key = from[at];
        remaining[kept] = key;
        kept += (key - least) >>> shift == digit ? 1 : 0;
      }
      from = remaining;
      size = counts[digit];
    }
  }

  private static long flipIfNegative(long bits) {
    return bits ^ ((bits >> 63) >>> 1);
  }
}
