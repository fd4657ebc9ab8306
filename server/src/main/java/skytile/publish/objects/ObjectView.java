package skytile.publish.objects;

import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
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
import skytile.publish.lookup.CurveBatches;
import skytile.publish.lookup.CurveBatches.ShardObjects;
import skytile.publish.objects.ObjectScans.FetchRows;
import skytile.publish.objects.ObjectScans.FetchedRows;
import skytile.store.objects.PackedRows;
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
   * As of a decided exposure, or else of the last one. Columns that were declared since are null.
   */
  public static ObjectView of(CurveBatches now, Optional<Long> asOf, Executor threads) {
    return new ObjectView(
        new CurveBatches(now.charter(), now.replicas(), asOf.orElse(now.asOf()), now.layout()),
        ObjectSchema.of(now.layout().fields().stream().map(DetectionLayout.Field::column).toList()),
        threads);
  }

  /** The most memory that the {@link #rows} of so many objects take, a batch at a time. */
  public static long batchBytes(long objects) {
    return CELL_BYTES
        * Math.min(
            BATCH_CELLS,
            Math.min(objects, BATCH_CELLS)
                * (ObjectSchema.PLAIN.columns().size() + Column.MAX_COUNT));
  }

  public long asOf() {
    return cluster.asOf();
  }

  public int batchRows() {
    return BATCH_CELLS / schema.columns().size();
  }

  /** The rows of up to {@link #batchRows} distinct objects that exist, in their order. */
  public CompletableFuture<ObjectRows> rows(long[] ids) {
    Map<Integer, LongArrayList> byShard = new TreeMap<>();
    Arrays.stream(ids)
        .sorted()
        .forEach(
            id ->
                byShard
                    .computeIfAbsent(cluster.charter().shardOf(id), _ -> new LongArrayList())
                    .add(id));
    Map<Integer, ShardObjects> parts = new TreeMap<>();
    byShard.forEach((shard, own) -> parts.put(shard, new ShardObjects(shard, own.toLongArray())));
    return cluster
        .replicas()
        .askInOrder(
            List.copyOf(parts.keySet()),
            new Patience(Timeouts.LATE, Timeouts.LOST),
            some ->
                new FetchRows(some.stream().map(parts::get).toList(), asOf(), schema.declared()))
        .thenApplyAsync(replies -> inOrder(ByShard.join(replies), ids), threads);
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
