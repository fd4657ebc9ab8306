package skytile.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.limit.Holder;
import skytile.owner.StreamPart;
import skytile.publish.range.Selection;
import skytile.publish.range.Selection.Bounds;
import skytile.world.Futures;

/**
 * A node that could keep up must recover, so being late must not make a row dearer. And what it
 * does for that must let no reader hold up the others. No field returns, and the spool's memory
 * holds about four exposures.
 */
class RecoveryTest extends TimedDelivery {
  /** Blocks hold fewer rows as histories grow, and each call costs a little. */
  private static final double MOST_TIMES_CALM = 1.05;

  private int visits = 1;
  private long spoolMib = 3;
  private Site.Machine node;
  private List<Reader> wholes;
  private List<Reader> filters;

  /** What the store does for an exposure while all are on time. */
  private double calmWork;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void afterAShortageOfAnyLengthEachRowIsStillBuiltOnceAndTheLagShrinks(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    idStep = List.of(1, 1000).get(seed % 2);
    int shortage = random.nextInt(20, 30);
    double load = random.nextDouble(0.6, 0.8);
    int recovery = (int) (shortage / (1 / (load * MOST_TIMES_CALM) - 1));
    begin(random.nextInt(1, 5), load, seed % 3 == 0 ? 8_000_000 : 0);
    long before = histories;
    long usualNanos = historyNanos;

    historyNanos = usualNanos * 10;
    play(shortage);
    historyNanos = usualNanos;
    assertThat(lagOf(wholes)).as("after the shortage").isGreaterThan(shortage / 2);
    int played = shortage;
    for (; played < shortage + recovery && lagOf(readers) > 1; played++) {
      play(1);
    }

    assertThat((histories - before) / calmWork / played)
        .as("times calm")
        .isLessThan(MOST_TIMES_CALM);
    assertThat(lagOf(readers)).as("in the end").isLessThanOrEqualTo(1);
    assertThat(readers).allMatch(it -> it.stream.isLive());
    assertThat(spoolFiles(node)).isEmpty();
    assertAllHaveEverything();
  }

  /** The calm rate is taken over a whole round of the fields. With no shortage, it is a control. */
  @ParameterizedTest
  @CsvSource({"0, 24", "20, 24", "20, 12", "20, 48"})
  void soItIsWithLongerHistoriesAndARoomySpool(int shortage, int mib) {
    visits = 20;
    spoolMib = mib;
    begin(2, 0.5, 1_000_000_000);
    play(fields);
    long before = histories;
    play(fields);
    long usualNanos = (long) (INTERVAL.toNanos() * 0.7 * fields / (histories - before));

    historyNanos = usualNanos * 10;
    play(shortage);
    historyNanos = usualNanos;
    play(100);

    assertThat(lagOf(readers)).as("in the end").isLessThanOrEqualTo(1);
    assertAllHaveEverything();
  }

  /** Sending is the slower part, as in a crowded exposure, so the filters would run ahead. */
  @Test
  void aBacklogThatIsLargerThanTheSpoolIsBuiltOnce() {
    begin(3, 0.01, 0);
    wholes.forEach(it -> it.sendNanos = 100_000);
    long before = histories;

    IntStream.range(0, 30).forEach(_ -> save());
    assertAllHaveEverything();

    assertThat((histories - before) / calmWork / 30).as("times calm").isLessThan(MOST_TIMES_CALM);
  }

  /** With everything built for those on time and again for these, the node would not gain. */
  @Test
  void readersWhoComeOverLateCatchUpOnABusyNodeWithAFullDisk() {
    begin(1, 0.7, 0);
    Reader moved = new Reader(1, node);
    play(1);
    moved.stream.close();
    play(5);

    moved.connect(node);
    for (int each = 0; each < 40; each++) {
      play(1);
      assertThat(INTERVAL.multipliedBy(lagOf(filters))).isLessThan(Duration.ofSeconds(30));
    }

    assertThat(lagOf(readers)).isLessThanOrEqualTo(1);
    assertAllHaveEverything();
  }

  @ParameterizedTest
  @CsvSource({
    "frozen, 0",
    "slow, 0",
    "far back, 0",
    "reconnecting, 0",
    "a crowd, 0",
    "rendering, 0",
    "frozen, 1000000000",
    "far back, 1000000000",
    "reconnecting, 1000000000"
  })
  void strangersDoNotHoldUpManyFiltersInABacklog(String how, long freeDiskBytes) {
    begin(1, 0.05, freeDiskBytes);
    Reader stranger = new Reader(1, node);
    stranger.renderNanos = how.equals("rendering") ? 200 * Timeline.MILLI : 0;
    play(1);
    switch (how) {
      case "slow" -> stranger.pauseNanos = 10 * Timeline.MILLI;
      case "rendering" -> stranger.sendNanos = 1;
      case "a crowd" ->
          IntStream.range(0, 35).forEach(_ -> new Reader(1, node).sendNanos = 10 * Timeline.MILLI);
      case "reconnecting" -> reconnectForEver(stranger);
      default -> stranger.freeze();
    }
    play(how.equals("far back") ? 25 : 1);
    if (how.equals("far back")) {
      stranger.sendNanos = 10 * Timeline.MILLI;
      stranger.wake();
    }

    long startNanos = node.life.nanoTime();
    IntStream.range(0, 20).forEach(_ -> save());
    site.timeline.runUntil(() -> lagOf(filters) == 0, Duration.ofMinutes(5));

    // Building takes 3 s. A stranger who held them would make that minutes.
    assertThat(Duration.ofNanos(node.life.nanoTime() - startNanos))
        .isLessThan(Duration.ofSeconds(8));
  }

  /** The node is fair to clients, so each of this one's streams gets next to nothing. */
  @Test
  void aClientsOtherStreamsDoNotSlowTheOneThatOthersWaitFor() {
    sharesSenders = true;
    begin(1, 0.01, 1_000_000_000);
    node.life.shareOneSender(Timeline.MILLI);
    wholes.getFirst().sendNanos = 1;
    long calmNanos = timeOfABacklog();
    IntStream.range(0, 200).forEach(_ -> rereadForEver(wholes.getFirst().client));
    play(1);

    // Their chunks take turns of their own, which costs 2.6 times. In one queue with them it is 8.
    assertThat(timeOfABacklog() / (double) calmNanos).as("times calm").isLessThan(4);
  }

  private long timeOfABacklog() {
    long startNanos = node.life.nanoTime();
    IntStream.range(0, 10).forEach(_ -> save());
    site.timeline.runUntil(() -> lagOf(filters) == 0, Duration.ofMinutes(5));
    return node.life.nanoTime() - startNanos;
  }

  private void rereadForEver(Holder client) {
    long had = last - lagOf(wholes);
    var selection =
        new Selection(Bounds.between(had, had), StreamPart.WHOLE, Optional.empty(), false);
    site.insist(
        _ -> node.services.streams().open(selection, client),
        opened -> {
          Taker taker = new Taker(new ArrayList<>());
          Futures.whenDone(opened.closed(), () -> rereadForEver(client));
          opened.deliverTo(taker, opened.newExecutor(() -> false, taker::failed));
        });
  }

  /** Its alerts lie in no block, so waiting for it would save nothing. */
  @Test
  void aWholeStreamThatPagesThroughAPileUpHoldsUpNoFilter() {
    begin(0, 0.05, 0);
    readers.forEach(it -> it.stream.close());
    IntStream.range(0, 16).forEach(_ -> savePile());
    site.timeline.rest(Duration.ofMinutes(1));
    first = last + 1;
    Reader whole = new Reader(1, node);
    whole.sendNanos = 1;
    filters = IntStream.range(0, 24).mapToObj(it -> new Reader(20 + it, node)).toList();
    play(1);

    savePile();
    IntStream.range(0, 20).forEach(_ -> save());
    site.timeline.runUntil(() -> lagOf(filters) == 0, Duration.ofMinutes(5));

    // It pages for 110 s. Beside one that takes no time for that, the filters need 18 s.
    assertThat(whole.longAlerts).isBetween(1, ROWS / 6);
  }

  /** Each stream is new, has room, and is never sent anything. */
  private void reconnectForEver(Reader stranger) {
    stranger.stream.close();
    stranger.freeze();
    stranger.connect(node);
    site.timeline.after(300 * Timeline.MILLI, () -> reconnectForEver(stranger));
  }

  /** The node is so busy, with some whole streams and 24 filters. */
  private void begin(int wholeStreams, double load, long freeDiskBytes) {
    fields = 20;
    scatteredCost = 16;
    headNanos = 0;
    historyNanos = 0;
    spoolBytes = spoolMib << 20;
    start(1);
    IntStream.range(0, fields * visits).forEach(_ -> save());
    site.timeline.rest(Duration.ofMinutes(1));
    first = last + 1;
    node = site.machines.getFirst();
    wholes = IntStream.range(0, wholeStreams).mapToObj(_ -> new Reader(1, node)).toList();
    filters = IntStream.range(0, 24).mapToObj(it -> new Reader(20 + it, node)).toList();
    play(3);
    calmWork = histories / 3.0;
    historyNanos = (long) (INTERVAL.toNanos() * load / calmWork);
    node.disk.limit("spool-", freeDiskBytes);
  }

  private void play(int exposures) {
    for (int each = 0; each < exposures; each++) {
      save();
      site.timeline.rest(INTERVAL);
    }
  }

  /** In exposures. */
  private long lagOf(List<Reader> some) {
    return last - some.stream().mapToLong(it -> it.completed).min().orElseThrow();
  }
}
