package skytile.adql;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import skytile.world.BadInput;

/**
 * The aggregates of a query. In a translation each has a stand-in, such as {@code @0}. Once their
 * values are known they take its place, which leaves an expression of constants.
 */
final class Aggregates {
  private static final Pattern STAND_IN = Pattern.compile("@(\\d+)");

  private final List<Aggregate> all = new ArrayList<>();
  private final List<String> calls = new ArrayList<>();

  int size() {
    return all.size();
  }

  /** Gives its stand-in. A call that is repeated is worked out once. */
  String add(Aggregate aggregate) {
    String call = aggregate.function() + aggregate.argument().map(it -> it.translated());
    if (!calls.contains(call)) {
      calls.add(call);
      all.add(aggregate);
    }
    return "@" + calls.indexOf(call);
  }

  Aggregate named(String standIn) {
    return all.get(Integer.parseInt(standIn.substring(1)));
  }

  /** A translation with values of the right types, by which it can be checked. */
  String withAnyValues(String translated) {
    return filled(translated, _ -> null);
  }

  /** The value of each translation, over the rows that pass. */
  List<@Nullable Object> evaluate(
      List<String> translations,
      TableRows rows,
      Optional<String> where,
      Function<String, @Nullable Object> ofConstant) {
    List<@Nullable Object> values = new ArrayList<>();
    all.forEach(aggregate -> values.add(aggregate.over(rows, where)));
    List<@Nullable Object> row = new ArrayList<>();
    for (String translated : translations) {
      Matcher alone = STAND_IN.matcher(translated);
      row.add(
          alone.matches()
              ? values.get(Integer.parseInt(alone.group(1)))
              : ofConstant.apply(filled(translated, values::get)));
    }
    return row;
  }

  private String filled(String translated, IntFunction<@Nullable Object> values) {
    return STAND_IN
        .matcher(translated)
        .replaceAll(
            found -> {
              int index = Integer.parseInt(found.group(1));
              return "(" + literal(all.get(index).column(), values.apply(index)) + ")";
            });
  }

  /** The language has no word for a null of a type, or for an infinity. */
  private static String literal(TapColumn column, @Nullable Object value) {
    BadInput.require(!column.isText(), "the MIN or MAX of a text cannot be part of an expression");
    if (!(value instanceof Number number)) {
      return column.isReal() ? "sqrt(-1)" : "0 % 0";
    }
    return column.isReal()
        ? Double.toString(number.doubleValue()).replace("Infinity", "1e999")
        : number.toString();
  }
}
