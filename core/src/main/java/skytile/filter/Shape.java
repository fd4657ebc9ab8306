package skytile.filter;

import skytile.filter.Term.Condition;
import skytile.filter.Term.Numeric;

/** What a condition is at its top, as far as that helps to find the rows in which it is true. */
sealed interface Shape
    permits Shape.Both, Shape.Not, Shape.IsTrue, Shape.Compared, Shape.Opaque, Keys {
  record Both(Condition first, Condition second) implements Shape {}

  record Not(Condition opposite) implements Shape {}

  record IsTrue(Condition inner) implements Shape {}

  record Compared(Numeric left, Comparison comparison, Numeric right) implements Shape {
    /** The same, with its constant on the right if it has one. */
    Compared turned() {
      return left.form().isConstant()
          ? new Compared(/* left= */ right, comparison.mirrored(), /* right= */ left)
          : this;
    }
  }

  record Opaque() implements Shape {}
}
