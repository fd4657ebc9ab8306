package skytile.filter;

import java.math.BigDecimal;
import java.util.Arrays;
import skytile.exposure.Magnitudes;
import skytile.filter.Term.Literal;
import skytile.filter.Term.Real;
import skytile.filter.Term.Text;
import skytile.filter.Term.Whole;

/**
 * How releases up to 4.0 read a filter, which tells what they chose for a Kafka topic. Where zero
 * now gives a null they had an infinity. The least long was a null in whole arithmetic, and a real
 * number where it was written out.
 */
final class EarlierReading implements FilterReading {
  private static final BigDecimal LEAST_LONG = BigDecimal.valueOf(Long.MIN_VALUE);
  private static final Real MAG =
      Functions.map(
          "earlier mag",
          Functions.LOG_STEPS,
          Typing.real(Names.OF_ALERTS.field("flux").orElseThrow()),
          Magnitudes::of);

  @Override
  public Term value(Term term) {
    return switch (term) {
      case Real real when real.equals(Derived.MAG) -> MAG;
      case Literal literal when literal.value().compareTo(LEAST_LONG) <= 0 -> literal.toReal();
      case Text(String digits)
          when digits.matches("-\\d+") && new BigDecimal(digits).compareTo(LEAST_LONG) <= 0 ->
          Real.of(Double.parseDouble(digits));
      default -> term;
    };
  }

  @Override
  public Term arithmetic(Arithmetic operator, Term left, Term right) {
    if (operator == Arithmetic.POWER) {
      return power(Typing.real(left), Typing.real(right));
    }
    Term result = Typing.arithmetic(operator, left, right);
    return result instanceof Whole
        ? withoutLeast(Typing.arithmetic(operator, withoutLeast(left), withoutLeast(right)))
        : result;
  }

  @Override
  public Real log10(Term term) {
    return Functions.map(
        "earlier log10", Functions.LOG_STEPS, Typing.real(term), StrictMath::log10);
  }

  private static Real power(Real base, Real exponent) {
    return new Real(
        Form.costing(Arithmetic.POWER_STEPS, "earlier power", base.form(), exponent.form()),
        batch -> {
          double[] bases = base.values().apply(batch);
          double[] exponents = exponent.values().apply(batch);
          double[] powers = new double[Math.max(bases.length, exponents.length)];
          Arrays.setAll(
              powers,
              row -> {
                double x = bases[row & Comparison.rowMask(bases.length)];
                double y = exponents[row & Comparison.rowMask(exponents.length)];
                return Double.isNaN(x) ? x : StrictMath.pow(x, y);
              });
          return powers;
        });
  }

  private static Term withoutLeast(Term term) {
    if (term instanceof Whole whole && whole.mayBeLeast()) {
      Whole rest = Arithmetic.map("without least", whole, Long.SIZE - 1, value -> value);
      return new Whole(rest.form(), rest.values(), whole.isMask(), rest.bits());
    }
    return term;
  }
}
