package skytile.publish.send;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TurnsTest {
  private static final long MILLI = 1_000_000;

  private long now = -5 * MILLI;
  private final Turns turns = new Turns(() -> now, 1000, Duration.ofSeconds(10));

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void turnsComeInOrderAndAfterABurstAtTheRate(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    long[] comes = new long[5000];
    for (int turn = 0; turn < comes.length; turn++) {
      now += random.nextInt(1000) == 0 ? 2000 * MILLI : random.nextLong(MILLI / 2);
      comes[turn] = now + turns.take().toNanos();
    }
    assertThat(comes).isSorted();
    assertThat(leastSpan(comes, Turns.BURST + 200)).isBetween(100 * MILLI, 150 * MILLI);
    assertThat(leastSpan(comes, Turns.BURST + 1000)).isBetween(750 * MILLI, 800 * MILLI);
  }

  private static long leastSpan(long[] times, int count) {
    return IntStream.rangeClosed(count, times.length)
        .mapToLong(end -> times[end - 1] - times[end - count])
        .min()
        .orElseThrow();
  }

  @Test
  void nobodyWaitsOnAQuietNodeOrPastTheLongestWait() {
    assertThat(IntStream.range(0, Turns.BURST)).allMatch(_ -> turns.take().isZero());
    IntStream.range(0, 50_000).forEach(_ -> turns.take());
    assertThat(turns.take()).hasSeconds(10);
    now += 10_001 * MILLI;
    assertThat(turns.take()).isZero();
  }

  @Test
  void otherWritesStandBackOnlyWhileTheseAreCrowded() {
    Turns marks = new Turns(() -> now, 100, Duration.ofSeconds(1));
    IntStream.range(0, Turns.BURST).forEach(_ -> turns.take());
    assertThat(marks.takeAfter(turns)).isZero();
    assertThat(turns.take()).isPositive();
    now += 1000 * MILLI;
    assertThat(marks.takeAfter(turns)).as("at the next exposure").hasSeconds(10);
    now += 1000 * MILLI;
    assertThat(marks.takeAfter(turns)).isZero();
  }

  @Test
  void aStreamTakesOneTurnAtATimeAndNoneWhileItGetsMuch() {
    IntStream.range(0, 2000).forEach(_ -> turns.take());
    SmallWrites stream = new SmallWrites(turns, () -> now);
    stream.written();
    assertThat(stream.announce(100)).isPositive();
    assertThat(stream.announce(100)).isZero();
    assertThat(stream.waits()).isTrue();
    assertThat(stream.announce(SmallWrites.MOST_BYTES)).isZero();
    assertThat(stream.waits()).isFalse();

    stream.come();
    stream.written();
    now += 200 * MILLI;
    assertThat(stream.announce(100)).as("the end of a large exposure").isZero();
    now += 400 * MILLI;
    assertThat(stream.announce(100)).isPositive();
  }
}
