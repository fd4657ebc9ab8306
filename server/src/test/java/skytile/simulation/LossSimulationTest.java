package skytile.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import skytile.simulation.LossSimulation.Met;

/** {@code -Dsimulation.from=SEED -Dsimulation.seeds=COUNT} runs other seeds. */
class LossSimulationTest {
  private static final long SEEDS = 24;

  @Test
  void noSequenceOfLossesAndResendsChangesAnAlertInSilence() {
    long from = Long.getLong("simulation.from", 0);
    long seeds = Long.getLong("simulation.seeds", SEEDS);
    List<Met> met =
        LongStream.range(from, from + seeds)
            .parallel()
            .mapToObj(LossSimulation::run)
            .flatMap(Set::stream)
            .toList();
    if (seeds >= SEEDS) {
      assertThat(met).contains(Met.values());
    }
  }
}
