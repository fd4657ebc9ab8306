package skytile.mirror;

import java.util.concurrent.CompletableFuture;
import skytile.save.ledger.Lineage;
import skytile.store.replica.ShardCopy;
import skytile.store.replica.ShardPages;

/** An upstream's pages, for just the exposures whose files the mirror lacks. */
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
  public CompletableFuture<ShardCopy.Gap> gap(long after, Lineage now, boolean isAgain) {
    return files.gap(after, now, isAgain);
  }

  @Override
  public int copiesAtOnce() {
    return upstream.copiesAtOnce();
  }
}
