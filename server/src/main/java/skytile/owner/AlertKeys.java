package skytile.owner;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.objects.ObjectHeapPriorityQueue;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.apache.commons.lang3.ArrayFill;
import skytile.alert.AlertSchema;
import skytile.cluster.Charter;
import skytile.exposure.DetectionLayout;
import skytile.exposure.Ids;
import skytile.heads.HeadSet;
import skytile.sky.SortedIds;
import skytile.store.read.OpenCurves;
import skytile.world.Bisection;

/**
 * Names some alerts, in the stream's order: by exposure, object and id.
 *
 * @param curveBytes a bound on the length of each object's light curve through the alert's
 *     exposure. A replica lists that of its core records, and replicas may differ in it
 */
public record AlertKeys(long[] objectIds, long[] alertIds, int[] curveBytes) {
  public static final AlertKeys NONE = new AlertKeys(new long[0], new long[0], new int[0]);

  public int size() {
    return alertIds.length;
  }

  public long exposureId(int row) {
    return Ids.exposureOf(alertIds[row]);
  }

  /** A bound on what is held of an alert, and of its light curve. */
  public long cost(int row, AlertSchema schema) {
    return (long) schema.maxHeadBytes() + Math.min(curveBytes[row], OpenCurves.HELD_CURVE_BYTES);
  }

  /** Merges lists that are each in order. */
  public static AlertKeys merge(List<AlertKeys> lists) {
    List<AlertKeys> some = lists.stream().filter(it -> it.size() > 0).toList();
    return some.size() == 1
        ? some.getFirst()
        : merge(some, new int[some.stream().mapToInt(AlertKeys::size).sum()]);
  }

  /** The same, and notes from which list each row comes. */
  static AlertKeys merge(List<AlertKeys> lists, int[] listOfRow) {
    int size = listOfRow.length;
    var merged = new AlertKeys(new long[size], new long[size], new int[size]);
    var heads = new ObjectHeapPriorityQueue<Next>();
    for (int list = 0; list < lists.size(); list++) {
      if (lists.get(list).size() > 0) {
        heads.enqueue(new Next(lists.get(list), list));
      }
    }
    // Shards take turns by whole tiles, so a list mostly gives a run of rows.
    for (int row = 0; row < size; ) {
      Next head = heads.dequeue();
      Next rival = heads.isEmpty() ? null : heads.first();
      boolean hasMore;
      do {
        merged.objectIds[row] = head.objectId;
        merged.alertIds[row] = head.alertId;
        merged.curveBytes[row] = head.rows.curveBytes[head.row];
        listOfRow[row++] = head.list;
        hasMore = head.next();
      } while (hasMore && (rival == null || head.compareTo(rival) < 0));
      if (hasMore) {
        heads.enqueue(head);
      }
    }
    return merged;
  }

  /** The same as a replica listed, with the lengths of such records. */
  AlertKeys measuredAs(DetectionLayout entries) {
    return entries.isCore()
        ? this
        : new AlertKeys(
            objectIds, alertIds, Arrays.stream(curveBytes).map(entries::mostBytes).toArray());
  }

  /** Those of these rows, in the order given. */
  public AlertKeys select(int[] rows) {
    var some = new AlertKeys(new long[rows.length], new long[rows.length], new int[rows.length]);
    for (int at = 0; at < rows.length; at++) {
      some.objectIds[at] = objectIds[rows[at]];
      some.alertIds[at] = alertIds[rows[at]];
      some.curveBytes[at] = curveBytes[rows[at]];
    }
    return some;
  }

  /** A range of its rows. */
  public AlertKeys between(int from, int to) {
    return to - from == size()
        ? this
        : new AlertKeys(
            Arrays.copyOfRange(objectIds, from, to),
            Arrays.copyOfRange(alertIds, from, to),
            Arrays.copyOfRange(curveBytes, from, to));
  }

  /** Of a page with a range of its rows. */
  HeadSet.PageBounds bounds(int from, int to) {
    return new HeadSet.PageBounds(
        objectIds[from], alertIds[from], objectIds[to - 1], alertIds[to - 1]);
  }

  /** The first row that is not before an alert, or else the number of rows. */
  int firstFrom(long objectId, long alertId) {
    return Bisection.first(size(), row -> compare(row, objectId, alertId) >= 0);
  }

  /** The first row that is after an alert, or else the number of rows. */
  int firstAfter(long objectId, long alertId) {
    return Bisection.first(size(), row -> compare(row, objectId, alertId) > 0);
  }

  /** The shard of each row. */
  int[] shards(Charter charter) {
    int[] shards = new int[size()];
    for (int row = 0; row < shards.length; row++) {
      boolean isBeside =
          row > 0 && charter.tileOf(objectIds[row]) == charter.tileOf(objectIds[row - 1]);
      shards[row] = isBeside ? shards[row - 1] : charter.shardOf(objectIds[row]);
    }
    return shards;
  }

  /** The rows of each shard, for those that are not negative. */
  static SortedMap<Integer, IntArrayList> rowsByShard(int[] shards) {
    SortedMap<Integer, IntArrayList> rows = new TreeMap<>();
    for (int row = 0; row < shards.length; ) {
      int shard = shards[row];
      IntArrayList its = rows.computeIfAbsent(shard, _ -> new IntArrayList());
      for (; row < shards.length && shards[row] == shard; row++) {
        its.add(row);
      }
    }
    return rows.tailMap(0);
  }

  AlertKeys inShards(Charter charter, IntPredicate isWanted) {
    int[] shards = shards(charter);
    return where(row -> isWanted.test(shards[row]));
  }

  public AlertKeys select(BitSet rows) {
    return rows.nextClearBit(0) == size() ? this : select(rows.stream().toArray());
  }

  /** Puts rows that were gathered in another order into the stream's. */
  AlertKeys sorted() {
    int[] rows = IntStream.range(0, size()).toArray();
    IntArrays.quickSort(rows, (a, b) -> compare(a, objectIds[b], alertIds[b]));
    return select(rows);
  }

  /** The same alerts, with one bound for all their light curves. */
  AlertKeys withLengths(int bytes) {
    return new AlertKeys(objectIds, alertIds, ArrayFill.fill(new int[size()], bytes));
  }

  AlertKeys where(IntPredicate isWanted) {
    IntArrayList rows = new IntArrayList(size());
    for (int row = 0; row < size(); row++) {
      if (isWanted.test(row)) {
        rows.add(row);
      }
    }
    return rows.size() == size() ? this : select(rows.toIntArray());
  }

  /** Their objects, rising strictly. Nobody may change them. */
  public long[] objects() {
    int rising = 1;
    while (rising < size() && objectIds[rising - 1] < objectIds[rising]) {
      rising++;
    }
    if (rising >= size()) {
      return objectIds;
    }
    long[] sorted = objectIds.clone();
    Arrays.sort(sorted);
    return SortedIds.withoutRepeats(sorted);
  }

  long lastExposure() {
    return exposureId(size() - 1);
  }

  public long allCurveBytes() {
    long sum = 0;
    for (int bytes : curveBytes) {
      sum += bytes;
    }
    return sum;
  }

  public int longestCurveBytes() {
    return Arrays.stream(curveBytes).max().orElse(0);
  }

  /** Compares a row with any alert, in the stream's order. */
  public int compare(int row, long objectId, long alertId) {
    return Ids.compareInStream(objectIds[row], alertIds[row], objectId, alertId);
  }

  /** The same alerts are the same rows, whichever replica measured their light curves. */
  @Override
  public boolean equals(Object other) {
    return other instanceof AlertKeys rows && Arrays.equals(alertIds, rows.alertIds);
  }

  @Override
  public int hashCode() {
    return size() == 0 ? 0 : Long.hashCode(alertIds[0] * 31 + alertIds[size() - 1]) + size();
  }

  /** The next row of a list. */
  private static final class Next implements Comparable<Next> {
    final AlertKeys rows;
    final int list;
    int row = -1;
    long objectId;
    long alertId;

    Next(AlertKeys rows, int list) {
      this.list = list;
      this.rows = rows;
      next();
    }

    boolean next() {
      if (++row == rows.size()) {
        return false;
      }
      objectId = rows.objectIds()[row];
      alertId = rows.alertIds()[row];
      return true;
    }

    @Override
    public int compareTo(Next other) {
      return Ids.compareInStream(objectId, alertId, other.objectId, other.alertId);
    }
  }
}
