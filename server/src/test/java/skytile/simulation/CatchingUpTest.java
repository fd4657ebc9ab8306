package skytile.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Streams fall behind while exposures keep coming. They must get the same bytes as one that stayed,
 * and cost the nodes little more than if they all had. Building takes simulated time.
 */
class CatchingUpTest extends TimedDelivery {
  @Test
  void aCrowdFreezesAtScatteredPlacesAndWakes() {
    List<Reader> crowd = begin(1);
    scatter(crowd, Reader::freeze);
    crowd.forEach(Reader::wake);
    assertAllCatchUp(1.01, 3.2);
  }

  @Test
  void aCrowdLeavesAtScatteredPlacesAndReconnects() {
    List<Reader> crowd = begin(1);
    scatter(crowd, reader -> reader.stream.close());
    crowd.forEach(reader -> reader.connect(reader.machine));
    assertAllCatchUp(1.01, 3);
  }

  /** They want far more sheets than the spool holds, and a full disk keeps it from writing. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void manyFiltersThatHaveScatteredCostAFewReadingsOfEachSheet(int secondsApart) {
    fields = 12;
    scatteredCost = 16;
    start(1);
    Site.Machine node = site.machines.getFirst();
    new Reader(1, node);
    List<Reader> crowd = IntStream.range(0, 48).mapToObj(it -> new Reader(40 + it, node)).toList();
    for (int each = -fields; each < crowd.size() / 2; each++) {
      crowd.subList(Math.max(0, 2 * each), Math.max(0, 2 * each + 2)).forEach(Reader::freeze);
      save();
      site.timeline.rest(Duration.ofSeconds(secondsApart));
    }
    site.timeline.rest(Duration.ofSeconds(10));
    node.disk.fillUp(0);
    long before = histories;

    crowd.forEach(Reader::wake);
    assertAllHaveEverything();

    // Each by itself would have cost 6.7 readings. Those who trail and those behind take one each.
    assertThat((histories - before) / (double) ROWS / 24).as("readings").isLessThan(3);
    assertThat(madeHeads()).isLessThan(1.01);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aScatteredCrowdCostsWhatACalmOneDoesAndIsOnTimeWithinAMinute(boolean areCut) {
    double calm = scatterOnABusyNode(areCut, OptionalLong.empty());

    assertThat(readers).as("a minute later").allMatch(it -> it.completed >= last - 1);
    assertAllHaveEverything();
    assertThat((double) histories / delivered() / calm).as("times calm").isLessThan(1.25);
  }

  /** The spool's files hold seven tenths. Reading the rest once more would cost about 1.2. */
  @Test
  void soDoesOneThatWantsMoreThanTheDiskHasRoomFor() {
    double calm = scatterOnABusyNode(false, OptionalLong.of(24_000_000));

    assertAllHaveEverything();
    assertThat((double) histories / delivered() / calm).as("times calm").isLessThan(1.25);
  }

  /**
   * The node is 85% busy, and no field returns. The readers leave one by one over 60 exposures,
   * which are several times its memory, and come back together. It ends a minute later.
   *
   * @return the cost of a delivered alert while all were on time
   */
  private double scatterOnABusyNode(boolean areCut, OptionalLong freeDiskBytes) {
    fields = 85;
    scatteredCost = 16;
    headNanos = 0;
    start(1);
    IntStream.range(0, fields).forEach(_ -> save());
    site.timeline.rest(Duration.ofMinutes(1));
    first = last + 1;
    historyNanos = 0;
    Site.Machine node = site.machines.getFirst();
    new Reader(1, node);
    new Reader(97, node);
    List<Reader> crowd =
        IntStream.range(0, 60)
            .mapToObj(it -> new Reader(it % 15 == 0 ? 1 : 40 + it, node))
            .toList();
    expose(5);
    double calm = (double) histories / delivered();
    historyNanos = 5 * INTERVAL.toNanos() * 85 / 100 / histories;
    freeDiskBytes.ifPresent(node.disk::fillUp);

    for (Reader reader : crowd) {
      expose(1);
      if (areCut) {
        reader.stream.close();
      } else {
        reader.freeze();
      }
    }
    crowd.forEach(areCut ? reader -> reader.connect(node) : Reader::wake);
    expose(20);
    return calm;
  }

  @Test
  void aNodeDiesWhileItsStreamsAreBehind() {
    List<Reader> crowd = begin(3);
    scatter(crowd, Reader::freeze);
    crowd.forEach(Reader::wake);
    expose(1);
    Site.Machine dead = site.machines.getLast();
    dead.life.kill();
    crowd.stream()
        .filter(reader -> reader.machine.equals(dead))
        .forEach(reader -> reader.connect(site.machines.getFirst()));
    assertAllCatchUp(2, 5.5);
  }

  @Test
  void aBusyNodeHasHalfOfItsCoresForAMinute() {
    begin(1);
    headNanos = 2_000_000;
    historyNanos = 3_000_000;
    expose(20);
    headNanos /= 2;
    historyNanos /= 2;
    assertAllCatchUp(1.01, 2);
  }

  @Test
  void atTwiceThePaceThatANodeCanDeliverItKeepsEightTenthsOfItsRate() {
    begin(1);
    headNanos = 2 * INTERVAL.toNanos() / ROWS / 3;
    historyNanos = 2 * headNanos;
    expose(20);
    double bestRows =
        last * ROWS / 2.0 * readers.stream().mapToDouble(it -> 1.0 / it.modulus).sum();
    assertThat(delivered() / bestRows).as("share of the best rate").isGreaterThan(0.8);
  }

  @Test
  void itKeepsThatRateAlsoWhenItsFiltersTogetherTakeTwoFifths() {
    begin(1);
    IntStream.of(5, 7, 11, 13).forEach(modulus -> new Reader(modulus, site.machines.getFirst()));
    historyNanos = INTERVAL.toNanos() / ROWS * 10 / 24;
    headNanos = historyNanos;
    expose(10);
    double best = deliveredIn(10);
    // Half the speed is as twice the pace.
    historyNanos *= 2;
    headNanos *= 2;
    expose(10);
    double got = 2 * deliveredIn(15) / best;
    assertThat(got).as("share of the best rate").isGreaterThan(0.8);
  }

  @Test
  void filtersThatHaveCreptAheadDoNotKeepABusyNodeBehind() {
    begin(1);
    IntStream.of(5, 7, 11, 13).forEach(modulus -> new Reader(modulus, site.machines.getFirst()));
    headNanos = 600_000;
    historyNanos = 2_500_000;
    expose(9);
    // The node could now keep up, but not with the filters' rows built twice.
    historyNanos = 1_750_000;
    expose(25);

    assertThat(readers).allMatch(it -> it.completed >= last - 3);
  }

  @Test
  void norDoFiltersThatAreOverAMinuteAhead() {
    start(1);
    Reader whole = new Reader(1, site.machines.getFirst());
    IntStream.of(3, 5, 7, 11).forEach(modulus -> new Reader(modulus, site.machines.getFirst()));
    whole.freeze();
    historyNanos = 1_750_000;

    for (int each = 1; each <= 46; each++) {
      save();
      site.timeline.rest(INTERVAL);
      if (each == 22) {
        whole.wake();
      }
    }

    assertThat(last - whole.completed).as("exposures behind").isLessThan(22);
  }

  @Test
  void streamsThatOnlyTheNodeHoldsUpShareTheirWorkHoweverLateItGets() {
    begin(1);
    new Reader(5, site.machines.getFirst());
    headNanos = 3_000_000;
    historyNanos = 2_000_000;
    IntStream.range(0, 24).forEach(_ -> save());
    site.timeline.rest(Duration.ofSeconds(100));

    assertThat(readers).allMatch(it -> it.completed < last);
    assertAllHaveEverything();
    assertThat(madeHeads()).isGreaterThanOrEqualTo(1).isLessThan(1.01);
    assertThat((double) histories / ROWS / last).isLessThan(1.1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"frozen", "slow", "far back"})
  void aFilterInABacklogDoesNotWaitForAStrangersWholeStream(String how) {
    start(1);
    Reader stranger = new Reader(1, site.machines.getFirst());
    Reader filter = new Reader(97, site.machines.getFirst());
    if (how.equals("slow")) {
      stranger.pauseNanos = 10 * Timeline.MILLI;
    } else {
      stranger.freeze();
    }
    if (how.equals("far back")) {
      IntStream.range(0, 10).forEach(_ -> save());
      site.timeline.rest(Duration.ofSeconds(40));
      stranger.wake();
    }
    historyNanos = 1_500_000;
    long startNanos = site.machines.getFirst().life.nanoTime();
    IntStream.range(0, 20).forEach(_ -> save());
    site.timeline.runUntil(() -> filter.completed == last, Duration.ofMinutes(5));

    // Heads take twice their time while histories are being read.
    assertThat(site.machines.getFirst().life.nanoTime() - startNanos)
        .isLessThan(2 * 20 * ROWS * headNanos + 5 * Timeline.SECOND);
  }

  @ParameterizedTest
  @CsvSource({"250, 35", "7, 50"})
  void aFilterKeepsTheMinuteBesideASlowWholeStreamAndALightOneThatRunsAhead(
      int modulus, int mostSeconds) {
    start(1);
    Site.Machine node = site.machines.getFirst();
    new Reader(1, node);
    new Reader(1, false, node);
    Reader filter = new Reader(modulus, node);
    expose(4);
    headNanos = 400_000;
    historyNanos = 2_500_000;
    IntStream.range(0, 30).forEach(_ -> save());
    site.timeline.rest(Duration.ofSeconds(mostSeconds));

    assertThat(filter.completed).isEqualTo(last);
  }

  @Test
  void lateFiltersHaveFewRowsWalkedAgainThoughTheirSheetsAreGone() {
    start(1);
    IntStream.of(3, 5, 7, 1009).forEach(modulus -> new Reader(modulus, site.machines.getFirst()));
    site.timeline.rest(INTERVAL);
    historyNanos = 10_000_000;
    IntStream.range(0, 36).forEach(_ -> save());
    site.timeline.runUntil(
        () -> readers.stream().allMatch(it -> it.completed == last), Duration.ofMinutes(20));

    assertThat(readers).allMatch(it -> it.completed == last);
    assertThat(madeHeads()).isGreaterThanOrEqualTo(1).isLessThan(1.03);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lateReadersThatNeverMeetShareTheSpoolAndLoseNothingWithIt(boolean isDamaged) {
    start(1);
    Site.Machine node = site.machines.getFirst();
    new Reader(1, node);
    new Reader(97, node);
    expose(24);
    site.timeline.rest(Duration.ofMinutes(1));
    assertThat(spoolFiles(node)).as("for those who were on time").isEmpty();
    long before = histories;

    for (int each = 0; each < 12; each++) {
      new Reader(each < 3 ? 1 : each % 3 + 1, node);
      assertAllHaveEverything();
      assertThat(spoolFiles(node).isEmpty()).as("for a lone replay").isEqualTo(each == 0);
      for (String file : isDamaged && each == 5 ? spoolFiles(node) : List.<String>of()) {
        node.disk.flipBit(file, site.timeline.random.nextInt(8 * 35));
      }
    }

    // Each by itself would have had 8.5 of them read.
    assertThat((double) (histories - before) / ROWS / last).isLessThan(isDamaged ? 5 : 2.5);
    site.timeline.rest(Duration.ofMinutes(3));
    assertThat(spoolFiles(node)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 1000})
  void theSpoolKeepsForLateReadersAloneWhateverGapsTheIdsHave(int step) {
    idStep = step;
    fields = 24;
    start(1);
    Site.Machine node = site.machines.getFirst();
    new Reader(1, node);
    new Reader(97, node);
    Reader late = new Reader(1, node);
    expose(fields);
    assertThat(spoolFiles(node)).as("for those who were on time").isEmpty();

    late.freeze();
    expose(fields);
    long before = histories;
    late.wake();
    assertAllHaveEverything();

    assertThat((histories - before) / (double) ROWS).as("exposures read again").isLessThan(3);
  }

  /** The alerts that all readers get in an interval, as the mean of some. */
  private double deliveredIn(int exposures) {
    int before = delivered();
    expose(exposures);
    return (double) (delivered() - before) / exposures;
  }

  /** Gives the crowd. Two more readers stay on the first node. */
  private List<Reader> begin(int nodes) {
    start(nodes);
    new Reader(1, site.machines.getFirst());
    new Reader(97, site.machines.getFirst());
    List<Reader> crowd =
        IntStream.range(0, 12)
            .mapToObj(it -> new Reader(it % 2 == 0 ? 1 : 50 + it, site.machines.get(it % nodes)))
            .toList();
    site.timeline.rest(INTERVAL);
    return crowd;
  }

  /** At its end some are over a minute behind, and the others are still live. */
  private void scatter(List<Reader> crowd, Consumer<Reader> stop) {
    for (Reader reader : crowd) {
      expose(2);
      stop.accept(reader);
    }
    expose(6);
  }

  /** The bounds are on how often the mean alert's head and history were built. */
  private void assertAllCatchUp(double mostHeads, double mostHistories) {
    expose(10);
    assertAllHaveEverything();
    assertThat(madeHeads()).isGreaterThanOrEqualTo(1).isLessThan(mostHeads);
    assertThat((double) histories / ROWS / last).isLessThan(mostHistories);
  }

  private void expose(int exposures) {
    for (int each = 0; each < exposures; each++) {
      save();
      site.timeline.rest(INTERVAL);
      assertThat(readers.subList(0, 2))
          .as("those who read promptly keep the minute")
          .allMatch(it -> INTERVAL.multipliedBy(last - it.completed).toSeconds() < 60);
    }
  }
}
