package skytile.filter;

import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.function.LongUnaryOperator;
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
          long[] a = left.values().apply(batch);
          long[] b = right.values().apply(batch);
          int rowOfA = Comparison.rowMask(a.length);
          int rowOfB = Comparison.rowMask(b.length);
          long[] result = new long[Math.max(a.length, b.length)];
          for (int row = 0; row < result.length; row++) {
            long x = a[row & rowOfA];
            long y = b[row & rowOfB];
            result[row] = x == Term.NULL || y == Term.NULL ? withNull(x, y) : apply(x, y);
          }
          return result;
        },
        this == BIT_AND);
  }

  private Form form(Numeric left, Numeric right) {
    return Form.costing(this == POWER ? POWER_STEPS : 1, name(), left.form(), right.form());
  }

  /** The three that choose an operand pass over a null, which is below every number. */
  private long withNull(long x, long y) {
    return this == LEAST || this == GREATEST || this == COALESCE ? Math.max(x, y) : Term.NULL;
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

  /** The absolute value of a null is null. */
  static Whole abs(Whole whole) {
    return map("abs", whole, Math::abs);
  }

  /** Whether the value is in the set: 1, 0, or null for a null. */
  static Whole isIn(Whole whole, LongSet set) {
    return map(set, whole, value -> value == Term.NULL ? value : set.contains(value) ? 1 : 0);
  }

  static Whole map(Object operator, Whole whole, LongUnaryOperator function) {
    return new Whole(
        Form.of(operator, whole.form()),
        whole.values().andThen(v -> Arrays.stream(v).map(function).toArray()),
        false);
  }

  private double apply(double x, double y) {
    return switch (this) {
      case ADD -> x + y;
      case SUBTRACT -> x - y;
      case MULTIPLY -> x * y;
      case DIVIDE -> x / y;
      case REMAINDER -> x % y;
      case POWER -> Double.isNaN(x) ? x : StrictMath.pow(x, y); // or null to the 0 would be 1
      case LEAST -> Double.isNaN(x) || y < x ? y : x;
      case GREATEST -> Double.isNaN(x) || y > x ? y : x;
      case COALESCE -> Double.isNaN(x) ? y : x;
      case BIT_AND, BIT_OR, SHIFT_LEFT, SHIFT_RIGHT ->
          throw new IllegalStateException(this + " is for whole numbers");
    };
  }

  // Math's exact methods throw, which would make a filter that always overflows very slow.
  private long apply(long x, long y) {
    return switch (this) {
      case ADD -> ((x ^ (x + y)) & (y ^ (x + y))) < 0 ? Term.NULL : x + y;
      case SUBTRACT -> ADD.apply(x, -y);
      case MULTIPLY -> Math.multiplyHigh(x, y) == (x * y) >> 63 ? x * y : Term.NULL;
      case DIVIDE, POWER -> throw new IllegalStateException(this + " is for real numbers");
      case LEAST -> Math.min(x, y);
      case GREATEST -> Math.max(x, y);
      case COALESCE -> x;
      case REMAINDER -> y == 0 ? Term.NULL : x % y;
      case BIT_AND -> x & y;
      case BIT_OR -> x | y;
      case SHIFT_LEFT -> y >= 0 && y < Long.SIZE && x << y >> y == x ? x << y : Term.NULL;
      case SHIFT_RIGHT -> y >= 0 && y < Long.SIZE ? x >> y : Term.NULL;
    };
  }
}
