package skytile.owner;

import java.util.function.BiFunction;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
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
 * Finds the object that an alert went to. An alert's id does not say which shard has it, but it
 * names a chip, and a chip reaches few shards. So this remembers the chips of each visit that it
 * has read. Any thread may use it.
 */
final class AlertFinder {
  private static final int SHARD_BYTES = 128;

  private final World world;
  private final Shards shards;

  /** By exposure and shard. What a shard has once served never changes while the process runs. */
  private final BoundedCache<Long, Map<Integer, BitSet>> chips =
      new BoundedCache<>(MemoryShare.LISTING_CACHE.bytes() / 2);

  AlertFinder(World world, Shards shards) {
    this.world = world;
    this.shards = shards;
  }

  CompletableFuture<ByShard<Long>> find(FindAlert asked, Requester asker) {
    long exposureId = Ids.exposureOf(asked.alertId());
    int key = Ids.keyOf(asked.alertId());
    Map<Integer, BitSet> known = chipsOf(exposureId, asked.shards().size());
    List<Integer> likely = new ArrayList<>();
    List<Integer> unread = new ArrayList<>();
    for (int shard : asked.shards()) {
      BitSet its = known.get(shard);
      if (its == null) {
        unread.add(shard);
      } else if (its.get(Ids.chipOf(key))) {
        likely.add(shard);
      }
    }
    likely.addAll(unread);
    Executor inTurn = new Crew(world.queries(), 1, world.loop()::nanoTime);
    AtomicBoolean isFound = new AtomicBoolean();
    BiFunction<Integer, ShardStore, Optional<Long>> search =
        (shard, store) -> {
          if (isFound.get()) {
            return Optional.empty();
          }
          Optional<Long> object = Optional.empty();
          BitSet its = new BitSet();
          for (Visit visit : store.visits(exposureId, exposureId, Integer.MAX_VALUE)) {
            for (int row = 0; row < visit.size(); row++) {
              its.set(Ids.chipOf(visit.keys()[row]));
              object = visit.keys()[row] == key ? Optional.of(visit.objectIds()[row]) : object;
            }
          }
          known.put(shard, its);
          isFound.set(object.isPresent());
          return object;
        };
    return ByShard.of(
            likely,
            shard -> shard,
            shard ->
                shards.read(shard, exposureId, asker, inTurn, store -> search.apply(shard, store)))
        .thenApply(ByShard::present);
  }

  private Map<Integer, BitSet> chipsOf(long exposureId, int likelyShards) {
    Map<Integer, BitSet> known = chips.get(exposureId);
    if (known == null) {
      known = new ConcurrentHashMap<>();
    }
    chips.put(exposureId, known, (long) SHARD_BYTES * Math.max(likelyShards, known.size()));
    return known;
  }
}
