package skytile.publish.objects;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/**
 * Keeps the lowest of the ranks that it is offered, each once. An object's <em>rank</em> is the
 * keys of its order and then its id. Ranks come as columns, of which the ids are the last. Any
 * thread may use it.
 */
final class FirstRanks {
  private final int limit;
  private final long[] after;
  private final long[][] kept;
  private int size;

  /** No rank from this one on is needed. It is empty until there are enough. */
  private volatile long[] bound = {};

  /** It takes only those past a rank, unless that is empty. */
  FirstRanks(int keys, int limit, long[] after) {
    this.limit = limit;
    this.after = after;
    kept = new long[keys + 1][0];
  }

  /** The most that one takes, with a copy of its result. */
  static long memoryBytes(int keys, int limit) {
    return 4L * Long.BYTES * (keys + 1) * limit;
  }

  /** False only if it takes no rank that begins with this number or a higher one. */
  boolean mayTake(long first) {
    long[] last = bound;
    return last.length == 0 || first <= last[0];
  }

  void offer(long[][] ranks) {
    int[] rows = new int[ranks[0].length];
    int count = 0;
    long[] last = bound;
    for (int row = 0; row < rows.length; row++) {
      if (compare(ranks, row, last) <= 0 && (after.length == 0 || compare(ranks, row, after) > 0)) {
        rows[count++] = row;
      }
    }
    if (count > 0) {
      add(ranks, Arrays.copyOf(rows, count));
    }
  }

  /** Rising. */
  synchronized long[][] result() {
    trim();
    return Arrays.stream(kept).map(column -> Arrays.copyOf(column, size)).toArray(long[][]::new);
  }

  static long[] rankAt(long[][] ranks, int row) {
    return Arrays.stream(ranks).mapToLong(column -> column[row]).toArray();
  }

  private synchronized void add(long[][] ranks, int[] rows) {
    for (int key = 0; key < kept.length; key++) {
      kept[key] = LongArrays.grow(kept[key], size + rows.length);
      for (int each = 0; each < rows.length; each++) {
        kept[key][size + each] = ranks[key][rows[each]];
      }
    }
    size += rows.length;
    if (size >= 2 * limit) {
      trim();
    }
  }

  private void trim() {
    it.unimi.dsi.fastutil.Arrays.quickSort(0, size, this::compareKept, this::swap);
    int distinct = 0;
    for (int row = 0; row < size && distinct < limit; row++) {
      if (distinct == 0 || compareKept(distinct - 1, row) != 0) {
        swap(distinct++, row);
      }
    }
    size = distinct;
    if (size == limit && size > 0) {
      bound = rankAt(kept, size - 1);
    }
  }

  private int compareKept(int a, int b) {
    int key = 0;
    while (key < kept.length - 1 && kept[key][a] == kept[key][b]) {
      key++;
    }
    return Long.compare(kept[key][a], kept[key][b]);
  }

  private void swap(int a, int b) {
    for (long[] column : kept) {
      LongArrays.swap(column, a, b);
    }
  }

  private static int compare(long[][] ranks, int row, long[] other) {
    for (int key = 0; key < other.length; key++) {
      if (ranks[key][row] != other[key]) {
        return Long.compare(ranks[key][row], other[key]);
      }
    }
    return 0;
  }
}
