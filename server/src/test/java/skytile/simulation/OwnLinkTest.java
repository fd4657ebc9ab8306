package skytile.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static skytile.simulation.SimulatedSocket.NEVER;
import static skytile.simulation.Timeline.SECOND;

import java.time.Duration;
import java.util.Optional;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.exposure.Band;
import skytile.exposure.Exposure;
import skytile.limit.Origin;
import skytile.owner.StreamPart;
import skytile.publish.range.Selection;
import skytile.publish.send.AvroContainer;
import skytile.publish.send.Framing;

/** Readers that know no rule but to resume after a cut, on the first of three nodes. */
class OwnLinkTest {
  private static final int ROWS = 4000;

  private final Site site =
      Site.where(each -> each.machines.size() == 3 && each.streams.chunkBytes() == 32_768);
  private final Site.Machine machine = site.machines.getFirst();
  private final long[] freeNanos = new long[3];

  @BeforeEach
  void expose() {
    site.timeline.rest(Duration.ofSeconds(10));
    Exposure exposure = Exposure.blank(1, 61_000, Band.R, ROWS);
    for (int row = 0; row < ROWS; row++) {
      exposure.keys()[row] = row;
      exposure.ra()[row] = 10 + row * 0.02;
    }
    site.insist(node -> node.ledger().save(exposure, 0, false), _ -> {});
    site.timeline.rest(Duration.ofSeconds(3));
  }

  @AfterEach
  void close() {
    site.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {1500, 4000, 9000})
  void aNodeWhoseLinkStarvesAReaderSendsItAwayAndKeepsThoseThatAreSlowAnyway(int rate) {
    narrow(rate, from -> from == 0, _ -> true);
    SimulatedSocket starved = open(rate, SECOND);
    SimulatedSocket slow = open(rate / 8, SECOND);
    SimulatedSocket stopped = open(rate, NEVER);
    site.timeline.runUntil(starved.closed::isDone, Duration.ofSeconds(25));

    assertThat(starved.wasCut).isTrue();
    assertThatThrownBy(() -> machine.services.sender().requireRoom(starved.origin()))
        .hasMessageContaining("link is slow");
    site.timeline.rest(Duration.ofMinutes(1));
    assertThat(slow.wasCut || stopped.wasCut).isFalse();
    machine.services.sender().requireRoom(starved.origin());
  }

  /** At a far site, the reader's line and the peers' may be narrow, and all others wide. */
  @Test
  void aReaderThatIsSentAwayShutsOutNoOtherClient() {
    narrow(4000, from -> from == 0, _ -> true);
    SimulatedSocket reader = open(4000, SECOND);
    site.timeline.runUntil(reader.closed::isDone, Duration.ofSeconds(25));

    assertThat(reader.wasCut).isTrue();
    machine.services.sender().requireRoom(new Origin("another address", ""));
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "to 1", "to 2", "all", "none, and a peer is dead"})
  void aSlowReaderStaysIfNoOtherNodeIsShownToBeQuicker(String slowLinks) {
    narrow(4000, _ -> true, to -> slowLinks.equals("all") || slowLinks.equals("to " + to));
    if (slowLinks.endsWith("dead")) {
      site.machines.get(1).life.kill();
    }
    SimulatedSocket reader = open(4000, SECOND);
    site.timeline.runUntil(reader.closed::isDone, Duration.ofMinutes(5));

    assertThat(reader.closed).isCompleted();
    assertThat(reader.wasCut).isFalse();
    assertThat(reader.bytes.size()).isGreaterThan(60 * 4000);
  }

  @Test
  void soDoesOneWhoseOwnMachineHasNoRoomThoughThePeersAreFar() {
    narrow(4000, from -> from == 0, _ -> true);
    SimulatedSocket reader = open(4000, SECOND);
    long start = machine.life.nanoTime();
    reader.fullNanos = () -> machine.life.nanoTime() - start;
    site.timeline.runUntil(reader.closed::isDone, Duration.ofMinutes(5));

    assertThat(reader.closed).isCompleted();
    assertThat(reader.wasCut).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"true, false, true", "false, false, false", "true, true, false"})
  void aNodeThatAloneGetsItsPeersRepliesSlowlySendsItsReadersAway(
      boolean trickles, boolean allAreSlow, boolean isCut) {
    try (Drill drill =
        new Drill(
            5, 0, 10, it -> it.first.charter().replicas() == 3 && it.deadAfter.toMinutes() > 1)) {
      Site.Machine slow = drill.followers.getLast();
      int id = slow.member.id();
      drill.site.links.findsNarrow = (node, _) -> trickles && node == id;
      drill.site.links.heldNanos =
          (from, to, request) ->
              (Links.isNamed(request, "TrialBytes") && (allAreSlow || to == id))
                      || (Links.isNamed(request, "ReadHeadPages") && from == id)
                  ? 30 * SECOND
                  : 0;
      SimulatedSocket reader = open(drill.site, slow, 1 << 20, 0);
      drill.ask(node -> node.ledger().save(Drill.allSky(1, 50), 0, false));
      drill.rest(25);

      assertThat(reader.wasCut).isEqualTo(isCut);
      if (isCut) {
        assertThatThrownBy(() -> slow.services.sender().requireRoom(new Origin("another", "")))
            .hasMessageContaining("link is slow");
      }
    }
  }

  /** What a node sends to some others waits in one queue. */
  private void narrow(int rate, IntPredicate isFrom, IntPredicate isTo) {
    site.links.heldNanos =
        (from, to, request) -> {
          if (!isFrom.test(from) || !isTo.test(to) || !Links.isNamed(request, "TrialBytes")) {
            return 0;
          }
          long now = machine.life.nanoTime();
          freeNanos[from] = freeNanos[from] == 0 ? now : Math.max(now, freeNanos[from]);
          freeNanos[from] += request.length * SECOND / rate;
          return freeNanos[from] - now;
        };
  }

  private SimulatedSocket open(int bytes, long pauseNanos) {
    return open(site, machine, bytes, pauseNanos);
  }

  private static SimulatedSocket open(Site site, Site.Machine machine, int bytes, long pauseNanos) {
    var all =
        new Selection(Selection.Bounds.between(1, 1), StreamPart.WHOLE, Optional.empty(), true);
    var reader = new SimulatedSocket(machine.life, () -> pauseNanos);
    reader.roomBytes = () -> bytes;
    var format = new AvroContainer("null", false, false);
    site.ask(
        machine,
        node -> node.streams().open(all, reader),
        it -> machine.services.sender().connect(it, _ -> format, new Framing(false, 0, 1), reader),
        Site::expectPassing);
    return reader;
  }
}
