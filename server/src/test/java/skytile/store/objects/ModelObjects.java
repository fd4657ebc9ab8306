package skytile.store.objects;

import static java.util.Comparator.comparingDouble;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import skytile.alert.AlertColumns;
import skytile.alert.AlertField;
import skytile.alert.HeadReader;
import skytile.alert.ObjectRows;
import skytile.alert.ObjectSchema;
import skytile.alert.ObjectWalk;
import skytile.alert.Recipe;
import skytile.coverage.LastLimits;
import skytile.exposure.Band;
import skytile.exposure.Column;
import skytile.exposure.Exposure;
import skytile.exposure.HistoryDigest;
import skytile.exposure.Ids;
import skytile.exposure.RandomColumns;
import skytile.exposure.Slice;
import skytile.exposure.Withdrawals;
import skytile.exposure.Withdrawals.Withdrawal;
import skytile.save.ledger.Lineage;
import skytile.sky.Healpix;
import skytile.sky.Position;
import skytile.sky.Ranges;
import skytile.store.shard.SegmentStore;
import skytile.store.shard.ShardStore;
import skytile.world.SimulatedDisk;

/** One shard of a random survey, and its objects' rows as the manual words them. */
final class ModelObjects {
  private record Seen(
      long id, double mjd, Band band, float flux, double strength, Map<Integer, Long> extras) {
    long exposureId() {
      return Ids.exposureOf(id);
    }
  }

  private record Taken(Lineage lineage, int recipe, List<Column> columns) {}

  private static final Comparator<Seen> BY_STRENGTH =
      comparingDouble(Seen::strength).thenComparingLong(it -> -it.id);
  private static final Comparator<Seen> BY_TIME =
      comparingDouble(Seen::mjd).thenComparingLong(Seen::exposureId).thenComparing(BY_STRENGTH);

  final long[] stars;
  ShardStore store;
  LongPredicate logs = exposureId -> exposureId % 7 != 0;
  private final SplittableRandom random;
  private final RandomColumns columns;
  private final Map<Long, List<Seen>> curves = new TreeMap<>();
  private final List<Taken> exposures =
      new ArrayList<>(List.of(new Taken(Lineage.NONE, 1, List.of())));
  private final List<Withdrawal> withdrawn = new ArrayList<>();
  private double mjd = 60_000;

  ModelObjects(SplittableRandom random, int objects) {
    this.random = random;
    columns = new RandomColumns(random.nextLong());
    store = new SegmentStore(new SimulatedDisk(1)).open(0);
    stars = random.longs(objects, 0, Ranges.END).sorted().toArray();
  }

  /** Adds an exposure with a detection for each of these ids, which rise. */
  void observe(long[] objectIds, int leastRecipe) {
    int recipe = Math.max(leastRecipe, exposures.getLast().recipe());
    long id = exposures.size();
    mjd += random.nextInt(12) == 0 ? -9 : random.nextInt(4) * 1.3;
    Exposure rows =
        Exposure.blank(
            id, mjd, Band.ofCode(random.nextInt(6) % (1 + random.nextInt(6))), objectIds.length);
    for (int row = 0; row < objectIds.length; row++) {
      Position anchor = Healpix.centre(objectIds[row]);
      boolean isTwin = row > 0 && objectIds[row] == objectIds[row - 1];
      rows.keys()[row] = Ids.key(isTwin ? 1 : 0, row);
      rows.ra()[row] = anchor.raDeg();
      rows.dec()[row] = anchor.decDeg() * (1 - random.nextDouble(5e-6));
      rows.flux()[row] =
          random.nextInt(9) == 0
              ? Float.NaN
              : (float)
                  (objectIds[row] % 3 == 0
                      ? Math.pow(1.1, (double) id) * 50
                      : random.nextInt(-3, 6) * 700.3);
      rows.fluxErr()[row] = 100;
      rows.flags()[row] = random.nextInt(8) / 7;
    }
    Exposure exposure = recipe == 3 && objectIds.length < 1000 ? columns.next(rows) : rows;
    for (int row = 0; row < objectIds.length; row++) {
      float flux = exposure.flux()[row];
      curves
          .computeIfAbsent(objectIds[row], _ -> new ArrayList<>())
          .add(
              new Seen(
                  exposure.alertId(row),
                  mjd,
                  exposure.band(),
                  flux,
                  Exposure.strength(flux, 100),
                  RandomColumns.valuesOf(exposure.extras(), row)));
    }
    exposures.add(
        new Taken(
            Lineage.of(id, new HistoryDigest(random.nextLong(), 0)),
            recipe,
            recipe == 3 ? columns.declared() : List.of()));
    store.append(
        List.of(
            Slice.of(exposure, objectIds, exposure.rows(), new byte[objectIds.length], new int[0])),
        exposures.getLast().lineage());
  }

  void skipDays(double days) {
    mjd += days;
  }

  /** Withdraws one or both chips of an exposure, from the next one on. */
  void withdraw() {
    if (exposures.getLast().recipe() == 3) {
      withdrawn.add(
          new Withdrawal(
              Math.max(1, store.applied() - random.nextInt(2) * random.nextLong(30)),
              BitSet.valueOf(new long[] {random.nextInt(1, 4)}),
              store.applied() + 1));
    }
  }

  /** Loses what was not flushed. Its ids will be used again. */
  void cut() {
    store = store.dropUnflushed();
    long last = store.applied();
    exposures.subList((int) last + 1, exposures.size()).clear();
    withdrawn.removeIf(it -> it.since() > last);
    curves.values().forEach(curve -> curve.removeIf(it -> it.exposureId() > last));
  }

  Standpoint at(long asOf) {
    Taken taken = exposures.get((int) asOf);
    ObjectWalk walk =
        new ObjectWalk(
            ObjectSchema.of(taken.columns()),
            withdrawalsBy(asOf),
            id -> exposures.get((int) id).recipe(),
            asOf);
    return new Standpoint(
        taken.lineage(),
        walk,
        this::findHeads,
        it -> exposures.get((int) it.exposureId()).lineage().equals(it),
        this::withdrawalsBy);
  }

  /** A head log that lacks the exposures which {@link #logs} refuses. */
  private void findHeads(long[] objectIds, long[] alertIds, ObjectWalk.Found found) {
    for (int at = 0; at < alertIds.length; at++) {
      if (alertIds[at] != 0 && logs.test(Ids.exposureOf(alertIds[at]))) {
        AlertColumns head = head(objectIds[at], alertIds[at]);
        found.take(at, field -> head.doubles(field)[0]);
      }
    }
  }

  private AlertColumns head(long objectId, long alertId) {
    long exposureId = Ids.exposureOf(alertId);
    Recipe recipe = Recipe.of(exposures.get((int) exposureId).recipe());
    long[] object = {objectId};
    byte[] head =
        recipe
            .build(
                object,
                new long[] {alertId},
                store.lightCurves(object),
                LastLimits.NONE,
                withdrawalsBy(exposureId),
                false)
            .heads();
    return HeadReader.decode(recipe.schema(), head, 1);
  }

  /** Without their nulls and their positions. */
  Map<Long, Map<String, Object>> expected(long asOf, long[] ranges) {
    Map<Long, Map<String, Object>> rows = new TreeMap<>();
    curves.forEach(
        (id, all) -> {
          List<Seen> curve = all.stream().filter(it -> it.exposureId() <= asOf).toList();
          if (Ranges.contains(ranges, id) && !curve.isEmpty()) {
            rows.put(id, row(id, curve, asOf));
          }
        });
    return rows;
  }

  static Map<String, Object> valuesOf(ObjectRows rows, int row) {
    Map<String, Object> values = new HashMap<>();
    IntStream.range(ObjectSchema.DEC + 1, rows.schema().columns().size())
        .forEach(
            column ->
                put(values, rows.schema().columns().get(column).name(), rows.value(column, row)));
    return values;
  }

  private Withdrawals withdrawalsBy(long asOf) {
    return new Withdrawals(withdrawn.stream().filter(it -> it.since() <= asOf).toList());
  }

  private Map<String, Object> row(long objectId, List<Seen> curve, long asOf) {
    Withdrawals withdrawals = withdrawalsBy(asOf);
    List<Seen> left = curve.stream().filter(it -> !withdrawals.has(it.id, asOf)).toList();
    Map<String, Object> row = new HashMap<>();
    put(row, "nDetections", left.size());
    put(
        row,
        "nNights",
        (int) left.stream().map(it -> Math.floor(it.mjd - 2.0 / 3)).distinct().count());
    left.stream().min(BY_TIME).ifPresent(first -> put(row, "firstMjd", first.mjd));
    left.stream()
        .max(BY_TIME)
        .ifPresent(
            last -> {
              put(row, "lastMjd", last.mjd);
              put(row, "lastBand", last.band.letter());
              put(row, "lastFlux", last.flux);
            });
    for (Band band : Band.values()) {
      List<Seen> own = left.stream().filter(it -> it.band == band).toList();
      double[] fluxes = own.stream().mapToDouble(Seen::flux).filter(Double::isFinite).toArray();
      put(row, "n_" + band.letter(), own.size());
      put(row, "lastFlux_" + band.letter(), own.stream().max(BY_TIME).map(Seen::flux).orElse(null));
      put(row, "minFlux_" + band.letter(), (float) Arrays.stream(fluxes).min().orElse(Double.NaN));
      put(row, "maxFlux_" + band.letter(), (float) Arrays.stream(fluxes).max().orElse(Double.NaN));
      put(
          row,
          "meanFlux_" + band.letter(),
          (float) (Arrays.stream(fluxes).reduce(0, Double::sum) / fluxes.length));
    }
    curve.reversed().stream()
        .map(Seen::exposureId)
        .distinct()
        .map(id -> curve.stream().filter(it -> it.exposureId() == id).max(BY_STRENGTH))
        .flatMap(Optional::stream)
        .filter(it -> !withdrawals.has(it.id, asOf))
        .findFirst()
        .ifPresent(primary -> addAlert(row, objectId, primary));
    return row;
  }

  private void addAlert(Map<String, Object> row, long objectId, Seen primary) {
    Taken taken = exposures.get((int) primary.exposureId());
    AlertColumns alert = head(objectId, primary.id);
    for (AlertField field :
        List.of(AlertField.SCORE, AlertField.OUTBURST, AlertField.RISE_30, AlertField.RISE_180)) {
      put(row, field.fieldName(), (float) alert.doubles(field)[0]);
    }
    primary.extras.forEach(
        (number, bits) ->
            put(
                row,
                taken.columns().get(number).name(),
                switch (taken.columns().get(number).type()) {
                  case BOOLEAN -> bits != 0;
                  case INT -> bits.intValue();
                  case LONG -> bits;
                  case FLOAT -> Float.intBitsToFloat(bits.intValue());
                  case DOUBLE -> Double.longBitsToDouble(bits);
                }));
  }

  private static void put(Map<String, Object> row, String name, @Nullable Object value) {
    if (value != null && !(value instanceof Number number && Double.isNaN(number.doubleValue()))) {
      row.put(name, value);
    }
  }
}
