package skytile.publish.stream;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RecoverySlackTest {
  private static final long SECOND = 1_000_000_000;

  @ParameterizedTest
  @CsvSource({"100, 20, 5", "69, 0, 1", "1000, 600, 40"})
  void aLagThatIsOverDoesNotExcuseTheNext(long worst, long rest, long next) {
    Recovery recovery = new Recovery(0);
    assertThat(recovery.slackNanos(worst * SECOND, 0)).isZero();
    for (long grown = 0; grown < 30; grown++) {
      assertThat(recovery.slackNanos((next + grown) * SECOND, (rest + grown) * SECOND))
          .isBetween(0L, Math.max(0, 10 - grown) * SECOND);
    }
  }
}
