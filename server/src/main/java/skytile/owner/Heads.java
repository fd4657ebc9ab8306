package skytile.owner;

import java.util.BitSet;
import java.util.Collections;
import skytile.buffer.AlertBytes;

/**
 * The scalar fields of some alerts, which nobody changes.
 *
 * @param bytes begins with the light alerts, end to end
 */
public record Heads(AlertKeys keys, int recipe, byte[] bytes, int[] ends) {
  private static final int ROW_BYTES = 24;

  public int size() {
    return ends.length;
  }

  public int start(int row) {
    return row == 0 ? 0 : ends[row - 1];
  }

  public int end(int row) {
    return ends[row];
  }

  public long heapBytes() {
    return 256 + bytes.length + (long) ROW_BYTES * size();
  }

  public Heads select(BitSet rows) {
    if (rows.cardinality() == size()) {
      return this;
    }
    byte[] some = new byte[rows.stream().map(row -> end(row) - start(row)).sum()];
    int[] someEnds = new int[rows.cardinality()];
    for (int row = rows.nextSetBit(0), at = 0, n = 0; row >= 0; row = rows.nextSetBit(row + 1)) {
      System.arraycopy(bytes, start(row), some, at, end(row) - start(row));
      at += end(row) - start(row);
      someEnds[n++] = at;
    }
    return new Heads(keys.select(rows), recipe, some, someEnds);
  }

  /** The light alerts, ready to send. The caller releases them. */
  public BuiltAlerts light() {
    AlertBytes.Builder alerts = new AlertBytes.Builder(size(), start(size()));
    for (int row = 0; row < size(); row++) {
      alerts.begin(end(row) - start(row)).put(bytes, start(row), end(row) - start(row));
      alerts.end();
    }
    return new BuiltAlerts(alerts.build(), Collections.emptyNavigableMap());
  }
}
