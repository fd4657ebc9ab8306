package skytile.save.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import skytile.save.ledger.TimelineModel.Met;
import skytile.save.ledger.TimelineModel.Weakening;

/** {@code -Dmodel.seeds=COUNT} runs more seeds. */
class TimelineModelTest {
  private static final long SEEDS = Long.getLong("model.seeds", 2000);

  @Test
  void noReaderJoinsTwoHistoriesAndNoIdGetsOtherBytesUnlessTheSurveyIsReopened() {
    assertThat(run(Weakening.NONE)).containsExactlyInAnyOrder(Met.values());
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "NONE")
  void theModelCatchesEachWeakenedRule(Weakening weakening) {
    assertThatThrownBy(() -> run(weakening))
        .hasMessageContaining(
            weakening == Weakening.A_FORK_LEAVES_THE_SURVEY_OPEN
                ? "an id got other bytes"
                : "joined two histories");
  }

  private static Set<Met> run(Weakening weakening) {
    return LongStream.range(0, SEEDS)
        .mapToObj(seed -> TimelineModel.run(seed, weakening))
        .flatMap(Set::stream)
        .collect(Collectors.toSet());
  }
}
