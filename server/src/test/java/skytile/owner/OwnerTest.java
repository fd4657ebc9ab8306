package skytile.owner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.io.DecoderFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.alert.Alerts;
import skytile.alert.Recipe;
import skytile.buffer.AlertBytes;
import skytile.coverage.LastLimits;
import skytile.exposure.Chips;
import skytile.exposure.Column;
import skytile.exposure.Edition;
import skytile.exposure.RandomColumns;
import skytile.exposure.Withdrawals;
import skytile.exposure.Withdrawals.Withdrawal;
import skytile.heads.HeadPage;
import skytile.sky.Cone;
import skytile.sky.Vector;
import skytile.world.SimulatedDisk;

class OwnerTest {
  private static final int NEVER = Integer.MAX_VALUE;

  private final MeterRegistry meters = new SimpleMeterRegistry();
  private final List<Withdrawal> withdrawn = new ArrayList<>();
  private long nowNanos;

  /** The newest. */
  private Owner owner;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void givesTheBytesOfTheWalkThroughEvictionsRestartsWithdrawalsAndCuts(int seed) {
    StaredShard shard = new StaredShard(new SimulatedDisk(seed), 12, seed);
    Random random = shard.random;
    randomOwner(random);
    double mjd = 60_000;
    int recipe = 2;
    for (int step = 0; step < 600; step++) {
      mjd += random.nextInt(4) * 0.25 + 0.01;
      nowNanos += HotObjects.IDLE.toNanos() / 3;
      long last = shard.visit(random.nextInt(80) == 0 ? mjd - 20 : mjd, 15);
      switch (random.nextInt(100)) {
        case 0 -> randomOwner(random);
        case 1 ->
            withdrawn.add(
                new Withdrawal(
                    random.nextLong(last) + 1,
                    BitSet.valueOf(new long[] {1 + step % 3}),
                    last + 1));
        case 2 -> recipe = step > 150 ? 3 : 2;
        case 3, 4, 5, 6, 7, 8, 9, 10, 11, 12 -> shard.flushAndMerge();
        default -> {}
      }
      for (int asked = random.nextInt(3); asked > 0; asked--) {
        long until = Math.max(1, last - random.nextLong(2) * random.nextInt(3));
        AlertKeys rows =
            shard
                .alerts(until - random.nextInt(2), until)
                .where(row -> row == 0 || random.nextInt(8) > 0);
        Reading reading = reading(shard, recipe);
        assertWalked(owner.heads(0, reading, rows), reading, rows);
      }
      if (random.nextInt(60) == 0) {
        // Another history, which is asked about only once it has passed the states of the first.
        shard.store = shard.store.dropUnflushed();
        while (shard.store.applied() < last) {
          mjd += 0.01;
          shard.visit(mjd, 15);
        }
      }
    }
    assertThat(heads("state")).isGreaterThan(1500);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void liveAlertsHaveTheDeclaredValuesAndTheBytesOfTheWalk(int seed) throws IOException {
    StaredShard shard = new StaredShard(new SimulatedDisk(seed), 5, seed);
    Random random = shard.random;
    RandomColumns survey = new RandomColumns(seed);
    Map<Long, Map<Integer, Long>> sent = new HashMap<>();
    shard.filling =
        exposure -> {
          List<Map<Integer, Long>> values = survey.values(exposure.size());
          for (int row = 0; row < exposure.size(); row++) {
            sent.put(exposure.alertId(row), values.get(row));
          }
          return exposure.with(survey.extras(values));
        };
    owner(new HotObjects(1 << 20, () -> nowNanos));
    List<Recipe> recipes = new ArrayList<>();
    for (int step = 0; step < 400; step++) {
      survey.declare(random.nextInt(40) == 0 ? random.nextInt(1, 2 + seed * seed * seed) : 0);
      recipes.add(Recipe.of(new Edition(3, survey.declared())));
      long last = shard.visit(60_000 + step * 0.01, 15);
      if (random.nextInt(30) == 0) {
        shard.flushAndMerge();
      }
      for (int asked = random.nextInt(3); asked > 0; asked--) {
        long id = Math.max(1, last - random.nextLong(2) * random.nextInt(4));
        Recipe recipe = recipes.get((int) id - 1);
        Reading reading = new Reading(shard.store, recipe, LastLimits.NONE, Withdrawals.NONE);
        AlertKeys rows =
            shard.alerts(Math.max(id - random.nextInt(2), recipes.indexOf(recipe) + 1), id);
        assertWalked(owner.heads(0, reading, rows), reading, rows);
        if (random.nextInt(8) == 0) {
          byte[] whole = reading.walkWhole(rows).bytes(rows.size() - 1);
          GenericRecord alert =
              new GenericDatumReader<GenericRecord>(recipe.schema().avro())
                  .read(null, DecoderFactory.get().binaryDecoder(whole, null));
          assertThat(RandomColumns.valuesOf((GenericRecord) alert.get("detection")))
              .isEqualTo(sent.get((Long) alert.get("alertId")));
          for (Object each : (List<?>) alert.get("history")) {
            GenericRecord entry = (GenericRecord) each;
            assertThat(RandomColumns.valuesOf(entry))
                .isEqualTo(survey.ofHistories(sent.get((Long) entry.get("detectionId"))));
          }
        }
      }
    }
    assertThat(survey.declared()).anyMatch(Column::history).anyMatch(it -> !it.history());
    assertThat(heads("state")).isGreaterThan(1200);
  }

  private Owner randomOwner(Random random) {
    return owner(new HotObjects(random.nextInt(12_000, 40_000), () -> nowNanos));
  }

  private void assertWalked(Alerts got, Reading reading, AlertKeys rows) {
    Alerts light = reading.walk(rows, null);
    for (int row = 0; row < rows.size(); row++) {
      assertThat(got.bytes(row)).isEqualTo(light.bytes(row));
    }
    assertThat(got.previous()).isEqualTo(light.previous());
    Heads heads = new Heads(rows, reading.recipe(), got.heads(), got.headEnds());
    if (!heads.areJoinable()) {
      assertThat(heads.alert(0).historyLength()).isGreaterThan(16_384);
      return;
    }
    AlertBytes.Builder out = new AlertBytes.Builder(0, 0);
    AlertKeys measured =
        PagedHeads.of(reading.recipe(), List.of(HeadPage.of(reading.recipe().schema(), got)))
            .keys();
    assertThat(heads.join(reading.store(), reading.withdrawals(), false, out)).isTrue();
    Alerts whole = reading.walkWhole(rows);
    AlertBytes joined = out.build();
    assertThat(joined.size()).isEqualTo(rows.size());
    for (int at = 0; at < joined.size(); at++) {
      assertThat(joined.bytes(at)).isEqualTo(whole.bytes(at));
      assertThat(measured.cost(at, reading.recipe().schema()))
          .isGreaterThanOrEqualTo(joined.length(at));
    }
    joined.release();
  }

  @Test
  void anAlertThatTheStatesHavePassedIsWalkedAndLeavesThemAlone() {
    StaredShard shard = aged(100, 200);
    owner(new HotObjects(1 << 20, () -> nowNanos));
    for (long exposure : new long[] {196, 198, 150, 199, 200}) {
      AlertKeys rows = shard.alerts(exposure, exposure);
      assertWalked(owner.heads(0, reading(shard, 3), rows), reading(shard, 3), rows);
    }

    assertThat(heads("walk")).isEqualTo(200);
    assertThat(heads("state")).isEqualTo(400);
  }

  @Test
  void aWithdrawalCostsOneWalkOfTheObjectsNearItAndNoneOfOthers() {
    StaredShard shard = aged(20, 200);
    owner(new HotObjects(1 << 20, () -> nowNanos));
    for (long exposure = 191; exposure <= 200; exposure++) {
      // No object of the shard was detected on chip 9.
      withdrawn.add(
          exposure == 196
              ? new Withdrawal(50, Chips.parse("1"), exposure, new Cone(Vector.of(10, 5), 3600))
              : new Withdrawal(
                  exposure - 1, Chips.parse("9"), exposure, new Cone(Vector.of(13, 5), 3600)));
      AlertKeys rows = shard.alerts(exposure, exposure);
      assertWalked(owner.heads(0, reading(shard, 3), rows), reading(shard, 3), rows);
      assertThat(heads("walk")).isEqualTo(exposure < 196 ? 20 : 40);
    }
  }

  @Test
  void ofTenTimesAsManyObjectsAsFitATenthStayHot() {
    StaredShard shard = aged(500, 70);
    HotObjects hot = new HotObjects(70_000, () -> nowNanos);
    Owner owner = owner(hot);
    for (long exposure = 60; exposure <= 70; exposure++) {
      AlertKeys all = shard.alerts(exposure, exposure);
      for (int tenth = 0; tenth < 10; tenth++) {
        int own = tenth;
        owner.heads(0, reading(shard, 3), all.where(row -> row / 50 == own));
        assertThat(hot.bytes()).isLessThanOrEqualTo(70_000);
      }
    }
    assertThat(heads("state")).isBetween(400L, 600L);
  }

  @Test
  void statesInSeveralStripesFillTheBudgetAndKeepWithinIt() {
    StaredShard shard = aged(8000, 62);
    HotObjects hot = new HotObjects(6 << 20, () -> nowNanos);
    owner(hot);
    for (long exposure = 59; exposure <= 62; exposure++) {
      AlertKeys rows = shard.alerts(exposure, exposure);
      assertWalked(owner.heads(0, reading(shard, 3), rows), reading(shard, 3), rows);
      assertThat(hot.bytes()).isBetween(5L << 20, 6L << 20);
    }
    assertThat(heads("state")).isGreaterThan(8000);
  }

  @Test
  void idleObjectsGiveWayToAFieldThatComesBack() {
    StaredShard shard = aged(100, 70);
    owner(new HotObjects(60_000, () -> nowNanos));
    for (long exposure = 60; exposure <= 62; exposure++) {
      owner.heads(0, reading(shard, 3), shard.alerts(exposure, exposure).where(row -> row >= 5));
    }
    long before = heads("state");
    nowNanos += HotObjects.IDLE.toNanos();
    for (long exposure = 63; exposure <= 66; exposure++) {
      owner.heads(0, reading(shard, 3), shard.alerts(exposure, exposure).where(row -> row < 5));
    }
    assertThat(heads("state") - before).as("from the third visit on").isEqualTo(10);
  }

  @Test
  void anObjectOfAHundredThousandDetectionsIsWalkedOnce() {
    StaredShard shard = aged(1, 100_020);
    owner(new HotObjects(1 << 20, () -> nowNanos));
    assertThatThrownBy(
            () ->
                owner.heads(
                    0,
                    reading(shard, 3).withoutPages(),
                    shard.alerts(100_001, 100_001).withLengths(0)))
        .isInstanceOf(Reading.TooLong.class);
    for (long exposure = 100_001; exposure < 100_020; exposure++) {
      owner.heads(0, reading(shard, 3), shard.alerts(exposure, exposure));
    }
    AlertKeys last = shard.alerts(100_020, 100_020);
    assertWalked(owner.heads(0, reading(shard, 3), last), reading(shard, 3), last);
    assertThat(heads("walk")).isEqualTo(1);
  }

  /** Of visits a second apart. */
  private static StaredShard aged(int stars, int visits) {
    StaredShard shard = new StaredShard(new SimulatedDisk(1), stars, 1);
    for (int visit = 0; visit < visits; visit++) {
      shard.visit(60_000 + visit / 86_400.0, NEVER);
    }
    return shard;
  }

  private Owner owner(HotObjects hot) {
    owner = new Owner(hot, meters);
    return owner;
  }

  private Reading reading(StaredShard shard, int recipe) {
    return new Reading(shard.store, Recipe.of(recipe), LastLimits.NONE, new Withdrawals(withdrawn));
  }

  private long heads(String from) {
    return (long) meters.counter("skytile.owner.heads", "from", from).count();
  }
}
