package skytile.ledger;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import skytile.world.Scheduler;

/**
 * Holds exposures back from the log while a slow voter catches up, so that a burst goes at that
 * voter's pace. It never stops them: the longest hold is under a request's time limit, and for a
 * crowded exposure under the survey's cadence. The control thread owns it.
 */
public final class Brake {
  /** A voter's lag shows only once entries are committed, so few may be on their way. */
  private static final long WINDOW_BYTES = 4 << 20;

  private static final Duration POLL = Duration.ofMillis(10);

  private record Waiter(int bytes, CompletableFuture<Void> turn) {
    /** Five seconds a MiB up to an ordinary exposure's 1.25 MiB, and one a MiB beyond. */
    Duration longestHold() {
      Duration aSecondAMib = Duration.ofSeconds(bytes).dividedBy(1 << 20);
      return aSecondAMib.plusMillis(Math.min(5000, 4 * aSecondAMib.toMillis()));
    }
  }

  private final Scheduler loop;
  private final BooleanSupplier isOn;
  private final Queue<Waiter> waiting = new ArrayDeque<>();
  private long uncommittedBytes;
  private long passedNanos;
  private boolean isPollDue;

  public Brake(Scheduler loop, BooleanSupplier isOn) {
    this.loop = loop;
    this.isOn = isOn;
    passedNanos = loop.nanoTime();
  }

  boolean isHolding() {
    return !waiting.isEmpty();
  }

  /** Records an exposure when it may go, in the order of the calls. */
  CompletableFuture<Void> pass(int bytes, Supplier<CompletableFuture<Void>> record) {
    Waiter waiter = new Waiter(bytes, new CompletableFuture<>());
    waiting.add(waiter);
    release();
    return waiter
        .turn()
        .thenCompose(_ -> record.get())
        .whenComplete(
            (_, _) -> {
              uncommittedBytes -= bytes;
              release();
            });
  }

  private void release() {
    while (isHolding() && mayGo(waiting.element())) {
      Waiter next = waiting.remove();
      passedNanos = loop.nanoTime();
      uncommittedBytes += next.bytes();
      next.turn().complete(null);
    }
    if (isHolding() && !isPollDue) {
      isPollDue = true;
      loop.schedule(POLL, this::poll);
    }
  }

  private boolean mayGo(Waiter waiter) {
    return loop.hasPassed(waiter.longestHold(), passedNanos)
        || (uncommittedBytes < WINDOW_BYTES && !isOn.getAsBoolean());
  }

  private void poll() {
    isPollDue = false;
    release();
  }
}
