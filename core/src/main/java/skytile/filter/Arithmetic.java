package skytile.filter;

import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.BitSet;
import java.util.function.LongUnaryOperator;
import skytile.alert.Wholes;
import skytile.filter.Term.Numeric;
import skytile.filter.Term.Real;
import skytile.filter.Term.Whole;

/** Operators on numbers. Whole ones are exact, or null if they overflow. Real ones are IEEE 754. */
enum Arithmetic {
  ADD,
  SUBTRACT,
  MULTIPLY,
  DIVIDE,
  REMAINDER,
  POWER,
  ATAN2,
  LEAST,
  GREATEST,
  COALESCE,
  BIT_AND,
  BIT_OR,
  SHIFT_LEFT,
  SHIFT_RIGHT;

  static final int POWER_STEPS = 24;

  boolean isBitwise() {
    return compareTo(BIT_AND) >= 0;
  }

  Real of(Real left, Real right) {
    return new Real(
        form(left, right),
        batch -> {
          double[] a = left.values().apply(batch);
          double[] b = right.values().apply(batch);
          int rowOfA = Comparison.rowMask(a.length);
          int rowOfB = Comparison.rowMask(b.length);
          double[] result = new double[Math.max(a.length, b.length)];
          for (int row = 0; row < result.length; row++) {
            result[row] = apply(a[row & rowOfA], b[row & rowOfB]);
          }
          return result;
        });
  }

  Whole of(Whole left, Whole right) {
    return new Whole(
        form(left, right),
        batch -> {
          Wholes a = left.values().apply(batch);
          Wholes b = right.values().apply(batch);
          int rowOfA = Comparison.rowMask(a.size());
          int rowOfB = Comparison.rowMask(b.size());
          long[] result = new long[Math.max(a.size(), b.size())];
          BitSet least = new BitSet(0);
          for (int row = 0; row < result.length; row++) {
            long x = a.values()[row & rowOfA];
            long y = b.values()[row & rowOfB];
            boolean hasX = !a.isNull(row & rowOfA);
            boolean hasY = !b.isNull(row & rowOfB);
            if ((hasX && hasY) ? isDefined(x, y) : (choosesOperand() && (hasX || hasY))) {
              result[row] = !hasX ? y : !hasY ? x : apply(x, y);
              if (result[row] == Long.MIN_VALUE) {
                least.set(row);
              }
            } else {
              result[row] = Long.MIN_VALUE;
            }
          }
          return new Wholes(result, least);
        },
        this == BIT_AND,
        Math.min(Long.SIZE, bitsOfResult(left.bits(), right.bits())));
  }

  private int bitsOfResult(int left, int right) {
    return this == SHIFT_LEFT
        ? Long.SIZE
        : this == MULTIPLY ? left + right : 1 + Math.max(left, right);
  }

  private Form form(Numeric left, Numeric right) {
    return Form.costing(
        this == POWER || this == ATAN2 ? POWER_STEPS : 1, name(), left.form(), right.form());
  }

  /** These pass over a null. */
  private boolean choosesOperand() {
    return this == LEAST || this == GREATEST || this == COALESCE;
  }

  static Real abs(Real real) {
    return new Real(
        Form.of("abs", real.form()),
        real.values()
            .andThen(
                values -> {
                  double[] result = new double[values.length];
                  for (int row = 0; row < result.length; row++) {
                    result[row] = Math.abs(values[row]);
                  }
                  return result;
                }));
  }

  /** That of the least long overflows to itself, and so is null. */
  static Whole abs(Whole whole) {
    return map("abs", whole, Math.min(whole.bits(), Long.SIZE - 1), Math::abs);
  }

  /** Whether the value is in the set: 1, 0, or null for a null. */
  static Whole isIn(Whole whole, LongSet set) {
    return map(set, whole, 1, value -> set.contains(value) ? 1 : 0);
  }

  /** A null stays one, and the function may give the least long for another. */
  static Whole map(Object operator, Whole whole, int bits, LongUnaryOperator function) {
    return Whole.of(
        Form.of(operator, whole.form()),
        bits,
        batch -> {
          Wholes given = whole.values().apply(batch);
          long[] result = new long[given.size()];
          for (int row = 0; row < result.length; row++) {
            result[row] =
                given.isNull(row) ? Long.MIN_VALUE : function.applyAsLong(given.values()[row]);
          }
          return result;
        });
  }

  private double apply(double x, double y) {
    return switch (this) {
      case ADD -> x + y;
      case SUBTRACT -> x - y;
      case MULTIPLY -> x * y;
      case DIVIDE -> x / y;
      case REMAINDER -> x % y;
      // IEEE has 1 for a null to the 0, and an infinity for 0 to a negative power.
      case POWER -> Double.isNaN(x) || (x == 0 && y < 0) ? Double.NaN : StrictMath.pow(x, y);
      case ATAN2 -> StrictMath.atan2(x, y);
      case LEAST -> Double.isNaN(x) || y < x ? y : x;
      case GREATEST -> Double.isNaN(x) || y > x ? y : x;
      case COALESCE -> Double.isNaN(x) ? y : x;
      case BIT_AND, BIT_OR, SHIFT_LEFT, SHIFT_RIGHT ->
          throw new IllegalStateException(this + " is for whole numbers");
    };
  }

  // Math's exact methods throw, which would make a filter that always overflows very slow.
  private boolean isDefined(long x, long y) {
    return switch (this) {
      case ADD -> ((x ^ (x + y)) & (y ^ (x + y))) >= 0;
      case SUBTRACT -> ((x ^ y) & (x ^ (x - y))) >= 0;
      case MULTIPLY -> Math.multiplyHigh(x, y) == (x * y) >> 63;
      case REMAINDER -> y != 0;
      case SHIFT_LEFT -> y >= 0 && y < Long.SIZE && x << y >> y == x;
      case SHIFT_RIGHT -> y >= 0 && y < Long.SIZE;
      case DIVIDE, POWER, ATAN2, LEAST, GREATEST, COALESCE, BIT_AND, BIT_OR -> true;
    };
  }

  private long apply(long x, long y) {
    return switch (this) {
      case ADD -> x + y;
      case SUBTRACT -> x - y;
      case MULTIPLY -> x * y;
      case DIVIDE, POWER, ATAN2 -> throw new IllegalStateException(this + " is for real numbers");
      case LEAST -> Math.min(x, y);
      case GREATEST -> Math.max(x, y);
      case COALESCE -> x;
      case REMAINDER -> x % y;
      case BIT_AND -> x & y;
      case BIT_OR -> x | y;
      case SHIFT_LEFT -> x << y;
      case SHIFT_RIGHT -> x >> y;
    };
  }
}
