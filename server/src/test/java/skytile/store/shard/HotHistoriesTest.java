package skytile.store.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.exposure.Column;
import skytile.exposure.DetectionLayout;
import skytile.world.SimulatedDisk;

class HotHistoriesTest {
  private static final Tuning SMALL = new Tuning(16, 4, 1 << 20, 50, 1 << 20, 3);

  private final SimulatedDisk disk = new SimulatedDisk(1);

  private Store store(HotHistories hot) {
    return new SegmentStore(disk, SMALL, 0, new Caches(hot));
  }

  private static byte[] written(ShardStore shard, long[] ids, long through) {
    ByteBuffer out = ByteBuffer.allocate(2 << 20);
    try (Histories histories = shard.histories(ids, Long.MAX_VALUE, DetectionLayout.CORE)) {
      for (int object = 0; object < ids.length; object++) {
        histories.write(object, through, out);
      }
    }
    return Arrays.copyOf(out.array(), out.position());
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void historiesAreTheStoredOnesThroughFlushesMergesEvictionsAndRacingReaders(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    ModelShard model = new ModelShard(random, 30);
    HotHistories hot = new HotHistories(300 << 10);
    ShardStore shard = store(hot).open(0);
    for (int step = 0; step < 50; step++) {
      model.appendTo(shard, step < 5 ? 1500 : 150);
      if (random.nextInt(5) == 0) {
        shard.flush();
        shard.merge(Pace.LIVE);
      }
      long[] ids = Arrays.stream(model.allIds()).filter(_ -> random.nextInt(4) > 0).toArray();
      long now = model.position();
      int[] ends = shard.lightCurveBytes(ids);
      Arrays.parallelPrefix(ends, Integer::sum);
      assertThat(ends).isEqualTo(shard.lightCurves(ids).ends());
      LongStream.of(now + 5, now, Math.max(0, now - 2), random.nextLong(now + 1))
          .parallel()
          .forEach(
              through ->
                  assertThat(
                          Arrays.mismatch(
                              written(shard, ids, through),
                              shard.lightCurves(ids, through).bytes()))
                      .isEqualTo(-1));
      assertThat(hot.memoryBytes()).isLessThanOrEqualTo(300 << 10);
    }
    assertThat(hot.memoryBytes()).isGreaterThan(200 << 10);

    hot.dropIdle();
    assertThat(hot.borrowedBytes()).isPositive();
    hot.dropIdle();
    assertThat(hot.borrowedBytes()).isZero();
  }

  @Test
  void oneThatIsExpectedAgainComesInAtOnceButPushesNoneOut() {
    HotHistories hot = new HotHistories(1_000_000);
    assertThat(hot.admit(1, 0, DetectionLayout.CORE, 10_000, false)).isNull();

    long[] ids = LongStream.rangeClosed(1, 200).toArray();
    for (long id : ids) {
      if (hot.admit(1, id, DetectionLayout.CORE, 10_000, true) != null) {
        hot.used(1, id, 10_000);
      }
    }

    assertThat(Arrays.copyOf(hot.get(1, ids), 90)).doesNotContainNull();
    assertThat(Arrays.copyOfRange(hot.get(1, ids), 100, 200)).containsOnlyNulls();
  }

  @Test
  void aStreamThatLagsDoesNotReadALaterPileUpIntoMemory() {
    ModelShard model = new ModelShard(new SplittableRandom(1), 1);
    HotHistories hot = new HotHistories(1 << 20);
    ShardStore shard = store(hot).open(0);
    shard.append(List.of(model.next(500)), model.lineage());
    long[] ids = model.allIds();
    written(shard, ids, model.position());
    written(shard, ids, model.position());
    shard.append(List.of(model.next(1)), model.lineage());
    long wanted = model.position();
    for (int exposure = 0; exposure < 10; exposure++) {
      shard.append(List.of(model.next(10_000)), model.lineage());
    }

    ByteBuffer out = ByteBuffer.allocate(1 << 20);
    try (Histories histories = shard.histories(ids, wanted, DetectionLayout.CORE)) {
      histories.write(0, wanted, out);
      assertThat(hot.borrowedBytes()).isEqualTo(1 << 20);
    }
    assertThat(out.flip()).isEqualTo(ByteBuffer.wrap(shard.lightCurves(ids, wanted).bytes()));
    assertThat(hot.get(1, ids)[0]).isNotNull();
  }

  @Test
  void aStreamFromBeforeADeclarationDoesNotKeepLiveHistoriesOut() {
    HotHistories hot = new HotHistories(1_000_000);
    DetectionLayout live = DetectionLayout.of(List.of(new Column("a", Column.Type.INT, true)));
    for (int turn = 0; turn < 3; turn++) {
      var _ = hot.admit(1, 7, DetectionLayout.CORE, 10_000, true);
      var _ = hot.admit(1, 7, live, 10_000, true);
    }
    assertThat(hot.hold(1, new long[] {7}, live)).doesNotContainNull();
  }

  @Test
  void aHotHistoryReadsNothingAndDoesNotOutliveTheRowsThatItsShardDrops() {
    ModelShard model = new ModelShard(new SplittableRandom(1), 2);
    ShardStore shard = store(new HotHistories(1 << 20)).open(0);
    shard.append(List.of(model.next(1000)), model.lineage());
    shard.flush();
    written(shard, model.allIds(), model.position());
    written(shard, model.allIds(), model.position());
    shard.append(List.of(model.next(9)), model.lineage());
    long reads = disk.reads();
    long[] known = Arrays.copyOf(model.allIds(), 2);
    assertThat(written(shard, known, model.position())).isEqualTo(model.lightCurves(known).bytes());
    assertThat(disk.reads()).isEqualTo(reads);

    ShardStore again = shard.dropUnflushed();
    model.rollBackTo(again.applied());
    again.append(List.of(model.next(5)), model.lineage());
    assertThat(written(again, model.allIds(), model.position()))
        .isEqualTo(model.lightCurves(model.allIds()).bytes());
  }

  /** The history takes several windows, and the last one fails. */
  @Test
  void damageHalfWayThroughAHistoryIsNeitherServedNorKept() {
    ModelShard model = new ModelShard(new SplittableRandom(1), 1);
    HotHistories hot = new HotHistories(64 << 20);
    ShardStore shard = store(hot).open(0);
    for (int rows : List.of(20_000, 100)) {
      shard.append(List.of(model.next(rows)), model.lineage());
      shard.flush();
    }
    written(shard, model.allIds(), model.position());
    String run = disk.list().stream().filter(it -> it.endsWith(".run")).toList().getLast();
    disk.flipBit(run, 8 * 100);
    assertThatThrownBy(() -> written(shard, model.allIds(), model.position()))
        .isInstanceOf(CorruptData.class);
    assertThat(hot.memoryBytes()).isGreaterThan(500_000);
    disk.flipBit(run, 8 * 100);
    assertThat(written(shard, model.allIds(), model.position()))
        .isEqualTo(model.lightCurves(model.allIds()).bytes());
  }

  @Test
  void ofTenTimesWhatFitsTheSameTenthStaysUntilTheStareMovesOn() {
    HotHistories hot = new HotHistories(1000 * 10_000L);
    for (long first : List.of(0L, 1_000_000L)) {
      for (int cycle = 0; cycle < 8; cycle++) {
        cycle(hot, first);
      }
      assertThat(cycle(hot, first)).isEqualTo(new Cycle(937, 0));
    }
  }

  private record Cycle(int kept, int admitted) {}

  private static Cycle cycle(HotHistories hot, long first) {
    int kept = 0;
    int admitted = 0;
    for (long id = first; id < first + 10_000; id++) {
      if (hot.get(1, new long[] {id})[0] != null) {
        kept++;
      } else if (hot.admit(1, id, DetectionLayout.CORE, 10_000, false) != null) {
        admitted++;
      }
      hot.used(1, id, 10_000);
    }
    return new Cycle(kept, admitted);
  }
}
