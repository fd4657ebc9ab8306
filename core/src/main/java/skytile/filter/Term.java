package skytile.filter;

import it.unimi.dsi.fastutil.longs.LongSet;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import skytile.sky.Cone;

/**
 * A part of a filter, typed and ready to run on a whole batch. Numbers come as an array with one
 * for each row, or with just one if all rows have the same.
 */
sealed interface Term {
  /** What stands for null among whole numbers, as NaN does among real ones. */
  long NULL = Long.MIN_VALUE;

  /** A number of either kind. */
  sealed interface Numeric extends Term {
    Form form();

    Real toReal();
  }

  record Real(Form form, Function<TestedRows, double[]> values) implements Numeric {
    static Real of(double value) {
      double[] one = {value};
      return new Real(Form.costing(0, value), _ -> one);
    }

    @Override
    public Real toReal() {
      return this;
    }

    /** Of a term that reads no field. */
    double constant() {
      return values.apply(TestedRows.NO_FIELDS)[0];
    }
  }

  /**
   * A mask is the result of {@code &}. As a condition, it is true where any bit is set.
   *
   * @param least for a survey's column of longs, which may hold the very number that stands for
   *     null: it is that number in those rows, and null in the others
   */
  record Whole(Form form, Function<TestedRows, long[]> values, boolean isMask, @Nullable Real least)
      implements Numeric {
    Whole(Form form, Function<TestedRows, long[]> values, boolean isMask) {
      this(form, values, isMask, null);
    }

    /** The function tells in which of all a batch's alerts the least long is no null. */
    Whole withLeast(Function<TestedRows, BitSet> rows) {
      Function<TestedRows, double[]> ifLeast =
          batch -> {
            BitSet some = rows.apply(batch);
            double[] reals = new double[some.isEmpty() ? 1 : batch.size()];
            Arrays.setAll(
                reals,
                row -> !some.isEmpty() && some.get(batch.alertRow(row)) ? -0x1p63 : Double.NaN);
            return reals;
          };
      return new Whole(form, values, false, new Real(Form.of("ifLeast", form), ifLeast));
    }

    /** Joins a test of its values with the same test of its {@link #least}. */
    Condition completing(Condition test, Function<Real, Condition> ofLeast) {
      if (least == null) {
        return test;
      }
      Condition rest = ofLeast.apply(least);
      return new Condition(
          test.form(),
          batch -> test.truth().apply(batch).orElse(rest.truth().apply(batch)),
          test.scope(),
          test.shape());
    }

    static Whole of(long value) {
      long[] one = {value};
      return new Whole(Form.costing(0, value), _ -> one, false);
    }

    @Override
    public Real toReal() {
      Real plain =
          new Real(
              Form.of("real", form),
              values.andThen(
                  wholes -> {
                    double[] reals = new double[wholes.length];
                    for (int i = 0; i < reals.length; i++) {
                      reals[i] = wholes[i] == NULL ? Double.NaN : (double) wholes[i];
                    }
                    return reals;
                  }));
      return least == null ? plain : Arithmetic.COALESCE.of(plain, least);
    }

    /** Of a term that reads no field. */
    long constant() {
      return values.apply(TestedRows.NO_FIELDS)[0];
    }
  }

  /** A number as it was written, which takes the type of whatever it is compared with. */
  record Literal(BigDecimal value, boolean writtenWhole) implements Term {
    Optional<Whole> toWhole() {
      boolean fits =
          value.stripTrailingZeros().scale() <= 0
              && value.abs().compareTo(BigDecimal.valueOf(Long.MAX_VALUE)) <= 0;
      return fits ? Optional.of(Whole.of(value.longValue())) : Optional.empty();
    }

    Real toReal() {
      return Real.of(value.doubleValue());
    }
  }

  /** Quoted text: a band's letter, or an id as JSON writes it. */
  record Text(String value) implements Term {}

  /** A band, whose code is a whole number, or a real one where it may be null. */
  record BandOfAlert(Term code) implements Term {}

  record Condition(Form form, Function<TestedRows, Truth> truth, Scope scope, Shape shape)
      implements Term {
    Condition not() {
      return shape instanceof Shape.Not(Condition opposite)
          ? opposite
          : new Condition(
              Form.costing(0, "not", form),
              truth.andThen(Truth::not),
              scope.not(),
              new Shape.Not(this));
    }

    Condition and(Condition other) {
      return new Condition(
          Form.costing(0, "and", form, other.form),
          batch -> {
            Truth first = truth.apply(batch);
            boolean decided = first.no().nextClearBit(0) >= batch.size();
            return decided ? first : first.and(other.truth.apply(batch));
          },
          scope.and(other.scope),
          new Shape.Both(this, other));
    }

    Condition or(Condition other) {
      return not().and(other.not()).not();
    }

    /** IS TRUE, which is never unknown. */
    Condition isTrue() {
      return new Condition(
          Form.costing(0, "isTrue", form),
          batch -> Truth.known(truth.apply(batch).yes(), batch.size()),
          new Scope(scope.mayHold(), Scope.Reach.ALL),
          new Shape.IsTrue(this));
    }

    /** True in some rows, which all lie in these fields, and false in the others. */
    static Condition known(
        Form form, Function<TestedRows, BitSet> yes, Predicate<Cone> fields, Shape shape) {
      return SharedConditions.share(
          new Condition(
              form,
              batch -> Truth.known(yes.apply(batch), batch.size()),
              Scope.within(fields),
              shape));
    }

    static Condition isIn(Whole whole, LongSet set, Scope scope) {
      // No member is the least long, so that gives what a comparison with any of them does.
      Condition isIn =
          whole.completing(
              Comparison.EQUAL.of(Arithmetic.isIn(whole, set), Whole.of(1)),
              least -> Comparison.EQUAL.of(least, Real.of(0)));
      return new Condition(isIn.form, isIn.truth, scope, Keys.of(whole, set.longStream()));
    }

    /** 1, 0 or null. */
    Whole toWhole() {
      return new Whole(
          Form.of("whole", form),
          batch -> {
            Truth value = truth.apply(batch);
            long[] wholes = new long[batch.size()];
            Arrays.setAll(wholes, row -> value.yes().get(row) ? 1 : value.no().get(row) ? 0 : NULL);
            return wholes;
          },
          false);
    }
  }
}
