package skytile.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.EnumSet;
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
    run(SEEDS, false, EnumSet.complementOf(EnumSet.of(Met.RESTORE)));
  }

  /** Only about one seed in twelve orders a bundle again. */
  @Test
  void norDoesOneThatAlsoFoundsNewLogsOnBackups() {
    run(
        48,
        true,
        EnumSet.of(Met.RESTORE, Met.CUT, Met.UPLOAD_AWAITED_REOPEN, Met.BUNDLE_ORDERED_AGAIN));
  }

  private static void run(long usualSeeds, boolean restores, Set<Met> due) {
    long from = Long.getLong("simulation.from", 0);
    long seeds = Long.getLong("simulation.seeds", usualSeeds);
    List<Met> met =
        LongStream.range(from, from + seeds)
            .parallel()
            .mapToObj(seed -> LossSimulation.run(seed, restores))
            .flatMap(Set::stream)
            .toList();
    if (seeds >= usualSeeds) {
      assertThat(met).containsAll(due);
    }
  }
}
