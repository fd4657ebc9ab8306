package skytile.publish.lookup;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.LongStream;
import skytile.cluster.ByShard;
import skytile.cluster.Charter;
import skytile.cluster.Peers;
import skytile.cluster.ReplicaCalls;
import skytile.cluster.Request;
import skytile.cluster.Requester;
import skytile.coverage.UpperLimit;
import skytile.exposure.DetectionLayout;
import skytile.exposure.LightCurves;
import skytile.publish.lookup.TileLookups.ListObjects;
import skytile.store.replica.Shards;
import skytile.store.shard.ShardStore;
import skytile.world.Futures;
import skytile.world.SharedPool;

/**
 * Reads many objects at a time, with one request to each node, all as of one exposure. Ids are
 * given rising, and answers come in their order.
 *
 * @param asOf the exposure that every answer is complete through
 * @param layout with all the survey's columns
 */
public record CurveBatches(
    Charter charter, ReplicaCalls replicas, long asOf, DetectionLayout layout) {
  /** Some of a shard's objects. */
  public record ShardObjects(int shard, long[] objectIds) {}

  public record MeasureCurves(List<ShardObjects> parts, long exposureId)
      implements Request.Query<ByShard<CurveLengths>> {}

  public record CurveLengths(int shard, int[] bytes) {}

  public record ReadCurves(List<ShardObjects> parts, long exposureId)
      implements Request.Query<ByShard<ShardCurves>> {}

  public record ShardCurves(int shard, LightCurves curves) {}

  /** Any replica knows the coverage of the whole sky, so one shard's is asked for all objects. */
  public record CountCovering(int shard, long[] objectIds, long exposureId)
      implements Request.Query<int[]> {}

  public record FindCovering(int shard, long[] objectIds, long exposureId)
      implements Request.Query<List<List<UpperLimit>>> {}

  static void serve(Peers peers, Shards shards, SharedPool readers) {
    Reads reads = new Reads(shards, readers);
    peers.handleWhileWanted(
        CountCovering.class,
        (asked, requester) ->
            shards.readWithCoverage(
                asked.shard(),
                asked.exposureId(),
                requester,
                readers.shareOf(requester),
                (_, coverage) ->
                    coverage.scan(asked.objectIds(), asked.exposureId()).mostLimits()));
    peers.handleWhileWanted(
        FindCovering.class,
        (asked, requester) ->
            TileLookups.limits(
                shards,
                readers.shareOf(requester),
                requester,
                asked,
                _ -> Collections.nCopies(asked.objectIds().length, new long[0])));
    peers.handleWhileWanted(
        MeasureCurves.class,
        (asked, requester) ->
            reads.each(
                asked.parts(),
                asked.exposureId(),
                requester,
                (part, store) ->
                    new CurveLengths(
                        part.shard(),
                        store.lightCurveBytes(part.objectIds(), asked.exposureId()))));
    peers.handleWhileWanted(
        ReadCurves.class,
        (asked, requester) ->
            reads.each(
                asked.parts(),
                asked.exposureId(),
                requester,
                (part, store) ->
                    new ShardCurves(
                        part.shard(), store.lightCurves(part.objectIds(), asked.exposureId()))));
  }

  private record Reads(Shards shards, SharedPool readers) {
    <T> CompletableFuture<ByShard<T>> each(
        List<ShardObjects> parts,
        long exposureId,
        Requester requester,
        BiFunction<ShardObjects, ShardStore, T> reader) {
      return ByShard.of(
          parts,
          ShardObjects::shard,
          part ->
              shards.read(
                  part.shard(),
                  exposureId,
                  requester,
                  readers.shareOf(requester),
                  store -> reader.apply(part, store)));
    }
  }

  /** At least the length of each object's light curve, even where that is empty as yet. */
  public CompletableFuture<int[]> measure(long[] objectIds) {
    return ask(objectIds, parts -> new MeasureCurves(parts, asOf))
        .thenApply(
            answers -> {
              int[][] ofShard = new int[charter.shards()][];
              answers.forEach(answer -> ofShard[answer.shard()] = answer.bytes());
              int[] next = new int[charter.shards()];
              int[] lengths = new int[objectIds.length];
              for (int object = 0; object < lengths.length; object++) {
                int shard = charter.shardOf(objectIds[object]);
                lengths[object] = ofShard[shard][next[shard]++];
              }
              return lengths;
            });
  }

  /** Unlike {@link #measure}, this is exact also in a shard that has later exposures. */
  public CompletableFuture<OptionalLong> firstUnknown(long[] objectIds) {
    List<CompletableFuture<long[]>> lists = new ArrayList<>();
    byShard(objectIds)
        .forEach(
            (shard, ids) -> {
              long[] ranges = ids.longStream().flatMap(id -> LongStream.of(id, id + 1)).toArray();
              lists.add(list(shard, ranges, ids.size()));
            });
    return Futures.all(lists)
        .thenApply(
            found -> {
              LongSet known = LongOpenHashSet.toSet(found.stream().flatMapToLong(LongStream::of));
              return LongStream.of(objectIds).filter(id -> !known.contains(id)).findFirst();
            });
  }

  /** A cursor over each object's detections. */
  public CompletableFuture<DetectionLayout.Reader[]> read(long[] objectIds) {
    return ask(objectIds, parts -> new ReadCurves(parts, asOf))
        .thenApply(
            answers -> {
              DetectionLayout.Reader[] readers = new DetectionLayout.Reader[objectIds.length];
              for (ShardCurves answer : answers) {
                long[] ids = answer.curves().objectIds();
                for (int object = 0; object < ids.length; object++) {
                  readers[Arrays.binarySearch(objectIds, ids[object])] =
                      layout.reader(answer.curves(), object);
                }
              }
              return readers;
            });
  }

  /** At least how many exposures covered each of some objects. */
  public CompletableFuture<int[]> mostLimits(long[] objectIds) {
    int shard = charter.shardOf(objectIds[0]);
    return replicas
        .ask(List.of(shard), _ -> new CountCovering(shard, objectIds, asOf))
        .thenApply(List::getFirst);
  }

  /** The exposures that covered each, by rising id. Those that did not detect it are its limits. */
  public CompletableFuture<List<List<UpperLimit>>> covering(long[] objectIds) {
    int shard = charter.shardOf(objectIds[0]);
    return replicas
        .ask(List.of(shard), _ -> new FindCovering(shard, objectIds, asOf))
        .thenApply(List::getFirst);
  }

  /** The lowest ids of a shard's objects in some ranges, rising. */
  CompletableFuture<long[]> list(int shard, long[] ranges, int limit) {
    return replicas
        .ask(List.of(shard), one -> new ListObjects(one, asOf, ranges, limit))
        .thenApply(replies -> ByShard.join(replies).getFirst());
  }

  private Map<Integer, LongArrayList> byShard(long[] objectIds) {
    Map<Integer, LongArrayList> ofShard = new TreeMap<>();
    for (long id : objectIds) {
      ofShard.computeIfAbsent(charter.shardOf(id), _ -> new LongArrayList()).add(id);
    }
    return ofShard;
  }

  private <T> CompletableFuture<List<T>> ask(
      long[] objectIds, Function<List<ShardObjects>, Request<ByShard<T>>> request) {
    Map<Integer, LongArrayList> ofShard = byShard(objectIds);
    Function<Integer, ShardObjects> part =
        shard -> new ShardObjects(shard, Objects.requireNonNull(ofShard.get(shard)).toLongArray());
    return replicas
        .ask(List.copyOf(ofShard.keySet()), some -> request.apply(some.stream().map(part).toList()))
        .thenApply(ByShard::join);
  }
}
