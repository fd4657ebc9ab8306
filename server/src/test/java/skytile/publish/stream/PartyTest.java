package skytile.publish.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import skytile.alert.Recipe;
import skytile.exposure.Band;
import skytile.exposure.Exposure;
import skytile.exposure.ExposureRecord;
import skytile.exposure.HistoryDigest;
import skytile.limit.Origin;
import skytile.owner.StreamPart;
import skytile.publish.range.ResumeDigest;
import skytile.publish.range.StreamRange;

class PartyTest {
  private static final Recipe RECIPE = Recipe.of(Recipe.NEWEST);

  @Test
  void anEmptyExposureIsPassedOverThoughTheFiltersHoldItsFootprint() {
    Party crowd =
        new Party(
            Collections.nCopies(100, new Convoy.Seat(null)),
            range(1, 0, 1, Double.POSITIVE_INFINITY),
            StreamPart.WHOLE,
            List.of(),
            new Origin("", ""),
            /* isFiltered= */ true,
            /* isCostly= */ false,
            /* isLive= */ true,
            /* isReplay= */ false);
    ExposureRecord empty = blank(1, 61_000);

    assertThat(crowd.reaches(empty.footprint().cone())).isTrue();
    assertThat(crowd.reaches(empty)).isFalse();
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
