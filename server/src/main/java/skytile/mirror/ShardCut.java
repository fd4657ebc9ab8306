package skytile.mirror;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import skytile.save.ledger.Lineage;
import skytile.store.replica.ShardCopy;
import skytile.store.replica.ShardPages;
import skytile.store.shard.ShardStore;
import skytile.store.shard.Store;

/** Takes one shard back to an earlier exposure, from its own pages. */
final class ShardCut {
  private ShardCut() {}

  /** Blocks. The shard is closed, and past that position, which is of its history. */
  static void run(Store store, int shard, Lineage to, Executor threads) {
    store.cut(
        shard,
        to,
        into -> {
          try (ShardStore old = store.open(shard)) {
            ShardCopy.run(new OwnPages(old), threads, shard, to.exposureId(), into).join();
          }
        });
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
