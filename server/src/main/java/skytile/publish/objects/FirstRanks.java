package skytile.publish.objects;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntComparator;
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
    int[] order = order();
    int distinct = 0;
    for (int at = 0; at < size && distinct < limit; at++) {
      if (distinct == 0 || compareKept(order[distinct - 1], order[at]) != 0) {
        order[distinct++] = order[at];
      }
    }
    size = distinct;
    for (long[] column : kept) {
      long[] moved = new long[size];
      Arrays.setAll(moved, at -> column[order[at]]);
      System.arraycopy(moved, 0, column, 0, size);
    }
    if (size == limit && size > 0) {
      bound = rankAt(kept, size - 1);
    }
  }

  /**
   * The rows by rising rank. A plain array sorts several times faster than by comparing ranks, so
   * each row goes into one number, after the leading bits of its first key. Only ties are compared.
   */
  private int[] order() {
    long[] first = kept[0];
    long least = Arrays.stream(first, 0, size).min().orElse(0);
    long span = Arrays.stream(first, 0, size).max().orElse(0) - least;
    int rowBits = Integer.SIZE - Integer.numberOfLeadingZeros(size);
    int dropped = Math.max(0, rowBits + 1 - Long.numberOfLeadingZeros(span));
    long[] packed = new long[size];
    Arrays.setAll(packed, row -> ((first[row] - least) >>> dropped << rowBits) | row);
    Arrays.sort(packed);
    int[] order = new int[size];
    IntComparator byRank = this::compareKept;
    for (int at = 0, tied = 0; at < size; at++) {
      order[at] = (int) (packed[at] & ((1L << rowBits) - 1));
      if (at + 1 == size || packed[at + 1] >>> rowBits != packed[at] >>> rowBits) {
        IntArrays.quickSort(order, tied, at + 1, byRank);
        tied = at + 1;
      }
    }
    return order;
  }

  private int compareKept(int a, int b) {
    int key = 0;
    while (key < kept.length - 1 && kept[key][a] == kept[key][b]) {
      key++;
    }
    return Long.compare(kept[key][a], kept[key][b]);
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
