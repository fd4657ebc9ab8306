package skytile.owner;

import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import skytile.alert.LongHistory;
import skytile.buffer.AlertBytes;

/**
 * Alerts that are ready to send. Whoever gets them releases their bytes.
 *
 * @param leftOut by row, the histories that are too long to build in. Those rows are light alerts
 */
public record BuiltAlerts(AlertBytes bytes, NavigableMap<Integer, LongHistory> leftOut) {
  /** Four times what a row takes on the heap, so that short alerts cannot fill that. */
  private static final long ROW_BYTES = 256;

  /** A copy of some rows, which rise. */
  public BuiltAlerts copy(int[] rows) {
    long length = 0;
    for (int row : rows) {
      length += bytes.length(row);
    }
    AlertBytes.Builder out = new AlertBytes.Builder(rows.length, length);
    for (int row : rows) {
      out.copy(bytes, row);
    }
    return new BuiltAlerts(out.build(), select(leftOut, rows));
  }

  /** A range of rows where they lie, which keeps their slabs alive. */
  public BuiltAlerts share(int from, int to) {
    AlertBytes.Builder out = new AlertBytes.Builder(to - from, 0);
    for (int row = from; row < to; row++) {
      out.share(bytes, row);
    }
    return new BuiltAlerts(out.build(), select(leftOut, IntStream.range(from, to).toArray()));
  }

  /** What is left out of some rows, by their places among those. */
  public static NavigableMap<Integer, LongHistory> select(
      NavigableMap<Integer, LongHistory> leftOut, int[] rows) {
    NavigableMap<Integer, LongHistory> some = new TreeMap<>();
    for (int at = 0; at < rows.length && !leftOut.isEmpty(); at++) {
      some.compute(at, (place, _) -> leftOut.get(rows[place]));
    }
    return some;
  }

  /** What they count for in a cache. */
  public long weight() {
    return weightOf(bytes.size(), bytes.weight());
  }

  /** The same for so many rows, which take so much outside the heap. */
  public static long weightOf(int rows, long bytes) {
    return 4096 + bytes + rows * ROW_BYTES;
  }
}
