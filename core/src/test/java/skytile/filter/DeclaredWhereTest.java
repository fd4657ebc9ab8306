package skytile.filter;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import net.sf.jsqlparser.parser.CCJSqlParserConstants;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.alert.AlertColumns;
import skytile.exposure.Column;
import skytile.exposure.Extras;
import skytile.exposure.ExtrasBuffer;
import skytile.exposure.RandomColumns;

/** Conditions on a survey's own columns. */
class DeclaredWhereTest {
  private static final int ROWS = 300;
  private static final BigDecimal INFINITE = new BigDecimal("1e400");
  private static final Map<String, IntPredicate> ORDERS =
      Map.of(
          "%s = %s", it -> it == 0,
          "%s <> %s", it -> it != 0,
          "%s < %s", it -> it < 0,
          "NOT %s <= %s", it -> it > 0,
          "%2$s <= %1$s", it -> it >= 0,
          "%s IN (%s)", it -> it == 0,
          "%s NOT IN (%s)", it -> it != 0);

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void valuesCompareExactlyAloneAndInTheIndex(int seed) {
    RandomColumns survey = new RandomColumns(seed).declare(seed == 1 ? Column.MAX_COUNT : 30);
    List<Map<Integer, Long>> values = survey.values(ROWS);
    Random random = new Random(seed);
    Map<String, IntPredicate> cases = new LinkedHashMap<>();
    for (int number = 0; number < survey.declared().size(); number++) {
      Column column = survey.declared().get(number);
      if (column.type() == Column.Type.LONG) {
        values.getFirst().put(number, Long.MIN_VALUE);
        values.getLast().put(number, Long.MIN_VALUE + 1);
      }
      List<Optional<BigDecimal>> exact = new ArrayList<>();
      for (Map<Integer, Long> row : values) {
        exact.add(Optional.ofNullable(row.get(number)).flatMap(it -> exactly(column.type(), it)));
      }
      cases.put(column.name() + " IS NULL", row -> exact.get(row).isEmpty());
      if (column.type() == Column.Type.BOOLEAN) {
        cases.put(column.name(), row -> exact.get(row).equals(Optional.of(BigDecimal.ONE)));
        cases.put(
            "NOT " + column.name(), row -> exact.get(row).equals(Optional.of(BigDecimal.ZERO)));
        continue;
      }
      for (int chosen : new int[] {0, random.nextInt(ROWS)}) {
        BigDecimal bound =
            exact.get(chosen).filter(it -> it.abs().compareTo(INFINITE) < 0).orElse(BigDecimal.ONE);
        Object text =
            column.type() == Column.Type.LONG ? bound : Double.toString(bound.doubleValue());
        ORDERS.forEach(
            (form, holds) ->
                cases.put(
                    form.formatted(column.name(), text),
                    row ->
                        exact.get(row).filter(it -> holds.test(it.compareTo(bound))).isPresent()));
      }
      cases.put(
          column.name() + " < 0", row -> exact.get(row).filter(it -> it.signum() < 0).isPresent());
    }
    AlertColumns alerts = alerts(survey.declared(), survey.extras(values));
    FilterIndex index = new FilterIndex();
    Map<String, FilterIndex.Entry> entries = new LinkedHashMap<>();
    cases.forEach(
        (text, passes) -> {
          Where where = Where.parse(text, survey.declared());
          entries.put(text, index.add(where));
          assertThat(where.passing(alerts).stream().toArray()).as(text).isEqualTo(rows(passes));
        });
    Sifted sifted = index.sieve().sift(alerts);
    entries.forEach(
        (text, entry) -> assertThat(sifted.rows(entry)).as(text).isEqualTo(rows(cases.get(text))));
  }

  @Test
  void aColumnIsNullInAlertsFromBeforeIt() {
    RandomColumns survey = new RandomColumns(1).declare(3);
    AlertColumns earlier = alerts(survey.declared(), survey.extras(survey.values(ROWS)));
    List<Column> later = survey.declare(20).declared();
    for (Column column : later.subList(3, later.size())) {
      Where isNull = Where.parse(column.name() + " IS NULL AND nHistory = 0", later);
      assertThat(isNull.passing(earlier).cardinality()).isEqualTo(ROWS);
      assertThat(isNull.passing(alerts(List.of(), Extras.NONE)).cardinality()).isEqualTo(ROWS);
    }
  }

  @Test
  void aColumnMayHaveTheNameOfAnyWordOfSqlThatFiltersLack() {
    List<String> names = new ArrayList<>(List.of("z", "x", "e5", "N", "current_date"));
    Arrays.stream(CCJSqlParserConstants.tokenImage)
        .filter(it -> it.matches("<K_\\w+>") && !it.matches("<K_(TRUE|FALSE|NULL)>"))
        .map(it -> it.substring(3, it.length() - 1))
        .filter(it -> Where.ownNames().stream().noneMatch(it::equalsIgnoreCase))
        .forEach(names::add);
    assertThat(names).contains("END", "CASE", "VALUE", "INTERVAL");
    for (String name : names) {
      List<Column> declared = List.of(new Column(name, Column.Type.INT, false));
      ExtrasBuffer extras = new ExtrasBuffer();
      extras.put(7, 0, declared.getFirst(), 100_000);
      String text =
          "%1$s = 1.e5 AND abs(%1$s) IN (100000) AND (\"%1$s\" - %1$s) = 0 AND band <> 'z'"
              .formatted(name);
      assertThat(Where.parse(text, declared).passing(alerts(declared, extras.build())).stream())
          .as(text)
          .containsExactly(7);
    }
  }

  @Test
  void aMisspeltColumnIsAMistake() {
    List<Column> declared = List.of(Column.parse("reliability:float"));
    assertThatThrownBy(() -> Where.parse("snr > 5 AND reliabilty > 0.5", declared))
        .hasMessageContaining("character 13")
        .hasMessageContaining("Did you mean reliability?");
  }

  private static int[] rows(IntPredicate passes) {
    return IntStream.range(0, ROWS).filter(passes).toArray();
  }

  private static Optional<BigDecimal> exactly(Column.Type type, long bits) {
    if (type != Column.Type.FLOAT && type != Column.Type.DOUBLE) {
      return Optional.of(BigDecimal.valueOf(bits));
    }
    double real =
        type == Column.Type.FLOAT
            ? Float.intBitsToFloat((int) bits)
            : Double.longBitsToDouble(bits);
    if (Double.isInfinite(real)) {
      return Optional.of(real > 0 ? INFINITE : INFINITE.negate());
    }
    return Double.isNaN(real) ? Optional.empty() : Optional.of(new BigDecimal(real));
  }

  private static AlertColumns alerts(List<Column> declared, Extras extras) {
    return new FirstDetections(ROWS, declared, extras).alerts();
  }
}
