package skytile.publish.lookup;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import skytile.alert.LongHistory;
import skytile.cluster.ByShard;
import skytile.cluster.Peers;
import skytile.cluster.Request;
import skytile.cluster.Requester;
import skytile.coverage.LimitScan;
import skytile.coverage.UpperLimit;
import skytile.coverage.VisitPage;
import skytile.coverage.VisitPage.VisitsWanted;
import skytile.exposure.DetectionCodec;
import skytile.exposure.ExtrasWanted;
import skytile.exposure.Ids;
import skytile.exposure.LightCurves;
import skytile.exposure.Visit;
import skytile.publish.lookup.CurveBatches.FindCovering;
import skytile.save.register.SkyIndex;
import skytile.store.replica.Shards;
import skytile.store.shard.ShardStore;
import skytile.world.Futures;
import skytile.world.SharedPool;
import skytile.world.Unavailable;

/** A tile owner's side of look-ups. Each request names the exposure that it must have applied. */
public final class TileLookups {
  /**
   * The first page of the object's detections up to that exposure; none if it is unknown.
   *
   * @param rows of a full page
   */
  public record ReadLightCurve(int shard, long exposureId, long objectId, int rows)
      implements Request.Query<LightCurves> {}

  /** The object's upper limits up to that exposure, by rising id. */
  public record ReadLimits(int shard, long exposureId, long objectId)
      implements Request.Query<List<UpperLimit>> {}

  /** As {@link skytile.coverage.CoverageIndex#visitsTo}. A shard's node has the whole register. */
  public record ReadVisits(int shard, VisitsWanted wanted, int count)
      implements Request.Query<VisitPage> {}

  /** The lowest {@code limit} ids of these shards' objects in the ranges, rising. */
  public record ListObjects(List<Integer> shards, long exposureId, long[] ranges, int limit)
      implements Request.Query<ByShard<long[]>> {}

  /** The chips with coverage in an exposure, or detections in each shard, as a bit set. */
  public record ListChips(List<Integer> shards, long exposureId)
      implements Request.Query<ByShard<long[]>> {}

  private TileLookups() {}

  public static void serve(Peers peers, Shards shards, SharedPool readers) {
    CurveBatches.serve(peers, shards, readers);
    peers.handleWhileWanted(
        ListChips.class,
        (list, requester) ->
            ByShard.of(
                list.shards(),
                shard -> shard,
                shard ->
                    shards.readWithCoverage(
                        shard,
                        list.exposureId(),
                        requester,
                        readers.shareOf(requester),
                        (store, _) -> chips(store, shards.sky(), list.exposureId()))));
    peers.handleWhileWanted(
        ReadLightCurve.class,
        (read, requester) ->
            shards.read(
                read.shard(),
                read.exposureId(),
                requester,
                readers.shareOf(requester),
                store -> lightCurve(store, read)));
    peers.handleWhileWanted(
        ReadLimits.class,
        (read, requester) ->
            limits(
                    shards,
                    readers.shareOf(requester),
                    requester,
                    new FindCovering(read.shard(), new long[] {read.objectId()}, read.exposureId()),
                    store -> List.of(detectedIn(store, read)))
                .thenApply(List::getFirst));
    peers.handleWhileWanted(
        ReadVisits.class,
        (read, requester) ->
            shards.readWithCoverage(
                read.shard(),
                read.wanted().asOf(),
                requester,
                readers.shareOf(requester),
                (_, coverage) -> coverage.visitsTo(read.wanted(), read.count())));
    peers.handleWhileWanted(
        ListObjects.class, (list, requester) -> objects(shards, readers, list, requester));
  }

  /** Takes the steps of a scan side by side, and none once its asker has left. */
  static CompletableFuture<List<List<UpperLimit>>> limits(
      Shards shards,
      Executor threads,
      Requester requester,
      FindCovering asked,
      Function<ShardStore, List<long[]>> detectedIn) {
    record Begun(LimitScan scan, List<Runnable> steps) {}
    return shards
        .readWithCoverage(
            asked.shard(),
            asked.exposureId(),
            requester,
            threads,
            (store, coverage) -> {
              LimitScan scan = coverage.scan(asked.objectIds(), asked.exposureId());
              return new Begun(scan, scan.steps(detectedIn.apply(store)));
            })
        .thenCompose(
            begun ->
                Futures.all(
                        begun.steps().stream()
                            .map(
                                step ->
                                    CompletableFuture.runAsync(
                                        whileWanted(requester, step), threads))
                            .toList())
                    .thenApply(_ -> begun.scan().limits()));
  }

  private static Runnable whileWanted(Requester requester, Runnable step) {
    return () -> {
      if (requester.hasLeft()) {
        throw new Unavailable("a read was dropped, because its asker had left");
      }
      step.run();
    };
  }

  private static LightCurves lightCurve(ShardStore store, ReadLightCurve read) {
    return store.detections(read.objectId(), 0, read.exposureId(), read.rows());
  }

  private static long[] chips(ShardStore store, SkyIndex sky, long exposureId) {
    BitSet chips = new BitSet();
    sky.coverage(exposureId).chips().forEach(it -> chips.set(it.chip()));
    for (Visit visit : store.visits(exposureId, exposureId, Integer.MAX_VALUE)) {
      Arrays.stream(visit.keys()).map(Ids::chipOf).forEach(chips::set);
    }
    return chips.toLongArray();
  }

  /** Each page starts with a new exposure, so a pile of twins costs one page. */
  private static long[] detectedIn(ShardStore store, ReadLimits read) {
    LongArrayList ids = new LongArrayList();
    for (int rows = LongHistory.PAGE_DETECTIONS; rows == LongHistory.PAGE_DETECTIONS; ) {
      long afterId = ids.isEmpty() ? 0 : Ids.lastOf(ids.getLong(ids.size() - 1));
      byte[] page =
          store
              .detections(read.objectId(), afterId, read.exposureId(), rows, ExtrasWanted.NONE)
              .bytes();
      var detection = new DetectionCodec.Reader(page, 0, page.length);
      for (rows = 0; detection.next(); rows++) {
        ids.add(Ids.exposureOf(detection.id()));
      }
    }
    return ids.toLongArray();
  }

  private static CompletableFuture<ByShard<long[]>> objects(
      Shards shards, SharedPool readers, ListObjects list, Requester requester) {
    return ByShard.of(
            list.shards(),
            shard -> shard,
            shard ->
                shards.read(
                    shard,
                    list.exposureId(),
                    requester,
                    readers.shareOf(requester),
                    store -> store.anchors(list.ranges(), list.exposureId(), list.limit())))
        .thenApply(
            reply ->
                new ByShard<>(
                    List.of(lowest(reply.answers(), list.limit())),
                    reply.refused(),
                    reply.reason()));
  }

  /** The lowest ids of lists that each rise. */
  static long[] lowest(List<long[]> lists, int limit) {
    LongArrayList kept = new LongArrayList();
    for (long[] ids : lists) {
      long bound = kept.size() == limit ? kept.getLong(limit - 1) : Long.MAX_VALUE;
      for (int i = 0; i < ids.length && ids[i] < bound; i++) {
        kept.add(ids[i]);
      }
      Arrays.sort(kept.elements(), 0, kept.size());
      kept.size(Math.min(limit, kept.size()));
    }
    return kept.toLongArray();
  }
}
