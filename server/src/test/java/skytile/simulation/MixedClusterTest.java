package skytile.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import skytile.exposure.Exposure;
import skytile.save.ledger.Admission;

/** Uploads while a node of release 3 holds the feature level back. */
class MixedClusterTest {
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
