package skytile.filter;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import skytile.alert.AlertColumns;
import skytile.filter.Term.Condition;
import skytile.filter.Term.Real;
import skytile.filter.Term.Whole;

/** The order is read from a difference, which can overflow, underflow or be no number. */
class ComparisonTest {
  private static final AlertColumns ONE = Batches.of(1, new SplittableRandom(1));
  private static final long[] WHOLES = {
    Long.MIN_VALUE,
    -Long.MAX_VALUE,
    -(1L << 62),
    -1,
    0,
    1,
    1L << 62,
    Long.MAX_VALUE - 1,
    Long.MAX_VALUE
  };
  private static final double[] REALS = {
    Double.NaN,
    Double.NEGATIVE_INFINITY,
    -Double.MAX_VALUE,
    -Double.MIN_VALUE,
    -0.0,
    0,
    Double.MIN_VALUE,
    2 * Double.MIN_VALUE,
    1,
    Math.nextUp(1.0),
    Double.MAX_VALUE,
    Double.POSITIVE_INFINITY
  };

  @Test
  void wholeNumbersCompareAsJavasDo() {
    for (long a : WHOLES) {
      for (long b : WHOLES) {
        check(a + ", " + b, it -> it.of(Whole.of(a), Whole.of(b)), true, a <= b, a >= b);
      }
      Whole none = Arithmetic.REMAINDER.of(Whole.of(a), Whole.of(0));
      check(a + ", null", it -> it.of(Whole.of(a), none), false, false, false);
      check("null, " + a, it -> it.of(none, Whole.of(a)), false, false, false);
      check("null, null", it -> it.of(none, none), false, false, false);
    }
  }

  @Test
  void realNumbersCompareAsJavasDo() {
    for (double a : REALS) {
      for (double b : REALS) {
        boolean known = !Double.isNaN(a) && !Double.isNaN(b);
        check(a + ", " + b, it -> it.of(real(a), real(b)), known, a <= b, a >= b);
      }
    }
  }

  private static Real real(double value) {
    return Real.of(value);
  }

  private static void check(
      String pair,
      Function<Comparison, Condition> compare,
      boolean known,
      boolean atMost,
      boolean atLeast) {
    for (Comparison comparison : Comparison.values()) {
      boolean holds =
          switch (comparison) {
            case AT_MOST -> atMost;
            case AT_LEAST -> atLeast;
            case EQUAL -> atMost && atLeast;
          };
      Truth truth = compare.apply(comparison).truth().apply(TestedRows.of(ONE));
      assertThat(truth.yes().get(0)).as("%s %s", comparison, pair).isEqualTo(known && holds);
      assertThat(truth.no().get(0)).as("not %s %s", comparison, pair).isEqualTo(known && !holds);
    }
  }
}
