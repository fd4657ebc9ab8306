package skytile.publish.stream;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.LongSupplier;
import skytile.cluster.Requester;
import skytile.limit.Holder;
import skytile.limit.Limiter;
import skytile.world.Futures;

/**
 * Bounds the plans that one lane's streams are using, which no cache can drop. A stream holds a
 * plan, and keys of its chunks, only during a turn. All who want one plan share a turn, and the
 * others wait. Any thread may use it.
 *
 * <p>It cannot deadlock: what a stream has begun needs no further turn to be sent, and a stream
 * whose reader keeps it waiting gives its turns back.
 */
final class PlanTurns {
  /** While others wait, a turn ends this long after its plan has come. */
  private static final long SLICE_NANOS = Duration.ofSeconds(5).toNanos();

  private final Limiter bytes;
  private final Executor executor;
  private final LongSupplier clock;
  private final Map<Object, Shared> joinable = new HashMap<>();
  private long spareBytes;
  private int waiting;

  PlanTurns(long budgetBytes, Executor executor, LongSupplier clock) {
    bytes = new Limiter("bytes of listings in use", budgetBytes);
    spareBytes = budgetBytes / 2;
    this.executor = executor;
    this.clock = clock;
  }

  private static final class Shared {
    final Object key;
    final CompletableFuture<SpanPlan> plan = new CompletableFuture<>();
    final CompletableFuture<Void> left = new CompletableFuture<>();
    OptionalLong sinceNanos = OptionalLong.empty();
    boolean isWaiting;
    int holders;

    Shared(Object key) {
      this.key = key;
    }
  }

  /** One stream's hold on a plan. */
  final class Turn {
    private final Shared shared;
    private final CompletableFuture<Void> ready = new CompletableFuture<>();
    private boolean isReleased;

    private Turn(Shared shared) {
      this.shared = shared;
      shared.holders++;
    }

    /** Ends when the plan has come or failed, or the turn is released. */
    CompletableFuture<?> ready() {
      return ready;
    }

    Optional<SpanPlan> plan() {
      return shared.plan.state() == CompletableFuture.State.SUCCESS
          ? Optional.of(shared.plan.resultNow())
          : Optional.empty();
    }

    boolean hasFailed() {
      return shared.plan.isCompletedExceptionally();
    }

    boolean isOver() {
      return !isCurrent(shared);
    }

    boolean isWaitingOutside(PlanTurns lane) {
      synchronized (PlanTurns.this) {
        return shared.isWaiting && !lane.equals(PlanTurns.this);
      }
    }

    /** May be called more than once. */
    void release() {
      boolean isLast;
      synchronized (PlanTurns.this) {
        isLast = !isReleased && --shared.holders == 0;
        isReleased = true;
        if (isLast) {
          joinable.remove(shared.key, shared);
          stopWaiting(shared);
        }
      }
      if (isLast) {
        shared.left.complete(null);
      }
      ready.complete(null);
    }
  }

  /**
   * Joins the turn at a plan, or else gets in line for one.
   *
   * @param planBytes 0 for a plan that need not wait
   */
  Turn take(
      Object key,
      long planBytes,
      Holder client,
      long rank,
      Function<Requester, CompletableFuture<SpanPlan>> load) {
    Turn turn;
    boolean isFirst;
    synchronized (this) {
      Shared present = planBytes == 0 ? null : joinable.get(key);
      turn = new Turn(present != null && isCurrent(present) ? present : new Shared(key));
      isFirst = turn.shared.holders == 1;
      if (isFirst && planBytes > 0) {
        joinable.put(key, turn.shared);
        turn.shared.isWaiting = true;
        waiting++;
      }
    }
    Shared shared = turn.shared;
    CompletableFuture<Void> ready = turn.ready;
    Futures.listen(shared.plan, _ -> ready.complete(null), ready::completeExceptionally);
    if (isFirst && planBytes == 0) {
      var _ = start(shared, load);
    } else if (isFirst) {
      var _ = bytes.run(client, planBytes, rank, executor, () -> start(shared, load));
    }
    return turn;
  }

  synchronized boolean hasWaiters() {
    return waiting > 0;
  }

  /**
   * Lets a stream that has given its turns back keep some keys, if there is room.
   *
   * @param more below 0 for those that it no longer keeps
   */
  synchronized boolean keep(long more) {
    boolean fits = more <= spareBytes;
    spareBytes -= fits ? more : 0;
    return fits;
  }

  private CompletableFuture<Void> start(
      Shared shared, Function<Requester, CompletableFuture<SpanPlan>> load) {
    stopWaiting(shared);
    if (!shared.left.isDone()) {
      Futures.listen(
          Futures.attempt(() -> load.apply(shared.left::isDone)),
          plan -> {
            synchronized (this) {
              shared.sinceNanos = OptionalLong.of(clock.getAsLong());
            }
            shared.plan.complete(plan);
          },
          shared.plan::completeExceptionally);
    }
    return shared.left;
  }

  private synchronized void stopWaiting(Shared shared) {
    waiting -= shared.isWaiting ? 1 : 0;
    shared.isWaiting = false;
  }

  private synchronized boolean isCurrent(Shared shared) {
    return !shared.plan.isCompletedExceptionally()
        && (waiting == 0
            || shared.sinceNanos.isEmpty()
            || clock.getAsLong() - shared.sinceNanos.getAsLong() < SLICE_NANOS);
  }
}
