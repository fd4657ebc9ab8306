package skytile.publish.chunk;

import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.LongPredicate;
import skytile.owner.BuiltAlerts;
import skytile.owner.Heads;
import skytile.owner.TileOwners;
import skytile.spool.Claim;
import skytile.spool.HistorySpool;
import skytile.world.Futures;

/**
 * Joins heads to the histories in the {@link HistorySpool}, for streams of one timeliness. What it
 * lacks is read from the store, once for all who lack that meanwhile. Any thread may use it.
 *
 * @param pool may wait for the disk
 */
record SpooledAlerts(
    TileOwners owners,
    HistorySpool spool,
    Timeliness timeliness,
    LongPredicate isOverdue,
    Executor pool) {
  /**
   * The whole alerts of some heads. They are ready at once if the spool has them in memory.
   *
   * @param keeps whether what the store gives for them goes into the spool
   */
  CompletableFuture<BuiltAlerts> whole(Heads heads, boolean keeps) {
    return fromSpool(heads, keeps ? this::fromStoreOrOthers : this::fromReplicas);
  }

  private CompletableFuture<BuiltAlerts> fromSpool(
      Heads heads, Function<Heads, CompletableFuture<BuiltAlerts>> rest) {
    HistorySpool.Lookup known = spool.find(heads);
    if (!known.hasAny()) {
      return rest.apply(heads);
    }
    CompletableFuture<ChunkPart> part =
        CompletableFuture.supplyAsync(known::alerts, known.readsDisk() ? pool : Runnable::run)
            .thenApply(
                found ->
                    new ChunkPart(
                        found.rows().stream().toArray(),
                        new BuiltAlerts(found.alerts(), Collections.emptyNavigableMap())));
    return ChunkPart.complete(heads.size(), List.of(part), rows -> rest.apply(heads.select(rows)));
  }

  private CompletableFuture<BuiltAlerts> fromStoreOrOthers(Heads heads) {
    Claim claim = spool.claim(heads, !timeliness.isLive());
    int[] own = claim.rows().stream().toArray();
    CompletableFuture<BuiltAlerts> built = Futures.attempt(() -> fromStore(heads.select(own)));
    Futures.whenDone(built, () -> spool.settle(claim, heads));
    return ChunkPart.complete(
        heads.size(),
        List.of(built.thenApply(it -> new ChunkPart(own, it))),
        rest ->
            claim
                .awaitOthers()
                .thenComposeAsync(_ -> fromSpool(heads.select(rest), this::fromStore), pool));
  }

  /** The same without a look at the spool. */
  CompletableFuture<BuiltAlerts> fromReplicas(Heads heads) {
    return owners.whole(
        heads,
        timeliness.isLive(),
        timeliness != Timeliness.ON_TIME
            || (heads.size() > 0 && isOverdue.test(heads.keys().exposureId(0))));
  }

  private CompletableFuture<BuiltAlerts> fromStore(Heads heads) {
    return fromReplicas(heads)
        .thenApply(
            built -> {
              spool.add(heads, built.bytes());
              return built;
            });
  }
}
