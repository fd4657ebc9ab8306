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
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import skytile.world.Futures;

/**
 * Says who may queue a block once connections have filled the {@link PagePool}. Streams then wait,
 * and the client that has queued the least goes first, with its live streams. The wait is short,
 * since a block that has been made moves to its {@link Overflow}. Only while that fails are streams
 * evicted, and only those that have stalled. Any thread may use it.
 */
final class QueueTurns {
  /** Time for those who were evicted to free their memory. */
  private static final long SWEEP_NANOS = Duration.ofMillis(250).toNanos();

  /** Given back after each block, the memory would go to others before its stream asked again. */
  private static final long SLICE_NANOS = Duration.ofSeconds(5).toNanos();

  private static final long IDLE_NANOS = Duration.ofSeconds(1).toNanos();
  private static final CompletableFuture<Void> AT_ONCE = CompletableFuture.completedFuture(null);

  private final PagePool pool;
  private final StreamSlots slots;
  private final long leastTurnBytes;
  private final LongSupplier clock;
  private final Set<Account> waiting = new LinkedHashSet<>();

  /** Blocks on connections for which the overflow had no room. */
  private final AtomicInteger stuckWrites = new AtomicInteger();

  private volatile boolean hasWaiters;
  private long sweptNanos;

  /**
   * Makes one.
   *
   * @param leastTurnBytes allows for a block that ends with a large alert
   */
  QueueTurns(PagePool pool, StreamSlots slots, long leastTurnBytes, LongSupplier clock) {
    this.pool = pool;
    this.slots = slots;
    this.leastTurnBytes = leastTurnBytes;
    this.clock = clock;
    sweptNanos = clock.getAsLong();
  }

  /** One stream's account. During a turn it counts as a full block at least, whatever is queued. */
  final class Account {
    private final StreamSlots.Slot slot;
    private CompletableFuture<Void> granted = AT_ONCE;
    private long turnBytes = leastTurnBytes;
    private long queuedBytes;
    private long countedBytes;
    private long grantedNanos;
    private long usedNanos;
    private volatile boolean hasTurn;
    private boolean isUsed;
    private boolean isPinned;
    private boolean hasLeft;

    Account(StreamSlots.Slot slot) {
      this.slot = slot;
    }

    /** Says what a full block of this stream takes. */
    synchronized void expect(long blockBytes) {
      turnBytes = Math.max(leastTurnBytes, blockBytes);
    }

    /** Notes a change in what the connection has queued. */
    void add(long bytes) {
      recount(bytes);
      if (bytes < 0) {
        grant();
      }
    }

    /** Is done once a block that is in hand may be queued. */
    CompletableFuture<?> ask() {
      return hasTurn || (!hasWaiters && !pool.isExhausted()) ? AT_ONCE : ask(false);
    }

    /** The same for a block that is yet to be made, whose room is kept until {@link #made}. */
    CompletableFuture<?> reserve() {
      return ask(true);
    }

    private CompletableFuture<?> ask(boolean pins) {
      CompletableFuture<?> turn;
      synchronized (QueueTurns.this) {
        isPinned |= pins;
        if (!hasTurn && !hasLeft && waiting.add(this)) {
          granted = new CompletableFuture<>();
          hasWaiters = true;
        }
        turn = granted;
      }
      grant();
      return turn;
    }

    void made() {
      synchronized (QueueTurns.this) {
        isPinned = false;
      }
      used();
    }

    /** Notes that alerts have been queued. */
    void used() {
      endIf(
          now -> {
            isUsed = true;
            usedNanos = now;
            return !hasWaiters || now - grantedNanos >= SLICE_NANOS;
          });
    }

    /** Ends its turn, since its reader may take any time over what it has been given. */
    void pass() {
      endIf(_ -> true);
    }

    /** Notes a write that holds memory which only its reader, or an eviction, can free. */
    void stuckUntil(CompletableFuture<?> written) {
      stuckWrites.incrementAndGet();
      Futures.whenDone(written, stuckWrites::decrementAndGet);
    }

    /**
     * Called each second.
     *
     * @param isWanted whether the stream has room, and waits only for alerts that it has picked
     */
    void tick(boolean isWanted) {
      endIf(
          now ->
              isWanted
                  ? isUsed && now - grantedNanos >= SLICE_NANOS
                  : now - usedNanos >= IDLE_NANOS);
      sweep();
    }

    /** For a stream that has stopped. What it has queued still counts. */
    void leave() {
      synchronized (QueueTurns.this) {
        hasLeft = true;
        isPinned = false;
        waiting.remove(this);
        hasWaiters = !waiting.isEmpty();
      }
      pass();
    }

    private void endIf(LongPredicate isOver) {
      if (!hasTurn) {
        return;
      }
      synchronized (QueueTurns.this) {
        if (isOver.test(clock.getAsLong()) && !isPinned) {
          hasTurn = false;
        }
      }
      recount(0);
      grant();
    }

    private CompletableFuture<Void> begin() {
      hasTurn = true;
      isUsed = false;
      grantedNanos = clock.getAsLong();
      usedNanos = grantedNanos;
      recount(0);
      return granted;
    }

    private synchronized void recount(long more) {
      queuedBytes += more;
      long change = Math.max(queuedBytes, hasTurn ? turnBytes : 0) - countedBytes;
      countedBytes += change;
      slot.queue(change);
      pool.queue(change);
    }
  }

  /** Evicts some streams that have stalled, if others wait for what they may hold. */
  private void sweep() {
    if (hasWaiters && stuckWrites.get() > 0 && isSweepDue()) {
      slots.evictStalled(pool.excessBytes());
    }
  }

  private synchronized boolean isSweepDue() {
    long now = clock.getAsLong();
    boolean isDue = now - sweptNanos >= SWEEP_NANOS;
    sweptNanos = isDue ? now : sweptNanos;
    return isDue;
  }

  private void grant() {
    if (!hasWaiters || pool.isExhausted()) {
      return;
    }
    Map<Object, Long> queued = slots.queuedByClient();
    List<CompletableFuture<Void>> granted = new ArrayList<>();
    synchronized (this) {
      while (!waiting.isEmpty() && !pool.isExhausted()) {
        Account next =
            Collections.min(
                waiting,
                comparingLong((Account it) -> queued.getOrDefault(it.slot.origin().address(), 0L))
                    .thenComparingLong(it -> queued.getOrDefault(it.slot.origin(), 0L))
                    .thenComparing(it -> !it.slot.isLive));
        waiting.remove(next);
        granted.add(next.begin());
      }
      hasWaiters = !waiting.isEmpty();
    }
    granted.forEach(turn -> turn.complete(null));
  }
}
