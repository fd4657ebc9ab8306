package skytile.filter;

import java.util.Arrays;
import java.util.List;
import java.util.function.DoubleUnaryOperator;
import skytile.filter.Term.BandOfAlert;
import skytile.filter.Term.Condition;
import skytile.filter.Term.Real;
import skytile.filter.Term.Whole;

/** The functions of values. They use {@link StrictMath}, so all machines pass the same alerts. */
final class Functions {
  static final int LOG_STEPS = 12;

  private Functions() {}

  static Real log10(Term term) {
    return map(
        "log10", LOG_STEPS, Typing.real(term), x -> x > 0 ? StrictMath.log10(x) : Double.NaN);
  }

  static Real sqrt(Term term) {
    return map("sqrt", 1, Typing.real(term), StrictMath::sqrt);
  }

  static Term fold(Arithmetic operator, List<Term> terms) {
    return terms.stream().reduce((a, b) -> Typing.arithmetic(operator, a, b)).orElseThrow();
  }

  /** Of numbers, of bands or of conditions. */
  static Term coalesce(List<Term> terms) {
    Term first = terms.getFirst();
    return switch (first) {
      case BandOfAlert _ ->
          new BandOfAlert(coalesce(terms.stream().map(it -> Typing.facing(it, first)).toList()));
      case Condition _ ->
          Comparison.EQUAL.of(
              (Whole)
                  coalesce(terms.stream().<Term>map(it -> Typing.condition(it).toWhole()).toList()),
              Whole.of(1));
      default -> fold(Arithmetic.COALESCE, terms);
    };
  }

  static Real map(String name, int steps, Real real, DoubleUnaryOperator function) {
    return new Real(
        Form.costing(steps, name, real.form()),
        real.values().andThen(values -> Arrays.stream(values).map(function).toArray()));
  }
}
