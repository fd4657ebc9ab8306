package skytile.publish.lookup;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import skytile.cluster.ByShard;
import skytile.cluster.Peers;
import skytile.cluster.Request;
import skytile.cluster.Requester;
import skytile.coverage.UpperLimit;
import skytile.exposure.DetectionCodec;
import skytile.exposure.Ids;
import skytile.exposure.LightCurves;
import skytile.publish.stream.LongAlert;
import skytile.store.replica.Shards;
import skytile.store.shard.ShardStore;
import skytile.world.SharedPool;

/** A tile owner's side of look-ups. Each request names the exposure that it must have applied. */
public final class TileLookups {
  /** The first page of the object's detections up to that exposure; none if it is unknown. */
  public record ReadLightCurve(int shard, long exposureId, long objectId)
      implements Request.Query<LightCurves> {}

  /** The object's upper limits up to that exposure, by rising id. */
  public record ReadLimits(int shard, long exposureId, long objectId)
      implements Request.Query<List<UpperLimit>> {}

  /** The lowest {@code limit} ids of these shards' objects in the ranges, rising. */
  public record ListObjects(List<Integer> shards, long exposureId, long[] ranges, int limit)
      implements Request.Query<ByShard<long[]>> {}

  private TileLookups() {}

  public static void serve(Peers peers, Shards shards, SharedPool readers) {
    CurveBatches.serve(peers, shards, readers);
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
            shards.readWithCoverage(
                read.shard(),
                read.exposureId(),
                requester,
                readers.shareOf(requester),
                (store, coverage) ->
                    coverage.limits(read.objectId(), read.exposureId(), detectedIn(store, read))));
    peers.handleWhileWanted(
        ListObjects.class, (list, requester) -> objects(shards, readers, list, requester));
  }

  private static LightCurves lightCurve(ShardStore store, ReadLightCurve read) {
    return store.detections(read.objectId(), 0, read.exposureId(), LongAlert.PAGE_DETECTIONS);
  }

  /** Each page starts with a new exposure, so a pile of twins costs one page. */
  private static long[] detectedIn(ShardStore store, ReadLimits read) {
    LongArrayList ids = new LongArrayList();
    for (int rows = LongAlert.PAGE_DETECTIONS; rows == LongAlert.PAGE_DETECTIONS; ) {
      long afterId = ids.isEmpty() ? 0 : Ids.lastOf(ids.getLong(ids.size() - 1));
      byte[] page = store.detections(read.objectId(), afterId, read.exposureId(), rows).bytes();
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
                    store -> store.anchors(list.ranges(), list.limit())))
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
