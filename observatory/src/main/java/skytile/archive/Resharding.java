package skytile.archive;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import skytile.cluster.Charter;
import skytile.exposure.LightCurves;
import skytile.exposure.Visit;
import skytile.save.ledger.Lineage;
import skytile.serve.backup.SurveySnapshot;
import skytile.store.Region;
import skytile.store.replica.ShardCopy;
import skytile.store.replica.ShardPages;
import skytile.store.shard.Store;

/**
 * Copies a survey into shards of another tile order or number. Nothing is decided again: a light
 * curve moves whole to the shard that its object's id now names. The old shards are read once, side
 * by side, so that each new one gets its objects, and then its visits, in rising order.
 */
public final class Resharding implements AutoCloseable {
  /** What is gathered before the new replicas write it, all at once. */
  private static final long BATCH_BYTES = 64 << 20;

  /** About what the arrays of one piece cost beside their content. */
  private static final int PIECE_BYTES = 256;

  private record Replica(int shard, Store.Replacement writer) {}

  /** An old shard's visits that are read and not yet moved. */
  private record Visits(int shard, Queue<Visit> page) {
    long exposureId() {
      return page.element().exposureId();
    }
  }

  private final SurveySnapshot from;
  private final Charter charter;
  private final long asOf;

  /** The old shards share the memory of one full page, down to a size that is worth reading. */
  private final int pageSize;

  private final List<Replica> replicas = new ArrayList<>();
  private final Map<Integer, List<Consumer<Store.Replacement>>> batch = new TreeMap<>();
  private long batchBytes;

  private Resharding(SurveySnapshot from, Charter charter) {
    this.from = from;
    this.charter = charter;
    asOf = from.contents().through();
    pageSize = Math.max(64, ShardCopy.FULL_PAGE / from.allShards().size());
  }

  /** Replaces the targets' shards, which are those of the charter. */
  public static void copy(SurveySnapshot from, Charter charter, List<Loader.Target> targets) {
    try (Resharding copy = new Resharding(from, charter)) {
      for (Loader.Target target : targets) {
        for (int shard : target.shards()) {
          copy.replicas.add(new Replica(shard, target.store().replace(shard)));
        }
      }
      copy.moveCurves();
      copy.moveVisits();
      copy.writeBatch();
      Lineage lineage = from.contents().lineage();
      copy.replicas.parallelStream().forEach(replica -> replica.writer.commit(lineage).close());
    }
  }

  private void moveCurves() {
    Region all = Region.ofExposures(0, asOf);
    Queue<CurveCursor> open = new PriorityQueue<>(Comparator.comparingLong(CurveCursor::objectId));
    for (int shard : from.allShards()) {
      CurveCursor cursor =
          new CurveCursor(
              at ->
                  from.pages().curves(new ShardPages.CopyCurves(shard, all, at, pageSize)).join());
      if (cursor.hasNext()) {
        open.add(cursor);
      }
    }
    while (!open.isEmpty()) {
      CurveCursor cursor = open.remove();
      long limit = open.isEmpty() ? Long.MAX_VALUE : open.element().objectId();
      int shard = charter.shardOf(cursor.objectId());
      LightCurves piece = cursor.takeWhile(id -> id < limit && charter.shardOf(id) == shard);
      add(shard, piece.size(), writer -> writer.addLightCurves(piece));
      if (cursor.hasNext()) {
        open.add(cursor);
      }
    }
  }

  private void moveVisits() {
    Queue<Visits> open = new PriorityQueue<>(Comparator.comparingLong(Visits::exposureId));
    from.allShards().forEach(shard -> readVisits(shard, 0, open));
    while (!open.isEmpty()) {
      long exposureId = open.element().exposureId();
      LongArrayList objectIds = new LongArrayList();
      IntArrayList keys = new IntArrayList();
      while (!open.isEmpty() && open.element().exposureId() == exposureId) {
        Visits old = open.remove();
        Visit visit = old.page.remove();
        objectIds.addElements(objectIds.size(), visit.objectIds());
        keys.addElements(keys.size(), visit.keys());
        if (old.page.isEmpty()) {
          readVisits(old.shard, exposureId + 1, open);
        } else {
          open.add(old);
        }
      }
      split(new Visit(exposureId, objectIds.toLongArray(), keys.toIntArray()));
    }
  }

  private void readVisits(int shard, long fromId, Queue<Visits> open) {
    List<Visit> page =
        from.pages()
            .visits(new ShardPages.CopyVisits(shard, asOf, fromId, pageSize))
            .join()
            .visits();
    if (!page.isEmpty()) {
      open.add(new Visits(shard, new ArrayDeque<>(page)));
    }
  }

  /** An object's rows all come from one old shard, so a stable sort keeps their keys in order. */
  private void split(Visit whole) {
    long[] objectIds = whole.objectIds();
    int[] order = IntStream.range(0, whole.size()).toArray();
    IntArrays.stableSort(order, (a, b) -> Long.compare(objectIds[a], objectIds[b]));
    Arrays.stream(order)
        .boxed()
        .collect(Collectors.groupingBy(row -> charter.shardOf(objectIds[row])))
        .forEach(
            (shard, rows) -> {
              Visit part =
                  new Visit(
                      whole.exposureId(),
                      rows.stream().mapToLong(row -> objectIds[row]).toArray(),
                      rows.stream().mapToInt(row -> whole.keys()[row]).toArray());
              add(shard, (Long.BYTES + Integer.BYTES) * part.size(), to -> to.addVisit(part));
            });
  }

  private void add(int shard, int bytes, Consumer<Store.Replacement> write) {
    batch.computeIfAbsent(shard, _ -> new ArrayList<>()).add(write);
    batchBytes += bytes + PIECE_BYTES;
    if (batchBytes > BATCH_BYTES) {
      writeBatch();
    }
  }

  private void writeBatch() {
    replicas.parallelStream()
        .forEach(
            replica ->
                batch
                    .getOrDefault(replica.shard, List.of())
                    .forEach(it -> it.accept(replica.writer)));
    batch.clear();
    batchBytes = 0;
  }

  @Override
  public void close() {
    replicas.forEach(replica -> replica.writer.close());
  }
}
