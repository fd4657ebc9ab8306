package skytile.publish.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import skytile.publish.range.StreamPoint;
import skytile.publish.stream.Pacing.Standing;
import skytile.world.ManualClock;

class PacingTest {
  private static final Duration STEP = Duration.ofMillis(50);
  private static final Duration LATE = Duration.ofSeconds(6);

  private final ManualClock clock = new ManualClock();
  private boolean headsCome;
  private final Pacing pacing = new Pacing(clock);
  private final Whole whole = new Whole();

  private final class Whole implements Pacing.Pacer {
    long next = 1;
    boolean isPrompt = true;

    Whole() {
      pacing.add(this);
    }

    void reach(long exposureId) {
      next = exposureId;
      pacing.reach(StreamPoint.startOf(next));
    }

    @Override
    public boolean hasReached(StreamPoint point) {
      return next >= point.exposureId();
    }

    @Override
    public boolean approaches(StreamPoint point) {
      return isPrompt && !hasReached(point);
    }
  }

  @Test
  void filtersWaitOnlyForTheForemostWholeStream() {
    var wait = clear(5);
    Whole other = new Whole();
    other.reach(4);
    assertThat(wait).isNotDone();
    other.reach(5);
    assertThat(wait).isDone();
    assertThat(clear(5)).isDone();
  }

  @Test
  void theyStopWaitingWhenItsReaderTurnsSlowOrLeaves() {
    var wait = clear(5);
    whole.isPrompt = false;
    assertThat(timeOf(wait)).isEqualTo(STEP);

    whole.isPrompt = true;
    wait = clear(5);
    pacing.remove(whole);
    assertThat(timeOf(wait)).isEqualTo(STEP);
  }

  @Test
  void whatTheyLoseIsBoundedForAsLongAsTheNodeStaysLate() {
    Duration lost = Duration.ZERO;
    for (long exposureId = 2; exposureId < 200; exposureId++) {
      long end = exposureId;
      clock.schedule(Duration.ofSeconds(3), () -> whole.reach(end));
      lost = lost.plus(timeOf(clear(end)));
      clock.advance(Duration.ofSeconds(3));
    }
    assertThat(lost).isBetween(Pacing.MOST_LOST, Pacing.MOST_LOST.plusSeconds(1));

    clock.advance(Pacing.CALM);
    assertThat(clear(200)).isNotDone();
  }

  @Test
  void nothingIsLostWhileTheirHeadsAreStillToCome() {
    headsCome = true;
    var wait = clear(5);
    clock.schedule(Duration.ofSeconds(30), () -> whole.reach(5));
    assertThat(timeOf(wait)).hasSeconds(30);
  }

  @Test
  void filtersThatWereKeepingUpAreLetGoWellInsideTheMinute() {
    headsCome = true;
    Duration lag = Duration.ZERO;
    for (long exposureId = 2; exposureId < 100; exposureId++) {
      long end = exposureId;
      clock.schedule(Duration.ofSeconds(2), () -> whole.reach(end));
      var standing = new Standing(lag, 0, lag.plus(LATE), () -> headsCome);
      lag = lag.plus(timeOf(pacing.clear(StreamPoint.startOf(end), standing)));
    }
    assertThat(lag).isBetween(Pacing.MOST_LAG, Duration.ofSeconds(31));
  }

  @ParameterizedTest
  @CsvSource({"800, true", "1000, false", "3000, false"})
  void theyStayWithAWholeStreamForGoodOnlyIfItIsCatchingUp(long millisEach, boolean stay) {
    Recovery filter = new Recovery(clock.nanoTime());
    long firstCameNanos = clock.nanoTime() - Duration.ofSeconds(100).toNanos();
    Duration each = Duration.ofMillis(millisEach);
    boolean haveStayed = true;
    for (long exposureId = 2; exposureId < 400 && haveStayed; exposureId++) {
      long end = exposureId;
      long lagNanos = clock.nanoTime() - firstCameNanos - Duration.ofSeconds(end).toNanos();
      clock.schedule(each, () -> whole.reach(end));
      long slackNanos = filter.slackNanos(lagNanos, clock.nanoTime());
      haveStayed =
          timeOf(
                  pacing.clear(
                      StreamPoint.startOf(end), new Standing(LATE, slackNanos, LATE, () -> false)))
              .equals(each);
    }
    assertThat(haveStayed).isEqualTo(stay);
  }

  private CompletableFuture<?> clear(long exposureId) {
    return pacing.clear(
        StreamPoint.startOf(exposureId), new Standing(LATE, 0, LATE, () -> headsCome));
  }

  private Duration timeOf(CompletableFuture<?> wait) {
    int steps = 0;
    for (; !wait.isDone() && steps < 10_000; steps++) {
      clock.advance(STEP);
    }
    return STEP.multipliedBy(steps);
  }
}
