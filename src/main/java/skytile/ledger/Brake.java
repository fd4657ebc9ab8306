package skytile.ledger;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.world.Scheduler;

/**
 * Spaces exposures out on their way to the log, so that a burst does not leave a slow voter ever
 * further behind. It never stops them: a voter that is slower than the least pace is as good as
 * failed. That pace is above the survey's own, so only a burst waits. The control thread owns it.
 */
public final class Brake {
  private static final Logger LOG = LoggerFactory.getLogger(Brake.class);
  private static final long LEAST_BYTES_A_SECOND = 1 << 20;
  private static final long FULL_BYTES = 64 << 20;
  private static final Duration POLL = Duration.ofMillis(20);
  private static final Duration BETWEEN_WARNINGS = Duration.ofMinutes(1);

  private record Waiter(int bytes, CompletableFuture<Void> turn) {
    Duration spacing() {
      return Duration.ofSeconds(bytes).dividedBy(LEAST_BYTES_A_SECOND);
    }
  }

  private final Scheduler loop;
  private final BooleanSupplier isOn;
  private final Queue<Waiter> waiting = new ArrayDeque<>();
  private long passedNanos;
  private long warnedNanos;
  private boolean isPolling;

  public Brake(Scheduler loop, BooleanSupplier isOn) {
    this.loop = loop;
    this.isOn = isOn;
    passedNanos = loop.nanoTime();
    warnedNanos = passedNanos - BETWEEN_WARNINGS.toNanos();
  }

  /** Whether no more should join: what waits stays in memory after its request has timed out. */
  boolean isFull() {
    return waiting.stream().mapToLong(Waiter::bytes).sum() >= FULL_BYTES;
  }

  /** Completes when an exposure of this size may go, in the order of the calls. */
  CompletableFuture<Void> pass(int bytes) {
    Waiter waiter = new Waiter(bytes, new CompletableFuture<>());
    waiting.add(waiter);
    if (!isPolling) {
      release();
    }
    return waiter.turn();
  }

  private void release() {
    while (!waiting.isEmpty()
        && (loop.hasPassed(waiting.element().spacing(), passedNanos) || !isOn.getAsBoolean())) {
      passedNanos = loop.nanoTime();
      waiting.remove().turn().complete(null);
    }
    isPolling = !waiting.isEmpty();
    if (isPolling) {
      loop.schedule(POLL, this::release);
      if (loop.hasPassed(BETWEEN_WARNINGS, warnedNanos)) {
        warnedNanos = loop.nanoTime();
        LOG.warn("uploads are slowed, because a voter is far behind the log");
      }
    }
  }
}
