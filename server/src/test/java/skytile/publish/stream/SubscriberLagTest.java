package skytile.publish.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import skytile.publish.range.StreamRange;

class SubscriberLagTest {
  private static final long SECOND = 1_000_000_000;

  @Test
  void aSubscriberThatTrailsByUnderHalfAMinuteStaysLiveAtAnyCadence() {
    Random random = new Random(1);
    for (int trial = 0; trial < 200; trial++) {
      long gapNanos = random.nextLong(SECOND / 10, 10 * SECOND);
      long behind = random.nextLong(25 * SECOND / gapNanos + 1);
      SubscriberLag lag = starting(1, 0, 1);
      for (long newest = 1; newest < 2000; newest++) {
        assertThat(lag.isLive(newest * gapNanos)).as("trial %d at %d", trial, newest).isTrue();
        lag.reach(Math.max(1, newest - behind), newest, newest * gapNanos);
      }
    }
  }

  @Test
  void oneThatTrailsByMoreThanAMinuteIsNeverLive() {
    SubscriberLag lag = starting(1, 62, 1);
    for (long now = 0; now < 1000; now++) {
      lag.reach(1 + now, 62 + now, now * SECOND);
      assertThat(lag.isLive(now * SECOND)).as("at %d s", now).isFalse();
    }
  }

  @Test
  void oneThatStalledIsLiveAgainOnlyOnceItHasCaughtUp() {
    SubscriberLag lag = starting(10, 10, 1);
    lag.reach(10, 10, 0);
    assertThat(lag.isLive(59 * SECOND)).isTrue();
    lag.reach(11, 30, 600 * SECOND);
    lag.reach(29, 31, 630 * SECOND);
    assertThat(lag.isLive(630 * SECOND)).isFalse();
    lag.reach(30, 31, 631 * SECOND);
    assertThat(lag.isLive(631 * SECOND)).isTrue();
  }

  @Test
  void howFarBehindAStreamStartsIsCountedInExposuresWhateverTheirIds() {
    for (long step : new long[] {1, 1000}) {
      assertThat(starting(step, 3 * step, step).isLive(0)).isTrue();
      assertThat(starting(step, 4 * step, step).isLive(0)).isFalse();
      assertThat(starting(step, 121 * step, step).startsAsReplay()).isFalse();
      assertThat(starting(step, 122 * step, step).startsAsReplay()).isTrue();
    }
  }

  private static SubscriberLag starting(long from, long lastPublished, long step) {
    List<Long> ahead =
        LongStream.iterate(from, id -> id <= lastPublished, id -> id + step)
            .limit(StreamRange.REPLAY_EXPOSURES + 1)
            .boxed()
            .toList();
    return new SubscriberLag(ahead, lastPublished, Long.MAX_VALUE, 0);
  }
}
