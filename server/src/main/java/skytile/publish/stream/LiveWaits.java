package skytile.publish.stream;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import skytile.world.Futures;

/**
 * How long this node has been waiting for alerts that its live subscribers want. It times the calls
 * to the tiles, so that no subscriber's own link or filter can make the node look unwell. Any
 * thread may use it.
 */
final class LiveWaits {
  private final LongSupplier nanoTime;

  /** Oldest first. */
  private final Map<Object, Long> startNanos = new LinkedHashMap<>();

  LiveWaits(LongSupplier nanoTime) {
    this.nanoTime = nanoTime;
  }

  /** Counts the call until it ends, and returns it. */
  synchronized <T> CompletableFuture<T> time(CompletableFuture<T> call) {
    Object key = new Object();
    startNanos.put(key, nanoTime.getAsLong());
    Futures.whenDone(call, () -> forget(key));
    return call;
  }

  synchronized Duration longest() {
    return startNanos.isEmpty()
        ? Duration.ZERO
        : Duration.ofNanos(nanoTime.getAsLong() - startNanos.values().iterator().next());
  }

  private synchronized void forget(Object key) {
    startNanos.remove(key);
  }
}
