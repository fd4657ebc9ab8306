package skytile.telescope;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.nio.file.Path;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import skytile.client.Client.SavedExposure;
import skytile.exposure.Band;
import skytile.table.ExposureStamp;

class NumberingTest {
  @Test
  void eachExposureNamesTheOneBeforeIt() {
    assertThat(fresh(withIds(30, 10, 20), saved()))
        .containsExactly("10 after 0", "20 after 10", "30 after 20");
    assertThat(fresh(withIds(2, 3, 4), saved(1, 2))).containsExactly("3 after 2", "4 after 3");
  }

  @Test
  void noIdIsGivenUpWithoutItsOwnSkipHoweverManyGapsCameBefore() {
    assertThat(gap(apart(4, 5), saved(1, 2))).contains("overtake exposure 3", "3.skip", "--gaps");
    assertThat(gap(apart(9), saved(5, 7))).contains("overtake exposure 8");
    assertThat(gap(apart(12, 13, 15, 16), saved())).contains("overtake exposure 14");
    assertThat(gap(apart(2, 4), saved(1, 2))).contains("overtake exposure 3");
    assertThat(gap(withIds(4, 6), saved(1, 2))).contains("overtake exposure 3");
    assertThat(gap(apart(6), saved(2), "e3.csv.skip", "e4_v5.csv.skip", "e9-chip4.csv.skip"))
        .contains("overtake exposure 4");
    assertThat(gap(apart(6), saved(2), "e3.csv.skip", "4.skip", "exposureId=5 mjd=6.5.skip"))
        .isEmpty();
  }

  @Test
  void gapsInsideOneTableAndBeforeASurveysFirstIdAreTheSurveysOwn() {
    assertThat(gap(withIds(3, 10, 20), saved(1, 2))).isEmpty();
    assertThat(gap(withIds(10, 20, 30), saved(10, 20))).isEmpty();
    assertThat(gap(apart(1001, 1002), saved())).isEmpty();
  }

  @Test
  void whateverIsLetThroughLeavesNoIdBehindThatWasNotGivenUp() {
    Random random = new Random(1);
    for (int run = 0; run < 2000; run++) {
      long[] ids = LongStream.rangeClosed(2, 9).filter(_ -> random.nextInt(4) > 0).toArray();
      long[] skipped = LongStream.rangeClosed(1, 9).filter(_ -> random.nextBoolean()).toArray();
      String[] skips = LongStream.of(skipped).mapToObj(id -> id + ".skip").toArray(String[]::new);
      long last = LongStream.of(ids).max().orElse(1);
      long accounted =
          LongStream.concat(LongStream.of(ids), LongStream.of(skipped))
              .filter(id -> id > 1 && id <= last)
              .distinct()
              .count();
      assertThat(gap(apart(ids), saved(1), skips).isEmpty())
          .as("run %s", run)
          .isEqualTo(accounted == last - 1);
    }
  }

  @Test
  void anIdThatWasPassedIsRefused() {
    assertThatThrownBy(() -> fresh(withIds(15, 30), saved(10, 20)))
        .hasMessageContaining("can no longer be saved");
  }

  @Test
  void groupsWithoutIdsAreKnownByTimeAndBandAndNumberedOn() {
    List<SpooledExposure> spooled =
        List.of(at(60_021, Band.G), at(60_020, Band.Y), at(60_020, Band.R), at(60_010, Band.R));
    Numbering plan = Numbering.of(spooled, saved(10, 20), SurveySkips.NONE);
    assertThat(plan.repeats()).extracting(Numbering.Step::id).containsExactly(10L, 20L);
    assertThat(plan.fresh())
        .extracting(Numbering.Step::group)
        .containsExactly(spooled.get(1), spooled.get(0));
    assertThat(fresh(spooled, saved(10, 20))).containsExactly("21 after 20", "22 after 21");
  }

  @ParameterizedTest
  @CsvSource({"-0.5, 0", "0.5, 0", "-1.5, 1", "1.5, 1"})
  void aVisitIsTheSameOneThoughItsEarliestChipCameOrWent(double seconds, int fresh) {
    var visit = new ExposureStamp(2027010500100L, 60_010 + seconds / 86_400, Band.R);
    Numbering plan =
        Numbering.of(List.of(new SpooledExposure(visit, 0)), saved(10, 20), SurveySkips.NONE);
    assertThat(plan.fresh()).hasSize(fresh);
  }

  @Test
  void noJumpLetsRowsWithoutAnIdInWithinASecondOfAnyExposure() {
    List<SpooledExposure> late = List.of(at(60_010 - 0.5 / 86_400, Band.R));
    assertThatThrownBy(() -> Numbering.of(late, saved(10, 20), SurveySkips.NONE))
        .hasMessageContaining("under a second");
  }

  @Test
  void whatNeedsAJumpIsRefusedBeforeAnythingIsSent() {
    List<SpooledExposure> early = List.of(at(60_015, Band.R));
    assertThatThrownBy(() -> fresh(early, saved(10, 20))).hasMessageContaining("--jump");
    assertThat(fresh(List.of(at(60_386, Band.R)), saved(10, 20))).hasSize(1);
    assertThatThrownBy(() -> fresh(List.of(at(60_386.01, Band.R)), saved(10, 20)))
        .hasMessageContainingAll("over 366 days after", "60020.0", "--jump");
    List<SpooledExposure> far =
        Stream.of(1L, 1_000_002L)
            .map(id -> new SpooledExposure(new ExposureStamp(id, 60_000, Band.R), 0))
            .toList();
    assertThatThrownBy(() -> fresh(far, saved())).hasMessageContaining("--jump");
  }

  private static List<String> fresh(
      List<SpooledExposure> spooled, NavigableMap<Long, SavedExposure> saved) {
    Numbering plan = Numbering.of(spooled, saved, SurveySkips.NONE);
    plan.checkNoJump(plan.fresh(), saved);
    return plan.fresh().stream().map(step -> step.id() + " after " + step.previous()).toList();
  }

  private static String gap(
      List<SpooledExposure> spooled, NavigableMap<Long, SavedExposure> saved, String... skips) {
    Set<Long> givenUp =
        Stream.of(skips)
            .map(Path::of)
            .flatMap(it -> FileNames.skippedId(it).stream())
            .collect(toSet());
    Throwable refusal =
        catchThrowable(
            () -> Numbering.of(spooled, saved, SurveySkips.NONE).checkNoGap(givenUp, _ -> false));
    return refusal == null ? "" : refusal.getMessage();
  }

  /** Each in a table of its own. */
  private static List<SpooledExposure> apart(long... ids) {
    return withIds(ids).stream()
        .map(each -> new SpooledExposure(each.stamp, (int) each.stamp.id()))
        .toList();
  }

  private static SpooledExposure at(double mjd, Band band) {
    return new SpooledExposure(new ExposureStamp(ExposureStamp.NO_ID, mjd, band), 0);
  }

  private static List<SpooledExposure> withIds(long... ids) {
    return LongStream.of(ids)
        .mapToObj(id -> new SpooledExposure(new ExposureStamp(id, 60_000.0 + id, Band.R), 0))
        .toList();
  }

  private static NavigableMap<Long, SavedExposure> saved(long... ids) {
    NavigableMap<Long, SavedExposure> saved = new TreeMap<>();
    LongStream.of(ids).forEach(id -> saved.put(id, new SavedExposure(id, 60_000.0 + id, "r", 1)));
    return saved;
  }
}
