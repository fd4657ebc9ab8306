package skytile.filter;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.DoublePredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import skytile.alert.ObjectRows;
import skytile.alert.ObjectSchema;
import skytile.sky.Healpix;
import skytile.sky.Position;
import skytile.sky.Ranges;
import skytile.world.BadInput;

class ObjectFilterTest {
  private static final ObjectNames NAMES = new ObjectNames(ObjectSchema.PLAIN, Optional.empty());
  private static final List<String> COLUMNS = List.of("nNights", "lastFlux", "lastMjd");

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void aBoundOnAColumnIsExactAtZerosAndNeighboursAndSkipsNoBlockThatPasses() {
    for (int trial = 0; trial < 3000; trial++) {
      String name = COLUMNS.get(trial % 3);
      ObjectRows rows = withCloseCells(name);
      double[] values = rows.reals(ObjectSchema.PLAIN.indexOf(name).orElseThrow());
      double some = Arrays.stream(values).filter(Double::isFinite).findFirst().orElse(0);
      assertBound(
          rows,
          name,
          values,
          List.of(some, -some, Math.nextUp(some), Math.nextDown(some), some + 0.5)
              .get(random.nextInt(5)));
    }
  }

  @Test
  void aBoundOnAPositionIsExactAtThePolesAndAcrossRaZero() {
    double[][] places = {{0, 90}, {0, -90}, {0, 0}, {0, 41.8}, {192.859, 27.128}, {77, -20}};
    for (int trial = 0; trial < 600; trial++) {
      double[] place = places[random.nextInt(places.length)];
      double reach = Math.pow(10, random.nextDouble(-4, 2.5));
      long[] ids =
          IntStream.range(0, 400)
              .mapToLong(
                  _ ->
                      Healpix.index(
                          Healpix.MAX_ORDER,
                          Position.wrapRa(place[0] + random.nextDouble(-9, 9) * reach),
                          Math.clamp(place[1] + random.nextDouble(-reach, reach), -90, 90)))
              .sorted()
              .distinct()
              .toArray();
      String name = List.of("ra", "dec", "galLat", "abs(galLat)", "abs(dec)").get(trial % 5);
      double[] values =
          Arrays.stream(ids)
              .mapToObj(Healpix::centre)
              .mapToDouble(
                  at ->
                      name.equals("ra")
                          ? at.raDeg()
                          : name.contains("dec") ? at.decDeg() : at.vector().galacticLatitudeDeg())
              .map(value -> name.startsWith("abs") ? Math.abs(value) : value)
              .toArray();
      assertBound(
          ObjectRows.ofIds(ObjectSchema.PLAIN, ids),
          name,
          values,
          values[random.nextInt(ids.length)]);
    }
  }

  @Test
  void aBoxCoversLittleMoreThanItself() {
    long[] cover = new ObjectFilter(NAMES, "ra BETWEEN 10 AND 11 AND dec > 0 AND 1 > dec").cover();
    double ids =
        IntStream.range(0, cover.length / 2)
            .mapToDouble(at -> (double) (cover[2 * at + 1] - cover[2 * at]))
            .sum();
    assertThat(ids / (double) Ranges.END * 41_253).as("square degrees").isBetween(1.0, 1.6);
  }

  @Test
  void keysOrderAsValuesDoWithNullsLastAndNoneIsBelowItsBlocksBound() {
    for (int trial = 0; trial < 600; trial++) {
      String name = COLUMNS.get(trial % 3);
      int sign = trial % 2 == 0 ? 1 : -1;
      ObjectRows rows = withCloseCells(name);
      double[] values = rows.reals(ObjectSchema.PLAIN.indexOf(name).orElseThrow());
      ObjectOrder order = new ObjectOrder(NAMES, Optional.of(name + (sign > 0 ? "" : " desc ")));
      long[] keys = order.keys(0, rows);
      List<Integer> all = IntStream.range(0, keys.length).boxed().toList();
      assertThat(all.stream().sorted(Comparator.comparingLong(row -> keys[row])).toList())
          .isEqualTo(
              all.stream()
                  .sorted(Comparator.comparingDouble(row -> sign * values[row] + 0.0))
                  .toList());
      assertThat(order.leastFirstKey(extremesOf(values)))
          .isEqualTo(Arrays.stream(keys).min().orElseThrow());
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "DESC | needs an expression",
        "score, | needs an expression",
        "1 | has a constant",
        "nDetection DESC | Did you mean nDetections?",
        "hoursVisible(1, 2, 3) | no such name",
        "ra, dec, score, n_r, n_g | at most 4"
      })
  void aMistakeInAnOrderIsNamed(String orderBy, String words) {
    assertThatThrownBy(() -> new ObjectOrder(NAMES, Optional.of(orderBy)))
        .isInstanceOf(BadInput.class)
        .hasMessageContainingAll("orderBy", words);
  }

  /** Neighbouring cells, often around zero, and nulls. */
  private ObjectRows withCloseCells(String name) {
    long middle =
        random.nextBoolean()
            ? 0
            : name.equals("lastMjd")
                ? random.nextLong(-5L << 60, 5L << 60)
                : random.nextInt(-5 << 28, 5 << 28);
    long[] cells =
        random
            .longs(1L << random.nextInt(8), -3, 4)
            .map(it -> it == 3 ? ObjectRows.NULL : middle + it)
            .toArray();
    return new ObjectRows(
        ObjectSchema.PLAIN,
        cells.length,
        column -> column == ObjectSchema.OBJECT_ID ? new long[cells.length] : cells);
  }

  private void assertBound(ObjectRows rows, String name, double[] values, double bound) {
    int which = random.nextInt(4);
    DoublePredicate holds =
        List.<DoublePredicate>of(
                it -> it < bound, it -> it <= bound, it -> it > bound, it -> it >= bound)
            .get(which);
    String where = name + List.of(" < ", " <= ", " > ", " >= ").get(which) + bound;
    ObjectFilter filter = new ObjectFilter(NAMES, where);
    BitSet chosen = new BitSet();
    int oneIn = random.nextInt(1, 6);
    IntStream.range(0, values.length).filter(_ -> random.nextInt(oneIn) == 0).forEach(chosen::set);
    int[] expected = chosen.stream().filter(row -> holds.test(values[row])).toArray();
    filter.narrow(rows, chosen);
    assertThat(chosen.stream().toArray()).as(where).isEqualTo(expected);
    assertThat(filter.mayPass(extremesOf(values)) || expected.length == 0).as(where).isTrue();
    long[] cover = filter.cover();
    assertThat(Arrays.stream(expected).allMatch(row -> Ranges.contains(cover, rows.ids()[row])))
        .as(where)
        .isTrue();
  }

  private static Extremes extremesOf(double[] values) {
    double[] sorted = Arrays.stream(values).filter(it -> !Double.isNaN(it)).sorted().toArray();
    return new Extremes() {
      @Override
      public double lowest(int column) {
        return sorted.length == 0 ? Double.NaN : sorted[0];
      }

      @Override
      public double highest(int column) {
        return sorted.length == 0 ? Double.NaN : sorted[sorted.length - 1];
      }
    };
  }
}
