package skytile.filter;

import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import skytile.alert.ObjectRows;
import skytile.alert.Wholes;
import skytile.filter.Term.Numeric;
import skytile.filter.Term.Real;
import skytile.filter.Term.Whole;

/** A number of each object, by an expression of the language of {@code where}. */
public final class ObjectValue {
  private final Numeric value;

  /** A condition gives 1 or 0. A mistake is thrown as {@link skytile.world.BadInput}. */
  public ObjectValue(ObjectNames names, String expression) {
    value = names.compiler("select", expression).compile(it -> (Numeric) Typing.facing(it, it));
  }

  public boolean isWhole() {
    return value instanceof Whole;
  }

  /** Each row's Long or Double. */
  public IntFunction<@Nullable Object> of(ObjectRows rows) {
    if (rows.size() == 0) {
      return _ -> null; // Terms need a row.
    }
    TestedRows batch = ObjectNames.tested(rows, value.form());
    return switch (value) {
      case Whole whole -> {
        Wholes values = whole.values().apply(batch);
        int mask = Comparison.rowMask(values.size());
        yield row -> values.isNull(row & mask) ? null : values.values()[row & mask];
      }
      case Real real -> {
        double[] values = real.values().apply(batch);
        int mask = Comparison.rowMask(values.length);
        yield row -> Double.isNaN(values[row & mask]) ? null : values[row & mask];
      }
    };
  }
}
