package skytile.owner;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import skytile.world.Futures;

/**
 * How long this node has been waiting for alerts that its live subscribers want. It times the calls
 * to the tiles, so that no subscriber's own link or filter can make the node look unwell. Any
 * thread may use it.
 */
public final class LiveWaits {
  private final LongSupplier nanoTime;

  /** Oldest first. */
  private final Map<Object, Long> startNanos = new LinkedHashMap<>();

  private final Executor pool;
  private CompletableFuture<?> probe = CompletableFuture.completedFuture(null);

  /**
   * Prepares to time.
   *
   * @param pool that of live delivery. A stream may wait in its queue before it makes any call
   */
  public LiveWaits(LongSupplier nanoTime, Executor pool) {
    this.pool = pool;
    this.nanoTime = nanoTime;
  }

  /** Counts the call until it ends, and returns it. */
  public synchronized <T> CompletableFuture<T> time(CompletableFuture<T> call) {
    Object key = new Object();
    startNanos.put(key, nanoTime.getAsLong());
    Futures.whenDone(call, () -> forget(key));
    return call;
  }

  /** Also puts an empty task into the pool's queue, unless the last one is still there. */
  public synchronized Duration longest() {
    if (probe.isDone()) {
      probe = time(CompletableFuture.runAsync(() -> {}, pool));
    }
    return startNanos.isEmpty()
        ? Duration.ZERO
        : Duration.ofNanos(nanoTime.getAsLong() - startNanos.values().iterator().next());
  }

  private synchronized void forget(Object key) {
    startNanos.remove(key);
  }
}
