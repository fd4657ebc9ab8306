package skytile.publish.stream;

import static java.util.Comparator.comparingLong;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/**
 * Says who may queue a block once connections have filled the {@link PagePool}. Streams then wait,
 * the client that has queued the least goes first, and only those that have stalled are evicted.
 * Any thread may use it.
 */
final class QueueTurns {
  /** Time for those who were evicted to free their memory. */
  private static final long SWEEP_NANOS = Duration.ofMillis(250).toNanos();

  private final PagePool pool;
  private final StreamSlots slots;
  private final long turnBytes;
  private final LongSupplier clock;
  private final Set<Turn> waiting = new LinkedHashSet<>();
  private final Set<Turn> held = new LinkedHashSet<>();
  private volatile boolean hasWaiters;
  private long sweptNanos;

  /**
   * Makes one.
   *
   * @param turnBytes what a turn counts as, until its block is queued
   */
  QueueTurns(PagePool pool, StreamSlots slots, long turnBytes, LongSupplier clock) {
    this.pool = pool;
    this.slots = slots;
    this.turnBytes = turnBytes;
    this.clock = clock;
    sweptNanos = clock.getAsLong();
  }

  /** Room for one block, from when it is granted until it is released. */
  final class Turn {
    private final StreamSlots.Slot slot;
    private final CompletableFuture<Void> granted = new CompletableFuture<>();

    private Turn(StreamSlots.Slot slot) {
      this.slot = slot;
    }

    CompletableFuture<?> granted() {
      return granted;
    }

    /** May be called more than once. */
    void release() {
      synchronized (QueueTurns.this) {
        waiting.remove(this);
        hasWaiters = !waiting.isEmpty();
        if (held.remove(this)) {
          count(slot, -turnBytes);
        }
      }
      grant();
    }
  }

  /** Whether a block may be queued without a turn. */
  boolean isFree() {
    return !hasWaiters && !pool.isExhausted();
  }

  Turn take(StreamSlots.Slot slot) {
    Turn turn = new Turn(slot);
    synchronized (this) {
      waiting.add(turn);
      hasWaiters = true;
    }
    grant();
    return turn;
  }

  /** Notes a change in what a stream's connection has queued. */
  void queue(StreamSlots.Slot slot, long bytes) {
    count(slot, bytes);
    if (bytes < 0) {
      grant();
    }
  }

  /** Releases all turns of a stream that has stopped. */
  void leave(StreamSlots.Slot slot) {
    List<Turn> all;
    synchronized (this) {
      all = new ArrayList<>(waiting);
      all.addAll(held);
    }
    all.stream().filter(turn -> turn.slot.equals(slot)).forEach(Turn::release);
  }

  /** Evicts some streams that have stalled, if others wait. Each stream calls it at its ticks. */
  void sweep() {
    if (hasWaiters && isSweepDue()) {
      slots.evictStalled(pool.excessBytes());
    }
  }

  private synchronized boolean isSweepDue() {
    long now = clock.getAsLong();
    boolean isDue = now - sweptNanos >= SWEEP_NANOS;
    sweptNanos = isDue ? now : sweptNanos;
    return isDue;
  }

  private void count(StreamSlots.Slot slot, long bytes) {
    slot.queue(bytes);
    pool.queue(bytes);
  }

  private void grant() {
    if (!hasWaiters || pool.isExhausted()) {
      return;
    }
    Map<Object, Long> queued = slots.queuedByClient();
    List<Turn> granted = new ArrayList<>();
    synchronized (this) {
      while (!waiting.isEmpty() && !pool.isExhausted()) {
        Turn next =
            Collections.min(
                waiting,
                comparingLong((Turn it) -> queued.getOrDefault(it.slot.origin().address(), 0L))
                    .thenComparingLong(it -> queued.getOrDefault(it.slot.origin(), 0L)));
        waiting.remove(next);
        held.add(next);
        count(next.slot, turnBytes);
        granted.add(next);
      }
      hasWaiters = !waiting.isEmpty();
    }
    granted.forEach(turn -> turn.granted.complete(null));
  }
}
