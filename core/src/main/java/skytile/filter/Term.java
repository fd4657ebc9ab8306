package skytile.filter;

import it.unimi.dsi.fastutil.longs.LongSet;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import skytile.alert.Wholes;
import skytile.sky.Cone;

/**
 * A part of a filter, typed and ready to run on a whole batch. Numbers come as an array with one
 * for each row, or with just one if all rows have the same.
 */
sealed interface Term {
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
   * @param bits no value's size has more
   */
  record Whole(Form form, Function<TestedRows, Wholes> values, boolean isMask, int bits)
      implements Numeric {
    static Whole of(long value) {
      BitSet least = new BitSet(1);
      least.set(0, value == Long.MIN_VALUE);
      Wholes one = new Wholes(new long[] {value}, least);
      int bits = Long.SIZE - Long.numberOfLeadingZeros(Math.abs(value));
      return new Whole(Form.costing(0, value), _ -> one, false, bits);
    }

    /** Of values that have under 64 bits, and so can use the least long for null. */
    static Whole of(Form form, int bits, Function<TestedRows, long[]> values) {
      return new Whole(form, values.andThen(Wholes::of), false, bits);
    }

    boolean mayBeLeast() {
      return bits >= Long.SIZE;
    }

    @Override
    public Real toReal() {
      return new Real(
          Form.of("real", form),
          values.andThen(
              wholes -> {
                double[] reals = new double[wholes.size()];
                for (int i = 0; i < reals.length; i++) {
                  reals[i] = wholes.isNull(i) ? Double.NaN : (double) wholes.values()[i];
                }
                return reals;
              }));
    }

    /** Of a term that reads no field. A null gives the least long. */
    long constant() {
      return values.apply(TestedRows.NO_FIELDS).values()[0];
    }
  }

  /** A number as it was written, which takes the type of whatever it is compared with. */
  record Literal(BigDecimal value, boolean writtenWhole) implements Term {
    Optional<Whole> toWhole() {
      boolean fits =
          value.stripTrailingZeros().scale() <= 0 && value.toBigInteger().bitLength() < Long.SIZE;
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
      Condition isIn = Comparison.EQUAL.of(Arithmetic.isIn(whole, set), Whole.of(1));
      return new Condition(isIn.form, isIn.truth, scope, Keys.of(whole, set.longStream()));
    }

    /** 1, 0 or null. */
    Whole toWhole() {
      return Whole.of(
          Form.of("whole", form),
          1,
          batch -> {
            Truth value = truth.apply(batch);
            long[] wholes = new long[batch.size()];
            Arrays.setAll(
                wholes, row -> value.yes().get(row) ? 1 : value.no().get(row) ? 0 : Long.MIN_VALUE);
            return wholes;
          });
    }
  }
}
