package skytile.filter;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.adql.AdqlQuery;
import skytile.adql.TapSchema;
import skytile.alert.AlertColumns;
import skytile.alert.ObjectRows;
import skytile.catalog.CatalogShelf;
import skytile.exposure.Column;
import skytile.exposure.RandomColumns;

/**
 * Every operator and function, on every pair of the numeric types and of their extreme values, is
 * held against an evaluation in big numbers. Each goes the ways of a lone filter, as on Kafka, of
 * live streams, of replays, of queries on objects and of ADQL.
 */
class ExtremeValuesTest {
  private static final Map<Column.Type, List<Number>> EXTREMES =
      new TreeMap<>(
          Map.of(
              Column.Type.INT,
              Arrays.<Number>asList(
                  null,
                  Integer.MIN_VALUE,
                  -Integer.MAX_VALUE,
                  -2,
                  -1,
                  0,
                  1,
                  2,
                  32,
                  63,
                  64,
                  Integer.MAX_VALUE),
              Column.Type.LONG,
              Arrays.<Number>asList(
                  null,
                  Long.MIN_VALUE,
                  -Long.MAX_VALUE,
                  -(1L << 62),
                  -1L,
                  0L,
                  1L,
                  2L,
                  63L,
                  1L << 32,
                  (1L << 53) + 1,
                  Long.MAX_VALUE),
              Column.Type.FLOAT,
              Arrays.<Number>asList(
                  null,
                  Float.NaN,
                  Float.NEGATIVE_INFINITY,
                  -Float.MAX_VALUE,
                  -0x1p63f,
                  -1f,
                  0f,
                  Float.MIN_VALUE,
                  0.7f,
                  0x1p31f,
                  Float.MAX_VALUE,
                  Float.POSITIVE_INFINITY),
              Column.Type.DOUBLE,
              Arrays.<Number>asList(
                  null,
                  Double.NaN,
                  Double.NEGATIVE_INFINITY,
                  Math.nextDown(-0x1p63),
                  -0x1p63,
                  -0.0,
                  Double.MIN_VALUE,
                  2.0,
                  0x1p53,
                  0x1p63,
                  Double.MAX_VALUE,
                  Double.POSITIVE_INFINITY)));
  private static final int EACH = 12;
  private static final int ROWS = EACH * EACH;
  private static final List<String> BITWISE = List.of("&", "|", "<<", ">>");
  private static final Map<String, IntPredicate> TESTS =
      new TreeMap<>(
          Map.of(
              "(%s) = %s", it -> it == 0,
              "(%s) <> %s", it -> it != 0,
              "(%s) < %s", it -> it < 0,
              "(%s) <= %s", it -> it <= 0,
              "(%s) > %s", it -> it > 0,
              "%2$s <= (%1$s)", it -> it >= 0,
              "(%s) IN (%s, %2$s)", it -> it == 0,
              "(%s) NOT IN (%s)", it -> it != 0));

  /** Two of each type, whose rows hold each pair of values. */
  private static final List<Column> DECLARED =
      Stream.of("left", "right")
          .flatMap(side -> EXTREMES.keySet().stream().map(it -> new Column(side + it, it, false)))
          .toList();

  private static final FirstDetections DETECTIONS = detections();
  private static final AlertColumns ALERTS = DETECTIONS.alerts();
  private static final ObjectRows OBJECTS = DETECTIONS.objects();
  private static final ObjectNames NAMES = new ObjectNames(OBJECTS.schema(), Optional.empty());
  private static final TapSchema TABLES = new TapSchema(OBJECTS.schema());

  /** Each row has a Long, a Double that is no NaN, or null. */
  private record Value(String text, boolean isWhole, IntFunction<Number> rows) {
    Number at(int row) {
      Number value = rows.apply(row);
      if (value == null || Double.isNaN(value.doubleValue())) {
        return null;
      }
      return isWhole ? (Number) value.longValue() : (Number) value.doubleValue();
    }
  }

  private final SplittableRandom random = new SplittableRandom(1);
  private final Map<String, IntPredicate> conditions = new LinkedHashMap<>();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "+",
        "-",
        "*",
        "/",
        "%",
        "&",
        "|",
        "<<",
        ">>",
        "least",
        "greatest",
        "coalesce",
        "power"
      })
  void twoValuesGiveWhatBigNumbersDo(String operator) {
    List<Value> columns = DECLARED.stream().map(ExtremeValuesTest::column).toList();
    for (Value left : columns.subList(0, EXTREMES.size())) {
      List<Value> rights = new ArrayList<>(columns.subList(EXTREMES.size(), columns.size()));
      rights.add(new Value("(" + Long.MIN_VALUE + ")", true, _ -> Long.MIN_VALUE));
      for (Value right : rights) {
        if (!BITWISE.contains(operator) || (left.isWhole && right.isWhole)) {
          Value result = binary(left, operator, right);
          assertValuesAndOrder(result);
          addComparisons(result, Long.MIN_VALUE);
          addComparisons(result, result.at(random.nextInt(ROWS)));
        }
      }
    }
    assertConditions(!BITWISE.contains(operator));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "-", "abs", "sqrt", "log10"})
  void oneValueGivesWhatBigNumbersDo(String function) {
    for (Column column : DECLARED.subList(0, EXTREMES.size())) {
      Value result = unary(function, column(column));
      assertValuesAndOrder(result);
      IntStream.range(0, ROWS)
          .mapToObj(result::at)
          .distinct()
          .forEach(it -> addComparisons(result, it));
      addComparisons(result, Long.MIN_VALUE);
      if (result.isWhole) {
        addComparisons(result, BigInteger.valueOf(Long.MIN_VALUE).subtract(BigInteger.ONE));
        addComparisons(result, BigInteger.valueOf(Long.MAX_VALUE).add(BigInteger.ONE));
      }
    }
    assertConditions(true);
  }

  @ParameterizedTest
  @ValueSource(strings = {"altitude(10, 20)", "hoursVisible(10, 20, 30)"})
  void aFunctionOfTheSiteIsNoConstant(String function) {
    assertThat(Where.parse("91 BETWEEN " + function + " AND 91").passing(ALERTS).cardinality())
        .isEqualTo(ROWS);
    assertThatThrownBy(() -> Where.parse("cone(1, 2, " + function + ")"))
        .hasMessageContaining("a fixed place");
  }

  private void addComparisons(Value value, Number bound) {
    conditions.put("(" + value.text + ") IS NULL", row -> value.at(row) == null);
    if (bound == null || Double.isInfinite(bound.doubleValue())) {
      return;
    }
    BigDecimal exact =
        bound instanceof BigInteger big ? new BigDecimal(big) : PlainWhere.exact(bound);
    for (String text :
        value.isWhole ? List.of("" + bound, "'" + bound + "'") : List.of("" + bound)) {
      TESTS.forEach(
          (form, holds) ->
              conditions.put(
                  form.formatted(value.text, text),
                  row ->
                      value.at(row) != null
                          && holds.test(PlainWhere.exact(value.at(row)).compareTo(exact))));
    }
  }

  private void assertConditions(boolean areAdql) {
    FilterIndex index = new FilterIndex();
    Map<String, Where> filters = new LinkedHashMap<>();
    Map<String, FilterIndex.Entry> entries = new LinkedHashMap<>();
    conditions.keySet().forEach(text -> filters.put(text, Where.parse(text, DECLARED)));
    filters.forEach((text, where) -> entries.put(text, index.add(where)));
    Sifted live = index.sieve().sift(ALERTS);
    filters.forEach(
        (text, where) -> {
          int[] rows = IntStream.range(0, ROWS).filter(conditions.get(text)).toArray();
          assertThat(where.passing(ALERTS).stream().toArray()).as(text).isEqualTo(rows);
          assertThat(live.rows(entries.get(text))).as("live: " + text).isEqualTo(rows);
          Filter screen = Screen.of(where).orElseThrow().compile(CatalogShelf.EMPTY);
          assertThat(screen.mayPass(ALERTS, screen.fields()).stream().toArray())
              .as("replay: " + text)
              .isEqualTo(rows);
          assertThat(objects(text)).as("objects: " + text).isEqualTo(rows);
          if (areAdql) {
            String adql =
                "SELECT ra FROM objects WHERE "
                    + text.replaceAll("(\\w+) % (\\w+|\\(-\\d+\\))", "MOD($1, $2)");
            assertThat(objects(new AdqlQuery(adql, TABLES).where().orElseThrow()))
                .as(adql)
                .isEqualTo(rows);
          }
        });
  }

  private static int[] objects(String where) {
    BitSet chosen = new BitSet();
    chosen.set(0, ROWS);
    new ObjectFilter(NAMES, where).narrow(OBJECTS, chosen);
    return chosen.stream().toArray();
  }

  private static void assertValuesAndOrder(Value value) {
    List<Integer> all = IntStream.range(0, ROWS).boxed().toList();
    IntFunction<Object> selected = new ObjectValue(NAMES, value.text).of(OBJECTS);
    assertThat(all.stream().map(selected::apply).toList())
        .as(value.text)
        .isEqualTo(all.stream().map(value::at).toList());
    for (String direction : List.of(" ASC", " DESC")) {
      ObjectOrder order = new ObjectOrder(NAMES, Optional.of(value.text + direction));
      Comparator<Integer> byKeys = (_, _) -> 0;
      for (int key = 0; key < order.keyCount(); key++) {
        long[] keys = order.keys(key, OBJECTS);
        byKeys = byKeys.thenComparingLong(row -> keys[row]);
      }
      Comparator<Number> rising = Comparator.comparing(PlainWhere::exact);
      Comparator<Integer> byValues =
          Comparator.comparing(
              value::at,
              Comparator.nullsLast(direction.equals(" ASC") ? rising : rising.reversed()));
      assertThat(all.stream().sorted(byKeys).toList())
          .as(value.text + direction)
          .isEqualTo(all.stream().sorted(byValues).toList());
    }
  }

  private static Value unary(String function, Value a) {
    return new Value(
        function + "(" + a.text + ")",
        a.isWhole && !List.of("sqrt", "log10").contains(function),
        row -> {
          Number x = a.at(row);
          return x == null
              ? null
              : switch (function) {
                case "-" -> PlainWhere.apply(x, "*", -1L);
                case "abs" -> PlainWhere.abs(x);
                case "sqrt" -> (Number) Math.sqrt(x.doubleValue());
                case "log10" -> (Number) PlainWhere.log10(x.doubleValue());
                default -> x;
              };
        });
  }

  private static Value binary(Value a, String operator, Value b) {
    boolean isWhole = a.isWhole && b.isWhole && !List.of("/", "power").contains(operator);
    if (!Character.isLetter(operator.charAt(0))) {
      return new Value(
          a.text + " " + operator + " " + b.text,
          isWhole,
          row -> PlainWhere.apply(a.at(row), operator, b.at(row)));
    }
    Comparator<Number> rising = Comparator.comparing(PlainWhere::exact);
    return new Value(
        "%s(%s, %s)".formatted(operator, a.text, b.text),
        isWhole,
        row -> {
          List<Number> known = Stream.of(a.at(row), b.at(row)).filter(Objects::nonNull).toList();
          return switch (operator) {
            case "least" -> known.stream().min(rising).orElse(null);
            case "greatest" -> known.stream().max(rising).orElse(null);
            case "coalesce" -> known.stream().findFirst().orElse(null);
            default ->
                known.size() < 2
                    ? null
                    : (Number) PlainWhere.power(a.at(row).doubleValue(), b.at(row).doubleValue());
          };
        });
  }

  private static Value column(Column column) {
    boolean isWhole = column.type() == Column.Type.INT || column.type() == Column.Type.LONG;
    return new Value(column.name(), isWhole, row -> stored(column, row));
  }

  private static Number stored(Column column, int row) {
    return EXTREMES
        .get(column.type())
        .get(column.name().startsWith("left") ? row / EACH : row % EACH);
  }

  private static FirstDetections detections() {
    List<Map<Integer, Long>> rows = new ArrayList<>();
    for (int row = 0; row < ROWS; row++) {
      Map<Integer, Long> bits = new TreeMap<>();
      for (int number = 0; number < DECLARED.size(); number++) {
        switch (stored(DECLARED.get(number), row)) {
          case null -> {}
          case Float real -> bits.put(number, (long) Float.floatToIntBits(real));
          case Double real -> bits.put(number, Double.doubleToLongBits(real));
          case Number whole -> bits.put(number, whole.longValue());
        }
      }
      rows.add(bits);
    }
    return new FirstDetections(ROWS, DECLARED, RandomColumns.extras(DECLARED, rows));
  }
}
