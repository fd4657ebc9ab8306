package skytile.filter;

import java.math.BigDecimal;
import skytile.exposure.Band;
import skytile.filter.Term.BandOfAlert;
import skytile.filter.Term.Condition;
import skytile.filter.Term.Literal;
import skytile.filter.Term.Real;
import skytile.filter.Term.Text;
import skytile.filter.Term.Whole;
import skytile.world.BadInput;

/** The type rules: which operands each operator takes, and how they are converted. */
final class Typing {
  private static final BigDecimal EXACT_IN_A_DOUBLE = BigDecimal.valueOf(1L << 53);
  private static final BigDecimal LEAST_LONG = BigDecimal.valueOf(Long.MIN_VALUE);

  private Typing() {}

  static Condition condition(Term term) {
    return switch (term) {
      case Condition condition -> condition;
      case Whole whole when whole.isMask() -> Comparison.EQUAL.of(whole, Whole.of(0)).not();
      default -> throw new BadInput("this is a value, not a condition. Compare it with something");
    };
  }

  static Term arithmetic(Arithmetic operator, Term left, Term right) {
    if (operator != Arithmetic.DIVIDE
        && operator != Arithmetic.POWER
        && number(left) instanceof Whole a
        && number(right) instanceof Whole b) {
      return operator.of(a, b);
    }
    if (operator.isBitwise()) {
      throw new BadInput("bit operators need whole numbers on both sides");
    }
    return operator.of(real(left), real(right));
  }

  static Term abs(Term term) {
    return number(term) instanceof Whole whole ? Arithmetic.abs(whole) : Arithmetic.abs(real(term));
  }

  static Real real(Term term) {
    Term number = number(term);
    return number instanceof Whole whole ? whole.toReal() : (Real) number;
  }

  static Condition compare(Comparison comparison, Term left, Term right) {
    if (comparison != Comparison.EQUAL && (hasNoOrder(left) || hasNoOrder(right))) {
      throw new BadInput(
          "bands and conditions have no order: use =, <> or IN, and join comparisons with AND");
    }
    return compareNumbers(comparison, facing(left, right), facing(right, left));
  }

  private static Condition compareNumbers(Comparison comparison, Term a, Term b) {
    if (a instanceof Whole whole) {
      return b instanceof Whole other ? comparison.of(whole, other) : comparison.of(whole, real(b));
    }
    return b instanceof Whole whole
        ? compareNumbers(comparison.mirrored(), whole, real(a))
        : comparison.of(real(a), real(b));
  }

  /** Everything but a null is at least the lowest of numbers. */
  static Condition isNull(Term term) {
    return compareNumbers(
            Comparison.AT_LEAST, facing(term, term), Real.of(Double.NEGATIVE_INFINITY))
        .isTrue()
        .not();
  }

  /** Converts a term to a number, for comparison with the other term. */
  static Term facing(Term term, Term other) {
    if (other instanceof BandOfAlert && !(term instanceof Text || term instanceof BandOfAlert)) {
      throw new BadInput("compare band with a letter in single quotes, such as 'r'");
    }
    return switch (term) {
      case BandOfAlert band -> band.code();
      case Text text when other instanceof BandOfAlert -> Whole.of(Band.parse(text.value()).code());
      case Text text when other instanceof Whole -> facing(quotedId(text.value()), other);
      case Condition condition -> condition.toWhole();
      case Whole mask when mask.isMask() && other instanceof Condition -> condition(mask).toWhole();
      case Literal literal
          when other instanceof Real && literal.value().abs().compareTo(EXACT_IN_A_DOUBLE) <= 0 ->
          literal.toReal();
      case Literal literal when other instanceof Whole && literal.toWhole().isPresent() ->
          literal.toWhole().get();
      // The nearest double may be the least long itself.
      case Literal literal
          when other instanceof Whole && literal.value().compareTo(LEAST_LONG) < 0 ->
          Real.of(Double.NEGATIVE_INFINITY);
      default -> number(term);
    };
  }

  private static boolean hasNoOrder(Term term) {
    return term instanceof BandOfAlert || term instanceof Condition;
  }

  private static Literal quotedId(String digits) {
    if (!digits.matches("-?\\d{1,30}")) {
      throw new BadInput("only a whole number may be quoted here");
    }
    return new Literal(new BigDecimal(digits), true);
  }

  /** A whole or a real number. */
  static Term number(Term term) {
    return switch (term) {
      case Real _, Whole _ -> term;
      case Literal literal when literal.writtenWhole() && literal.toWhole().isPresent() ->
          literal.toWhole().get();
      case Literal literal -> literal.toReal();
      case Text _ -> throw new BadInput("a number is needed here, with no quotes");
      case BandOfAlert _ -> throw new BadInput("a number is needed here, and band is a letter");
      case Condition _ -> throw new BadInput("a number is needed here, not a condition");
    };
  }
}
