package skytile.owner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.alert.Alerts;
import skytile.alert.Recipe;
import skytile.buffer.AlertBytes;
import skytile.buffer.Pages;
import skytile.coverage.LastLimits;
import skytile.exposure.Column;
import skytile.exposure.Edition;
import skytile.exposure.RandomColumns;
import skytile.exposure.Withdrawals;
import skytile.exposure.Withdrawals.Withdrawal;
import skytile.heads.HeadPage;
import skytile.spool.Claim;
import skytile.spool.Demand;
import skytile.spool.HistorySpool;
import skytile.spool.SpoolFiles;
import skytile.world.Invariants;
import skytile.world.ManualClock;
import skytile.world.SimulatedDisk;

/** What the spool gives is what a walk gives, whatever it has been given and its disk has done. */
class HistorySpoolTest {
  private static final int AMPLE = 8 << 20;

  /** Eight pages. */
  private static final int SCANT = 128 << 10;

  private final SimulatedDisk disk = new SimulatedDisk(1);
  private final ManualClock clock = new ManualClock();
  private final List<Withdrawal> withdrawn = new ArrayList<>();
  private final List<Recipe> recipes = new ArrayList<>();
  private StaredShard shard;
  private SpoolFiles files;
  private long spareBytes = 1 << 30;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void alertsAreThoseOfAWalkThroughGapsTwinsDeclarationsWithdrawalsDamageAndRaces(int seed) {
    shard = new StaredShard(new SimulatedDisk(seed), 16, seed);
    Random random = shard.random;
    RandomColumns survey = new RandomColumns(seed);
    shard.filling = it -> it.with(survey.extras(survey.values(it.size())));
    int memoryBytes = seed % 2 == 0 ? 2 * SCANT : AMPLE;
    HistorySpool spool = spool(memoryBytes, seed % 3 == 0 ? 8000 : 1 << 20);
    int alerts = 0;
    int found = 0;
    for (int step = 0; step < 250; step++) {
      int version = Math.min(Recipe.NEWEST, 1 + step / 15);
      survey.declare(version >= 3 && random.nextInt(50) == 0 ? random.nextInt(1, 4) : 0);
      recipes.add(Recipe.of(new Edition(version, survey.declared())));
      shard.pile = step % 40 == 5 ? 150 : 0;
      long last = shard.visit(60_000 + step * 0.01, 15);
      if (version >= 3 && random.nextInt(30) == 0) {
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
      List<Heads> calls = new ArrayList<>();
      for (int count = random.nextInt(5); count > 0; count--) {
        long id = Math.max(1, last - random.nextLong(2) * random.nextInt(count == 4 ? 200 : 3));
        long first = Math.max(id - random.nextInt(2), recipes.indexOf(recipeOf(id)) + 1);
        calls.add(heads(shard.alerts(first, id).where(row -> row == 0 || random.nextInt(6) > 0)));
      }
      boolean isLate = random.nextBoolean();
      alerts += calls.stream().mapToInt(Heads::size).sum();
      found += calls.parallelStream().mapToInt(it -> take(spool, it, isLate)).sum();
      assertThat(spool.memoryBytes()).isLessThanOrEqualTo(memoryBytes);
      clock.advance(Duration.ofMillis(100));
    }
    assertThat(found).isGreaterThan(alerts / 5);
    disk.heal();
    spool.close();
    assertThat(spool.memoryBytes()).isZero();
    assertThat(disk.openFiles()).isZero();
  }

  @Test
  void aLaterHistoryServesEveryEarlierAlertAndNoLaterOne() {
    steady(3, 600);
    HistorySpool spool = spool(AMPLE, 1 << 20);
    add(spool, heads(598));
    assertThat(LongStream.rangeClosed(2, 598).map(id -> read(spool, heads(id)))).containsOnly(3L);
    assertThat(read(spool, heads(600))).isZero();
    assertThat(disk.list()).isEmpty();
  }

  @Test
  void aLongHistoryIsSentFromWhereItLiesAndOutlastsItsPlaceInTheSpool() {
    steady(3, 600);
    HistorySpool spool = spool(AMPLE, 1 << 20);
    add(spool, heads(600));
    long heldBytes = spool.memoryBytes();
    AlertBytes sent = spool.find(heads(600)).alerts().alerts();
    assertThat(sent.weight()).isBetween(heldBytes, heldBytes + 2048);

    spool.close();
    assertThat(spool.memoryBytes()).isEqualTo(heldBytes);
    add(spool, heads(500));
    assertThat(sent.bytes(2)).isEqualTo(whole(heads(600)).bytes(2));
    sent.release();
  }

  @ParameterizedTest
  @ValueSource(ints = {AMPLE, 8 * SCANT})
  void aStareNeedsTheStoreOnceThoughFewOfItsAlertsAreTakenAndItOutgrowsMemory(int memoryBytes) {
    steady(40, 700);
    HistorySpool spool = spool(memoryBytes, 1 << 20);
    for (long id = 420; id <= 700; id++) {
      if (id < 423) {
        take(spool, heads(id), false);
      } else if (id % 10 == 0) {
        assertThat(read(spool, heads(id))).as("exposure %d", id).isEqualTo(40);
      } else {
        spool.follow(paged(id));
      }
    }
    assertThat(files.bytes() > 0).isEqualTo(memoryBytes < AMPLE);
  }

  @Test
  void aStaresFilesGiveWayOnAFullDiskAndGoWhenIdleAndAtAStart() {
    steady(40, 423);
    HistorySpool spool = spool(8 * SCANT, 1 << 20);
    stare(spool);
    int openFiles = disk.openFiles();
    assertThat(openFiles).isPositive();
    assertThat(read(spool, heads(422))).isEqualTo(40);
    assertThat(disk.openFiles()).isEqualTo(openFiles);
    assertThat(disk.syncs()).isZero();

    spareBytes = 0;
    pass(20);
    stare(spool);
    assertThat(disk.list()).isEmpty();

    spareBytes = 1 << 30;
    stare(spool);
    pass(100);
    assertThat(files.bytes()).isPositive().isEqualTo(disk.usedBytes());
    pass(30);
    assertThat(disk.list()).isEmpty();

    stare(spool);
    assertThat(disk.list()).isNotEmpty();
    assertThat(read(spool(8 * SCANT, 1 << 20), heads(422))).isZero();
    assertThat(disk.list()).isEmpty();
  }

  @Test
  void headsMayComeInAnyOrder() {
    steady(3, 30);
    HistorySpool spool = spool(AMPLE, 1 << 20);
    add(spool, heads(20));
    LongStream.of(23, 20, 22).forEach(id -> spool.follow(paged(id)));
    assertThat(read(spool, heads(24))).isZero();
    spool.follow(paged(21));
    assertThat(read(spool, heads(24))).isEqualTo(3);
  }

  @Test
  void aPileThatOnlyPassesByIsNotKept() {
    steady(8, 20);
    HistorySpool spool = spool(AMPLE, 16 << 10);
    add(spool, heads(20));
    shard.pile = 300;
    for (int visit = 0; visit < 6; visit++) {
      recipes.add(recipes.getLast());
      spool.follow(paged(shard.visit(60_001 + visit, 15)));
    }
    assertThat(read(spool, heads(20))).isEqualTo(8);
    assertThat(spool.memoryBytes()).isEqualTo(Pages.BYTES);
  }

  @Test
  void shortHistoriesAreNeverWritten() {
    steady(800, 21);
    HistorySpool spool = spool(2 * SCANT, 1 << 20);
    add(spool, heads(19));
    assertThat(disk.list()).isEmpty();
    assertThat(read(spool, heads(19))).isBetween(200, 400);
  }

  @Test
  void whoLacksWhatAnotherIsReadingWaitsForThatUnlessTheOtherIsLateAndItIsNot() {
    steady(4, 10);
    HistorySpool spool = spool(AMPLE, 1 << 20);
    Claim late = spool.claim(heads(5), true);
    Claim first = spool.claim(heads(8), false);
    Claim second = spool.claim(heads(9), false);
    assertThat(List.of(late, first, second))
        .extracting(it -> it.rows().cardinality())
        .containsExactly(4, 4, 0);

    spool.settle(late, heads(5));
    assertThat(second.awaitOthers()).isNotDone();
    add(spool, heads(8));
    spool.settle(first, heads(8));
    assertThat(second.awaitOthers()).isDone();
    assertThat(read(spool, heads(9))).isEqualTo(4);
  }

  @Test
  void aReplayFromBeforeADeclarationKeepsNoLiveHistoryOut() {
    steady(4, 10);
    var wider = new Edition(Recipe.NEWEST, List.of(new Column("a", Column.Type.INT, true)));
    recipes.set(9, Recipe.of(wider));
    HistorySpool spool = spool(AMPLE, 1 << 20);
    LongStream.of(5, 10, 5).forEach(id -> take(spool, heads(id), false));
    assertThat(read(spool, heads(10))).isEqualTo(4);
  }

  /** A node restarts before it meets another history, so this stands for a bug. */
  @Test
  void oneThatAHeadContradictsFailsOnceAndIsThenGone() {
    steady(8, 30);
    StaredShard first = shard;
    int contradicted = 0;
    for (int seed = 2; seed < 10; seed++) {
      HistorySpool spool = spool(AMPLE, 1 << 20);
      shard = first;
      add(spool, heads(25));
      LongStream.range(25, 30).forEach(id -> spool.follow(paged(id)));
      shard = new StaredShard(new SimulatedDisk(2), 8, seed);
      IntStream.range(0, 30).forEach(visit -> shard.visit(60_000 + visit, 3));
      Heads other = heads(seed % 2 == 0 ? 20 : 30);
      for (long object : other.keys().objects()) {
        Heads one = heads(other.keys().where(row -> other.keys().objectIds()[row] == object));
        int entries = one.alert(0).historyLength();
        // More entries than it knows of might only be a gap.
        if (seed % 2 == 0 ? entries != 19 : entries < 29) {
          assertThatThrownBy(() -> read(spool, one)).isInstanceOf(Invariants.Broken.class);
          assertThat(read(spool, one)).isZero();
          contradicted++;
        }
      }
      spool.close();
      assertThat(spool.memoryBytes()).isZero();
    }
    assertThat(contradicted).isGreaterThan(20);
  }

  private void steady(int objects, int visits) {
    shard = new StaredShard(new SimulatedDisk(1), objects, 1);
    for (int visit = 0; visit < visits; visit++) {
      recipes.add(Recipe.of(Recipe.NEWEST));
      shard.visit(60_000 + visit / 1000.0, Integer.MAX_VALUE);
    }
  }

  private void stare(HistorySpool spool) {
    LongStream.range(420, 423).forEach(id -> take(spool, heads(id), false));
  }

  private void pass(int seconds) {
    IntStream.range(0, seconds).forEach(_ -> clock.advance(Duration.ofSeconds(1)));
  }

  private HistorySpool spool(long memoryBytes, long heapBytes) {
    files = new SpoolFiles(disk, () -> spareBytes, clock, Runnable::run);
    return new HistorySpool(files, memoryBytes, heapBytes, () -> (_, _) -> Demand.Level.NONE);
  }

  /** Does as a stream server does, and gives how many histories the spool had. */
  private int take(HistorySpool spool, Heads heads, boolean isLate) {
    BitSet lacking = new BitSet();
    int found = check(spool.find(heads), heads, lacking);
    if (!lacking.isEmpty()) {
      Heads rest = heads.select(lacking.stream().toArray());
      Claim claim = spool.claim(rest, isLate);
      add(spool, rest);
      spool.settle(claim, rest);
    }
    return found;
  }

  private void add(HistorySpool spool, Heads heads) {
    Alerts whole = whole(heads);
    AlertBytes.Builder built = new AlertBytes.Builder(heads.size(), 0);
    IntStream.range(0, heads.size()).forEach(row -> built.add(whole.bytes(row)));
    AlertBytes bytes = built.build();
    spool.add(heads, bytes);
    bytes.release();
  }

  private int read(HistorySpool spool, Heads heads) {
    return check(spool.find(heads), heads, new BitSet());
  }

  /** Gives how many of the alerts that it makes have a history. */
  private int check(HistorySpool.Lookup known, Heads heads, BitSet lacking) {
    Alerts whole = whole(heads);
    HistorySpool.Found found = known.alerts();
    int[] rows = found.rows().stream().toArray();
    assertThat(found.alerts().size()).isEqualTo(rows.length);
    for (int at = 0; at < rows.length; at++) {
      assertThat(Arrays.mismatch(found.alerts().bytes(at), whole.bytes(rows[at]))).isEqualTo(-1);
    }
    found.alerts().release();
    lacking.set(0, heads.size());
    lacking.andNot(found.rows());
    return (int) IntStream.of(rows).filter(row -> heads.alert(row).historyLength() > 0).count();
  }

  private PagedHeads paged(long exposureId) {
    Reading reading = reading(recipeOf(exposureId));
    Alerts light = reading.walk(shard.alerts(exposureId, exposureId), null);
    return PagedHeads.of(reading.recipe(), List.of(HeadPage.of(reading.recipe().schema(), light)));
  }

  private Heads heads(long exposureId) {
    return heads(shard.alerts(exposureId, exposureId));
  }

  private Heads heads(AlertKeys keys) {
    Reading reading = reading(recipeOf(keys.lastExposure()));
    Alerts light = reading.walk(keys, null);
    return new Heads(keys, reading.recipe(), light.heads(), light.headEnds());
  }

  private Recipe recipeOf(long exposureId) {
    return recipes.get((int) exposureId - 1);
  }

  private Alerts whole(Heads heads) {
    return reading(heads.recipe()).walkWhole(heads.keys());
  }

  private Reading reading(Recipe recipe) {
    return new Reading(shard.store, recipe, LastLimits.NONE, new Withdrawals(withdrawn));
  }
}
