package skytile.store.replica;

import java.time.Duration;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.cluster.Timeouts;
import skytile.store.UnreadableData;
import skytile.store.shard.ShardStore;
import skytile.world.Futures;
import skytile.world.World;

/**
 * Tells a bad sector from a passing error, by reading the same bytes again later. Only a second
 * failure has the shard copied. The control thread owns this.
 */
final class ReadErrors {
  /** How long a read or an open must keep failing before the shard counts as damaged. */
  static final Duration LASTING = Timeouts.LASTING;

  private static final Logger LOG = LoggerFactory.getLogger(ReadErrors.class);

  private final World world;
  private final Shards shards;
  private final Set<Replica> suspects = new HashSet<>();

  ReadErrors(World world, Shards shards) {
    this.world = world;
    this.shards = shards;
  }

  void suspect(Replica replica, UnreadableData error) {
    if (!replica.needsCopy() && suspects.add(replica)) {
      LOG.warn("shard {} will be read again: {}", replica.shard, error.getMessage());
      Optional<ShardStore> store = replica.store();
      world.loop().schedule(LASTING, () -> readAgain(replica, store, error));
    }
  }

  private void readAgain(Replica replica, Optional<ShardStore> store, UnreadableData error) {
    Futures.listen(
        world.loop(),
        CompletableFuture.runAsync(error::readAgain, world.background()),
        _ -> suspects.remove(replica),
        _ -> {
          suspects.remove(replica);
          if (replica.store().equals(store)) {
            shards.damaged(replica, error);
          }
        });
  }
}
