package skytile.owner;

import static org.assertj.core.api.Assertions.assertThat;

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
      HotRows hot = new HotRows(cache, heads());
      ShardOrders orders = new ShardOrders(rows, hot, ONE_SHARD);
      List<Built> answers =
          orders.shards().stream()
              .map(it -> new Built(it, walk(rows.select(orders.rowsOf(it)))))
              .toList();
      AlertBytes built = orders.alerts(answers).bytes();
      hot.release(true);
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
