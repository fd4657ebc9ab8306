package skytile.save.access;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import skytile.exposure.Slice;
import skytile.save.ledger.Lineage;

/**
 * The decided exposures whose files are still kept: by a voter's log, or by a mirror from its feed.
 * Tiles follow either through a {@link SliceService}. The control thread calls.
 */
public interface HeldExposures {
  /**
   * One of them.
   *
   * @param bulk as in {@link skytile.exposure.ExposureRecord#bulk}
   * @param cut reads its files, and gives each shard's slice
   */
  record Held(
      Lineage place,
      int bulk,
      int shards,
      Supplier<CompletableFuture<List<Optional<Slice>>>> cut) {}

  /**
   * The next ones past an id, in a history: one at least, and more while they stay within the
   * bounds. There are none if the next one's files are gone for good.
   */
  CompletableFuture<List<Held>> next(
      long after, Lineage within, int maxExposures, int maxDetections);
}
