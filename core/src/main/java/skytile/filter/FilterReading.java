package skytile.filter;

import skytile.filter.Term.Real;

/** The meaning of those parts of a filter that releases have read differently. */
interface FilterReading {
  FilterReading PRESENT = new FilterReading() {};

  /** What a field, a literal or any other result stands for. */
  default Term value(Term term) {
    return term;
  }

  default Term arithmetic(Arithmetic operator, Term left, Term right) {
    return Typing.arithmetic(operator, left, right);
  }

  default Real log10(Term term) {
    return Functions.log10(term);
  }
}
