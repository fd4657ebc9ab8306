package skytile.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import skytile.simulation.EditionSimulation.Outcome;

/** {@code -Dsimulation.from=SEED -Dsimulation.seeds=COUNT} runs other seeds. */
class EditionSimulationTest {
  @Test
  void noWithdrawalGivesAnAlertTwoSetsOfBytes() {
    long from = Long.getLong("simulation.from", 0);
    long seeds = Long.getLong("simulation.seeds", 40);
    List<Outcome> marked =
        LongStream.range(from, from + seeds)
            .parallel()
            .mapToObj(seed -> EditionSimulation.run(seed, true))
            .filter(it -> it.marked() > 0 && it.lostRiders() > 0)
            .toList();
    assertThat(marked).hasSizeGreaterThanOrEqualTo((int) seeds / 4);
    assertThat(marked).filteredOn(Outcome::wasCut).hasSizeGreaterThanOrEqualTo((int) seeds / 40);
  }

  @Test
  void whatIsLostAndSentAgainWithItsReceiptsIsTheSameHistory() {
    long from = Long.getLong("simulation.from", 0);
    long seeds = Long.getLong("simulation.seeds", 60);
    List<Outcome> outcomes =
        LongStream.range(from, from + seeds)
            .parallel()
            .mapToObj(seed -> EditionSimulation.run(seed, false))
            .toList();

    List<Predicate<Outcome>> aims =
        List.of(
            it -> it.wasCut() && it.lostRiders() > 0,
            it -> !it.wasCut() && it.lostRiders() > 0 && it.lacks() > 0,
            it -> it.lostOfRecipe3() > 0 && it.lostRiders() > 0,
            it -> it.terms() > 5 && it.trims() > 0);
    for (Predicate<Outcome> aim : aims) {
      assertThat(outcomes).filteredOn(aim).hasSizeGreaterThanOrEqualTo((int) seeds / 30);
    }
  }
}
