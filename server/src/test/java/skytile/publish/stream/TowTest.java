package skytile.publish.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class TowTest {
  private static final StreamPoint AHEAD = StreamPoint.startOf(20);

  private final Whole whole = new Whole();
  private final Tow tow = new Tow(whole, 0);
  private Duration now = Duration.ZERO;
  private Duration lag = Duration.ZERO;

  private static final class Whole implements Tow.Tug {
    StreamPoint built = StreamPoint.startOf(10);
    CompletableFuture<?> move = new CompletableFuture<>();
    boolean pulls = true;

    @Override
    public boolean pulls() {
      return pulls;
    }

    @Override
    public boolean isShortOf(StreamPoint point) {
      return built.compareTo(point) < 0;
    }

    @Override
    public CompletableFuture<?> nextMove() {
      return move;
    }
  }

  @Test
  void aFilterNeverWaitsBeforeItHasMissedTheMinute() {
    assertThat(pass(600, 100)).doesNotContain(true);
    assertThat(tow.clear(AHEAD)).isDone();
    assertThat(tow.wants(AHEAD)).isTrue();
  }

  @Test
  void norWhileItGainsByItself() {
    lag = Duration.ofMinutes(5);
    assertThat(pass(600, -300)).doesNotContain(true);
  }

  @Test
  void oneThatLosesPastTheMinuteWaitsUntilTheWholeStreamHasBuiltItsRows() {
    pass(75, 1000);
    var wait = tow.clear(AHEAD);
    assertThat(wait).isNotDone();
    assertThat(tow.wants(AHEAD)).isFalse();

    whole.built = AHEAD;
    whole.move.complete(null);
    assertThat(wait).isDone();
    assertThat(tow.clear(AHEAD)).isDone();
    assertThat(tow.wants(StreamPoint.startOf(21))).isTrue();
  }

  @Test
  void itStopsWaitingWhenThatReaderTurnsSlowOrLeaves() {
    pass(75, 1000);
    var wait = tow.clear(AHEAD);
    whole.pulls = false;
    assertThat(pass(100, 1000)).doesNotContain(true);
    assertThat(wait).isDone();
  }

  @Test
  void itStaysInTowWhileThatGainsAndUntilItIsOnTime() {
    pass(75, 1000);
    assertThat(pass(230, -300)).doesNotContain(false);
    assertThat(pass(10, -300)).endsWith(false);
  }

  @Test
  void aLagThatIsOverDoesNotKeepItInTowThroughTheNextShortage() {
    pass(75, 1000);
    pass(110, -500);
    assertThat(pass(10, 1000)).endsWith(false);
    assertThat(pass(29, 1000)).doesNotContain(true);
  }

  @Test
  void thoseThatDoNotGainInTowAllTryAloneAtOnceEveryMinute() {
    Tow later = new Tow(whole, 0);
    int freeSeconds = 0;
    for (int second = 1; second < 600; second++) {
      pass(1, 500);
      later.tick(lag.minusSeconds(12), true, now.toNanos());
      if (second >= 240) {
        assertThat(later.isOn()).isEqualTo(tow.isOn());
        freeSeconds += tow.isOn() ? 0 : 1;
      }
    }
    assertThat(freeSeconds).isEqualTo(6 * Tow.TRIAL.toSeconds());
  }

  /** Whether it is in tow after each second, in which its lag grows by so much. */
  private List<Boolean> pass(int seconds, long growthMillis) {
    List<Boolean> states = new ArrayList<>();
    for (int each = 0; each < seconds; each++) {
      now = now.plusSeconds(1);
      lag = lag.plusMillis(growthMillis);
      tow.tick(lag, true, now.toNanos());
      states.add(tow.isOn());
    }
    return states;
  }
}
