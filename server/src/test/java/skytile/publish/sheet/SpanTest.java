package skytile.publish.sheet;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import skytile.alert.Recipe;
import skytile.exposure.Band;
import skytile.exposure.DecidedExposure;
import skytile.exposure.Exposure;
import skytile.exposure.ExposureRecord;
import skytile.exposure.HistoryDigest;
import skytile.owner.ListScope;
import skytile.publish.range.ResumeDigest;
import skytile.publish.range.StreamRange;

class SpanTest {
  private static final Recipe RECIPE = Recipe.of(Recipe.NEWEST);

  @Test
  void aRunOfExposuresThatNobodyWantsIsOneBlankSpan() {
    List<DecidedExposure> ahead =
        decided(LongStream.rangeClosed(1, 9).mapToObj(id -> blank(id, 61_000)).toList());
    StreamRange all = range(1, 0, 9, Double.POSITIVE_INFINITY);
    Predicate<ExposureRecord> isReached = it -> it.id() == 4 || it.id() == 6;

    Span blank = Span.first(ahead, RECIPE, all, isReached, ListScope.ALL);
    Span listed = Span.first(ahead.subList(3, 9), RECIPE, all, isReached, ListScope.ALL);

    assertThat(blank)
        .isEqualTo(new Span(ahead.subList(0, 3), RECIPE, ListScope.ALL, true, Optional.empty()));
    assertThat(listed)
        .isEqualTo(new Span(ahead.subList(3, 6), RECIPE, ListScope.ALL, false, Optional.empty()));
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
      StreamRange range = range(from, fromMjd, until, untilMjd);
      List<Long> listed = new ArrayList<>();
      for (int next = (int) from - 1; next < until; ) {
        var page = saved.subList(next, Math.min(saved.size(), next + random.nextInt(1, 9)));
        Span.Key span = Span.first(decided(page), RECIPE, range, _ -> true, ListScope.ALL).key();
        LongStream.rangeClosed(span.first(), span.last()).forEach(listed::add);
        next = (int) span.last();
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

  private static List<DecidedExposure> decided(List<ExposureRecord> exposures) {
    return exposures.stream().map(it -> new DecidedExposure(it, HistoryDigest.origin(2))).toList();
  }

  private static StreamRange range(long from, double fromMjd, long until, double untilMjd) {
    ResumeDigest digest = new ResumeDigest(0, HistoryDigest.origin(2));
    return new StreamRange(
        from, fromMjd, Optional.empty(), digest, until, untilMjd, RECIPE, RECIPE, 1, 1, List.of());
  }

  private static ExposureRecord blank(long id, double mjd) {
    return ExposureRecord.of(Exposure.blank(id, mjd, Band.R, 0), Recipe.NEWEST);
  }
}
