package skytile.serve.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import skytile.limit.Holder;

@Timeout(60)
class CopyTurnsTest {
  private static final int AT_ONCE = 3;

  @Test
  void betweenExposuresSeveralPagesAreReadAtOnce() {
    Phaser together = new Phaser(AT_ONCE);
    assertThat(mostAtOnce(new CopyTurns(AT_ONCE, () -> false), together::arriveAndAwaitAdvance))
        .isEqualTo(AT_ONCE);
  }

  @Test
  void besideAnExposureOnePageIsReadAtATime() {
    Runnable page = () -> LockSupport.parkNanos(Duration.ofMillis(5).toNanos());
    assertThat(mostAtOnce(new CopyTurns(AT_ONCE, () -> true), page)).isOne();
  }

  @Test
  void onlyALargePageEarnsARest() {
    assertThat(CopyTurns.restNanosAfter(3_000_000)).isZero();
    assertThat(CopyTurns.restNanosAfter(110_000_000)).isEqualTo(700_000_000);
  }

  private static int mostAtOnce(CopyTurns turns, Runnable page) {
    AtomicInteger reading = new AtomicInteger();
    return IntStream.range(0, 4 * AT_ONCE)
        .boxed()
        .gather(
            Gatherers.mapConcurrent(
                4 * AT_ONCE,
                _ ->
                    turns.read(
                        Holder.NODE,
                        () -> {
                          int now = reading.incrementAndGet();
                          page.run();
                          reading.decrementAndGet();
                          return now;
                        })))
        .reduce(0, Math::max);
  }
}
