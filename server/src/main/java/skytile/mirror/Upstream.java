package skytile.mirror;

import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import skytile.mirror.feed.FeedSources;
import skytile.publish.feed.LastSaved;
import skytile.save.ledger.Lineage;
import skytile.save.register.RegisterSource;
import skytile.store.replica.ShardCopy;

/**
 * The nodes or mirrors that a mirror follows. The control thread calls, no call blocks, and a
 * future fails as {@code Unavailable}.
 */
public interface Upstream extends FeedSources {
  /** The cluster's last saved exposure, by a quorum read. */
  CompletableFuture<LastSaved> lastSaved();

  RegisterSource register();

  /**
   * Pages of a copy. Any thread may ask for them.
   *
   * @param history gives the position that a page as of an exposure must name
   */
  ShardCopy.Source pages(LongFunction<CompletableFuture<Lineage>> history);
}
