package skytile.matching;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Iterator;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import skytile.exposure.Decision;
import skytile.matching.AgedSky.Kind;
import skytile.matching.KnownExposure.Row;
import skytile.sky.Position;

/** Small forms of the cases of {@link MatchingCheck}, and two scenes of {@link AgedCheck}. */
class MatchingTest {
  private static final int VISITS = 40;

  @Test
  void errorsAreCountedAgainstEachSourcesMainObject() throws InterruptedException {
    List<Row> rows =
        LongStream.of(1, 2, -1).mapToObj(id -> new Row(id, 0, new Position(0, 0), 9)).toList();
    Iterator<long[]> objects =
        List.of(new long[] {7, 8, 7}, new long[] {7, 8, 9}, new long[] {9, 7, 9}).iterator();
    MatchErrors errors =
        MatchErrors.of(
            LongStream.of(1, 2, 3).mapToObj(id -> KnownExposure.of(id, rows)).toList(),
            _ -> new Decision(objects.next(), new byte[] {-1, 0, 0}, new int[0]));
    assertThat(errors).isEqualTo(new MatchErrors(6, 2, 1, 2, 1, 3));
  }

  @Test
  void aClusterHasUnderHalfOfRecipe1sErrorsAndFewerThanARuleLikeRubins() throws Exception {
    assertBeatsBoth(new SkyModel(1, 300).cluster(1500, 15), 0.5);
  }

  @Test
  void visitsThatAreOffHaveATenthOfRecipe1sErrors() throws Exception {
    assertBeatsBoth(new SkyModel(2, 1000).scatter(0.001).visitsOff(visit -> visit % 5 == 0), 0.1);
  }

  @Test
  void starsThatMoveHaveAFifthOfRecipe1sErrors() throws Exception {
    assertBeatsBoth(new SkyModel(3, 1200).scatter(0.0016).asBackground().movers(200, 1, 3), 0.2);
  }

  @Test
  void closePairsAreMostlyKeptApartAndMostErrorsAreDoubted() throws Exception {
    MatchErrors ours =
        assertBeatsBoth(
            new SkyModel(4, 1200).scatter(0.0016).asBackground().pairs(200, 0.5, 2), 0.5);
    assertThat(ours.wrongDoubted()).isGreaterThan(ours.wrong() / 2);
    assertThat(ours.doubted() - ours.wrongDoubted()).isLessThan(ours.counted() / 5);
  }

  @ParameterizedTest
  @CsvSource({"1, 8, 1, 3, 0.1", "10, 22, 3.5, 15, 0.2"})
  void inYearTenNewSourcesAreNewAndOldOnesStayWhole(
      double crowding, double falseHistories, double supernovae, double rare, double variables)
      throws InterruptedException {
    AgedErrors errors = new AgedErrors(new AgedSky(9, crowding).observe(), MatchRule.shipped(4));
    assertThat(errors.falseHistories(Kind.SUPERNOVA)).isLessThan(falseHistories);
    assertThat(errors.split(Kind.SUPERNOVA)).isLessThan(supernovae);
    assertThat(errors.split(Kind.RARE)).isLessThan(rare);
    assertThat(errors.split(Kind.VARIABLE)).isLessThan(variables);
    assertThat(errors.merged(Kind.VARIABLE)).isLessThan(variables);
  }

  private static MatchErrors assertBeatsBoth(SkyModel sky, double shareOfRecipe1)
      throws InterruptedException {
    List<KnownExposure> survey = sky.observe(VISITS);
    MatchErrors ours = MatchErrors.of(survey, MatchRule.shipped(4));
    assertThat((double) ours.errors())
        .isLessThan(shareOfRecipe1 * MatchErrors.of(survey, DistanceRule.recipe1()).errors())
        .isLessThan(MatchErrors.of(survey, DistanceRule.likeRubins()).errors());
    return ours;
  }
}
