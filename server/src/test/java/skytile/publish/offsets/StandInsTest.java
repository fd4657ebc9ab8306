package skytile.publish.offsets;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class StandInsTest {
  @Test
  void oneThatIsKeptAsADoubleNeverStandsForALaterExposure() {
    var random = new SplittableRandom(1);
    for (int each = 0; each < 10_000; each++) {
      long slots = 1L << random.nextInt(17, Long.SIZE - RangeStarts.SLOT_BITS);
      long rangeStart = random.nextLong(slots / 2, slots) << RangeStarts.SLOT_BITS;
      var standIns = new StandIns(rangeStart, 2_000_000);
      long exposureId = 2_000_000L - random.nextInt(1 << random.nextInt(21));
      double kept = (double) standIns.after(exposureId).orElseThrow();

      assertThat(rangeStart - (long) kept).as("within the least gap").isBetween(1L, 1L << 31);
      assertThat(standIns.exposureOf((long) kept)).hasValue(exposureId);
      assertThat(standIns.exposureOf(BigDecimal.valueOf(kept).longValue())).hasValue(exposureId);
      assertThat(standIns.exposureOf(RoundedOffsets.lowestMeant((long) kept)).orElse(0))
          .as("as a commit")
          .isLessThanOrEqualTo(exposureId);
    }
  }
}
