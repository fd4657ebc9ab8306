package skytile.cluster.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class TrickleGaugeTest {
  private static final int RECORD_BYTES = 16 << 10;

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void aFullLinkOfAnyLowRateIsNoticedWithThatRate() {
    for (int trial = 0; trial < 100; trial++) {
      double rate = Math.pow(10, random.nextDouble(4, 7.3));
      int records = 4 << random.nextInt(8);

      assertThat(shares(rate, records, 0, 0))
          .as("%s bytes a second, in messages of %s records", rate, records)
          .isNotEmpty()
          .allSatisfy(share -> assertThat(share * 30e6).isBetween(0.99 * rate, 2 * rate));
    }
  }

  @Test
  void aFastLinkIsNotHoweverBusyItsPeerAndWhereverAProcessPauses() {
    for (int trial = 0; trial < 100; trial++) {
      double rate = Math.pow(10, random.nextDouble(7.6, 9));
      double work = random.nextBoolean() ? 0 : Math.pow(10, random.nextDouble(-3, 1));

      assertThat(shares(rate, 1 << random.nextInt(10), work, random.nextDouble(4))).isEmpty();
    }
  }

  @Test
  void norIsASlowOneThatIsMostlyIdle() {
    assertThat(shares(1e6, 10, 1, 0)).isEmpty();
  }

  /** Twenty seconds of messages, each after some work. One read in the middle is late. */
  private List<Double> shares(double rate, int records, double workSeconds, double pauseSeconds) {
    List<Double> told = new ArrayList<>();
    TrickleGauge gauge = new TrickleGauge(0, told::add);
    double pauseAt = random.nextDouble(10);
    for (double now = 0; now < 20; now += workSeconds) {
      for (int record = 0; record < records; record++) {
        now += RECORD_BYTES / rate;
        if (now > pauseAt) {
          now += pauseSeconds;
          pauseAt = Double.POSITIVE_INFINITY;
        }
        gauge.read((long) (now * 1e9), RECORD_BYTES, record > 0);
      }
    }
    return told;
  }
}
