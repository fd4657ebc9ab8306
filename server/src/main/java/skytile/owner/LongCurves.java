package skytile.owner;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import skytile.limit.Limiter;

/**
 * A curve that is read in pages can take seconds. Such curves get a few threads of a pool, and the
 * longest just one, after which its twins find their summary ready. Any thread may use it.
 */
public final class LongCurves {
  private static final int MIB_AT_ONCE = 32;

  private final Map<Executor, Limiter> turns = new ConcurrentHashMap<>();

  /** Starts a reading in its turn among the others of that pool. */
  <T> CompletableFuture<T> read(
      int longestBytes, Executor pool, Supplier<CompletableFuture<T>> reading) {
    return turns
        .computeIfAbsent(pool, _ -> new Limiter("MiB of long curves", MIB_AT_ONCE))
        .run(Math.max(MIB_AT_ONCE / 4, longestBytes >> 20), 0, pool, reading);
  }
}
