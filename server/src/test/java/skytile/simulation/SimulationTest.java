package skytile.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import skytile.filter.Filter;
import skytile.filter.Where;
import skytile.save.files.FileName;

/** {@code -Dsimulation.from=SEED -Dsimulation.seeds=COUNT} runs other seeds. */
class SimulationTest {
  private static final long FILTERED_SEEDS = Math.min(200, Long.getLong("simulation.seeds", 200));

  @Test
  void everyPromiseHoldsUnderFaults() {
    long from = Long.getLong("simulation.from", 0);
    long seeds = Long.getLong("simulation.seeds", 1000);
    List<Simulation.Outcome> outcomes =
        LongStream.range(from, from + seeds).parallel().mapToObj(Simulation::run).toList();

    assertThat(outcomes).allMatch(outcome -> outcome.alerts() > 0);
    if (seeds >= 100) {
      assertThat(outcomes)
          .filteredOn(outcome -> outcome.terms() > 2)
          .hasSizeGreaterThan((int) seeds / 4);
      assertThat(outcomes)
          .filteredOn(outcome -> outcome.trims() > 0)
          .hasSizeGreaterThan((int) seeds / 4);
      assertThat(outcomes)
          .filteredOn(outcome -> outcome.mapVersion() > 2)
          .hasSizeGreaterThan((int) seeds / 10);
    }
  }

  @Test
  void theyHoldForBurstsToo() {
    List<Simulation.Outcome> outcomes =
        LongStream.range(0, FILTERED_SEEDS).parallel().mapToObj(Simulation::runInBursts).toList();

    if (FILTERED_SEEDS >= 40) {
      assertThat(outcomes)
          .flatExtracting(Simulation.Outcome::files)
          .anyMatch(file -> file.name().kind() == FileName.Kind.GROUP);
    }
  }

  @Test
  void andWhereFilesHaveHomes() {
    List<Simulation.Outcome> outcomes =
        LongStream.range(0, FILTERED_SEEDS / 2).parallel().mapToObj(Simulation::runLarge).toList();

    assertThat(outcomes)
        .filteredOn(it -> it.files().stream().anyMatch(file -> file.home().isPresent()))
        .hasSizeGreaterThanOrEqualTo(outcomes.size() / 4);
  }

  @Test
  void andWithTheLowestAndHighestIds() {
    List<Optional<Filter>> whole = List.of(Optional.empty());
    List<Optional<Filter>> halves =
        List.of(
            Optional.of(Where.parse("flux > 0")),
            Optional.of(Where.parse("flux <= 0 OR flux IS NULL")));
    assertThat(
            LongStream.range(0, FILTERED_SEEDS / 4)
                .parallel()
                .mapToObj(seed -> Simulation.runAtLimits(seed, seed % 2 == 0 ? whole : halves))
                .toList())
        .allMatch(outcome -> outcome.alerts() > 0);
  }

  @Test
  void filteredStreamsAddUpToTheWholeUnderFaults() {
    String[] conditions = {
      "flux > 400", "flux < 0 OR flux IS NULL", "flux >= 0 AND flux % 1000.5 <= 400"
    };
    assertThat(
            LongStream.range(0, FILTERED_SEEDS)
                .parallel()
                .mapToObj(seed -> Simulation.runFiltered(seed, conditions))
                .toList())
        .allMatch(outcome -> outcome.alerts() > 0);
  }

  /** A survey has a few places, so each cone often passes over all of an exposure. */
  @Test
  void streamsOfConesAddUpToTheWholeUnderFaults() {
    String north = "cone(0, 90, 45 * 3600)";
    String south = "cone(0, -90, 85 * 3600)";
    assertThat(
            LongStream.range(200, 200 + FILTERED_SEEDS)
                .parallel()
                .mapToObj(
                    seed ->
                        Simulation.runFiltered(
                            seed, north, south, "NOT (" + north + " OR " + south + ")"))
                .toList())
        .allMatch(outcome -> outcome.alerts() > 0);
  }

  @Test
  void aSeedRepeatsExactly() {
    for (long seed = 0; seed < 10; seed++) {
      assertThat(Simulation.run(seed))
          .isEqualTo(Simulation.run(seed))
          .isNotEqualTo(Simulation.run(seed + 1));
    }
  }
}
