package skytile.mirror;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.exposure.DecidedExposure;
import skytile.exposure.HistoryDigest;
import skytile.save.ledger.Lineage;
import skytile.save.ledger.RowQuery;
import skytile.store.replica.ShardCopy;
import skytile.store.replica.ShardPages;
import skytile.store.shard.ShardStore;
import skytile.store.shard.Store;
import skytile.world.BadInput;
import skytile.world.Futures;
import skytile.world.World;

/**
 * Takes a stopped mirror back to the last exposure that it has in common with its upstream, from
 * its own disk alone. Shards go first and the register last, so it can be killed and run again.
 */
public final class Rewind {
  private static final Logger LOG = LoggerFactory.getLogger(Rewind.class);

  private Rewind() {}

  /**
   * Blocks. An upstream that is only behind is no reason to give anything up.
   *
   * @param theirs the upstream's digest as of an id; empty if it has not come so far
   */
  public static void run(
      World world, Mirror.Storage storage, LongFunction<Optional<HistoryDigest>> theirs) {
    MirrorRegister register =
        new MirrorRegister(
            world,
            storage,
            new DiskWrites(world),
            (_, _) -> Futures.unavailable("it is rewinding"));
    long end = register.end().exposureId();
    BadInput.require(
        end == 0 || register.map().isPresent(),
        "this mirror's charter is damaged, so nothing was rewound. Start it once without"
            + " --rewind.");
    long shared =
        end == 0 ? 0 : register.rows().sharedWith(id -> completedFuture(theirs.apply(id))).join();
    if (shared == end || theirs.apply(shared + 1).isEmpty()) {
      LOG.info("the upstream's history does not differ from this mirror's, so nothing is rewound");
      return;
    }
    List<DecidedExposure> last = register.store().exposures(RowQuery.latest(shared, 1));
    BadInput.require(
        !last.isEmpty(),
        "this mirror has no exposure in common with its upstream, so nothing was rewound. Check"
            + " --url, or give another --dir.");
    Lineage common = Lineage.of(last.getFirst());
    // The map names them, since the store leaves out those in a list that it fails to read.
    for (int shard : register.map().orElseThrow().allShards()) {
      rewind(world, storage.shards(), shard, common);
    }
    register.store().cutAfter(common.exposureId());
    LOG.info("rewound to exposure {}, from {}", common.exposureId(), end);
  }

  private static void rewind(World world, Store store, int shard, Lineage common) {
    ShardStore old = store.open(shard);
    if (old.applied() <= common.exposureId()) {
      old.close();
      return;
    }
    try (Store.Replacement into = store.replace(shard)) {
      try (old) {
        ShardCopy.run(new OwnPages(old), world.background(), shard, common.exposureId(), into)
            .join();
      }
      into.commit(common).close();
    }
  }

  private record OwnPages(ShardStore store) implements ShardCopy.Source {
    @Override
    public CompletableFuture<ShardPages.CurvePage> curves(ShardPages.CopyCurves page) {
      return CompletableFuture.supplyAsync(() -> ShardPages.curves(store, page), Runnable::run);
    }

    @Override
    public CompletableFuture<ShardPages.VisitPage> visits(ShardPages.CopyVisits page) {
      return CompletableFuture.supplyAsync(() -> ShardPages.visits(store, page), Runnable::run);
    }
  }
}
