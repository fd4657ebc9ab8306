package skytile.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.filter.Filter;
import skytile.filter.Where;
import skytile.owner.StreamPart;
import skytile.publish.range.Selection;
import skytile.world.Futures;

/**
 * A reader catches up while other programs fill the cores. The threads for queries give way the
 * most, so each of their steps waits, on every node. All times are simulated.
 */
class StarvedQueriesTest {
  private static final int EXPOSURES = 40;
  private static final int ROWS = 30;

  private final Drill drill =
      new Drill(3, site -> site.machines.size() == 3 && site.first.charter().shards() > 8);

  private record Replay(int alerts, long nanos) {}

  @BeforeEach
  void publishWithoutTheReader() {
    LongStream.rangeClosed(1, EXPOSURES)
        .forEach(
            id -> drill.ask(node -> node.ledger().save(Drill.allSky(id, ROWS), id - 1, false)));
    assertThat(drill.publishesWithin(EXPOSURES, 10)).isTrue();
    drill.rest(90);
  }

  @AfterEach
  void close() {
    drill.close();
  }

  @Test
  void aReaderCatchesUpThoughEachStepWaitsForSeconds() {
    starve(3500);
    assertThat(replay(Optional.empty()).alerts()).isEqualTo(EXPOSURES * ROWS);
  }

  @Test
  void alsoIfAStepWaitsLongerThanASmallCallMay() {
    starve(4500);
    assertThat(replay(Optional.empty()).alerts()).isEqualTo(EXPOSURES * ROWS);
  }

  @Test
  void aFilterCatchesUpAboutAsSoonAsTheWholeStream() {
    starve(250);
    assertFilterKeepsPace();
  }

  @Test
  void alsoIfTheShortestScreeningTakesSeconds() {
    starve(1000);
    assertFilterKeepsPace();
  }

  @ParameterizedTest
  @ValueSource(longs = {400, 600, 700, 1500, 2500, 3900})
  void alsoAtOtherWaitsThatTheReplicasPutUpWith(long waitMillis) {
    starve(waitMillis);
    assertFilterKeepsPace();
  }

  @Test
  void alsoIfTheReplicasRunOutOfPatience() {
    starve(4500);
    assertFilterKeepsPace();
  }

  private void assertFilterKeepsPace() {
    Replay filtered = replay(Optional.of(Where.parse("ra < 1")));
    Replay whole = replay(Optional.empty());

    assertThat(List.of(filtered.alerts(), whole.alerts()))
        .containsExactly(EXPOSURES, EXPOSURES * ROWS);
    assertThat((double) filtered.nanos() / whole.nanos())
        .as("the filter's time over the whole stream's")
        .isLessThan(3);
  }

  private void starve(long waitMillis) {
    drill.site.machines.forEach(it -> it.life.starveQueries(Duration.ofMillis(waitMillis)));
  }

  /** The reader asks until a node takes it, and stays to the end, for ten minutes at most. */
  private Replay replay(Optional<Filter> filter) {
    var selection =
        new Selection(Selection.Bounds.between(1, EXPOSURES), StreamPart.WHOLE, filter, false);
    Timeline timeline = drill.site.timeline;
    long startNanos = timeline.now();
    Taker taker = new Taker(new ArrayList<>());
    CompletableFuture<Object> ended = new CompletableFuture<>();
    connect(selection, taker, () -> ended.complete(true));
    timeline.runUntil(ended::isDone, Duration.ofMinutes(10));
    return new Replay(taker.alertIds().size(), timeline.now() - startNanos);
  }

  private void connect(Selection selection, Taker taker, Runnable onEnd) {
    Site.Machine machine = drill.site.any();
    drill.site.ask(
        machine,
        node -> node.streams().open(selection),
        stream -> {
          stream.deliverTo(taker, machine.life);
          Futures.whenDone(stream.closed(), onEnd);
        },
        failure -> {
          Site.expectPassing(failure);
          connect(selection, taker, onEnd);
        });
  }
}
