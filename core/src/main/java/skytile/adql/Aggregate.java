package skytile.adql;

import java.math.BigInteger;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skytile.adql.SelectList.Output;
import skytile.world.BadInput;

/**
 * A call of COUNT, MIN, MAX, SUM or AVG. The first three are a count or the first row of an order,
 * which the table's owners work out. A sum brings each row to the node that was asked.
 *
 * @param argument empty for {@code COUNT(*)}
 */
record Aggregate(String function, Optional<Output> argument) {
  static final List<String> FUNCTIONS = List.of("COUNT", "MIN", "MAX", "SUM", "AVG");

  private static final long MAX_SUMMED_ROWS = 10_000_000;

  /** The least and the greatest keep their argument's type and unit. */
  TapColumn column() {
    String name = function.toLowerCase(Locale.ROOT);
    if (function.equals("COUNT")) {
      return new TapColumn(name, "long", "", "meta.number", "");
    }
    TapColumn given = argument.orElseThrow().column();
    String type =
        switch (function) {
          case "AVG" -> "double";
          case "SUM" -> given.isReal() ? "double" : "long";
          default -> given.datatype();
        };
    return new TapColumn(name, type, given.unit(), "", "");
  }

  /**
   * Its value over the rows that pass. Nulls are left out, and no rows give null or a count of 0.
   */
  @Nullable Object over(TableRows table, Optional<String> where) {
    Optional<String> counted =
        Stream.concat(
                where.stream(),
                argument.stream().map(it -> "(" + it.translated() + ") IS NOT NULL"))
            .reduce("(%s) AND %s"::formatted);
    return switch (function) {
      case "COUNT" -> table.count(counted);
      case "MIN" -> first(table, counted, "");
      case "MAX" -> first(table, counted, " DESC");
      default -> sumOrMean(table, counted);
    };
  }

  private @Nullable Object first(TableRows table, Optional<String> where, String direction) {
    Optional<String> order =
        argument.map(Output::translated).filter(it -> !Translator.isConstant(it));
    AtomicReference<@Nullable Object> first = new AtomicReference<>();
    forEach(table, where, order.map(it -> it + direction), 1, first::set);
    return first.get();
  }

  /** Whole numbers are added exactly, and real ones with a compensation for rounding. */
  private @Nullable Object sumOrMean(TableRows table, Optional<String> where) {
    long count = table.count(where);
    BadInput.require(
        count <= MAX_SUMMED_ROWS,
        "%s would add up %s rows, and the limit is %s. Narrow the query with WHERE"
            .formatted(function, count, MAX_SUMMED_ROWS));
    if (count == 0) {
      return null;
    }
    if (argument.orElseThrow().column().isReal()) {
      DoubleSummaryStatistics reals = new DoubleSummaryStatistics();
      forEach(table, where, Optional.empty(), count, it -> reals.accept(doubleOf(it)));
      double value = function.equals("AVG") ? reals.getAverage() : reals.getSum();
      return Double.isNaN(value) ? null : value;
    }
    BigInteger[] sum = {BigInteger.ZERO};
    forEach(
        table,
        where,
        Optional.empty(),
        count,
        it -> sum[0] = sum[0].add(BigInteger.valueOf(((Number) it).longValue())));
    if (function.equals("AVG")) {
      return sum[0].doubleValue() / count;
    }
    BadInput.require(
        sum[0].bitLength() < Long.SIZE,
        "a SUM is " + sum[0] + ", which no long holds. Multiply its argument by 1.0");
    return sum[0].longValue();
  }

  private static double doubleOf(Object number) {
    return ((Number) number).doubleValue();
  }

  private void forEach(
      TableRows table,
      Optional<String> where,
      Optional<String> orderBy,
      long limit,
      Consumer<Object> taker) {
    table.forEach(
        where,
        orderBy,
        limit,
        rows -> {
          IntFunction<@Nullable Object> values = argument.orElseThrow().values().apply(rows);
          for (int row = 0; row < rows.size(); row++) {
            Optional.ofNullable(values.apply(row)).ifPresent(taker);
          }
        });
  }
}
