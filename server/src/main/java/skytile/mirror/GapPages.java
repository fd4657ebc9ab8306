package skytile.mirror;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import skytile.save.ledger.Lineage;
import skytile.store.replica.ShardCopy;
import skytile.store.replica.ShardPages;
import skytile.store.replica.ShardRuns;

/** An upstream's runs and pages, for just the exposures whose files the mirror lacks. */
record GapPages(ShardCopy.Source upstream, MirrorFiles files) implements ShardCopy.Source {
  @Override
  public CompletableFuture<ShardPages.CurvePage> curves(ShardPages.CopyCurves page) {
    return upstream.curves(page);
  }

  @Override
  public CompletableFuture<ShardPages.VisitPage> visits(ShardPages.CopyVisits page) {
    return upstream.visits(page);
  }

  @Override
  public CompletableFuture<Lineage> gapEnd(long after, Lineage now, boolean isAgain) {
    return files.gapEnd(after, now, isAgain);
  }

  @Override
  public CompletableFuture<Optional<ShardRuns.Offered>> offer(ShardRuns.OfferRuns wanted) {
    return upstream.offer(wanted);
  }

  @Override
  public CompletableFuture<ShardRuns.RunBytes> read(int node, ShardRuns.ReadRuns wanted) {
    return upstream.read(node, wanted);
  }

  @Override
  public int copiesAtOnce() {
    return upstream.copiesAtOnce();
  }
}
