package skytile.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Metrics;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.exposure.Band;
import skytile.exposure.Exposure;
import skytile.filter.Filter;
import skytile.filter.Where;
import skytile.limit.Holder;
import skytile.limit.Origin;
import skytile.limit.StreamLimits;
import skytile.owner.StreamPart;
import skytile.publish.chunk.ChunkBytes;
import skytile.publish.range.Selection;
import skytile.publish.range.Selection.Bounds;
import skytile.publish.stream.OpenStream;
import skytile.publish.stream.Subscriber;
import skytile.world.Futures;
import skytile.world.KnownBug;

/**
 * Streams fall behind while exposures keep coming. They must get the same bytes as one that stayed,
 * and cost the nodes little more than if they all had. Building takes simulated time.
 */
class CatchingUpTest {
  private static final int ROWS = 1100;

  /** Its memory holds under three of the four fields, so one that returns is read again. */
  private static final long SPOOL_BYTES = 9 << 20;

  private static final Duration INTERVAL = Duration.ofSeconds(3);

  private final List<Reader> readers = new ArrayList<>();
  private final Map<Long, Long> checksums = new HashMap<>();
  private Site site;
  private long last;

  /** Where readers begin. */
  private long first = 1;

  private long headNanos = 600_000;
  private long historyNanos = 300_000;

  /** How many times as much a history costs if its neighbour is not read with it. */
  private int scatteredCost = 1;

  private int fields = 4;

  /** By how much the exposures' ids rise. */
  private long idStep = 1;

  private final SimpleMeterRegistry meters = new SimpleMeterRegistry();
  private long heads;
  private long histories;

  private final class Reader implements Subscriber {
    final int modulus;
    final Holder client = Holder.pinned(new Origin("client " + readers.size(), ""));
    final LongList alertIds = new LongArrayList();
    CompletableFuture<?> room = CompletableFuture.completedFuture(true);
    Site.Machine machine;
    OpenStream stream;
    final boolean history;
    long completed = first - 1;
    long pauseNanos;

    Reader(int modulus, Site.Machine at) {
      this(modulus, true, at);
    }

    Reader(int modulus, boolean history, Site.Machine at) {
      this.history = history;
      this.modulus = modulus;
      readers.add(this);
      connect(at);
    }

    void connect(Site.Machine to) {
      machine = to;
      Bounds bounds =
          alertIds.isEmpty()
              ? Bounds.between(first, Long.MAX_VALUE)
              : Bounds.after(alertIds.getLast());
      Optional<Filter> filter =
          Optional.of("alertId % " + modulus + " = 0").filter(_ -> modulus > 1).map(Where::parse);
      var selection = new Selection(bounds, StreamPart.WHOLE, filter, history);
      to.life.execute(
          () ->
              Futures.listen(
                  to.services.streams().open(selection, client),
                  opened -> {
                    stream = opened;
                    opened.deliverTo(this, to.life);
                  },
                  _ -> site.timeline.after(Timeline.SECOND, () -> connect(to))));
    }

    void freeze() {
      room = new CompletableFuture<>();
    }

    void wake() {
      room.complete(null);
    }

    @Override
    public CompletableFuture<?> room() {
      return room;
    }

    @Override
    public int take(ChunkBytes chunk, int from, int to) {
      for (int row = from; row < to; row++) {
        CRC32C sum = new CRC32C();
        sum.update(chunk.alerts().view(row));
        if (history
            && checksums.computeIfAbsent(chunk.alertId(row), _ -> sum.getValue())
                != sum.getValue()) {
          throw new AssertionError("alert " + chunk.alertId(row) + " has other bytes than before");
        }
        alertIds.add(chunk.alertId(row));
      }
      if (pauseNanos > 0) {
        freeze();
        site.timeline.after(pauseNanos * (to - from), this::wake);
      }
      return to;
    }

    @Override
    public void completed(long exposureId) {
      completed = exposureId / idStep;
    }

    @Override
    public void ended() {}

    @Override
    public void failed(Throwable why) {
      throw new AssertionError(why);
    }
  }

  @AfterEach
  void close() {
    site.close();
    Metrics.removeRegistry(meters);
  }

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
  @KnownBug(value = "overload-lowers-the-rate", fails = "times calm")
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

  private static List<String> spoolFiles(Site.Machine node) {
    return node.disk.list().stream().filter(it -> it.startsWith("spool-")).toList();
  }

  /** The alerts that all readers get in an interval, as the mean of some. */
  private double deliveredIn(int exposures) {
    int before = delivered();
    expose(exposures);
    return (double) (delivered() - before) / exposures;
  }

  private int delivered() {
    return readers.stream().mapToInt(it -> it.alertIds.size()).sum();
  }

  private void start(int nodes) {
    site = Site.where(it -> it.machines.size() == nodes && it.first.members().size() == nodes);
    site.streams =
        new StreamLimits(
            64,
            64,
            1 << 20,
            1 << 16,
            SPOOL_BYTES,
            new StreamLimits.Budget(1 << 21, 1 << 21, 1 << 17, 8, 1),
            new StreamLimits.Budget(1 << 20, 1 << 17, 1 << 17, 2, 1));
    Metrics.addRegistry(meters);
    site.restartAll();
    site.timeline.rest(Duration.ofSeconds(30));
    site.machines.forEach(this::observe);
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

  /**
   * Counts what a node builds, and has heads and histories share one processor. A light alert costs
   * once, as {@link HeadLogSimulationTest} shows of a real head log.
   */
  private void observe(Site.Machine machine) {
    Set<Long> logged = new HashSet<>();
    long[] freeNanos = {machine.life.nanoTime(), machine.life.nanoTime()};
    OwnerCalls.intercept(
        machine,
        call -> {
          if (call.kind() == OwnerCalls.Kind.LISTING) {
            return CompletableFuture.completedFuture(null);
          }
          long before = workNanos();
          heads += call.givesHeads() ? call.alertIds().stream().filter(logged::add).count() : 0;
          histories += call.givesHeads() ? 0 : costOf(call.alertIds());
          long nowNanos = machine.life.nanoTime();
          int own = call.givesHeads() ? 0 : 1;
          long nanos = workNanos() - before;
          freeNanos[own] =
              Math.max(freeNanos[own], nowNanos) + (freeNanos[1 - own] > nowNanos ? 2 : 1) * nanos;
          CompletableFuture<Void> turn = new CompletableFuture<>();
          machine.life.schedule(
              Duration.ofNanos(freeNanos[own] - nowNanos), () -> turn.complete(null));
          return turn;
        });
  }

  /** A row costs its distance from the one before it in the call, up to that of a lone row. */
  private long costOf(List<Long> alertIds) {
    long cost = 0;
    long previous = -scatteredCost;
    for (long id : alertIds.stream().sorted().toList()) {
      cost += Math.min(scatteredCost, id - previous);
      previous = id;
    }
    return cost;
  }

  /** How often the owners have really worked out the mean alert's head. */
  private double madeHeads() {
    var counters = meters.find("skytile.owner.heads").counters();
    return counters.stream().mapToDouble(Counter::count).sum() / ROWS / last;
  }

  private long workNanos() {
    return heads * headNanos + histories * historyNanos;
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

  private void assertAllHaveEverything() {
    site.timeline.runUntil(
        () -> readers.stream().allMatch(it -> it.completed == last), Duration.ofMinutes(10));
    LongList all = readers.getFirst().alertIds;
    assertThat(all.size()).isEqualTo((last + 1 - first) * ROWS).isEqualTo(checksums.size());
    for (Reader reader : readers) {
      assertThat(reader.alertIds.toLongArray())
          .isEqualTo(all.longStream().filter(id -> id % reader.modulus == 0).toArray());
    }
  }

  private void save() {
    Exposure exposure = Exposure.blank(++last * idStep, 61_000.0 + last, Band.R, ROWS);
    for (int row = 0; row < ROWS; row++) {
      exposure.keys()[row] = row;
      exposure.ra()[row] = 10 + row * 0.02;
      exposure.dec()[row] = last % fields;
    }
    CompletableFuture<Object> saved = new CompletableFuture<>();
    site.insist(
        node -> node.ledger().save(exposure, exposure.id() - idStep, false), saved::complete);
    site.timeline.runUntil(saved::isDone, Duration.ofMinutes(1));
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
