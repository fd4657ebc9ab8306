package skytile.filter;

import java.util.BitSet;
import java.util.function.Function;
import skytile.alert.Wholes;
import skytile.filter.Term.Condition;
import skytile.filter.Term.Numeric;
import skytile.filter.Term.Real;
import skytile.filter.Term.Whole;

/**
 * Compares numbers, 64 rows to a word. A sign bit tells which is larger, because the JIT makes a
 * branch of {@code <}, which the processor cannot predict. Every comparison follows from two sets:
 * the rows where the left side is at most the right, and those where it is at least the right. A
 * null is in neither.
 *
 * <p>Each pair of types has its own loop. The JIT cannot inline a call that three kinds share, and
 * one loop for all took twice as long.
 */
enum Comparison {
  AT_MOST,
  AT_LEAST,
  EQUAL;

  /** Gives two bits for a row: 1 if the left side is at most the right, and 2 if at least. */
  private static long order(double left, double right) {
    if (left == right) {
      return 3;
    }
    double rise = right - left; // never 0 now, and NaN only for a null
    return Double.isNaN(rise) ? 0 : 1 + (Double.doubleToRawLongBits(rise) >>> 63);
  }

  private static long order(long left, long right) {
    return 3 ^ isBelow(right, left) ^ (isBelow(left, right) << 1);
  }

  /** 1 or 0: the sign of the difference, or of the left side where the difference may overflow. */
  private static long isBelow(long left, long right) {
    return ((left & ~right) | (~(left ^ right) & (left - right))) >>> 63;
  }

  /** Exact, even where the whole number has more digits than a double. */
  private static long order(long left, double right) {
    if (right >= 0x1p63) {
      return order(0.0, right);
    }
    return (double) left == right ? order(left, (long) right) : order((double) left, right);
  }

  Condition of(Real left, Real right) {
    return condition(
        left,
        right,
        batch -> {
          double[] a = left.values().apply(batch);
          double[] b = right.values().apply(batch);
          int rowOfA = rowMask(a.length);
          int rowOfB = rowMask(b.length);
          return collect(
              batch.size(),
              (from, to) -> {
                long orders = 0;
                for (int row = to - 1; row >= from; row--) {
                  orders = orders << 2 | order(a[row & rowOfA], b[row & rowOfB]);
                }
                return orders;
              });
        });
  }

  Condition of(Whole left, Whole right) {
    return condition(
        left,
        right,
        batch -> {
          Wholes a = left.values().apply(batch);
          Wholes b = right.values().apply(batch);
          int rowOfA = rowMask(a.size());
          int rowOfB = rowMask(b.size());
          return collect(
              batch.size(),
              (from, to) -> {
                long orders = 0;
                for (int row = to - 1; row >= from; row--) {
                  long order = order(a.values()[row & rowOfA], b.values()[row & rowOfB]);
                  boolean isNull = a.isNull(row & rowOfA) || b.isNull(row & rowOfB);
                  orders = orders << 2 | (isNull ? 0 : order);
                }
                return orders;
              });
        });
  }

  Condition of(Whole left, Real right) {
    return condition(
        left,
        right,
        batch -> {
          Wholes a = left.values().apply(batch);
          double[] b = right.values().apply(batch);
          int rowOfA = rowMask(a.size());
          int rowOfB = rowMask(b.length);
          return collect(
              batch.size(),
              (from, to) -> {
                long orders = 0;
                for (int row = to - 1; row >= from; row--) {
                  long order = order(a.values()[row & rowOfA], b[row & rowOfB]);
                  orders = orders << 2 | (a.isNull(row & rowOfA) ? 0 : order);
                }
                return orders;
              });
        });
  }

  private Condition condition(Numeric left, Numeric right, Function<TestedRows, Truth> truth) {
    var shape = new Shape.Compared(left, this, right);
    return new Condition(
        Form.of(name(), left.form(), right.form()), truth, PlaceBounds.scopeOf(shape), shape);
  }

  /** The comparison that holds with its sides exchanged. */
  Comparison mirrored() {
    return this == EQUAL ? EQUAL : this == AT_MOST ? AT_LEAST : AT_MOST;
  }

  /** Masks a row number into an index: itself, or 0 if the array has one value for all rows. */
  static int rowMask(int length) {
    return length == 1 ? 0 : -1;
  }

  /** The orders of up to 32 rows, the first lowest. A call for each row would be too slow. */
  private interface Orders {
    long of(int from, int to);
  }

  private Truth collect(int size, Orders orders) {
    long[] yes = new long[Math.ceilDiv(size, Long.SIZE)];
    long[] no = new long[yes.length];
    for (int from = 0; from < size; from += Integer.SIZE) {
      long pairs = orders.of(from, Math.min(size, from + Integer.SIZE));
      long atMost = Long.compress(pairs, 0x5555555555555555L);
      long atLeast = Long.compress(pairs, 0xAAAAAAAAAAAAAAAAL);
      long holds =
          switch (this) {
            case AT_MOST -> atMost;
            case AT_LEAST -> atLeast;
            case EQUAL -> atMost & atLeast;
          };
      yes[from / Long.SIZE] |= holds << (from % Long.SIZE);
      no[from / Long.SIZE] |= ((atMost | atLeast) & ~holds) << (from % Long.SIZE);
    }
    return new Truth(BitSet.valueOf(yes), BitSet.valueOf(no));
  }
}
