package skytile.match;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import skytile.association.KnownObjects;
import skytile.cluster.Timeouts;
import skytile.world.Scheduler;

/**
 * What decisions add to this owner's objects, until its shards have them. Only matching reads it,
 * so nothing is shown before its commit. Any thread may use it.
 */
final class Overlay {
  /** Each completes when it is known here, which may be never. */
  record Added(CompletableFuture<KnownObjects> byOwner, CompletableFuture<KnownObjects> bySeam) {}

  /** So that an entry which no shard ever gets is dropped too. */
  static final Duration KEPT = Timeouts.LASTING;

  private final Scheduler loop;
  private final Map<Turn, Added> entries = new ConcurrentHashMap<>();
  private final AtomicLong dropped = new AtomicLong();

  Overlay(Scheduler loop) {
    this.loop = loop;
  }

  Added of(Turn turn) {
    return entries.computeIfAbsent(
        turn,
        _ -> {
          loop.schedule(KEPT, () -> entries.remove(turn));
          return new Added(new CompletableFuture<>(), new CompletableFuture<>());
        });
  }

  /** Gives the last exposure that any call has dropped. Only the shards can tell of those. */
  long dropThrough(long exposureId) {
    entries.keySet().removeIf(turn -> turn.exposureId() <= exposureId);
    return dropped.accumulateAndGet(exposureId, Math::max);
  }
}
