package skytile.store.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.exposure.Band;
import skytile.exposure.DetectionCodec;
import skytile.exposure.Exposure;
import skytile.exposure.ExtrasWanted;
import skytile.exposure.Ids;
import skytile.exposure.LightCurves;
import skytile.exposure.Slice;
import skytile.store.CurvePosition;
import skytile.store.Pace;
import skytile.store.Region;
import skytile.store.index.IndexNode;
import skytile.store.layer.MemoryLayer;
import skytile.store.layer.Tally;
import skytile.store.read.FoundCurves;
import skytile.store.read.Layers;
import skytile.store.read.OpenCurves;
import skytile.store.write.Tuning;
import skytile.world.SimulatedDisk;

/** Costs that can be counted rather than timed. */
class StoreCostTest {
  private static final int RECORD_BYTES = 39;

  private final SimulatedDisk disk = new SimulatedDisk(1);
  private final ShardStore shard = new SegmentStore(disk).open(0);

  @Test
  void aStartSurveysItsFolderOnceAndNotForEachShard() {
    SimulatedDisk folder = new SimulatedDisk(1);
    Store started = new SegmentStore(folder);
    started.open(0).close();
    long syncs = folder.syncs();
    for (int number = 1; number < 100; number++) {
      started.open(number).close();
    }
    assertThat(folder.syncs()).isEqualTo(syncs);
  }

  @Test
  void twoThousandVisitsKeepTheSizeTheRewritingAndTheFilesBounded() {
    long detections = new AgedField(0, 30_000).age(shard, 2000);
    assertThat(disk.usedBytes()).isLessThan(33 * detections);
    assertThat(disk.writtenBytes()).isLessThan(20 * AgedField.RECORD_BYTES * detections);
    assertThat(disk.openFiles()).isLessThanOrEqualTo(8);
  }

  @Test
  void readingAFieldCostsTheSameInACatalogAHundredTimesLarger() {
    assertThat(bytesToReadAField(2_000_000)).isLessThan(bytesToReadAField(20_000) * 11 / 10);
  }

  /** A hundred leaves hold these objects. */
  @Test
  void aFieldsIndexTakesAFewReadsAndOneObjectsOnlyItsOwnLeaf() {
    try (ShardStore opened = catalogOf(100_000).open(100_000)) {
      long[] field = LongStream.range(0, 25_600).toArray();
      long[] patches = LongStream.range(0, 2560).map(bound -> 10 * bound).toArray();
      assertThat(readsOf(() -> opened.anchors(new long[] {0, 25_600}, Integer.MAX_VALUE)))
          .isLessThan(7);
      assertThat(readsOf(() -> opened.anchors(patches, Integer.MAX_VALUE))).isLessThan(7);
      assertThat(readsOf(() -> opened.lightCurveBytes(field))).isLessThan(7);
      assertThat(readsOf(() -> opened.lightCurves(field))).isLessThan(7);
      assertThat(readsOf(() -> opened.scrub(25_600L * RECORD_BYTES))).isLessThan(20);

      long before = disk.readBytes();
      assertThat(opened.lightCurves(new long[] {300, 20_000}).bytes()).hasSize(2 * RECORD_BYTES);
      assertThat(disk.readBytes() - before).isLessThan(3L * IndexNode.bytesFor(256));
      assertThat(opened.anchors(new long[] {300, 301, 20_000, 20_001}, 9)).hasSize(2);
      assertThat(disk.readBytes() - before).isLessThan(6L * IndexNode.bytesFor(256));
    }
  }

  @Test
  void tailsSizesAndEarlierSumsReadOnlyTheLastBlocks() {
    ModelShard model = new ModelShard(new SplittableRandom(1), 2);
    shard.append(List.of(model.next(40_000)), model.lineage());
    long earlier = model.position();
    shard.append(List.of(model.next(10)), model.lineage());
    shard.flush();
    long before = disk.readBytes();

    assertThat(Arrays.stream(shard.objects(new long[] {0, Region.END}, earlier).counts()).sum())
        .isEqualTo(40_000);
    try (FoundCurves found = shard.find(model.allIds(), 0, model.position());
        OpenCurves tails =
            found.open(new int[] {0, 1}, new long[] {earlier, earlier}, ExtrasWanted.NONE)) {
      assertThat(Arrays.stream(found.sizes(earlier).counts()).sum()).isEqualTo(40_000);
      Tally written = new Tally();
      tails.write(0, model.position(), written);
      tails.write(1, model.position(), written);
      assertThat(written.detections).isEqualTo(10);
    }
    assertThat(disk.readBytes() - before).isLessThan(shard.diskBytes() / 10);
  }

  @Test
  void newObjectsCostNextToNoReadsOfLeavesThatHaveBeenSearched() {
    AgedField field = new AgedField(0, 1_000_000);
    Slice slice = field.fullSlice(1);
    shard.append(List.of(slice), ModelShard.at(1));
    shard.flush();
    long[] known = slice.visit().objectIds();
    long[] others =
        IntStream.range(0, known.length / 300).mapToLong(it -> known[300 * it] + 1).toArray();
    long start = disk.readBytes();
    assertThat(shard.lightCurveBytes(others)).containsOnly(0);
    long first = disk.readBytes() - start;

    assertThat(shard.lightCurveBytes(Arrays.stream(others).map(id -> id + 1).toArray()))
        .containsOnly(0);
    assertThat(disk.readBytes() - start - first).isLessThan(first / 10);
    for (long id : known) {
      assertThat(shard.lightCurveBytes(new long[] {id})[0]).isPositive();
    }
  }

  private long readsOf(Runnable work) {
    long before = disk.reads();
    work.run();
    return disk.reads() - before;
  }

  /** Its shard has that number too. */
  private Store catalogOf(int catalog) {
    Store store = new SegmentStore(disk);
    try (Store.Replacement replacement = store.replace(catalog)) {
      int[] ends = new int[catalog];
      byte[] records = new byte[catalog * RECORD_BYTES];
      for (int object = 0, end = 0; object < catalog; object++) {
        end = DetectionCodec.write(Ids.alertId(1, object), 61_000, 0, 1, 2, 3, 4, 0, records, end);
        ends[object] = end;
      }
      long[] ids = LongStream.range(0, catalog).toArray();
      replacement.addLightCurves(LightCurves.ofRecipe1(ids, records, ends));
      replacement.commit(ModelShard.at(1)).close();
    }
    return store;
  }

  private long bytesToReadAField(int catalog) {
    Store store = catalogOf(catalog);
    long before = disk.readBytes();
    try (ShardStore opened = store.open(catalog)) {
      long[] field = opened.anchors(new long[] {10_000, 13_000}, Integer.MAX_VALUE);
      assertThat(opened.lightCurves(field).bytes()).hasSize(3000 * RECORD_BYTES);
    }
    return disk.readBytes() - before;
  }

  @Test
  void thousandsOfTinySlicesMakeAFewLayers() {
    ModelShard model = new ModelShard(new SplittableRandom(1), 50);
    List<MemoryLayer> batches = new ArrayList<>();
    for (int slice = 0; slice < 14_000; slice++) {
      MemoryLayer.push(batches, 0, MemoryLayer.of(model.next(1)));
      assertThat(batches.size()).isLessThan(16);
    }
    assertThat(new Layers(batches).lightCurves(model.allIds(), Long.MAX_VALUE).bytes())
        .isEqualTo(model.lightCurves(model.allIds()).bytes());
  }

  @Test
  void aFlushOfAllShardsTakesFiveSyncsAndOneDescriptor() {
    Store store = new SegmentStore(disk);
    List<ShardStore> shards = IntStream.range(0, 256).mapToObj(store::open).toList();
    AgedField field = new AgedField(0, 3000);
    long before = 0;
    for (int id = 1; id <= 3; id++) {
      List<Slice> slice = List.of(field.fullSlice(id));
      for (ShardStore each : shards) {
        each.append(slice, ModelShard.at(id));
      }
      before = disk.syncs();
      store.flush(shards);
    }

    assertThat(shards).allMatch(ShardStore::isFlushed);
    assertThat(disk.syncs() - before).isEqualTo(5);
    assertThat(disk.openFiles()).isEqualTo(3);
  }

  @Test
  void aNightOfOtherFieldsIsNeitherReadNorMergedButOneFieldsVisitsAre() {
    Store store = new SegmentStore(disk);
    ShardStore own = store.open(1);
    int id = 0;
    for (long field = 1; field <= 40; field++) {
      visit(store, own, ++id, field);
      assertThat(own.merge(Pace.LIVE)).isFalse();
    }
    // One run's directory and time table, which are then kept, its leaf and its block.
    assertThat(readsOf(() -> own.lightCurves(new long[] {7L << 50}))).isEqualTo(4);
    assertThat(readsOf(() -> own.lightCurves(new long[] {7L << 50}))).isEqualTo(2);

    for (int visit = 1; visit <= Tuning.DEFAULT.maxDepth(); visit++) {
      assertThat(own.merge(Pace.LIVE)).isFalse();
      visit(store, own, ++id, 7);
    }
    assertThat(own.merge(Pace.BACKLOG)).isFalse();
    assertThat(own.merge(Pace.LIVE)).isTrue();
    assertThat(disk.list()).noneMatch(name -> name.endsWith(".runs"));
  }

  @Test
  void aReplicaThatNobodyReadsLetsItsLevelsPileUpUntilSomebodyDoes() {
    Store store = new SegmentStore(disk);
    ShardStore own = store.open(1);
    for (int id = 1; id <= 40; id++) {
      visit(store, own, id, 7);
      assertThat(own.isMuchRead()).isFalse();
      assertThat(own.merge(Pace.UNREAD)).isFalse();
    }
    own.lightCurveBytes(own.visits(40, 40, 1).getFirst().objectIds());
    assertThat(own.isMuchRead()).isTrue();

    for (int id = 41; id <= 45; id++) {
      visit(store, own, id, 7);
    }
    assertThat(own.isMuchRead()).isFalse();
    assertThat(own.merge(Pace.UNREAD)).isTrue();
  }

  private static void visit(Store store, ShardStore into, int id, long field) {
    Slice slice =
        ModelShard.slice(
            Exposure.blank(id, 61_000, Band.R, 1), new long[] {field << 50}, new byte[1]);
    into.append(List.of(slice), ModelShard.at(id));
    store.flush(List.of(into));
  }

  @Test
  void aFlushOfANewPositionWritesOnlyTheManifest() {
    shard.append(List.of(), ModelShard.at(9));
    shard.flush();
    shard.flush();
    assertThat(disk.writtenBytes())
        .isEqualTo(disk.read("shard-0000.manifest").orElseThrow().length);
  }

  @Test
  void largeMergesOfManyShardsTakeTurnsRatherThanFillTheDisk() {
    Store store = new SegmentStore(disk, new Tuning(16, 4, 500, 8, 1 << 20, 3));
    List<ShardStore> shards = IntStream.rangeClosed(1, 12).mapToObj(store::open).toList();
    for (ShardStore each : shards) {
      AgedField field = new AgedField(0, 30_000);
      for (int exposure = 1; exposure <= 2; exposure++) {
        each.append(List.of(field.slice(exposure)), ModelShard.at(exposure));
        each.flush();
      }
    }
    long free = 5 * shards.getFirst().diskBytes();
    disk.fillUp(free);
    while (!shards.stream().filter(ShardStore::merge).toList().isEmpty()) {
      assertThat(disk.freeBytes()).isGreaterThan(free / 3);
    }
    assertThat(disk.list().stream().filter(name -> name.endsWith(".run"))).hasSize(12);
  }

  /** A night's flush files, and less room above the reserve than they take. */
  @ParameterizedTest
  @ValueSource(doubles = {0.2, 0.5, 0.8, 1.5})
  void mergesOfFlushFilesLeaveHalfOfTheRoomAndGiveAllOfItBack(double roomShare) {
    long reserve = 50_000;
    Store store = new SegmentStore(disk, Tuning.DEFAULT, reserve);
    List<ShardStore> shards = IntStream.rangeClosed(1, 24).mapToObj(store::open).toList();
    AgedField field = new AgedField(0, 30_000);
    for (int exposure = 1; exposure <= 30; exposure++) {
      for (ShardStore each : shards) {
        each.append(List.of(field.slice(exposure)), ModelShard.at(exposure));
      }
      store.flush(shards);
    }
    long room = (long) (roomShare * disk.usedBytes());
    disk.fillUp(reserve + room);

    long least = room;
    for (boolean goesOn = true; goesOn; ) {
      goesOn = false;
      for (ShardStore each : shards) {
        while (each.merge(Pace.IDLE)) {
          goesOn = true;
          least = Math.min(least, disk.freeBytes() - reserve);
        }
      }
    }
    assertThat(least).isGreaterThan(room * 45 / 100);
    assertThat(disk.list()).noneMatch(name -> name.endsWith(".runs"));
    assertThat(disk.freeBytes()).isGreaterThan(reserve + room);
  }

  @Test
  void aCopyStopsAtTheReserve() {
    new AgedField(0, 300_000).age(shard, 20);
    SimulatedDisk small = new SimulatedDisk(2);
    small.fillUp(shard.diskBytes());
    Store store = new SegmentStore(small, shard.diskBytes() / 2);

    try (Store.Replacement copy = store.replace(0)) {
      LightCurves all = shard.page(copy.region(), CurvePosition.at(0), 100_000).curves();
      assertThatThrownBy(() -> copy.addLightCurves(all)).hasMessageContaining("reserve-mib");
    }
    assertThat(small.usedBytes()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aHeldShardIsMendedWithHalfOfTheReserveAndNoMore(boolean whole) {
    new AgedField(0, 3000).age(shard, 2);
    shard.flush();
    Region all = Region.ofExposures(0, shard.applied());
    LightCurves page = shard.page(all, CurvePosition.at(0), 100_000).curves();
    long reserveBytes = 10L * page.recordBytes();
    shard.close();
    Store store = new SegmentStore(disk, reserveBytes);

    try (ShardStore held = store.open(0)) {
      Supplier<Store.Replacement> mending = () -> whole ? store.replace(0) : held.patch(all);
      disk.fillUp(reserveBytes / 2);
      try (Store.Replacement copy = mending.get()) {
        assertThatThrownBy(() -> copy.addLightCurves(page)).hasMessageContaining("reserve-mib");
      }
      disk.fillUp(reserveBytes);
      try (Store.Replacement copy = store.replace(1)) {
        assertThatThrownBy(() -> copy.addLightCurves(page)).hasMessageContaining("reserve-mib");
      }
      try (Store.Replacement copy = mending.get()) {
        assertThatCode(() -> copy.addLightCurves(page)).doesNotThrowAnyException();
      }
    }
  }

  @Test
  void aMergeLeavesANearlyFullDiskAlone() {
    AgedField field = new AgedField(0, 30_000);
    for (int exposure = 1; exposure <= 2; exposure++) {
      shard.append(List.of(field.slice(exposure)), ModelShard.at(exposure));
      shard.flush();
    }
    disk.fillUp(shard.diskBytes());
    assertThat(shard.merge()).isFalse();
    disk.heal();
    assertThat(shard.merge()).isTrue();
  }
}
