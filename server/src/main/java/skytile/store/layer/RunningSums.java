package skytile.store.layer;

import it.unimi.dsi.fastutil.Hash;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
import skytile.association.KnownObjects;
import skytile.sky.RadixSort;

/**
 * Adds up rows by object. They come in any order, since merging each level's would copy them all.
 */
public final class RunningSums {
  /** For each object: its count, its sums along east and north, and its last exposure. */
  private static final int SUMS = 4;

  private final Long2IntOpenHashMap places;
  private long[] ids;
  private long[] sums;

  public RunningSums(int expectedObjects) {
    places = new Long2IntOpenHashMap(expectedObjects, Hash.FAST_LOAD_FACTOR);
    places.defaultReturnValue(Integer.MAX_VALUE);
    ids = new long[expectedObjects];
    sums = new long[SUMS * expectedObjects];
  }

  public void add(long id, long count, long eastSum, long northSum, long exposureId) {
    int at = Math.min(places.size(), places.putIfAbsent(id, places.size()));
    if (at == ids.length) {
      ids = Arrays.copyOf(ids, 2 * at + 16);
      sums = Arrays.copyOf(sums, SUMS * ids.length);
    }
    ids[at] = id;
    sums[SUMS * at] += count;
    sums[SUMS * at + 1] += eastSum;
    sums[SUMS * at + 2] += northSum;
    sums[SUMS * at + 3] = Math.max(sums[SUMS * at + 3], exposureId);
  }

  public void addAll(KnownObjects rows) {
    for (int row = 0; row < rows.size(); row++) {
      add(
          rows.ids()[row],
          rows.counts()[row],
          rows.eastSums()[row],
          rows.northSums()[row],
          rows.lastExposures()[row]);
    }
  }

  public int objects() {
    return places.size();
  }

  /** Gives the sums, and starts afresh. */
  public KnownObjects finish() {
    int[] order = RadixSort.order(Arrays.copyOf(ids, objects()));
    KnownObjects all = KnownObjects.blank(order.length);
    for (int row = 0; row < order.length; row++) {
      all.ids()[row] = ids[order[row]];
      all.counts()[row] = sums[SUMS * order[row]];
      all.eastSums()[row] = sums[SUMS * order[row] + 1];
      all.northSums()[row] = sums[SUMS * order[row] + 2];
      all.lastExposures()[row] = sums[SUMS * order[row] + 3];
    }
    Arrays.fill(sums, 0, SUMS * order.length, 0);
    places.clear();
    return all;
  }
}
