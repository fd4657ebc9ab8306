package skytile.export;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blue.strategic.parquet.Hydrator;
import blue.strategic.parquet.ParquetReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.alert.ObjectSchema;
import skytile.alert.ObjectWalk;
import skytile.alert.Recipe;
import skytile.archive.Backup;
import skytile.archive.LoadedBackup;
import skytile.cluster.Charter;
import skytile.exposure.Band;
import skytile.exposure.Column;
import skytile.exposure.Coverage;
import skytile.exposure.DetectionCodec;
import skytile.exposure.Exposure;
import skytile.exposure.ExposureRecord;
import skytile.exposure.Ids;
import skytile.exposure.LightCurves;
import skytile.exposure.Matches;
import skytile.exposure.RandomColumns;
import skytile.exposure.Withdrawals;
import skytile.save.ledger.Lineage;
import skytile.serve.backup.SurveySnapshot;
import skytile.sky.Healpix;
import skytile.sky.Position;
import skytile.store.replica.ShardCopy;
import skytile.store.replica.ShardPages;
import skytile.store.shard.SegmentStore;
import skytile.store.shard.ShardStore;
import skytile.store.shard.Store;
import skytile.world.FolderDisk;
import skytile.world.Futures;
import skytile.world.SimulatedDisk;

/** Exports of loaded surveys, read back by Parquet's own reader. */
class ParquetExportTest {
  private static final Charter CHARTER = new Charter(10, 2, 3, 1);

  @TempDir Path root;

  @ParameterizedTest
  @ValueSource(ints = {0, 5, 100})
  void declaredColumnsComeBackBitForBitInBothLayouts(int count) throws IOException {
    RandomColumns columns = new RandomColumns(count).declare(count);
    Map<Object, Map<Integer, Long>> sent = new HashMap<>();
    List<Exposure> exposures = new ArrayList<>();
    for (long id = 1; id <= 4; id++) {
      List<Map<Integer, Long>> values = columns.values(300);
      Exposure exposure = exposure(id, 300).with(columns.extras(values));
      IntStream.range(0, 300).forEach(row -> sent.put(exposure.alertId(row), values.get(row)));
      exposures.add(exposure);
    }

    try (Backup backup = load(exposures, columns.declared())) {
      ParquetExport.write(backup.snapshot(root), 1, root.resolve("plain"), OptionalLong.empty());
      ParquetExport.write(backup.snapshot(root), 1, root.resolve("hats"), OptionalLong.of(400));
    }

    for (String layout : List.of("plain", "hats")) {
      assertThat(
              rows(root.resolve(layout, "detections")).stream()
                  .collect(
                      Collectors.toMap(
                          row -> row.get("detectionId"), row -> bits(row, columns.declared()))))
          .isEqualTo(sent);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneThatFailsLetsGoOfEachShardAndLeavesNothingThatLooksWhole(boolean isHats) {
    Set<Integer> open = ConcurrentHashMap.newKeySet();
    try (Backup backup = load(List.of(exposure(1, 100)), List.of())) {
      SurveySnapshot whole = backup.snapshot(root);
      ShardCopy.Source failing =
          new OnlyCurves(
              page -> {
                open.add(page.shard());
                return page.shard() == 2 ? Futures.unavailable("gone") : whole.pages().curves(page);
              },
              open::removeAll);
      var snapshot = new SurveySnapshot(whole.contents(), failing, whole.register());
      OptionalLong rows = isHats ? OptionalLong.of(10) : OptionalLong.empty();

      assertThatThrownBy(() -> ParquetExport.write(snapshot, 1, root.resolve("out"), rows))
          .hasRootCauseMessage("gone");
      assertThat(root.resolve("out")).doesNotExist();
      assertThat(open).isEmpty();
      assertThatThrownBy(() -> ParquetExport.write(whole, 1, root.resolve("out"), rows))
          .hasMessageContaining("out.partial exists already");
    }
  }

  @ParameterizedTest
  @CsvSource({"0, 230000", "120, 20000"})
  void aCurveOfSeveralPagesGivesTheRowThatItWouldWhole(int count, int length) throws IOException {
    RandomColumns columns = new RandomColumns(3).declare(count);
    long first = Healpix.index(Healpix.MAX_ORDER, 45, 10);
    List<LightCurves> curves =
        List.of(
            curve(first, 5, columns),
            curve(first + 1, length, columns),
            curve(first + 2, 7, columns));
    ObjectWalk walk =
        new ObjectWalk(
            ObjectSchema.of(columns.declared()), Withdrawals.NONE, _ -> Recipe.NEWEST, length);
    ObjectTable objects = new ObjectTable(walk, false);
    DetectionTable detections =
        new DetectionTable(columns.declared(), Withdrawals.NONE, length, false);
    TableFiles files = new TableFiles(objects.layout());
    AtomicInteger cuts = new AtomicInteger();
    AtomicInteger rows = new AtomicInteger();

    try (Store.Replacement writer = new SegmentStore(new SimulatedDisk(1)).replace(0)) {
      curves.forEach(writer::addLightCurves);
      try (ShardStore shard = writer.commit(Lineage.unstamped(length))) {
        ShardCopy.Source source =
            new OnlyCurves(
                wanted -> {
                  ShardPages.CurvePage page = ShardPages.curves(shard, wanted);
                  cuts.addAndGet(Long.signum(page.next().afterId()));
                  return CompletableFuture.completedFuture(page);
                },
                _ -> {});
        ShardReading reading = new ShardReading(source, length, detections, objects);
        Rows buffer = RowSink.buffer(detections.layout());
        files.write(
            new FolderDisk(root.resolve("paged")),
            "a.parquet",
            into ->
                RowSink.fill(
                    buffer,
                    sink -> reading.read(0, sink, into),
                    () -> rows.addAndGet(buffer.size())));
      }
    }
    files.write(
        new FolderDisk(root.resolve("whole")),
        "a.parquet",
        into -> curves.forEach(curve -> objects.write(curve.objectIds(), curve, into)));

    assertThat(cuts).hasValueGreaterThan(1);
    assertThat(rows).hasValue(length + 12);
    assertThat(rows(root.resolve("paged"))).hasSize(3).isEqualTo(rows(root.resolve("whole")));
  }

  @Test
  void eachExposuresRecipeIsFoundWhereverItRises() {
    SplittableRandom random = new SplittableRandom(4);
    for (int survey = 0; survey < 300; survey++) {
      NavigableMap<Long, ExposureRecord> register = new TreeMap<>();
      long id = 0;
      for (int recipe : random.ints(random.nextInt(9), 1, 4).sorted().toArray()) {
        id += random.nextBoolean() ? 1 : random.nextInt(1, 1000);
        register.put(id, ExposureRecord.of(exposure(id, 0), recipe));
      }
      RecipeSpans spans = new RecipeSpans(id, after -> register.higherEntry(after).getValue());

      assertThat(register.values()).allMatch(it -> spans.of(it.id()) == it.recipe());
    }
  }

  @ParameterizedTest
  @CsvSource({"2, false", "3, true"})
  void aChipIsMarkedOnceItsWithdrawalHolds(long asOf, boolean isMarked) throws IOException {
    var ofChipOne = new Withdrawals.Withdrawal(1, BitSet.valueOf(new long[] {0b10}), 3);
    CoverageTable table = new CoverageTable(new Withdrawals(List.of(ofChipOne)), asOf);
    List<Position> corners =
        List.of(new Position(1, 1), new Position(2, 1), new Position(2, 2), new Position(1, 2));
    Coverage coverage =
        Coverage.of(List.of(new Coverage.Chip(0, 50, corners), new Coverage.Chip(1, 50, corners)));
    ExposureRecord exposure = ExposureRecord.of(exposure(1, 0), 1);

    new TableFiles(table.layout())
        .write(
            new FolderDisk(root), "chips.parquet", into -> table.write(exposure, coverage, into));

    assertThat(rows(root)).map(row -> row.get("withdrawn")).containsExactly(false, isMarked);
  }

  private record OnlyCurves(
      Function<ShardPages.CopyCurves, CompletableFuture<ShardPages.CurvePage>> pages,
      Consumer<List<Integer>> released)
      implements ShardCopy.Source {
    @Override
    public CompletableFuture<ShardPages.CurvePage> curves(ShardPages.CopyCurves page) {
      return pages.apply(page);
    }

    @Override
    public CompletableFuture<ShardPages.VisitPage> visits(ShardPages.CopyVisits page) {
      return Futures.unavailable("an export needs no visits");
    }

    @Override
    public void release(List<Integer> shards) {
      released.accept(shards);
    }
  }

  /** Three twins an exposure, at times that are a little out of order. */
  private static LightCurves curve(long objectId, int length, RandomColumns columns) {
    SplittableRandom random = new SplittableRandom(objectId);
    byte[] bytes = new byte[length * DetectionCodec.MAX_BYTES];
    int end = 0;
    for (int row = 0; row < length; row++) {
      int exposure = 1 + row / 3;
      end =
          DetectionCodec.write(
              Ids.alertId(exposure, row % 3),
              61_000 + (exposure ^ 5) / 100.0,
              exposure % 6,
              45,
              10,
              Float.floatToIntBits(random.nextFloat(-50, 900)),
              Float.floatToIntBits(10),
              random.nextInt(9) / 8,
              bytes,
              end);
    }
    return new LightCurves(
        new long[] {objectId},
        Arrays.copyOf(bytes, end),
        new int[] {end},
        new int[] {length},
        Matches.ofRecipe1(length),
        columns.extras(columns.values(length)).ifAny());
  }

  private Backup load(List<Exposure> exposures, List<Column> columns) {
    Path folder = root.resolve("backup");
    LoadedBackup.write(CHARTER, exposures.stream(), columns, folder, FolderDisk::new);
    return new Backup(folder);
  }

  private static Exposure exposure(long id, int rows) {
    SplittableRandom sky = new SplittableRandom(1);
    Exposure exposure = Exposure.blank(id, 61_000.0 + id, Band.R, rows);
    for (int row = 0; row < rows; row++) {
      exposure.keys()[row] = row;
      exposure.ra()[row] = sky.nextDouble(44, 46);
      exposure.dec()[row] = sky.nextDouble(-1, 1);
    }
    return exposure;
  }

  private static Map<Integer, Long> bits(Map<String, Object> row, List<Column> columns) {
    Map<Integer, Long> bits = new HashMap<>();
    for (int number = 0; number < columns.size(); number++) {
      switch (row.get(columns.get(number).name())) {
        case null -> {}
        case Boolean it -> bits.put(number, it ? 1L : 0L);
        case Float it -> bits.put(number, (long) Float.floatToRawIntBits(it));
        case Double it -> bits.put(number, Double.doubleToRawLongBits(it));
        case Object it -> bits.put(number, ((Number) it).longValue());
      }
    }
    return bits;
  }

  private static List<Map<String, Object>> rows(Path table) throws IOException {
    var asMap =
        new Hydrator<Map<String, Object>, Map<String, Object>, String[]>() {
          @Override
          public Map<String, Object> start() {
            return new HashMap<>();
          }

          @Override
          public Map<String, Object> add(Map<String, Object> row, String[] name, Object value) {
            row.put(name[0], value);
            return row;
          }

          @Override
          public Map<String, Object> finish(Map<String, Object> row) {
            return row;
          }
        };
    List<Map<String, Object>> rows = new ArrayList<>();
    for (Path file : FolderDisk.filesUnder(table)) {
      if (file.toString().endsWith(".parquet")) {
        try (var read = ParquetReader.streamContent(table.resolve(file).toFile(), asMap)) {
          read.forEach(rows::add);
        }
      }
    }
    return rows;
  }
}
