package skytile.publish.objects;

import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import skytile.alert.ObjectRows;
import skytile.alert.ObjectSchema;
import skytile.cluster.ByShard;
import skytile.cluster.ReplicaCalls.Patience;
import skytile.cluster.Timeouts;
import skytile.exposure.Column;
import skytile.exposure.DetectionLayout;
import skytile.limit.MemoryShare;
import skytile.publish.lookup.CurveBatches;
import skytile.publish.lookup.CurveBatches.ShardObjects;
import skytile.publish.objects.ObjectScans.FetchRows;
import skytile.publish.objects.ObjectScans.FetchedRows;
import skytile.store.objects.PackedRows;
import skytile.world.Futures;
import skytile.world.Invariants;

/**
 * The table of objects as of one exposure, as any node reaches it.
 *
 * @param cluster names that exposure
 * @param threads put the owners' answers together
 */
public record ObjectView(CurveBatches cluster, ObjectSchema schema, Executor threads) {
  static final Patience PATIENCE = new Patience(ObjectScans.TURN.multipliedBy(3), Timeouts.LOST);

  private static final int BATCH_CELLS = 180_000;

  /** As cells, joined, and packed. */
  private static final int CELL_BYTES = 24;

  /**
   * The rows of a <em>window</em> are fetched together, shard by shard, and put in order here. Each
   * window costs the owners a pass over the blocks that it touches, which in an answer by flux is
   * all of them.
   */
  private static final int WINDOW_BATCHES =
      Math.max(1, MemoryShare.rowsAt(MemoryShare.PROCESS_MIB, 12));

  /** As cells, and packed twice, since the next window is on its way. */
  private static final int WINDOW_CELL_BYTES = 16;

  private static final int BATCHES_AT_ONCE = 3;

  /**
   * As of a decided exposure, or else of the last one. Columns that were declared since are null.
   */
  public static ObjectView of(CurveBatches now, Optional<Long> asOf, Executor threads) {
    return new ObjectView(
        new CurveBatches(now.charter(), now.replicas(), asOf.orElse(now.asOf()), now.layout()),
        ObjectSchema.of(now.layout().fields().stream().map(DetectionLayout.Field::column).toList()),
        threads);
  }

  /** The most memory that the rows of so many objects take, a batch at a time. */
  public static long batchBytes(long objects) {
    return CELL_BYTES
        * Math.min(
            BATCH_CELLS,
            Math.min(objects, BATCH_CELLS)
                * (ObjectSchema.PLAIN.columns().size() + Column.MAX_COUNT));
  }

  /** The same for their {@link #rows}, a window at a time. */
  public long windowBytes(long objects) {
    long cells = Math.min(objects, windowRows()) * schema.columns().size();
    return Math.max(batchBytes(objects), WINDOW_CELL_BYTES * cells);
  }

  public long asOf() {
    return cluster.asOf();
  }

  public int batchRows() {
    return BATCH_CELLS / schema.columns().size();
  }

  public int windowRows() {
    return WINDOW_BATCHES * batchRows();
  }

  /** The rows of up to {@link #windowRows} distinct objects that exist, in their order. */
  public CompletableFuture<ObjectRows> rows(long[] ids) {
    long[] byShard = ids.clone();
    long[] shards = Arrays.stream(ids).map(cluster.charter()::shardOf).toArray();
    LongArrays.radixSort(shards, byShard);
    List<CompletableFuture<List<FetchedRows>>> batches = new ArrayList<>();
    for (int from = 0; from < ids.length; from += batchRows()) {
      long[] some = Arrays.copyOfRange(byShard, from, Math.min(ids.length, from + batchRows()));
      batches.add(
          batches.size() < BATCHES_AT_ONCE
              ? fetch(some)
              : batches
                  .get(batches.size() - BATCHES_AT_ONCE)
                  .thenComposeAsync(_ -> fetch(some), threads));
    }
    return Futures.all(batches)
        .thenApplyAsync(all -> inOrder(all.stream().flatMap(List::stream).toList(), ids), threads);
  }

  /** The ids rise within each shard. */
  private CompletableFuture<List<FetchedRows>> fetch(long[] ids) {
    Map<Integer, LongArrayList> byShard = new TreeMap<>();
    for (long id : ids) {
      byShard.computeIfAbsent(cluster.charter().shardOf(id), _ -> new LongArrayList()).add(id);
    }
    Map<Integer, ShardObjects> parts = new TreeMap<>();
    byShard.forEach((shard, own) -> parts.put(shard, new ShardObjects(shard, own.toLongArray())));
    return cluster
        .replicas()
        .askInOrder(
            List.copyOf(parts.keySet()),
            new Patience(Timeouts.LATE, Timeouts.LOST),
            some ->
                new FetchRows(some.stream().map(parts::get).toList(), asOf(), schema.declared()))
        .thenApply(ByShard::join);
  }

  private ObjectRows inOrder(List<FetchedRows> blocks, long[] ids) {
    ObjectRows all =
        ObjectRows.join(
            schema,
            blocks.stream()
                .map(
                    it ->
                        new PackedRows(it.label(), new PackedRows.Held(it.bytes()))
                            .open(schema)
                            .rows())
                .toList());
    Long2IntMap rowOfId =
        new Long2IntOpenHashMap(all.ids(), IntStream.range(0, all.size()).toArray());
    Invariants.check(
        Arrays.stream(ids).allMatch(rowOfId::containsKey), "every object that was found has a row");
    return all.select(Arrays.stream(ids).mapToInt(rowOfId::get).toArray());
  }
}
