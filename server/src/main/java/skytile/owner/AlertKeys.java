package skytile.owner;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import skytile.alert.Recipe;
import skytile.exposure.Ids;
import skytile.store.shard.ShardStore;

/**
 * Names some alerts, in the stream's order: by exposure, object and id.
 *
 * @param curveBytes a bound on the length of each object's light curve through the alert's
 *     exposure. Replicas may differ in it
 */
public record AlertKeys(long[] objectIds, long[] alertIds, int[] curveBytes) {
  public static final AlertKeys NONE = new AlertKeys(new long[0], new long[0], new int[0]);

  private static final int MAX_CHUNK_ROWS = 4096;

  public int size() {
    return alertIds.length;
  }

  public long exposureId(int row) {
    return Ids.exposureOf(alertIds[row]);
  }

  /** A bound on what is held of an alert, and of its light curve. */
  public long cost(int row) {
    return (long) Recipe.MAX_HEAD_BYTES + Math.min(curveBytes[row], ShardStore.HELD_CURVE_BYTES);
  }

  public long cost(BitSet rows) {
    long sum = 0;
    for (int row = rows.nextSetBit(0); row >= 0; row = rows.nextSetBit(row + 1)) {
      sum += cost(row);
    }
    return sum;
  }

  public BitSet all() {
    BitSet rows = new BitSet(size());
    rows.set(0, size());
    return rows;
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

  public AlertKeys select(BitSet rows) {
    Builder some = new Builder(rows.cardinality());
    for (int from = rows.nextSetBit(0), to; from >= 0; from = rows.nextSetBit(to)) {
      to = rows.nextClearBit(from);
      some.add(this, from, to);
    }
    return some.take();
  }

  /**
   * Cuts them into chunks of a bounded {@link #cost}; one alert may be larger. A pile-up counts as
   * one alert and stays together, so that its light alerts take one reading of their history.
   */
  public List<AlertKeys> cut(long maxBytes) {
    List<AlertKeys> chunks = new ArrayList<>();
    for (int from = 0, to = 1; from < size(); from = to++) {
      long bytes = cost(from);
      while (to < size()
          && to - from < MAX_CHUNK_ROWS
          && (isPiled(to) || bytes + cost(to) <= maxBytes)) {
        bytes += isPiled(to) ? 0 : cost(to);
        to++;
      }
      chunks.add(
          new AlertKeys(
              Arrays.copyOfRange(objectIds, from, to),
              Arrays.copyOfRange(alertIds, from, to),
              Arrays.copyOfRange(curveBytes, from, to)));
    }
    return chunks;
  }

  /** Whether it follows the first of three or more alerts of one object. */
  private boolean isPiled(int row) {
    long object = objectIds[row];
    return objectIds[row - 1] == object
        && ((row >= 2 && objectIds[row - 2] == object)
            || (row + 1 < size() && objectIds[row + 1] == object));
  }

  public int longestCurveBytes() {
    return Arrays.stream(curveBytes).max().orElse(0);
  }

  /** Where the rows of this exposure and earlier ones end, looking from a row on. */
  public int endOfExposure(int from, long exposureId) {
    int end = exposureId(size() - 1) <= exposureId ? size() : from;
    while (end < size() && exposureId(end) <= exposureId) {
      end++;
    }
    return end;
  }

  /** Compares a row with any alert, in the stream's order. */
  public int compare(int row, long objectId, long alertId) {
    int order = Long.compare(exposureId(row), Ids.exposureOf(alertId));
    order = order != 0 ? order : Long.compare(objectIds[row], objectId);
    return order != 0 ? order : Long.compare(alertIds[row], alertId);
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

  public static final class Builder {
    private final LongArrayList objectIds;
    private final LongArrayList alertIds;
    private final IntArrayList curveBytes;

    public Builder(int expectedRows) {
      objectIds = new LongArrayList(expectedRows);
      alertIds = new LongArrayList(expectedRows);
      curveBytes = new IntArrayList(expectedRows);
    }

    public int size() {
      return alertIds.size();
    }

    public void add(AlertKeys rows, int from, int to) {
      objectIds.addElements(size(), rows.objectIds, from, to - from);
      curveBytes.addElements(size(), rows.curveBytes, from, to - from);
      alertIds.addElements(size(), rows.alertIds, from, to - from);
    }

    public AlertKeys take() {
      return new AlertKeys(
          objectIds.toLongArray(), alertIds.toLongArray(), curveBytes.toIntArray());
    }
  }
}
