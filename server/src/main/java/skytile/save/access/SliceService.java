package skytile.save.access;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import skytile.cluster.Peers;
import skytile.cluster.Request;
import skytile.exposure.Slice;
import skytile.limit.MemoryShare;
import skytile.save.access.HeldExposures.Held;
import skytile.save.ledger.Lineage;
import skytile.world.BoundedCache;
import skytile.world.Futures;

/**
 * Serves slices of decided exposures to replicas. Each exposure is sliced once, and cached for all
 * of them. The control thread owns this.
 */
public final class SliceService {
  /**
   * Asks for these shards' slices of the next decided exposures past {@code after}.
   *
   * @param within the history that they must be part of
   */
  public record Follow(long after, Lineage within, List<Integer> shards, boolean justOne)
      implements Request.Saving<Followed> {}

  /** What a follower gets. */
  public sealed interface Followed {
    /** For each shard that was asked for, all its slices up to {@code through}. */
    record Slices(Lineage through, List<List<Slice>> byShard) implements Followed {}

    /**
     * The next exposure is below the delete watermark, so the shards must be copied from a peer.
     */
    record Trimmed() implements Followed {}
  }

  private static final int MAX_EXPOSURES = 256;
  private static final int MAX_DETECTIONS = MemoryShare.rowsAt(MemoryShare.PROCESS_MIB, 400_000);
  private static final long CACHE_BYTES = MemoryShare.SLICE_CACHE.bytes();
  private static final int BYTES_A_DETECTION = 64;

  private final HeldExposures source;
  private final BoundedCache<Lineage, CompletableFuture<List<Optional<Slice>>>> cuts =
      new BoundedCache<>(CACHE_BYTES);

  public SliceService(Peers peers, HeldExposures source) {
    this.source = source;
    peers.handleOnLoop(Follow.class, this::follow);
  }

  private CompletableFuture<Followed> follow(Follow request) {
    return source
        .next(
            request.after(),
            request.within(),
            request.justOne() ? 1 : MAX_EXPOSURES,
            MAX_DETECTIONS)
        .thenCompose(
            batch ->
                batch.isEmpty()
                    ? CompletableFuture.completedFuture(new Followed.Trimmed())
                    : slices(batch, request.shards()));
  }

  /** Those before a lost decision are served, since it is worked out again from the tiles. */
  CompletableFuture<Followed> slices(List<Held> batch, List<Integer> shards) {
    return Futures.untilFailure(batch.stream().map(this::cut).toList())
        .thenApply(
            exposures ->
                new Followed.Slices(
                    batch.get(exposures.size() - 1).place(),
                    shards.stream()
                        .map(
                            shard ->
                                exposures.stream().flatMap(cut -> cut.get(shard).stream()).toList())
                        .toList()));
  }

  /** Cuts an exposure, unless it is in the cache. A cut that failed is made again. */
  public CompletableFuture<List<Optional<Slice>>> cut(Held held) {
    var cut = cuts.get(held.place());
    if (cut == null || cut.isCompletedExceptionally()) {
      cut = held.cut().get();
      cuts.put(held.place(), cut, (long) (held.bulk() + held.shards()) * BYTES_A_DETECTION);
    }
    return cut;
  }
}
