package skytile.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import skytile.alert.Recipe;
import skytile.association.KnownObjects;
import skytile.association.PackedObjects;
import skytile.association.SearchArea;
import skytile.cluster.Peers;
import skytile.exposure.Band;
import skytile.exposure.Exposure;
import skytile.exposure.ExposureFile;
import skytile.match.Additions.GetAdditions;
import skytile.match.MatchBatch;
import skytile.match.MatchedBatch;
import skytile.save.ledger.Payload;
import skytile.simulation.Site.Machine;
import skytile.sky.Ranges;

/** Three voters whose memory is too little for the objects that an exposure lies near. */
class DenseFieldTest {
  /** With one MiB there is room for 1,105 objects beside these. */
  private static final int DETECTIONS = 1500;

  private final Drill drill = new Drill(3, it -> it.machines.size() == 3);

  @BeforeEach
  void visitAFieldTwice() {
    visit(1);
    assertThat(drill.publishesWithin(1, 30)).isTrue();
    drill.site.machines.forEach(machine -> restart(machine, 1));
    drill.rest(30);
    visit(2);
  }

  @AfterEach
  void close() {
    drill.close();
  }

  @Test
  void theLeaderSaysWhatItLacksAndKeepsTheLeadAmongItsEquals() {
    int leader = drill.status().leader();
    for (int second = 0; second < 90; second++) {
      drill.rest(1);
      assertThat(drill.site.log.leader()).hasValue(leader);
    }
    assertThat(drill.status().problems()).anyMatch(problem -> problem.contains("memory-mib"));
  }

  @Test
  void aVoterWithMoreMemoryTakesOver() {
    int leader = drill.status().leader();
    assertThat(drill.publishesWithin(2, 10)).isFalse();
    restart(drill.site.machines.get((leader + 1) % 3), 512);
    assertThat(drill.publishesWithin(2, 30)).isTrue();
  }

  /** A guess is the mark of a first attempt. */
  @ParameterizedTest
  @CsvSource({"2, false", "4, true"})
  void aBatchBehindAnotherIsTriedEarlyOnlyWithRoomForTwoAttempts(int memoryMib, boolean guesses) {
    Machine matcher = drill.site.machines.get((drill.status().leader() + 1) % 3);
    restart(matcher, memoryMib);
    drill.rest(2);
    Peers earlier = drill.site.machines.get((matcher.member.id() + 1) % 3).services.peers();
    CompletableFuture<PackedObjects> truth = new CompletableFuture<>();
    earlier.handle(GetAdditions.class, _ -> truth);
    Payload rows = new Payload.Inline(ExposureFile.encode(exposure(3)));
    var batch =
        new MatchBatch(
            7,
            drill.site.first.charter(),
            1,
            List.of(new MatchBatch.Earlier(6, earlier.self(), false)),
            List.of(new MatchBatch.Rows(3, DETECTIONS, rows, Recipe.NEWEST)),
            Optional.empty());
    SearchArea sky = SearchArea.of(Ranges.wholeSky());

    var outcome = earlier.call(matcher.member.id(), batch);
    var guess = earlier.call(matcher.member.id(), new GetAdditions(7, sky, true));
    drill.rest(2);
    assertThat(guess.isDone()).isEqualTo(guesses);
    truth.complete(PackedObjects.of(KnownObjects.NONE));
    drill.rest(2);

    assertThat(outcome.resultNow()).isInstanceOf(MatchedBatch.class);
    assertThat(guess.resultNow().unpacked().size()).isEqualTo(DETECTIONS);
  }

  private void restart(Machine machine, int memoryMib) {
    drill.restart(machine, () -> drill.site.memoryMib.put(machine.member.id(), memoryMib));
  }

  private void visit(long id) {
    Exposure exposure = exposure(id);
    drill.site.insist(node -> node.ledger().save(exposure, id - 1, false), _ -> {});
  }

  private static Exposure exposure(long id) {
    Exposure exposure = Exposure.blank(id, 61_000.0 + id, Band.R, DETECTIONS);
    for (int row = 0; row < DETECTIONS; row++) {
      exposure.keys()[row] = row;
      exposure.ra()[row] = 10 + row * 0.02;
    }
    return exposure;
  }
}
