package skytile.publish.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;
import skytile.alert.Recipe;
import skytile.exposure.Band;
import skytile.exposure.Exposure;
import skytile.exposure.ExposureRecord;
import skytile.exposure.HistoryDigest;
import skytile.filter.Where;

class SpanPlannerTest {
  @Test
  void anEmptyExposureIsPassedOverThoughTheFilterHoldsItsFootprint() {
    SpanPlanner planner =
        new SpanPlanner(
            range(1, 0, 1, Double.POSITIVE_INFINITY), Optional.of(Where.parse("cone(0, 0, 60)")));
    planner.add(List.of(blank(1, 61_000)), List.of());

    Span span = planner.take().orElseThrow();
    assertThat(span.isBlank()).isTrue();
    assertThat(span.exposureIds()).containsExactly(1L);
  }

  @Test
  void spansListJustTheExposuresInTheRangeWhateverTheOrderOfTheirTimes() {
    for (int seed = 0; seed < 500; seed++) {
      Random random = new Random(seed);
      List<ExposureRecord> saved = new ArrayList<>();
      for (long id = 1; id <= 30; id++) {
        saved.add(blank(id, 61_000 + random.nextInt(10)));
      }
      long from = random.nextInt(1, 10);
      long until = random.nextInt(10, 31);
      double fromMjd = 61_000 + random.nextInt(5);
      double untilMjd = fromMjd + random.nextInt(6);
      SpanPlanner planner =
          new SpanPlanner(range(from, fromMjd, until, untilMjd), Optional.empty());
      while (!planner.isClosed()) {
        int next = (int) planner.nextId() - 1;
        planner.add(
            saved.subList(next, Math.min(saved.size(), next + random.nextInt(1, 9))), List.of());
      }

      List<Long> listed = new ArrayList<>();
      for (var span = planner.take(); span.isPresent(); span = planner.take()) {
        for (long id = span.get().first(); id <= span.get().last(); id++) {
          listed.add(id);
        }
      }
      assertThat(listed)
          .as("seed %d", seed)
          .isEqualTo(
              saved.subList((int) from - 1, (int) until).stream()
                  .filter(each -> each.mjd() >= fromMjd && each.mjd() <= untilMjd)
                  .map(ExposureRecord::id)
                  .toList());
    }
  }

  private static StreamRange range(long from, double fromMjd, long until, double untilMjd) {
    ResumeDigest digest = new ResumeDigest(0, HistoryDigest.origin(2));
    return new StreamRange(
        from, fromMjd, Optional.empty(), digest, until, untilMjd, Recipe.NEWEST, Recipe.NEWEST, 1);
  }

  private static ExposureRecord blank(long id, double mjd) {
    return ExposureRecord.of(Exposure.blank(id, mjd, Band.R, 0), Recipe.NEWEST);
  }
}
