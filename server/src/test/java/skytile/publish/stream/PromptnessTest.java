package skytile.publish.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PromptnessTest {
  private static final long MILLI = 1_000_000;

  @Test
  void aNewStreamMustWaitForTheNodeBeforeItCounts() {
    Promptness stream = new Promptness(0);
    assertThat(isPrompt(stream, 400 * MILLI, 0)).isFalse();
    assertThat(isPrompt(stream, 600 * MILLI, 0)).isTrue();
  }

  @Test
  void noTimeOfKeepingUpExcusesMoreThanAMomentsPause() {
    Promptness stream = new Promptness(0);
    assertThat(isPrompt(stream, 1_000_000 * MILLI, 0)).isTrue();
    assertThat(isPrompt(stream, 1_000_400 * MILLI, 400 * MILLI)).isTrue();
    assertThat(isPrompt(stream, 1_000_600 * MILLI, 600 * MILLI)).isFalse();
  }

  @Test
  void aSteadyStreamIsPromptIfItsReaderTakesUnderHalfOfTheTime() {
    SplittableRandom random = new SplittableRandom(1);
    for (int percent : new int[] {0, 20, 40, 60, 80, 100}) {
      Promptness stream = new Promptness(0);
      for (long now = 0; now < 60_000 * MILLI; now += random.nextLong(300 * MILLI)) {
        boolean isPrompt = isPrompt(stream, now, now / 100 * percent);
        if (now > 5000 * MILLI) {
          assertThat(isPrompt).as("at %s%%", percent).isEqualTo(percent < 50);
        }
      }
    }
  }

  private static boolean isPrompt(Promptness stream, long nowNanos, long readerNanos) {
    return stream.owedNanos(nowNanos, readerNanos) < Promptness.GRACE_NANOS;
  }
}
