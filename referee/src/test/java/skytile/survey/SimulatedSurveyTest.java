package skytile.survey;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToDoubleBiFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import skytile.exposure.ContentHash;
import skytile.exposure.Exposure;
import skytile.exposure.Extras;
import skytile.exposure.Ids;
import skytile.exposure.RandomColumns;
import skytile.sky.Healpix;
import skytile.sky.Position;

class SimulatedSurveyTest {
  /** The third of its four fields is the crowded one. */
  private static final SimulatedSurvey SURVEY =
      new SimulatedSurvey(new SurveyPlan(1, 4000, 4, 1, 4, 3, false));

  @Test
  void aPipelinesColumnsAreMostlyRightAndSometimesWrong() {
    SimulatedSurvey.Observation seen = SURVEY.observe(3);
    Extras extras = seen.withColumns().extras();
    Predicate<Map<Integer, Long>> isReliable =
        it -> Float.intBitsToFloat(it.get(0).intValue()) > 0.5;
    ToDoubleBiFunction<Predicate<SourceKind>, Predicate<Map<Integer, Long>>> share =
        (kind, says) ->
            IntStream.range(0, seen.truth().size())
                .filter(row -> kind.test(seen.truth().get(row).kind()))
                .map(row -> says.test(RandomColumns.valuesOf(extras, row)) ? 1 : 0)
                .average()
                .orElseThrow();
    assertThat(share.applyAsDouble(it -> !it.isArtefact(), isReliable)).isBetween(0.9, 0.99);
    assertThat(share.applyAsDouble(SourceKind::isArtefact, isReliable)).isBetween(0.01, 0.1);
    assertThat(share.applyAsDouble(_ -> true, it -> it.containsKey(1))).isBetween(0.97, 0.99);
    assertThat(share.applyAsDouble(SourceKind.ASTEROID::equals, it -> it.containsKey(2)))
        .isBetween(0.85, 0.95);
    assertThat(share.applyAsDouble(it -> it != SourceKind.ASTEROID, it -> it.containsKey(2)))
        .isBetween(0.0003, 0.003);
  }

  @Test
  void anExposureDependsOnThePlanAndItsIdAlone() {
    Function<Long, ContentHash> seventh =
        seed ->
            ContentHash.of(
                new SimulatedSurvey(new SurveyPlan(seed, 4000, 4, 1, 4, 3, false))
                    .observe(7)
                    .exposure());
    assertThat(ContentHash.of(SURVEY.observe(7).exposure()))
        .isEqualTo(seventh.apply(1L))
        .isNotEqualTo(seventh.apply(2L));
  }

  @Test
  void thePlaneHasTenTimesTheDetectionsAndClustersFarMore() {
    assertThat(meanSize(1)).isBetween(3800.0, 4200.0);
    assertThat(meanSize(3)).isBetween(35_000.0, 45_000.0);
    Map<Long, Long> byTile =
        SURVEY.observe(3).truth().stream().collect(groupingBy(each -> tile(10, each), counting()));
    assertThat(Collections.max(byTile.values())).isGreaterThan(15 * 40_000 / 2900);
  }

  @Test
  void rowsFillAllChipsInOrderOfKey() {
    Exposure exposure = SURVEY.observe(1).exposure();
    assertThat(exposure.keys()).isSorted().doesNotHaveDuplicates();
    assertThat(Arrays.stream(exposure.keys()).map(Ids::chipOf).distinct()).hasSize(200);
  }

  @Test
  void starsComeBackWithScatterAndAsteroidsMoveOn() {
    Map<Long, SimulatedDetection> before =
        SURVEY.observe(1).truth().stream()
            .collect(toMap(SimulatedDetection::sourceId, s -> s, (a, _) -> a));
    Map<SourceKind, List<SimulatedDetection>> again =
        SURVEY.observe(5).truth().stream()
            .filter(each -> before.containsKey(each.sourceId()))
            .collect(groupingBy(SimulatedDetection::kind));
    Function<SimulatedDetection, Double> moved =
        now ->
            now.position()
                .vector()
                .separationArcsec(before.get(now.sourceId()).position().vector());
    assertThat(again.get(SourceKind.VARIABLE).stream().map(moved))
        .hasSizeGreaterThan(1000)
        .allMatch(arcsec -> arcsec > 0 && arcsec < 1);
    assertThat(again.get(SourceKind.ASTEROID).stream().map(moved).filter(arcsec -> arcsec < 2))
        .hasSizeLessThan(5);
    assertThat(again).doesNotContainKeys(SourceKind.COSMIC_RAY, SourceKind.NOISE);
  }

  @Test
  void neighbouringFieldsShareSources() {
    Set<Long> first =
        SURVEY.observe(1).truth().stream().map(SimulatedDetection::sourceId).collect(toSet());
    assertThat(SURVEY.observe(2).truth()).anyMatch(each -> first.contains(each.sourceId()));
  }

  @Test
  void everyKindIsSeenAndNoFlagGivesAnArtefactAway() {
    List<SimulatedDetection> all = SURVEY.observe(3).truth();
    assertThat(all.stream().map(SimulatedDetection::kind).distinct())
        .containsOnly(SourceKind.values());
    assertThat(all.stream().map(each -> List.of(each.kind().isArtefact(), each.flags())).distinct())
        .hasSize(2 * 5);
  }

  @Test
  void awkwardSourcesScatterOverTileEdgesRaZeroAndThePoles() {
    SimulatedSurvey survey = new SimulatedSurvey(new SurveyPlan(1, 0, 1, 0, 6, 1, true));
    List<SimulatedDetection> all =
        LongStream.rangeClosed(1, 60)
            .boxed()
            .flatMap(id -> survey.observe(id).truth().stream())
            .toList();
    assertThat(all.stream().collect(groupingBy(SimulatedDetection::sourceId)).values())
        .filteredOn(source -> source.stream().map(each -> tile(6, each)).distinct().count() > 1)
        .hasSizeGreaterThan(150);
    assertThat(all.stream().map(SimulatedDetection::position))
        .anyMatch(at -> at.decDeg() > 89.9999)
        .anyMatch(at -> at.decDeg() < -89.9999)
        .anyMatch(at -> at.raDeg() > 359.9999)
        .anyMatch(at -> at.raDeg() < 0.0001);
  }

  @Test
  void theLargestPlanHasItsFieldsAndALargerOneIsRefused() {
    assertThat(new SimulatedSurvey(new SurveyPlan(1, 1, 2000, 100, 1200, 1, false)).fieldCount())
        .isEqualTo(2000);
    assertThatThrownBy(() -> new SurveyPlan(1, 1, 3, 4, 1, 1, false))
        .hasMessage("crowded fields must be from 0 to 3, not 4");
  }

  private static double meanSize(int field) {
    return LongStream.range(0, 12)
        .map(visit -> SURVEY.observe(field + 4 * visit).exposure().size())
        .average()
        .orElseThrow();
  }

  private static long tile(int order, SimulatedDetection detection) {
    Position at = detection.position();
    return Healpix.index(order, at.raDeg(), at.decDeg());
  }
}
