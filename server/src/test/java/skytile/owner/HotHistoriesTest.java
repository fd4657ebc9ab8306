package skytile.owner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.alert.Alerts;
import skytile.alert.Recipe;
import skytile.buffer.AlertBytes;
import skytile.buffer.Pages;
import skytile.cluster.Charter;
import skytile.coverage.LastLimits;
import skytile.exposure.Column;
import skytile.exposure.DetectionLayout;
import skytile.exposure.Edition;
import skytile.exposure.RandomColumns;
import skytile.exposure.Withdrawals;
import skytile.exposure.Withdrawals.Withdrawal;
import skytile.owner.AlertSource.Built;
import skytile.store.CorruptData;
import skytile.world.Invariants;
import skytile.world.SimulatedDisk;

class HotHistoriesTest {
  private static final Charter ONE_SHARD = new Charter(10, 1, 1, 1);

  private record Chunk(Reading reading, AlertKeys rows) {
    Heads heads() {
      Alerts light = reading.walk(rows, false, false).orElseThrow();
      return new Heads(rows, reading.recipe(), light.heads(), light.headEnds());
    }

    /** Checks its alerts against a walk, and says how many of them a replica had to build. */
    int build(HotHistories cache) {
      return build(cache, heads());
    }

    int build(HotHistories cache, Heads heads) {
      HotRows hot = new HotRows(cache, heads);
      List<Built> answers;
      AlertBytes built;
      try {
        ShardOrders orders = new ShardOrders(rows, hot, ONE_SHARD);
        answers =
            orders.shards().stream()
                .map(it -> new Built(it, walk(rows.select(orders.rowsOf(it)))))
                .toList();
        built = orders.alerts(answers).bytes();
      } finally {
        hot.release(true);
      }
      Alerts walked = walk(rows);
      for (int row = 0; row < rows.size(); row++) {
        assertThat(Arrays.mismatch(built.bytes(row), walked.bytes(row))).isEqualTo(-1);
      }
      built.release();
      return answers.stream().mapToInt(it -> it.alerts().size()).sum();
    }

    private Alerts walk(AlertKeys some) {
      return reading.walk(some, true, false).orElseThrow();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void alertsAreThoseOfAWalkThroughGapsTwinsDeclarationsWithdrawalsEvictionsAndRaces(int seed) {
    StaredShard shard = new StaredShard(new SimulatedDisk(seed), 24, seed);
    Random random = shard.random;
    RandomColumns survey = new RandomColumns(seed);
    shard.filling = exposure -> exposure.with(survey.extras(survey.values(exposure.size())));
    int budget = seed % 2 == 0 ? 200 << 10 : 8 << 20;
    HotHistories cache = new HotHistories(budget);
    List<Withdrawal> withdrawn = new ArrayList<>();
    List<Recipe> recipes = new ArrayList<>();
    int alerts = 0;
    int asked = 0;
    for (int step = 0; step < 250; step++) {
      survey.declare(step > 60 && random.nextInt(50) == 0 ? random.nextInt(1, 4) : 0);
      recipes.add(Recipe.of(new Edition(Math.min(3, 1 + step / 25), survey.declared())));
      long last = shard.visit(60_000 + step * 0.01, 15);
      if (step > 50 && random.nextInt(30) == 0) {
        withdrawn.add(
            new Withdrawal(random.nextLong(last) + 1, BitSet.valueOf(new long[] {1}), last + 1));
      }
      Withdrawals withdrawals = new Withdrawals(withdrawn);
      List<Chunk> chunks = new ArrayList<>();
      for (int count = random.nextInt(5); count > 0; count--) {
        long id = Math.max(1, last - random.nextLong(2) * random.nextInt(count == 4 ? 200 : 3));
        Recipe recipe = recipes.get((int) id - 1);
        chunks.add(
            new Chunk(
                new Reading(shard.store, recipe, LastLimits.NONE, withdrawals),
                shard
                    .alerts(Math.max(id - random.nextInt(2), recipes.indexOf(recipe) + 1), id)
                    .where(row -> row == 0 || random.nextInt(6) > 0)));
      }
      alerts += chunks.stream().mapToInt(it -> it.rows.size()).sum();
      asked += chunks.parallelStream().mapToInt(it -> it.build(cache)).sum();
      assertThat(cache.memoryBytes()).isLessThanOrEqualTo(budget);
    }
    assertThat(alerts - asked).isGreaterThan(alerts / 5);

    cache.dropIdle();
    assertThat(cache.borrowedBytes()).isPositive();
    cache.dropIdle();
    assertThat(cache.borrowedBytes()).isZero();
  }

  @Test
  void aStareAsksNoReplicaOnceItIsHotThoughMostOfItsAlertsAreNotTaken() {
    StaredShard shard = new StaredShard(new SimulatedDisk(1), 8, 1);
    HotHistories cache = new HotHistories(1 << 20);
    Reading reading = new Reading(shard.store, Recipe.of(3), LastLimits.NONE, Withdrawals.NONE);
    for (int step = 0; step < 300; step++) {
      long id = shard.visit(60_000 + step / 86_400.0, 15);
      Chunk chunk = new Chunk(reading, shard.alerts(id, id));
      if (step < 20) {
        chunk.build(cache);
      } else if (step % 10 == 0) {
        assertThat(chunk.build(cache)).isZero();
      } else {
        new HotRows(cache, chunk.heads()).release(false);
      }
    }
  }

  @Test
  void aHotHistoryReadsNothingAndOutlivesRowsThatItsShardDropsAndAppliesAgain() {
    HotHistories cache = new HotHistories(1 << 20);
    StaredShard shard = stare(new SimulatedDisk(1), 1, 20);
    shard.store.flush();
    warm(shard, cache, 10);
    assertThat(shard.store.dropUnflushed().applied()).isEqualTo(20);

    StaredShard again = stare(new SimulatedDisk(2), 1, 31);
    for (long id = 15; id <= 31; id++) {
      assertThat(chunk(again, id).build(cache)).isZero();
    }
  }

  /** A node restarts before it meets another history, so this stands for a bug. */
  @Test
  void oneThatAHeadContradictsFailsOnceAndIsThenGone() {
    int contradicted = 0;
    for (int seed = 2; seed < 30; seed++) {
      HotHistories cache = new HotHistories(1 << 20);
      StaredShard first = stare(new SimulatedDisk(1), 1, 20);
      warm(first, cache, 10);
      StaredShard other = stare(new SimulatedDisk(2), seed, 40);
      long id = seed % 2 == 0 ? 25 : 40;
      for (long object : other.alerts(id, id).objects()) {
        if (id == 40 || earlier(first, object, id) != earlier(other, object, id)) {
          AlertKeys all = other.alerts(id, id);
          Chunk one = new Chunk(other.reading(), all.where(row -> all.objectIds()[row] == object));
          assertThatThrownBy(() -> one.build(cache), "seed %d", seed)
              .isInstanceOf(Invariants.Broken.class);
          assertThat(one.build(cache)).isPositive();
          contradicted++;
        }
      }
      cache.clear();
      assertThat(cache.borrowedBytes()).as("what holds keep alive").isZero();
    }
    assertThat(contradicted).isGreaterThan(100);
  }

  @Test
  void damageInAHistoryIsNeitherServedNorKept() {
    HotHistories cache = new HotHistories(1 << 20);
    SimulatedDisk disk = new SimulatedDisk(1);
    StaredShard shard = stare(disk, 1, 20);
    warm(shard, cache, 10);
    visit(shard, 10);
    shard.flushAndMerge();
    Chunk afterGap = chunk(shard, 40);
    Heads heads = chunk(stare(new SimulatedDisk(2), 1, 40), 40).heads();
    String run = disk.list().stream().filter(it -> it.endsWith(".run")).toList().getLast();

    disk.flipBit(run, 8 * 100);
    assertThatThrownBy(() -> afterGap.build(cache, heads)).isInstanceOf(CorruptData.class);
    disk.flipBit(run, 8 * 100);
    assertThat(afterGap.build(cache)).isEqualTo(heads.size());
    assertThat(afterGap.build(cache)).isZero();
  }

  @Test
  void aStreamThatLagsDoesNotReadALaterPileUpIntoMemory() {
    HotHistories cache = new HotHistories(64 << 20);
    StaredShard shard = stare(new SimulatedDisk(1), 1, 20);
    warm(shard, cache, 10);
    long before = cache.memoryBytes();
    shard.pile = 300;
    for (long id = 31; id <= 36; id++) {
      visit(shard, 1);
      new HotRows(cache, chunk(shard, id).heads()).release(false);
    }

    assertThat(chunk(shard, 30).build(cache)).isZero();
    assertThat(cache.memoryBytes()).isLessThan(before + 2 * Pages.BYTES);
  }

  @Test
  void oneThatWasFreedWritesNothingOfItsPagesNextOwner() {
    HotHistories cache = new HotHistories(1 << 20);
    StaredShard shard = stare(new SimulatedDisk(1), 1, 20);
    warm(shard, cache, 10);
    HotRows releasedTooSoon = new HotRows(cache, chunk(shard, 30).heads());
    releasedTooSoon.release(true);
    cache.clear();

    assertThatThrownBy(() -> releasedTooSoon.write(0, new AlertBytes.Builder(1, 0)))
        .isInstanceOf(Invariants.Broken.class);
  }

  private static long earlier(StaredShard shard, long object, long id) {
    return LongStream.of(shard.alerts(1, id - 1).objectIds()).filter(it -> it == object).count();
  }

  private static StaredShard stare(SimulatedDisk disk, int seed, int visits) {
    StaredShard shard = new StaredShard(disk, 8, seed);
    visit(shard, visits);
    return shard;
  }

  private static void visit(StaredShard shard, int visits) {
    for (int visit = 0; visit < visits; visit++) {
      shard.visit(60_000 + shard.store.applied() / 86_400.0, 15);
    }
  }

  private static void warm(StaredShard shard, HotHistories cache, int visits) {
    for (int visit = 0; visit < visits; visit++) {
      visit(shard, 1);
      chunk(shard, shard.store.applied()).build(cache);
    }
  }

  private static Chunk chunk(StaredShard shard, long id) {
    return new Chunk(shard.reading(), shard.alerts(id, id));
  }

  @Test
  void oneThatIsExpectedAgainComesInAtOnceButPushesNoneOut() {
    HotHistories hot = new HotHistories(1_000_000);
    assertThat(hot.admit(0, DetectionLayout.CORE, 10_000, false)).isNull();

    long[] ids = LongStream.rangeClosed(1, 200).toArray();
    for (long id : ids) {
      var _ = hot.admit(id, DetectionLayout.CORE, 10_000, true);
    }

    var kept = hot.hold(ids, DetectionLayout.CORE);
    assertThat(Arrays.copyOf(kept, 90)).doesNotContainNull();
    assertThat(Arrays.copyOfRange(kept, 100, 200)).containsOnlyNulls();
  }

  @Test
  void aStreamFromBeforeADeclarationDoesNotKeepLiveHistoriesOut() {
    HotHistories hot = new HotHistories(1_000_000);
    DetectionLayout live = DetectionLayout.of(List.of(new Column("a", Column.Type.INT, true)));
    for (int turn = 0; turn < 3; turn++) {
      var _ = hot.admit(7, DetectionLayout.CORE, 10_000, true);
      var _ = hot.admit(7, live, 10_000, true);
    }
    assertThat(hot.hold(new long[] {7}, live)).doesNotContainNull();
  }

  @Test
  void ofTenTimesWhatFitsTheSameTenthStaysUntilTheStareMovesOn() {
    int bytes = new HotHistory(DetectionLayout.CORE, new Pages()).memoryBytes();
    HotHistories hot = new HotHistories(1000L * bytes);
    for (long first : List.of(0L, 1_000_000L)) {
      for (int cycle = 0; cycle < 8; cycle++) {
        cycle(hot, first, bytes);
      }
      assertThat(cycle(hot, first, bytes)).isEqualTo(new Cycle(937, 0));
    }
  }

  private record Cycle(int kept, int admitted) {}

  private static Cycle cycle(HotHistories hot, long first, int bytes) {
    int kept = 0;
    int admitted = 0;
    for (long id = first; id < first + 10_000; id++) {
      long[] ids = {id};
      var held = hot.hold(ids, DetectionLayout.CORE);
      if (held[0] != null) {
        kept++;
      } else {
        held[0] = hot.admit(id, DetectionLayout.CORE, bytes, false);
        admitted += held[0] == null ? 0 : 1;
      }
      hot.release(ids, held, true);
    }
    return new Cycle(kept, admitted);
  }
}
