package skytile.publish.sheet;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.owner.Screener;

/** A span takes a fixed wait, and some work for each exposure. */
class SpanTimesTest {
  private static final int SPANS = 40;

  private final SpanTimes times = new SpanTimes();
  private int exposures = 6;
  private int givenUp;

  @ParameterizedTest
  @ValueSource(longs = {2100, 3000, 5000})
  void spansGrowAgainWhereEvenTheShortestWaitsPastTheAim(long waitMillis) {
    assertThat(settledSpans(waitMillis, 20)).allMatch(length -> length >= 50);
  }

  @ParameterizedTest
  @ValueSource(longs = {20, 300, 1100, 1900, 3000, 5000, 9000})
  void workIsNotTakenForWaiting(long workMillis) {
    assertThat(settledSpans(0, workMillis)).allMatch(length -> length <= 2 + 2000 / workMillis);
    assertThat(givenUp).isLessThanOrEqualTo(1);
  }

  @Test
  void aWaitThatHasEndedIsForgotten() {
    settledSpans(5000, 20);
    assertThat(settledSpans(0, 20)).containsOnly(100);
  }

  /** The lengths of the later half of the next spans. */
  private List<Integer> settledSpans(long waitMillis, long workMillis) {
    List<Integer> lengths = new ArrayList<>();
    while (lengths.size() < SPANS) {
      Duration time = Duration.ofMillis(waitMillis + exposures * workMillis);
      if (exposures > 1 && time.compareTo(Screener.PATIENCE) > 0) {
        givenUp++;
        times.noteGivenUp();
        exposures = Math.max(1, exposures / 8);
      } else {
        lengths.add(exposures);
        double growth = Math.min(8, times.growthAfter(exposures, time.toNanos()));
        exposures = Math.max(1, (int) (growth * exposures));
      }
    }
    return lengths.subList(SPANS / 2, SPANS);
  }
}
