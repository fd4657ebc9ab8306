package skytile.owner;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.alert.Alerts;
import skytile.alert.Recipe;
import skytile.buffer.AlertBytes;
import skytile.coverage.LastLimits;
import skytile.exposure.Edition;
import skytile.exposure.RandomColumns;
import skytile.exposure.Withdrawals;
import skytile.exposure.Withdrawals.Withdrawal;
import skytile.spool.HistorySpool;
import skytile.world.ManualClock;
import skytile.world.SimulatedDisk;

/** What the spool gives is what a walk gives, whatever it has been given and its disk has done. */
class HistorySpoolTest {
  private final SimulatedDisk disk = new SimulatedDisk(1);
  private final ManualClock clock = new ManualClock();
  private final List<Withdrawal> withdrawn = new ArrayList<>();
  private final List<Recipe> recipes = new ArrayList<>();
  private long spareBytes = 1 << 30;
  private StaredShard shard;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void everyAlertThatItMakesHasTheBytesOfTheWalk(int seed) {
    shard = new StaredShard(new SimulatedDisk(seed), 12, seed);
    Random random = shard.random;
    RandomColumns survey = new RandomColumns(seed);
    shard.filling = it -> it.with(survey.extras(survey.values(it.size())));
    HistorySpool spool = spool(seed % 2 == 0 ? 1 << 20 : 2000);
    int withHistories = 0;
    for (int step = 0; step < 150; step++) {
      int version = Math.min(Recipe.NEWEST, 1 + step / 15);
      survey.declare(version >= 3 && random.nextInt(30) == 0 ? 2 : 0);
      recipes.add(Recipe.of(new Edition(version, survey.declared())));
      long last = shard.visit(60_000 + step, 8);
      if (version >= 3 && random.nextInt(20) == 0) {
        BitSet chips = BitSet.valueOf(new long[] {1 + random.nextInt(3)});
        withdrawn.add(new Withdrawal(1 + random.nextLong(last), chips, last + 1));
      }
      switch (random.nextInt(20)) {
        case 0 -> disk.flipBit();
        case 1 -> disk.loseFile();
        case 2 -> disk.failSome(Set.of(SimulatedDisk.Call.values()), 3);
        case 3, 4, 5, 6, 7, 8, 9 -> disk.heal();
        default -> {}
      }
      add(spool, Math.max(1, last - random.nextInt(3)), random.nextInt(1, 3));
      withHistories += read(spool, Math.max(1, last - random.nextInt(12)), random.nextInt(1, 4));
      assertThat(disk.openFiles()).isZero();
    }
    assertThat(withHistories).isGreaterThan(300);
  }

  @Test
  void aLaterHistoryServesEveryEarlierAlertInOneReadAndNoLaterOne() {
    HistorySpool spool = steady(20);
    add(spool, 19, 1);
    long reads = disk.reads();

    assertThat(IntStream.rangeClosed(2, 19).map(id -> read(spool, id, 1))).containsOnly(30);
    assertThat(disk.reads() - reads).isEqualTo(18);
    assertThat(read(spool, 20, 1)).isZero();
    assertThat(disk.syncs()).isZero();
  }

  @Test
  void itGivesWayOnAFullDiskAndEmptiesWhenIdleAndAtAStart() {
    HistorySpool spool = steady(20);
    add(spool, 20, 1);
    spareBytes = 0;
    clock.advance(Duration.ofSeconds(1));
    add(spool, 20, 1);
    assertThat(disk.list()).isEmpty();

    spareBytes = 1 << 30;
    add(spool, 20, 1);
    IntStream.range(0, 100).forEach(_ -> clock.advance(Duration.ofSeconds(1)));
    assertThat(spool.diskBytes()).isPositive().isEqualTo(disk.usedBytes());
    IntStream.range(0, 30).forEach(_ -> clock.advance(Duration.ofSeconds(1)));
    assertThat(disk.list()).isEmpty();

    add(spool, 20, 1);
    assertThat(read(spool(1 << 20), 20, 1)).isZero();
    assertThat(disk.list()).isEmpty();
  }

  private HistorySpool steady(int visits) {
    shard = new StaredShard(new SimulatedDisk(1), 30, 1);
    for (int visit = 0; visit < visits; visit++) {
      recipes.add(Recipe.of(Recipe.NEWEST));
      shard.visit(60_000 + visit, Integer.MAX_VALUE);
    }
    return spool(1 << 20);
  }

  private HistorySpool spool(long heapBytes) {
    return new HistorySpool(
        new HistorySpool.Room(disk, () -> spareBytes), heapBytes, clock, Runnable::run);
  }

  private void add(HistorySpool spool, long exposureId, int every) {
    Heads heads = heads(exposureId, every);
    Alerts whole = whole(heads);
    AlertBytes.Builder built = new AlertBytes.Builder(heads.size(), 0);
    IntStream.range(0, heads.size()).forEach(row -> built.add(whole.bytes(row)));
    AlertBytes bytes = built.build();
    spool.add(heads, bytes);
    bytes.release();
  }

  /** Gives how many of the alerts that it made have a history. */
  private int read(HistorySpool spool, long exposureId, int every) {
    Heads heads = heads(exposureId, every);
    Alerts whole = whole(heads);
    HistorySpool.Found found = spool.read(heads);
    int[] rows = found.rows().stream().toArray();
    assertThat(found.alerts().size()).isEqualTo(rows.length);
    for (int at = 0; at < rows.length; at++) {
      assertThat(found.alerts().bytes(at)).isEqualTo(whole.bytes(rows[at]));
    }
    found.alerts().release();
    return (int) IntStream.of(rows).filter(row -> heads.alert(row).historyLength() > 0).count();
  }

  private Heads heads(long exposureId, int every) {
    AlertKeys keys = shard.alerts(exposureId, exposureId).where(row -> row % every == 0);
    Reading reading = reading(recipes.get((int) exposureId - 1));
    Alerts light = reading.walk(keys, null);
    return new Heads(keys, reading.recipe(), light.heads(), light.headEnds());
  }

  private Alerts whole(Heads heads) {
    return reading(heads.recipe()).walk(heads.keys(), true, false).orElseThrow();
  }

  private Reading reading(Recipe recipe) {
    return new Reading(shard.store, recipe, LastLimits.NONE, new Withdrawals(withdrawn));
  }
}
