package skytile.association;

import java.util.Arrays;

/**
 * Numbers whose order statistics are wanted. Each is found by radix selection, in linear time for
 * any values, and is what a sort would put in that place. The values are dealt into buckets once,
 * so a further statistic looks into only one. For one thread.
 */
final class Sample {
  private static final int MOST_DIGIT_BITS = 11;

  /** A bucket with so few is sorted. */
  private static final int FEW = 16;

  /** They compare as the values do, and are in the order of their buckets. */
  private final long[] keys;

  private final long least;
  private final long most;
  private final int shift;

  /** The first key of each bucket, and then their number. */
  private final int[] starts;

  /** Of the values from one place up to another, none of which is NaN. */
  Sample(double[] values, int from, int to) {
    this(keysOf(values, from, to));
  }

  private Sample(long[] given) {
    long low = given.length == 0 ? 0 : given[0];
    long high = low;
    for (long key : given) {
      low = Math.min(low, key);
      high = Math.max(high, key);
    }
    least = low;
    most = high;
    int sizeBits = Integer.SIZE - Integer.numberOfLeadingZeros(given.length);
    int digitBits = Math.clamp(sizeBits, 1, MOST_DIGIT_BITS);
    shift = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(high - low) - digitBits);
    starts = new int[bucketOf(high) + 2];
    for (long key : given) {
      starts[bucketOf(key)]++;
    }
    for (int bucket = 1; bucket < starts.length; bucket++) {
      starts[bucket] += starts[bucket - 1];
    }
    keys = new long[given.length];
    for (long key : given) {
      keys[--starts[bucketOf(key)]] = key;
    }
  }

  private static long[] keysOf(double[] values, int from, int to) {
    long[] keys = new long[to - from];
    for (int at = 0; at < keys.length; at++) {
      keys[at] = keyOf(values[from + at]);
    }
    return keys;
  }

  private int bucketOf(long key) {
    return (int) ((key - least) >>> shift);
  }

  int size() {
    return keys.length;
  }

  int countUpTo(double limit) {
    long limitKey = keyOf(limit);
    int bucket = bucketOf(Math.clamp(limitKey, least, most));
    int count = starts[bucket];
    for (int at = count; at < starts[bucket + 1]; at++) {
      count += keys[at] <= limitKey ? 1 : 0;
    }
    return count;
  }

  /** Of an even number, the higher of the two. */
  double median() {
    return at(size() / 2);
  }

  /** The value that has this many before it. */
  double at(int rank) {
    int bucket = bucketOf(keys[rank]);
    int from = starts[bucket];
    int to = starts[bucket + 1];
    if (shift > 0 && to - from > FEW) {
      return new Sample(Arrays.copyOfRange(keys, from, to)).at(rank - from);
    }
    if (shift > 0) {
      Arrays.sort(keys, from, to);
    }
    return Double.longBitsToDouble(flipIfNegative(keys[rank]));
  }

  private static long keyOf(double value) {
    return flipIfNegative(Double.doubleToRawLongBits(value));
  }

  private static long flipIfNegative(long bits) {
    return bits ^ ((bits >> 63) >>> 1);
  }
}
