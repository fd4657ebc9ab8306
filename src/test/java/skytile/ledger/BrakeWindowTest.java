package skytile.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import skytile.world.Scheduler;
import skytile.world.Unavailable;

/** The brake alone, with appends that fail and with sizes that the simulation does not send. */
class BrakeWindowTest {
  private static final int MIB = 1 << 20;

  private final Clock clock = new Clock();
  private final List<String> recorded = new ArrayList<>();
  private boolean isOn;
  private final Brake brake = new Brake(clock, () -> isOn);

  @Test
  void appendsThatFailOrThrowGiveUpTheirBytesAndKeepTheOrder() {
    CompletableFuture<Void> first = pass("first", 4 * MIB);
    var thrown =
        brake.pass(
            4 * MIB,
            () -> {
              recorded.add("thrown");
              throw new Unavailable("the log is closing");
            });
    var _ = pass("third", MIB);
    var _ = pass("fourth", MIB);
    assertThat(recorded).containsExactly("first");

    first.completeExceptionally(new Unavailable("the lead was lost"));

    assertThat(thrown).isCompletedExceptionally();
    assertThat(recorded).containsExactly("first", "thrown", "third", "fourth");
    assertThat(brake.isHolding()).isFalse();
  }

  @Test
  void aCrowdedExposureIsHeldForSeventeenSeconds() {
    isOn = true;
    var _ = pass("crowded", 12 * MIB);
    clock.advance(Duration.ofMillis(16_999));
    assertThat(recorded).isEmpty();
    clock.advance(Duration.ofMillis(1));
    assertThat(recorded).containsExactly("crowded");
  }

  /** Gives the append, for the test to end. */
  private CompletableFuture<Void> pass(String name, int bytes) {
    CompletableFuture<Void> append = new CompletableFuture<>();
    var _ =
        brake.pass(
            bytes,
            () -> {
              recorded.add(name);
              return append;
            });
    return append;
  }

  /** Runs what was scheduled whenever time moves, which suits a poll. */
  private static final class Clock implements Scheduler {
    private final Queue<Runnable> due = new ArrayDeque<>();
    private long nanos;

    void advance(Duration time) {
      nanos += time.toNanos();
      for (int left = due.size(); left > 0; left--) {
        due.remove().run();
      }
    }

    @Override
    public long nanoTime() {
      return nanos;
    }

    @Override
    public void schedule(Duration delay, Runnable task) {
      due.add(task);
    }

    @Override
    public void execute(Runnable task) {
      due.add(task);
    }
  }
}
