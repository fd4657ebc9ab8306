package skytile.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Metrics;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.alert.Recipe;
import skytile.exposure.Band;
import skytile.exposure.Exposure;
import skytile.exposure.Ids;
import skytile.filter.Where;
import skytile.owner.ListScope;
import skytile.owner.PageSource.ReadHeadPages;
import skytile.owner.StreamPart;
import skytile.publish.range.Selection;
import skytile.publish.range.Selection.Bounds;
import skytile.world.SimulatedDisk;

/** Each head is worked out once, and no state of the head log changes an alert. */
@Isolated("it reads the process's counters")
class HeadLogSimulationTest {
  /** Over a thousand, so that each exposure has a span to itself. */
  private static final int ROWS = 1100;

  private static final int EXPOSURES = 8;

  /** It needs heads, and passes all. */
  private static final String ANY = "nNights > 0 OR lastLimitFlux > 0";

  private final SimpleMeterRegistry meters = new SimpleMeterRegistry();
  private final Map<Long, byte[]> firstBytes = new HashMap<>();
  private Site site;
  private long last;

  @AfterEach
  void close() {
    site.close();
    Metrics.removeRegistry(meters);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void headsAreMadeUnaskedAndServeEveryLaterReaderAlsoAfterARestart(int nodes) {
    start(nodes);
    expose(EXPOSURES);
    assertThat(workedOut()).isEqualTo(EXPOSURES * ROWS);

    site.machines.forEach(this::assertReadsAll);
    restart();
    site.machines.forEach(this::assertReadsAll);

    assertThat(workedOut()).isEqualTo(EXPOSURES * ROWS);
    assertThat(site.machines).allMatch(it -> it.heads.syncs() == 0 && it.heads.openFiles() == 0);
  }

  @Test
  void aColdFieldComesInManyPagesThatHaveEachAlertOnce() {
    start(1);
    Site.Machine node = site.machines.getFirst();
    List<Long> got = read(node, ANY, Long.MAX_VALUE);
    expose(2 * ROWS, 0, 1);
    site.timeline.rest(Duration.ofMinutes(2));
    expose(2 * ROWS, 0, 1);
    node.disk.keepCold();
    expose(2 * ROWS, 0, 1);

    assertThat(node.services.heads().find(2, 3))
        .extracting(it -> it.set().pages().size())
        .containsExactly(1, 8);
    assertThat(got).hasSize(6 * ROWS).doesNotHaveDuplicates();
  }

  @Test
  void pagesThatAreWalkedTogetherHaveEachAlertOnce() {
    start(1);
    Site.Machine node = site.machines.getFirst();
    List<Long> got = read(node, ANY, Long.MAX_VALUE);
    expose(40_000, 0, 1);

    assertThat(node.services.heads().find(1, 1).getFirst().set().pages()).hasSizeGreaterThan(4);
    assertThat(got).hasSize(40_000).doesNotHaveDuplicates();
    assertThat(workedOut()).isEqualTo(40_000);
  }

  @Test
  void liveReadersOnEveryNodeShareOneMakingOfEachHead() {
    start(3);
    List<List<Long>> got = site.machines.stream().map(it -> read(it, ANY, Long.MAX_VALUE)).toList();
    expose(EXPOSURES);

    assertThat(got).allMatch(it -> it.size() == EXPOSURES * ROWS);
    assertThat(workedOut()).isEqualTo(EXPOSURES * ROWS);
  }

  @ParameterizedTest
  @ValueSource(strings = {"damaged", "cut short", "lost", "swapped", "unreadable"})
  void headsThatTheDiskDoesNotKeepAreMadeAgainOnce(String fault) {
    start(1);
    Site.Machine node = site.machines.getFirst();
    read(node, ANY, Long.MAX_VALUE);
    IntStream.range(0, EXPOSURES).forEach(_ -> expose(1));
    List<String> files = node.heads.list();
    byte[] other = node.heads.read(files.getLast()).orElseThrow();
    restart();
    for (String file : files.subList(0, EXPOSURES - 1)) {
      byte[] bytes = node.heads.read(file).orElseThrow();
      switch (fault) {
        case "damaged" -> node.heads.flipBit(file, site.timeline.random.nextInt(8 * bytes.length));
        case "cut short" -> node.heads.write(file, new byte[bytes.length / 2]);
        case "lost" -> node.heads.delete(file);
        case "swapped" -> node.heads.write(file, other);
        default -> node.heads.spoil(file);
      }
    }

    assertReadsAll(node);
    restart();
    assertReadsAll(node);
    long afterMending = workedOut();
    restart();
    assertReadsAll(node);

    assertThat(afterMending).isGreaterThan(EXPOSURES * ROWS).isEqualTo(workedOut());
  }

  @Test
  void aDiskThatFailsOrFillsUpCostsNoAlertAndTheLogGivesWay() {
    start(1);
    Site.Machine node = site.machines.getFirst();
    List<Long> live = read(node, ANY, Long.MAX_VALUE);
    node.heads.failSome(Set.of(SimulatedDisk.Call.values()), 2);
    expose(EXPOSURES / 2);
    node.heads.heal();
    expose(EXPOSURES / 2);
    assertThat(node.services.heads().diskBytes()).isPositive();

    node.disk.fillUp(0);
    site.timeline.rest(Duration.ofSeconds(30));
    assertThat(node.services.heads().diskBytes()).isZero();
    node.disk.heal();

    assertThat(live).hasSize(EXPOSURES * ROWS);
    assertReadsAll(node);
  }

  @ParameterizedTest
  @ValueSource(strings = {"deleted", "refused", "given way"})
  void anIdleNodeStoresLostHeadsAgainOnceItCanAndNoSooner(String how) {
    start(1);
    Site.Machine node = site.machines.getFirst();
    if (how.equals("refused")) {
      node.heads.fillUp(0);
    }
    expose(EXPOSURES);
    site.timeline.rest(Duration.ofMinutes(2));
    if (how.equals("given way")) {
      node.disk.fillUp(0);
    }
    site.timeline.rest(Duration.ofMinutes(10));
    assertThat(workedOut()).as("while nothing can be stored").isEqualTo(EXPOSURES * ROWS);

    node.heads.heal();
    node.disk.heal();
    node.heads.list().forEach(node.heads::delete);
    site.timeline.rest(Duration.ofSeconds(100));

    assertThat(workedOut()).isEqualTo(2 * EXPOSURES * ROWS);
    restart();
    assertReadsAll(node);
    assertThat(workedOut()).as("after a restart").isEqualTo(2 * EXPOSURES * ROWS);
  }

  @Test
  void aDiskThatTakesOnlyTinyFilesIsTriedEverLessOften() {
    start(1);
    site.machines.getFirst().heads.fillUp(5000);
    expose(1);

    site.timeline.rest(Duration.ofHours(1));

    assertThat(workedOut()).isBetween(2L * ROWS, 8L * ROWS);
  }

  @Test
  void headsThatWereMissedAreMadeOnceNoExposuresComeAndQueriesGetACore() {
    start(1);
    Site.Machine node = site.machines.getFirst();
    expose(3);
    node.life.kill();
    node.heads.wipe();
    restart();
    IntStream.range(0, 10)
        .forEach(
            _ -> {
              expose(ROWS, 0, 0.01);
              site.timeline.rest(Duration.ofSeconds(30));
            });
    assertThat(workedOut()).as("during a night").isEqualTo(last * ROWS);

    node.life.starveQueries(Duration.ofMinutes(10));
    site.timeline.rest(Duration.ofMinutes(2));
    List<Long> live = read(node, ANY, last + 1, Long.MAX_VALUE);
    expose(ROWS, 0, 0.01);
    assertThat(live).hasSize(ROWS);
    assertThat(workedOut()).as("while queries get no core").isEqualTo(last * ROWS);

    node.life.starveQueries(Duration.ZERO);
    site.timeline.rest(Duration.ofMinutes(15));
    assertThat(workedOut()).isEqualTo((last + 3) * ROWS);
    assertReadsAll(node);
    assertThat(workedOut()).isEqualTo((last + 3) * ROWS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStandInMakesHeadsOnlyIfItsAskerIsStillThereByTheirTurn(boolean stays) {
    start(3);
    expose(1);
    Site.Machine node = site.machines.getFirst();
    List<Integer> others =
        site.first.allShards().stream().filter(it -> site.first.firstReplica(it) != 0).toList();
    var edition = Recipe.of(Recipe.NEWEST).edition();
    var request =
        new ReadHeadPages(others, 1, 1, ListScope.ALL, Optional.empty(), edition, true, true);
    node.life.starveDelivery(Duration.ofSeconds(1));
    AtomicBoolean hasLeft = new AtomicBoolean();
    var _ = node.services.pages().read(request, hasLeft::get);
    site.timeline.rest(Duration.ofMillis(1500));
    hasLeft.set(!stays);
    site.timeline.rest(Duration.ofSeconds(60));

    assertThat(node.services.heads().find(1, 1)).hasSize(stays ? 2 : 1);
    assertThat(workedOut() > ROWS).isEqualTo(stays);
  }

  @Test
  void aLiveReaderDoesNotWaitForABacklogOfHeads() {
    start(1);
    Site.Machine node = site.machines.getFirst();
    node.life.starveDelivery(Duration.ofMillis(500));
    IntStream.range(0, 100).forEach(_ -> save(1, 0, 0.001));
    site.timeline.rest(Duration.ofSeconds(5));
    node.life.starveQueries(Duration.ofMinutes(2));
    List<Long> live = read(node, ANY, last + 1, Long.MAX_VALUE);
    expose(1, 0, 0.001);
    site.timeline.rest(Duration.ofSeconds(30));
    assertThat(live).containsExactly(Ids.alertId(last, 0));

    node.life.starveDelivery(Duration.ZERO);
    site.timeline.rest(Duration.ofSeconds(30));
    assertThat(workedOut()).isEqualTo(last);
    assertThat(node.services.heads().find(1, last))
        .as("small ones go in groups")
        .hasSizeLessThan(25);
  }

  @Test
  void theHeadsOfAnotherHistoryNeverServe() {
    start(1);
    expose(3);
    SimulatedDisk lostHeads = site.machines.getFirst().heads.peek();
    close();
    last = 0;
    start(1);
    // The same alerts of the same objects, but for one flux in their history.
    expose(1, 77);
    expose(2);
    Site.Machine node = site.machines.getFirst();
    assertReadsAll(node);

    node.life.kill();
    node.heads.wipe();
    lostHeads.list().forEach(it -> node.heads.write(it, lostHeads.read(it).orElseThrow()));
    restart();

    assertThat(node.heads.list()).isNotEmpty().isEqualTo(lostHeads.list());
    assertReadsAll(node);
  }

  @Test
  void nightsPastTheThirtiethGoOnceTheyAreAnHourOld() {
    start(1);
    IntStream.range(0, 34)
        .forEach(
            _ -> {
              expose(3, 0, 1);
              site.timeline.rest(Duration.ofSeconds(15));
            });
    SimulatedDisk heads = site.machines.getFirst().heads;
    assertThat(heads.list()).hasSize(34);

    site.timeline.rest(Duration.ofMinutes(61));

    assertThat(heads.list()).hasSize(30).noneMatch(it -> it.matches("heads-2_[1-4]_.*"));
  }

  @Test
  void aFilterKnowsThePreviousDetectionLiveAndInAReplayOnAnyNode() {
    start(3);
    // Bands take turns, and each flux is the exposure's id.
    String condition =
        "prevFlux = flux - 2 AND prevFlux_r >= 3 AND mjd - prevMjd < 1 AND ra < 10.1";
    List<Long> live = read(site.machines.getFirst(), condition, Long.MAX_VALUE);
    IntStream.range(0, 20).forEach(_ -> expose(10, 0, 0.01));
    site.timeline.rest(Duration.ofMinutes(2));
    List<Long> replayed = read(site.machines.getLast(), condition, last);

    assertThat(live)
        .containsExactlyInAnyOrderElementsOf(
            IntStream.rangeClosed(4, 20)
                .boxed()
                .flatMap(id -> IntStream.range(0, 5).mapToObj(row -> Ids.alertId(id, row)))
                .toList());
    assertThat(replayed).isEqualTo(live);
  }

  private void start(int nodes) {
    Metrics.addRegistry(meters);
    site =
        Site.where(
            it ->
                it.machines.size() == nodes
                    && it.first.members().size() == nodes
                    && it.first.charter().shards() > 3
                    && it.first.members().stream().allMatch(member -> member.zone().isEmpty()));
    site.timeline.rest(Duration.ofSeconds(30));
  }

  private void restart() {
    site.restartAll();
    site.timeline.rest(Duration.ofSeconds(30));
  }

  private long workedOut() {
    return (long)
        meters.find("skytile.owner.heads").counters().stream().mapToDouble(Counter::count).sum();
  }

  private void assertReadsAll(Site.Machine node) {
    assertThat(read(node, ANY, last)).hasSize((int) last * ROWS).doesNotHaveDuplicates();
  }

  /** Each whole alert must have the bytes that it first had. */
  private List<Long> read(Site.Machine node, String condition, long until) {
    return read(node, condition, 1, until);
  }

  private List<Long> read(Site.Machine node, String condition, long from, long until) {
    List<Long> ids = new ArrayList<>();
    Set<Object> checked = new HashSet<>();
    Taker taker =
        new Taker(
            ids,
            chunk -> {
              int rows = checked.add(chunk) ? chunk.alerts().size() : 0;
              for (int row = 0; row < rows; row++) {
                byte[] bytes = chunk.bytes(row);
                assertThat(firstBytes.computeIfAbsent(chunk.alertId(row), _ -> bytes))
                    .isEqualTo(bytes);
              }
            });
    var selection =
        new Selection(
            Bounds.between(from, until),
            StreamPart.WHOLE,
            Optional.of(Where.parse(condition)),
            true);
    node.life.execute(
        () -> {
          var _ =
              node.services
                  .streams()
                  .open(selection)
                  .thenAccept(it -> it.deliverTo(taker, node.life));
        });
    site.timeline.rest(Duration.ofSeconds(until == last ? 120 : 1));
    return ids;
  }

  private void expose(int exposures) {
    expose(exposures, 0);
  }

  private void expose(int exposures, float moreFlux) {
    IntStream.range(0, exposures).forEach(_ -> expose(ROWS, moreFlux, 0.01));
    site.timeline.rest(Duration.ofSeconds(60));
  }

  private void expose(int rows, float moreFlux, double daysApart) {
    save(rows, moreFlux, daysApart);
    site.timeline.rest(Duration.ofSeconds(3));
  }

  private void save(int rows, float moreFlux, double daysApart) {
    Band band = ++last % 2 == 0 ? Band.G : Band.R;
    Exposure exposure = Exposure.blank(last, 61_000 + last * daysApart, band, rows);
    for (int row = 0; row < rows; row++) {
      exposure.keys()[row] = row;
      exposure.ra()[row] = 10 + row * 0.021;
      exposure.flux()[row] = last + (row == 0 ? moreFlux : 0);
      exposure.fluxErr()[row] = 1;
    }
    CompletableFuture<Object> saved = new CompletableFuture<>();
    site.insist(node -> node.ledger().save(exposure, exposure.id() - 1, false), saved::complete);
    site.timeline.runUntil(saved::isDone, Duration.ofMinutes(1));
  }
}
