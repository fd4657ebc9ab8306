package skytile.filter;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.alert.AlertColumns;
import skytile.alert.AlertField;
import skytile.filter.FilterIndex.Entry;
import skytile.sky.AwkwardSky;
import skytile.sky.Cone;
import skytile.sky.DarkHours;
import skytile.sky.Healpix;
import skytile.sky.Observer;
import skytile.sky.Position;
import skytile.sky.Vector;
import skytile.world.Allocation;

class FilterIndexTest {
  /** A filter, with its meaning for one row. */
  private record Plain(String name, Filter filter, IntPredicate passes) {}

  private record Added(String name, Entry entry, int[] rows) {}

  /** Alerts about an awkward place, and random filters that pass some of them. */
  private static final class Scene {
    final SplittableRandom random;
    final double spread;
    final List<Position> places;
    final List<Vector> directions;
    final AlertColumns alerts;

    Scene(int seed, int size) {
      random = new SplittableRandom(seed);
      spread = Math.pow(10, random.nextDouble(0, 5.8));
      Position centre = AwkwardSky.place(random);
      Stream<Position> some =
          Stream.generate(
                  () ->
                      random.nextInt(20) == 0 ? centre : AwkwardSky.within(centre, spread, random))
              .limit(size);
      places =
          (seed % 2 == 0 ? some.sorted(Comparator.comparingLong(AwkwardSky::id)) : some).toList();
      directions = places.stream().map(Position::vector).toList();
      alerts = Batches.at(places, random);
      for (int row = 0; row < size; row++) {
        alerts.doubles(AlertField.MJD)[row] = 61000 + 90 * Math.floorDiv(2 * row, size);
      }
    }

    Added addTo(FilterIndex index) {
      Plain plain = filter();
      int[] rows = WhereTest.rows(alerts, plain.passes());
      assertThat(plain.filter().passing(only(plain.filter().fields())).stream().toArray())
          .as(plain.name())
          .isEqualTo(rows);
      return new Added(plain.name(), index.add(plain.filter()), rows);
    }

    Plain filter() {
      return switch (random.nextInt(9)) {
        case 0 -> watchlist();
        case 1 -> {
          Plain list = watchlist();
          yield new Plain("exclude", new Exclusion((Watchlist) list.filter), list.passes.negate());
        }
        case 2 -> random.nextInt(3) == 0 ? visible() : region();
        case 3, 4 -> {
          Plain a = filter();
          Plain b = filter();
          yield new Plain(a.name + " + " + b.name, a.filter.and(b.filter), a.passes.and(b.passes));
        }
        case 5, 6 -> where(new PlainWhere(alerts, random).threshold());
        default -> where(new PlainWhere(alerts, random).condition(random.nextInt(3)));
      };
    }

    private static Plain where(PlainWhere.Sample<Boolean> sample) {
      return new Plain(
          sample.text(), Where.parse(sample.text()), row -> Boolean.TRUE.equals(sample.at(row)));
    }

    private Plain visible() {
      int hours = random.nextInt(8);
      List<DarkHours> nights =
          Stream.of(61000, 61090).map(mjd -> new DarkHours(new Observer(20, -30), mjd)).toList();
      return new Plain(
          "visible",
          Where.parse("hoursVisible(20, -30, 0) > " + hours),
          row -> nights.get(2 * row / places.size()).hoursAbove(directions.get(row), 0) > hours);
    }

    /** Many of its cones have an alert on their rim. */
    private Plain watchlist() {
      StringBuilder table = new StringBuilder("ra,dec,radius\n");
      List<Cone> cones = new ArrayList<>();
      for (int left = random.nextInt(1, 30); left > 0; left--) {
        double radius = left % 7 == 0 ? 0 : spread * Math.pow(10, random.nextDouble(-3, -0.5));
        Position alert = places.get(random.nextInt(places.size()));
        Position centre = radius == 0 ? alert : AwkwardSky.at(alert, radius, random);
        table.append(centre.raDeg() + "," + centre.decDeg() + "," + radius + "\n");
        cones.add(new Cone(centre.vector(), radius));
      }
      return new Plain(
          "watchlist",
          Watchlist.read(table.toString().getBytes(UTF_8)),
          row -> cones.stream().anyMatch(cone -> cone.contains(directions.get(row))));
    }

    private Plain region() {
      int order = random.nextInt(30);
      long last = Healpix.parent(AwkwardSky.id(places.get(random.nextInt(places.size()))), order);
      long first = Math.max(0, last - random.nextLong(1L << random.nextInt(14)));
      String moc = order + "/" + first + "-" + last;
      return new Plain(
          moc,
          SkyRegion.read(moc.getBytes(UTF_8)),
          row -> {
            long cell = Healpix.parent(AwkwardSky.id(places.get(row)), order);
            return cell >= first && cell <= last;
          });
    }

    AlertColumns only(Set<AlertField> fields) {
      Map<AlertField, long[]> longs = new EnumMap<>(AlertField.class);
      Map<AlertField, double[]> doubles = new EnumMap<>(AlertField.class);
      for (AlertField field : fields) {
        if (field.mayBeNull()) {
          doubles.put(field, alerts.doubles(field));
        } else {
          longs.put(field, alerts.longs(field));
        }
      }
      return AlertColumns.of(longs, doubles, alerts.size());
    }

    void check(Sieve sieve, List<Added> held) {
      Sifted sifted = sieve.sift(only(sieve.fields()));
      int most = alerts.size() / 2;
      Sifted narrow = sieve.sift(alerts, most);
      for (Added each : held) {
        boolean isBroad = narrow.isBroad(each.entry());
        assertThat(narrow.rows(each.entry())).hasSizeLessThanOrEqualTo(most);
        assertThat(narrow.rows(each.entry())).isEqualTo(isBroad ? new int[0] : each.rows());
        assertThat(sieve.holds(each.entry())).isTrue();
        assertThat(sifted.rows(each.entry())).as(each.name()).isEqualTo(each.rows());
      }
      BitSet union = new BitSet();
      sifted.rows().values().stream().flatMapToInt(IntStream::of).forEach(union::set);
      assertThat(sifted.union()).isEqualTo(union);
    }
  }

  @Test
  void everySieveAgreesWithAPlainEvaluationWhateverChangesLater() {
    for (int seed = 0; seed < 60; seed++) {
      int size = seed % 15 == 0 ? Sieve.BLOCK_ROWS + 1 + seed : new int[] {1, 70, 400}[seed % 3];
      Scene scene = new Scene(seed, size);
      FilterIndex index = new FilterIndex();
      List<Added> held = new ArrayList<>();
      List<Map.Entry<Sieve, List<Added>>> views = new ArrayList<>();
      for (int round = 0; round < 3; round++) {
        Stream.generate(() -> scene.addTo(index)).limit(30).forEach(held::add);
        views.add(Map.entry(index.sieve(), List.copyOf(held)));
        for (int left = scene.random.nextInt(held.size() + 1); left > 0; left--) {
          index.remove(held.remove(scene.random.nextInt(held.size())).entry());
        }
        views.add(Map.entry(index.sieve(), List.copyOf(held)));
      }
      for (var view : views) {
        scene.check(view.getKey(), view.getValue());
        assertThat(view.getKey().sift(scene.alerts).rows().keySet())
            .as("seed %d", seed)
            .isEqualTo(
                Set.copyOf(
                    view.getValue().stream()
                        .filter(it -> it.rows().length > 0)
                        .map(Added::entry)
                        .toList()));
      }
    }
  }

  @Test
  void sievesAreRightWhileOthersComeAndGo() {
    Scene scene = new Scene(1, 100);
    FilterIndex index = new FilterIndex();
    List<Added> held = Stream.generate(() -> scene.addTo(index)).limit(8).toList();
    List<Filter> others = Stream.generate(() -> scene.filter().filter()).limit(100).toList();
    CompletableFuture<Void> churn =
        CompletableFuture.runAsync(
            () -> {
              for (int round = 0; round < 100; round++) {
                others.stream().map(index::add).toList().forEach(index::remove);
              }
            });
    do {
      scene.check(index.sieve(), held);
    } while (!churn.isDone());
    churn.join();
  }

  @Test
  void equalFiltersShareAnEntryUntilTheLastHasGone() {
    FilterIndex index = new FilterIndex();
    Entry entry = index.add(Where.parse("snr > 5 AND cone(1, 2, 3)"));
    assertThat(index.add(Where.parse("(SNR>5.0) and cone(1,2,3)"))).isSameAs(entry);
    index.remove(entry);
    Sieve earlier = index.sieve();
    assertThat(earlier.holds(entry)).isTrue();
    index.remove(entry);
    Entry next = index.add(Where.parse("nHistory = 0"));
    assertThat(index.sieve().holds(entry)).isFalse();
    assertThat(index.sieve().holds(next)).isTrue();
    assertThat(earlier.holds(next)).isFalse();
    assertThat(index.sieve().fields()).containsExactly(AlertField.N_HISTORY);
    assertThat(Where.parse("snr > 5 AND cone(1, 2, 3)").needsHistory()).isFalse();
    assertThat(Where.parse("snr > 5 OR score > 0").needsHistory()).isTrue();
  }

  /** The index keeps the first of them, whose memory nobody counts once its stream has closed. */
  @Test
  void equalListsShareTheirMemory() {
    byte[] table = "ra,dec,radius\n1,2,3\n4,5,6\n".getBytes(UTF_8);
    Watchlist first = Watchlist.read(table);
    assertThat(Watchlist.read(table).condition).isSameAs(first.condition);
  }

  @Test
  void hasNoRoomForWhatWouldDelayTheOthers() {
    FilterIndex index = new FilterIndex();
    index.add(Where.parse("snr > 5"));
    assertThat(index.hasRoomFor(Where.parse("flux % 0.1 > 0"))).isFalse();
    String heap = "ra,dec,radius\n" + "1,2,3\n".repeat(1000);
    assertThat(index.hasRoomFor(Watchlist.read(heap.getBytes(UTF_8)))).isFalse();
    List<Entry> odd =
        IntStream.range(0, FilterIndex.MAX_STEPS)
            .mapToObj(n -> Where.parse("flux + ".repeat(20) + n + " > 0"))
            .takeWhile(index::hasRoomFor)
            .map(index::add)
            .toList();
    assertThat(odd).hasSizeBetween(100, 300);
    assertThat(index.hasRoomFor(Where.parse("snr > 6"))).isTrue();
    odd.forEach(index::remove);
    assertThat(index.hasRoomFor(Where.parse("dec + ".repeat(25) + "1 > 0"))).isTrue();
  }

  @Test
  void givesUpOnWhatPassesOrIsSearchedForTooManyRows() {
    AlertColumns alerts = Batches.of(2000, new SplittableRandom(1));
    FilterIndex index = new FilterIndex();
    List<Entry> entries =
        Stream.of(
                "dec > 0",
                "cone(1, 2, 1e6) AND power(dec, 2) < 0",
                "cone(3, 4, 1e6) AND dec > 91",
                "cone(100, 20, 20000)",
                "isPrimary AND flags = 0 AND nHistory = 0")
            .map(Where::parse)
            .map(index::add)
            .toList();
    assertThat(entries)
        .map(index.sieve().sift(alerts, 100)::isBroad)
        .containsExactly(true, true, false, false, false);
  }

  /** Each is cheap by itself and passes little, but every list has a key of every row. */
  @ParameterizedTest
  @ValueSource(strings = {"flags IN (0, 1, %s)", "nHistory IN (0, %s)"})
  void aCrowdOfListsIsLeftToItselfAndPlainFiltersAreNot(String list) {
    AlertColumns alerts = Batches.of(3 * Sieve.BLOCK_ROWS, new SplittableRandom(1));
    Arrays.setAll(alerts.longs(AlertField.FLAGS), row -> row % 2);
    Arrays.fill(alerts.longs(AlertField.N_HISTORY), 0);
    Arrays.setAll(alerts.longs(AlertField.OBJECT_ID), row -> row);
    Arrays.setAll(alerts.doubles(AlertField.FLUX), row -> row % 401 == 0 ? 90_000 : 5000);
    FilterIndex index = new FilterIndex();
    List<Entry> crowd =
        IntStream.range(0, 400)
            .mapToObj(
                n ->
                    IntStream.range(0, 24)
                        .mapToObj(k -> list.formatted(2 + 24 * n + k))
                        .collect(joining(" AND ", "", " AND (flux > 80000 OR flux < -80000)")))
            .map(Where::parse)
            .map(index::add)
            .toList();
    Entry plain = index.add(Where.parse("objectId IN (7, 5000) AND " + list.formatted(99_999)));

    Sifted sifted = index.sieve().sift(alerts, 512);

    assertThat(crowd.stream().filter(sifted::isBroad).count()).isGreaterThan(300);
    assertThat(sifted.rows(plain)).containsExactly(7, 5000);
  }

  @Test
  void whateverASiftKeepsIsRightHoweverManyItGivesUpAndWhenever() {
    for (int seed = 0; seed < 30; seed++) {
      Scene scene = new Scene(seed, seed % 10 == 0 ? Sieve.BLOCK_ROWS + 100 : 400);
      FilterIndex index = new FilterIndex();
      List<Added> held = Stream.generate(() -> scene.addTo(index)).limit(40).toList();
      int odds = 2 + seed % 7;

      Sifted sifted =
          index
              .sieve()
              .sift(scene.alerts, Integer.MAX_VALUE, () -> scene.random.nextInt(odds) == 0);

      assertThat(held).anyMatch(it -> sifted.isBroad(it.entry()));
      for (Added each : held) {
        assertThat(sifted.rows(each.entry()))
            .as(each.name())
            .isEqualTo(sifted.isBroad(each.entry()) ? new int[0] : each.rows());
      }
    }
  }

  @Test
  void filtersThatPassNothingCostFarLessThanAlone() {
    AlertColumns alerts = Batches.of(2000, new SplittableRandom(1));
    List<Where> filters =
        IntStream.range(0, 1000)
            .mapToObj(
                n -> n % 2 == 0 ? "dec > 9%s AND isPrimary".formatted(10 + n) : "objectId = " + n)
            .map(Where::parse)
            .toList();
    FilterIndex index = new FilterIndex();
    filters.forEach(index::add);
    Sieve sieve = index.sieve();
    assertThat(sieve.sift(alerts).rows()).isEmpty();
    long alone = Allocation.of(() -> filters.forEach(it -> it.passing(alerts)));
    assertThat(Allocation.of(() -> sieve.sift(alerts))).isLessThan(alone / 100);
  }
}
