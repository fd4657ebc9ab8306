package skytile.owner;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import skytile.cluster.ByShard;
import skytile.cluster.Requester;
import skytile.exposure.Ids;
import skytile.exposure.Visit;
import skytile.limit.MemoryShare;
import skytile.owner.AlertSource.FindAlert;
import skytile.store.replica.Shards;
import skytile.store.shard.ShardStore;
import skytile.world.BoundedCache;
import skytile.world.World;

/**
 * Finds the object that an alert went to. An alert's id does not say which shard has it, so the
 * shards' visits are read in turn. Their keys are remembered, which leads the next look-up in that
 * exposure straight to its shard. Any thread may use it.
 */
final class AlertFinder {
  private record VisitOf(long exposureId, int shard) {}

  private static final int ENTRY_BYTES = 128;

  private final World world;
  private final Shards shards;

  /** Each rises. What a shard has once served never changes while the process runs. */
  private final BoundedCache<VisitOf, int[]> keys =
      new BoundedCache<>(MemoryShare.VISIT_KEYS.bytes());

  AlertFinder(World world, Shards shards) {
    this.world = world;
    this.shards = shards;
  }

  CompletableFuture<ByShard<Long>> find(FindAlert asked, Requester asker) {
    long exposureId = Ids.exposureOf(asked.alertId());
    Executor inTurn = new Crew(world.queries(), 1, world.loop()::nanoTime);
    AtomicBoolean isFound = new AtomicBoolean();
    return ByShard.of(
            suspects(asked),
            shard -> shard,
            shard ->
                shards.read(
                    shard,
                    exposureId,
                    asker,
                    inTurn,
                    store -> {
                      Optional<Long> object =
                          isFound.get() ? Optional.empty() : search(store, shard, asked.alertId());
                      object.ifPresent(_ -> isFound.set(true));
                      return object;
                    }))
        .thenApply(ByShard::present);
  }

  /** The shard that is known to have it, or else those that may. */
  private List<Integer> suspects(FindAlert asked) {
    List<Integer> unread = new ArrayList<>();
    for (int shard : asked.shards()) {
      int[] known = keys.get(new VisitOf(Ids.exposureOf(asked.alertId()), shard));
      if (known == null) {
        unread.add(shard);
      } else if (Arrays.binarySearch(known, Ids.keyOf(asked.alertId())) >= 0) {
        return List.of(shard);
      }
    }
    return unread;
  }

  private Optional<Long> search(ShardStore store, int shard, long alertId) {
    long exposureId = Ids.exposureOf(alertId);
    Visit visit =
        store.visits(exposureId, exposureId, Integer.MAX_VALUE).stream()
            .findAny()
            .orElse(new Visit(exposureId, new long[0], new int[0]));
    VisitOf name = new VisitOf(exposureId, shard);
    if (keys.get(name) == null) {
      int[] sorted = Arrays.stream(visit.keys()).sorted().toArray();
      keys.put(name, sorted, ENTRY_BYTES + (long) Integer.BYTES * sorted.length);
    }
    int row = IntArrayList.wrap(visit.keys()).indexOf(Ids.keyOf(alertId));
    return row < 0 ? Optional.empty() : Optional.of(visit.objectIds()[row]);
  }
}
