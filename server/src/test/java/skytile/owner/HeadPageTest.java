package skytile.owner;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.io.DecoderFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import skytile.alert.AlertColumns;
import skytile.alert.AlertField;
import skytile.alert.Alerts;
import skytile.alert.HeadReader;
import skytile.alert.PreviousDetections.Value;
import skytile.alert.Recipe;
import skytile.coverage.LastLimits;
import skytile.exposure.Band;
import skytile.exposure.Column;
import skytile.exposure.Edition;
import skytile.exposure.Exposure;
import skytile.exposure.Ids;
import skytile.exposure.RandomColumns;
import skytile.exposure.Withdrawals;
import skytile.exposure.Withdrawals.Withdrawal;
import skytile.filter.Where;
import skytile.heads.HeadPage;
import skytile.world.SimulatedDisk;

/** Packed heads, and the previous detections in them, against the walk that defines alerts. */
class HeadPageTest {
  private static final Set<AlertField> ALL = EnumSet.allOf(AlertField.class);

  static IntStream seeds() {
    return IntStream.range(0, 4 * Recipe.NEWEST);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void anyRowUnpacksToItsBytesAndAnyColumnToItsValues(int seed) {
    StaredShard shard = new StaredShard(new SimulatedDisk(seed), seed % 2 == 0 ? 3 : 300, seed);
    Random random = shard.random;
    int version = 1 + seed % Recipe.NEWEST;
    RandomColumns survey = new RandomColumns(seed);
    shard.filling =
        exposure -> {
          // Any bits at all, NaNs with payloads among them.
          exposure.flux()[0] = Float.intBitsToFloat(random.nextInt());
          exposure.flags()[0] = random.nextInt();
          return exposure.with(survey.extras(survey.values(exposure.size())));
        };
    for (int visit = 0; visit < 25; visit++) {
      survey.declare(version >= 3 && random.nextInt(5) == 0 ? random.nextInt(1, 8) : 0);
      long id = shard.visit(60_000 + visit * 0.7, 6);
      Recipe recipe = Recipe.of(new Edition(version, survey.declared()));
      AlertKeys rows = shard.alerts(id - random.nextInt(2), id);
      Alerts light =
          new Reading(shard.store, recipe, LastLimits.NONE, Withdrawals.NONE).walk(rows, null);

      HeadPage page = HeadPage.of(recipe.schema(), light);

      for (int row = 0; row < rows.size(); row++) {
        int likely = random.nextInt(rows.size() + 1);
        assertThat(page.find(rows.objectIds()[row], rows.alertIds()[row], likely)).isEqualTo(row);
      }
      assertThat(page.find(rows.objectIds()[0], Ids.alertId(id + 1, 0), 0)).isEqualTo(-1);
      assertSameColumns(page.columns(ALL), recipe, light);

      PagedHeads merged = PagedHeads.of(recipe, dealt(page, recipe, random));
      assertThat(merged.keys().alertIds()).isEqualTo(rows.alertIds());
      assertSameColumns(merged.columns(ALL, 0, rows.size()), recipe, light);
      int from = random.nextInt(rows.size());
      int[] some =
          IntStream.range(0, rows.size() - from).filter(_ -> random.nextBoolean()).toArray();
      Heads unpacked = merged.between(from, rows.size()).select(some);
      for (int at = 0; at < some.length; at++) {
        assertThat(Arrays.copyOfRange(unpacked.bytes(), unpacked.start(at), unpacked.end(at)))
            .isEqualTo(light.bytes(from + some[at]));
      }
    }
  }

  /** The rows in pages of very uneven sizes, as owners send them. */
  private static List<HeadPage> dealt(HeadPage page, Recipe recipe, Random random) {
    return IntStream.range(0, page.size())
        .boxed()
        .collect(Collectors.groupingBy(_ -> Integer.numberOfTrailingZeros(random.nextInt())))
        .values()
        .stream()
        .map(rows -> page.packed(rows.stream().mapToInt(row -> row).toArray()))
        .map(packed -> HeadPage.of(recipe.schema(), packed))
        .toList();
  }

  private static void assertSameColumns(AlertColumns got, Recipe recipe, Alerts light) {
    AlertColumns expected =
        HeadReader.decode(recipe.schema(), light.heads(), light.size())
            .with(HeadReader.previous(light));
    for (AlertField field : AlertField.ALL) {
      if (field.mayBeNull()) {
        assertThat(got.doubles(field)).as(field.fieldName()).isEqualTo(expected.doubles(field));
      } else {
        assertThat(got.longs(field)).as(field.fieldName()).isEqualTo(expected.longs(field));
      }
    }
    for (Value value : Value.values()) {
      assertThat(got.previous(value)).isEqualTo(expected.previous(value));
      assertThat(got.previous(value, 5)).isEqualTo(expected.previous(value, 5));
    }
    for (Column column : recipe.schema().columns()) {
      assertThat(got.declared().reals(column)).isEqualTo(expected.declared().reals(column));
      assertThat(got.declared().wholes(column))
          .usingRecursiveComparison()
          .isEqualTo(expected.declared().wholes(column));
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void thePreviousDetectionIsTheLatestThatTheSummaryCounts(int seed) throws IOException {
    StaredShard shard = new StaredShard(new SimulatedDisk(seed), 4, seed);
    Random random = shard.random;
    Recipe recipe = Recipe.of(1 + seed % Recipe.NEWEST);
    List<Withdrawal> withdrawn = new ArrayList<>();
    for (int visit = 0; visit < 60; visit++) {
      // Times repeat, and are out of order.
      long id = shard.visit(60_000 + visit / 3 - random.nextInt(3), 5);
      if (id > 1 && random.nextInt(8) == 0) {
        withdrawn.add(
            new Withdrawal(id - 1, BitSet.valueOf(new long[] {1 + random.nextInt(3)}), id));
      }
      var reading = new Reading(shard.store, recipe, LastLimits.NONE, new Withdrawals(withdrawn));
      AlertKeys rows = shard.alerts(id, id);
      Alerts light = reading.walk(rows, null);
      Alerts whole = reading.walkWhole(rows);
      AlertColumns got = HeadPage.of(recipe.schema(), light).columns(EnumSet.of(AlertField.BAND));

      for (int row = 0; row < rows.size(); row++) {
        GenericRecord alert =
            new GenericDatumReader<GenericRecord>(recipe.schema().avro())
                .read(null, DecoderFactory.get().binaryDecoder(whole.bytes(row), null));
        String ownBand = ((GenericRecord) alert.get("detection")).get("band").toString();
        for (Band band : Band.values()) {
          Optional<GenericRecord> latest = latestCounted(alert, band.letter());
          for (Value value : Value.values()) {
            String name =
                List.of("mjd", "flux", "fluxErr").get(List.of(Value.values()).indexOf(value));
            Double expected = latest.map(it -> number(it, name)).orElse(Double.NaN);
            assertThat((Double) got.previous(value, band.code())[row]).isEqualTo(expected);
            if (band.letter().equals(ownBand)) {
              assertThat((Double) got.previous(value)[row]).isEqualTo(expected);
            }
          }
        }
      }
    }
  }

  /** By the manual's words, from a whole alert. */
  private static Optional<GenericRecord> latestCounted(GenericRecord alert, String band) {
    boolean countsPrimaries = alert.hasField("withdrawnIds");
    Map<Long, GenericRecord> counted = new HashMap<>();
    for (Object each : (List<?>) alert.get("history")) {
      GenericRecord entry = (GenericRecord) each;
      long id = (Long) entry.get("detectionId");
      if (!countsPrimaries || !((List<?>) alert.get("withdrawnIds")).contains(id)) {
        counted.merge(
            countsPrimaries ? Ids.exposureOf(id) : id,
            entry,
            (first, next) -> strength(next) > strength(first) ? next : first);
      }
    }
    double mjd = number((GenericRecord) alert.get("detection"), "mjd");
    return counted.values().stream()
        .filter(it -> it.get("band").toString().equals(band) && number(it, "mjd") <= mjd)
        .min(
            Comparator.comparingDouble((GenericRecord it) -> -number(it, "mjd"))
                .thenComparingDouble(it -> -strength(it))
                .thenComparingDouble(it -> number(it, "flux"))
                .thenComparingDouble(it -> number(it, "fluxErr")));
  }

  private static double strength(GenericRecord detection) {
    return Exposure.strength((Float) detection.get("flux"), (Float) detection.get("fluxErr"));
  }

  private static double number(GenericRecord record, String name) {
    return ((Number) record.get(name)).doubleValue();
  }

  @Test
  void aColumnThatWasDeclaredUnderSuchANameKeepsIt() {
    List<Column> declared = List.of(new Column("prevflux", Column.Type.FLOAT, false));

    assertThat(Where.parse("prevFlux > 1").readsPrevious()).isTrue();
    assertThat(Where.parse("prevFlux > 1", declared).readsPrevious()).isFalse();
    assertThat(Where.parse("prevFlux > 1", declared).reads(declared.getFirst())).isTrue();
    assertThat(Where.parse("prevFluxErr_r > 1", declared).readsPrevious()).isTrue();
  }
}
