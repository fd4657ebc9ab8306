package skytile.store.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.alert.AlertColumns;
import skytile.alert.AlertField;
import skytile.alert.Alerts;
import skytile.alert.HeadReader;
import skytile.alert.LongHistory;
import skytile.alert.Recipe;
import skytile.coverage.LastLimits;
import skytile.coverage.UpperLimit;
import skytile.exposure.Band;
import skytile.exposure.Chips;
import skytile.exposure.CurveSource;
import skytile.exposure.DetectionCodec;
import skytile.exposure.Exposure;
import skytile.exposure.ExtrasWanted;
import skytile.exposure.Ids;
import skytile.exposure.LightCurves;
import skytile.exposure.Slice;
import skytile.exposure.Withdrawals;
import skytile.exposure.Withdrawals.Withdrawal;
import skytile.sky.Healpix;
import skytile.store.CorruptData;
import skytile.store.migration.runs.PlainPiece;
import skytile.store.read.OpenCurves;
import skytile.store.write.Tuning;
import skytile.world.SimulatedDisk;

/** A curve that is too long to hold, and so is read in pages. */
class LongCurveTest {
  private static final long[] OBJECT = {Healpix.index(29, 10, 20)};
  private static final int EXPOSURES = 80;

  /** Shows in an alert which exposures the builder took its object to be detected in. */
  private static final LastLimits TELLTALE =
      (_, _, exposureId, mjd, detectedIn, detections, _) ->
          new UpperLimit(
              0,
              mjd + exposureId,
              Band.R,
              Arrays.stream(detectedIn, 0, detections).distinct().sum());

  private final SimulatedDisk disk = new SimulatedDisk(1);

  /** Odd seeds have times out of order. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void itsAlertsAreThoseOfTheWholeCurve(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    ShardStore store = new SegmentStore(disk, new Tuning(4, 8, 1 << 20, 100, 1 << 30, 3)).open(0);
    List<Long> alertIds = new ArrayList<>();
    for (int exposure = 1; exposure <= EXPOSURES; exposure++) {
      boolean isLate = seed % 2 == 1 && random.nextInt(4) == 0;
      int day = 5 * (isLate ? 1 + random.nextInt(exposure) : exposure);
      Slice slice = slice(exposure, day, 1 + random.nextInt(2400), random);
      store.append(List.of(slice), ModelShard.at(exposure));
      if (random.nextInt(10) == 0) {
        store.flush();
        while (store.merge()) {}
      }
      if (exposure % 9 == 1 || exposure > EXPOSURES - 4) {
        alertIds.add(Ids.alertId(exposure, 0));
        alertIds.add(Ids.alertId(exposure, slice.visit().size()));
      }
    }
    LightCurves whole = store.lightCurves(OBJECT);
    assertThat(whole.bytes().length).isGreaterThan(3 * OpenCurves.HELD_CURVE_BYTES / 2);
    long[] wanted = alertIds.stream().mapToLong(id -> id).toArray();
    long[] objects = LongStream.generate(() -> OBJECT[0]).limit(wanted.length).toArray();
    Withdrawals withdrawals = new Withdrawals(List.of(new Withdrawal(3, Chips.parse("0-255"), 12)));
    for (int recipe = 1; recipe <= Recipe.NEWEST; recipe++) {
      for (boolean withHistory : List.of(false, true)) {
        Recipe of = Recipe.of(recipe);
        Function<CurveSource, Alerts> build =
            it -> of.build(objects, wanted, it, TELLTALE, withdrawals, withHistory);
        Alerts expected = build.apply(whole);
        Alerts paged = LentCurves.read(store, OBJECT, EXPOSURES, ExtrasWanted.ALL, build);
        AlertColumns columns =
            HeadReader.decode(Recipe.of(recipe).schema(), paged.heads(), wanted.length);
        for (int row = 0; row < wanted.length; row++) {
          assertThat(Arrays.mismatch(paged.bytes(row), expected.bytes(row))).isEqualTo(-1);
          assertThat(paged.longHistory(row) != null)
              .isEqualTo(
                  withHistory && columns.longs(AlertField.N_HISTORY)[row] > LongHistory.MOST_SHORT);
        }
        assertThat(columns.longs(AlertField.N_WITHDRAWN)[wanted.length - 1] > 0)
            .isEqualTo(recipe > 2);
        assertThat(paged.longHistories()).isEqualTo(expected.longHistories());
        assertThat(Arrays.stream(columns.doubles(AlertField.OUTBURST)).max().orElseThrow())
            .isPositive();
      }
    }
  }

  /** The first exposure's alerts have no history. */
  @Test
  void anyChoiceOfTwinsGetsTheSameAlerts() {
    SplittableRandom random = new SplittableRandom(1);
    ShardStore store = new SegmentStore(disk).open(0);
    int[] twins = {60_000, 3000, 3};
    for (int exposure = 1; exposure <= twins.length; exposure++) {
      store.append(
          List.of(slice(exposure, exposure, twins[exposure - 1], random)), ModelShard.at(exposure));
      if (exposure == 1) {
        store.flush();
      }
    }
    LightCurves whole = store.lightCurves(OBJECT);
    for (int stride : List.of(1, 997)) {
      long[] wanted =
          store.visits(1, twins.length, Integer.MAX_VALUE).stream()
              .flatMapToLong(
                  visit ->
                      Arrays.stream(visit.keys())
                          .filter(key -> key % stride == 0)
                          .mapToLong(key -> Ids.alertId(visit.exposureId(), key)))
              .toArray();
      long[] objects = LongStream.generate(() -> OBJECT[0]).limit(wanted.length).toArray();
      Function<CurveSource, Alerts> build =
          it -> Recipe.of(2).build(objects, wanted, it, TELLTALE, Withdrawals.NONE, stride > 1);
      Alerts expected = build.apply(whole);
      Alerts paged = LentCurves.read(store, OBJECT, twins.length, ExtrasWanted.ALL, build);
      assertThat(Arrays.mismatch(paged.heads(), expected.heads())).isEqualTo(-1);
      assertThat(paged.longHistories()).isEqualTo(expected.longHistories());
    }
  }

  @Test
  void aPageCostsTheSameAnywhereInTheCurveAndTwinsShareTheirSummary() {
    SplittableRandom random = new SplittableRandom(1);
    ShardStore store = new SegmentStore(disk, new Tuning(16, 128, 1 << 20, 16, 1 << 30, 3)).open(0);
    for (int exposure = 1; exposure <= 100; exposure++) {
      store.append(List.of(slice(exposure, exposure, 3000, random)), ModelShard.at(exposure));
    }
    store.flush();
    for (int exposure : List.of(1, 50, 99)) {
      long before = disk.reads();
      LightCurves page = store.detections(OBJECT[0], Ids.alertId(exposure, 1000), 100, 7);
      assertThat(disk.reads() - before).isLessThan(120);
      DetectionCodec.Reader first = page.reader(0);
      assertThat(first.next()).isTrue();
      assertThat(first.id()).isEqualTo(Ids.alertId(exposure, 1001));
      assertThat(page.matches().size()).isEqualTo(7);
    }
    long[] bytesRead = new long[2];
    for (int twin = 0; twin < 2; twin++) {
      long[] alert = {Ids.alertId(100, twin)};
      bytesRead[twin] = -disk.readBytes();
      LentCurves.read(
          store,
          OBJECT,
          100,
          ExtrasWanted.ALL,
          it -> Recipe.of(2).build(OBJECT, alert, it, LastLimits.NONE, Withdrawals.NONE, true));
      bytesRead[twin] += disk.readBytes();
    }
    assertThat(bytesRead[1]).isLessThan(bytesRead[0] / 4);
  }

  @Test
  void aLongPieceOfFormat1IsReadInPartsAndAnyFlippedBitIsFound() {
    ModelShard model = new ModelShard(new SplittableRandom(1), 1);
    List<Slice> slices = List.of(model.next(30_000, true), model.next(9, true));
    Format1Shard.write(disk, slices);
    try (ShardStore store = new SegmentStore(disk).open(0)) {
      assertThat(store.detections(0, 0, model.position(), 10).matches().size()).isEqualTo(10);
      long before = disk.readBytes();
      assertThat(
              store
                  .detections(0, 1L << 27 | slices.getFirst().visit().exposureId() << 28, 9, 10)
                  .matches()
                  .size())
          .isEqualTo(10);
      assertThat(disk.readBytes() - before).isLessThan(3L * PlainPiece.MAX_BYTES);
      do {
        model.checkAll(store);
      } while (store.merge());
      model.checkAll(store);
    }
    SplittableRandom random = new SplittableRandom(1);
    for (int trial = 0; trial < 20; trial++) {
      SimulatedDisk damaged = new SimulatedDisk(trial);
      Format1Shard.write(damaged, slices);
      damaged.flipBit(damaged.list().getFirst(), random.nextInt(64, 8 * 1_000_000));
      try (ShardStore store = new SegmentStore(damaged).open(0)) {
        assertThatThrownBy(() -> store.detections(0, 0, 9, 1)).isInstanceOf(CorruptData.class);
      }
    }
  }

  /**
   * Calm for 340 days, and then rising. Its keys run from 0 to its size, without the one before.
   */
  private static Slice slice(long exposure, int day, int twins, SplittableRandom random) {
    int size = twins + 1;
    byte[] confidences = new byte[size];
    random.nextBytes(confidences);
    Band band = List.of(Band.values()).get(random.nextInt(Band.values().length));
    Exposure rows = Exposure.blank(exposure, 61_000 + day, band, size);
    for (int row = 0; row < size; row++) {
      rows.keys()[row] = row == twins ? size : row;
      float flux = (float) (random.nextDouble(-900, 1000) + 400 * Math.max(0, day - 340));
      rows.ra()[row] = 10 + random.nextDouble(1e-5);
      rows.dec()[row] = 20;
      rows.flux()[row] = random.nextInt(50) == 0 ? Float.NaN : flux;
      rows.fluxErr()[row] = random.nextInt(70) == 0 ? Float.NaN : 100;
      rows.flags()[row] = random.nextInt(9) == 0 ? random.nextInt() : 0;
    }
    long[] objects = LongStream.generate(() -> OBJECT[0]).limit(size).toArray();
    return ModelShard.slice(rows, objects, confidences);
  }
}
