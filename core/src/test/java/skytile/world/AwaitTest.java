package skytile.world;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** Every fault test's limit rests on a wait that can fail. */
class AwaitTest {
  private static final Duration BRIEF = Duration.ofMillis(20);

  private final AtomicInteger asked = new AtomicInteger();

  @Test
  void itAsksUntilTheStateIsReachedAndNoMore() throws Exception {
    Await.until("the fifth try", () -> asked.incrementAndGet() == 5);
    Await.passing(Duration.ofMinutes(1), () -> assertThat(asked.incrementAndGet()).isEqualTo(9));

    assertThat(asked).hasValue(9);
  }

  @Test
  void aStateThatNeverComesFailsByName() {
    assertThatThrownBy(() -> Await.until("a majority", BRIEF, () -> false))
        .isInstanceOf(AssertionError.class)
        .hasMessage("waited 20 ms for a majority");
  }

  @Test
  void aCheckThatNeverPassesFailsWithWhatItSaw() {
    assertThatThrownBy(() -> Await.passing(BRIEF, () -> assertThat("behind").isEqualTo("ready")))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("behind");
  }

  @Test
  void anErrorEndsTheWaitAtOnce() {
    Await.Check<IOException> broken =
        () -> {
          throw new IOException("try " + asked.incrementAndGet());
        };

    assertThatThrownBy(() -> Await.passing(Duration.ofMinutes(1), broken)).hasMessage("try 1");
  }
}
