package skytile.world;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ReadTimesTest {
  private static final long MILLISECOND = 1_000_000;

  private long diskBytes;
  private final ReadTimes times = new ReadTimes(() -> diskBytes);

  @Test
  void aDiskThatGivesAllItCanIsNotSlowUntilItGivesLittle() {
    long now = 0;
    for (long bytesASample : new long[] {25_000_000, 1_000_000, 25_000_000, 0}) {
      for (int sample = 0; sample < 12; sample++) {
        diskBytes += bytesASample;
        now += 100 * MILLISECOND;
        times.sample(now);
        note(100, 50 * MILLISECOND);
      }
      assertThat(times.isStreaming())
          .isEqualTo(bytesASample > 1_000_000)
          .isNotEqualTo(times.areSlow());
    }
  }

  @Test
  void aDiskThatTurnsSlowIsSoonKnownAndSoIsItsRecovery() {
    note(100_000, MILLISECOND / 100);
    note(32, 50 * MILLISECOND);
    assertThat(times.areSlow()).isTrue();

    note(10_000, 5000 * MILLISECOND);
    note(400, MILLISECOND / 2);
    assertThat(times.areSlow()).isFalse();
  }

  @Test
  void pausesThatCatchSeveralThreadsInTheirReadsDoNotCount() {
    SplittableRandom random = new SplittableRandom(1);
    for (int pause = 0; pause < 1000; pause++) {
      note(random.nextInt(300, 3000), MILLISECOND / 100);
      note(random.nextInt(1, 11), random.nextLong(30_000 * MILLISECOND));
      assertThat(times.areSlow()).isFalse();
    }
  }

  private void note(int reads, long nanos) {
    for (int read = 0; read < reads; read++) {
      times.note(nanos);
    }
  }
}
