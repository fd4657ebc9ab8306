package skytile.serve.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import skytile.serve.coordinator.CommitCopy.Commit;

class SureOffsetsTest {
  /** As release 5.0 began a topic in 2027, where doubles lie 32 apart. */
  private static final long START = 64_000_000_000L << 22;

  private final SureOffsets offsets = new SureOffsets();

  static IntStream alertsInARun() {
    return IntStream.rangeClosed(1, 33);
  }

  @ParameterizedTest
  @MethodSource("alertsInARun")
  void anExactConsumerGetsOnHoweverLittleEachRunReads(int alerts) {
    long position = START;
    for (int run = 0; run < 100; run++) {
      position = resumeAfter("member-" + run, position + alerts);
    }
    assertThat(position - START).isGreaterThanOrEqualTo(50L * alerts);
  }

  @Test
  void noMixOfRoundingAndExactMembersSkipsAnAlert() {
    var random = new SplittableRandom(1);
    long position = START;
    long readTo = START;
    for (int run = 0; run < 100_000; run++) {
      position += 1 + random.nextInt(random.nextBoolean() ? 2 : 40);
      readTo = Math.max(readTo, position);
      double held = (double) (position - 1) + 1;
      long committed =
          switch (random.nextInt(4)) {
            case 0 -> position;
            case 1 -> BigDecimal.valueOf(held).longValue();
            default -> (long) held;
          };
      for (int times = 1 + random.nextInt(3); times > 0; times--) {
        position = resumeAfter("member-" + run, committed);
      }
      assertThat(position).isLessThanOrEqualTo(readTo);
    }
  }

  private long resumeAfter(String member, long committed) {
    offsets.note("/g", member, new Commit("t", 0, committed, ""));
    return offsets.of("/g", "t", 0, committed);
  }
}
