package skytile.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import skytile.exposure.Band;
import skytile.exposure.Exposure;
import skytile.save.ledger.Admission;

/** Uploads and resumes while a node of release 3 holds the feature level back. */
class MixedClusterTest {
  private static final double LONG_AGO_MJD = 40_000;

  private final Site site =
      LongStream.iterate(1, seed -> seed + 1)
          .mapToObj(seed -> new Site(new Timeline(seed), EditionSimulation::withOldNode))
          .filter(it -> it.machines.size() == 3 && it.maxBacklog > 10)
          .findFirst()
          .orElseThrow();
  private final List<Exposure> exposures = new Telescope(site, 6).exposures;

  @AfterEach
  void close() {
    site.close();
  }

  @Test
  void uploadsAreAcknowledgedWhileNothingCanBeDecided() {
    site.timeline.rest(Duration.ofSeconds(20));
    site.machines.forEach(it -> it.life.hangReads());
    for (int index = 0; index < 5; index++) {
      assertThat(send(index)).isInstanceOf(Admission.Saved.class);
    }
    assertThat(send(5)).isEqualTo(new Admission.Saved(Optional.empty()));
    assertThat(send(5)).isInstanceOf(Admission.AlreadySaved.class);

    site.restartAll();
    site.timeline.rest(Duration.ofSeconds(20));
    assertThat(((Admission.AlreadySaved) send(5)).receipt()).isPresent();
  }

  /** The loss cannot be logged, and every node has restarted since. */
  @Test
  void aReaderIsToldOfAGoOnBeforeAndAfterTheLevelRises() {
    LossOperator operator = new LossOperator(site);
    save(operator, 1, LONG_AGO_MJD);
    Runnable goOn = operator.checkpoint();
    save(operator, 2, LONG_AGO_MJD);
    goOn.run();
    save(operator, 2, LONG_AGO_MJD + 1);
    save(operator, 3, 99_000);

    for (int turn = 0; turn < 2; turn++) {
      Listener.Server server = Listener.Server.of(site.any());
      assertThat(LongStream.rangeClosed(1, 3).filter(id -> operator.refusesToResume(server, id)))
          .containsExactly(2L);
      boolean _ =
          operator.answer(node -> node.ledger().dropMember(EditionSimulation.OLD_NODE.id()));
      operator.restartAll(() -> {});
    }
  }

  private void save(LossOperator operator, long id, double mjd) {
    Admission answer =
        operator.answer(
            node -> node.ledger().save(Exposure.blank(id, mjd, Band.R, 1), id - 1, true));
    assertThat(answer).isInstanceOf(Admission.Saved.class);
    site.timeline.rest(Duration.ofSeconds(12));
  }

  private Object send(int index) {
    List<Object> outcome = new ArrayList<>();
    long previous = index == 0 ? 0 : exposures.get(index - 1).id();
    site.ask(
        site.any(),
        node -> node.ledger().save(exposures.get(index), previous, false),
        outcome::add,
        outcome::add);
    assertThat(site.timeline.runUntil(() -> !outcome.isEmpty(), Duration.ofMinutes(1))).isTrue();
    return outcome.getFirst();
  }
}
