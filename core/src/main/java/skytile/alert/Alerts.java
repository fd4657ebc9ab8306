package skytile.alert;

import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;
import skytile.world.Bisection;

/**
 * Encoded alerts, with their histories kept apart, so that a stored light curve is not copied on
 * its way and twins share one. An alert is its head, and if it has a history, that and a zero byte.
 * A head is the fields before the history, and the count that opens the history's array.
 *
 * @param heads end to end, with perhaps some room after them
 * @param longHistories those that are left out, by rising row. Their alerts are here as light ones
 * @param previous the {@link PreviousDetections} of alerts that were built as light ones, row after
 *     row. It is empty for others, and from release 4.1
 */
public record Alerts(
    byte[] heads,
    int[] headEnds,
    byte[] histories,
    int[] historyStarts,
    int[] historyEnds,
    List<LeftOut> longHistories,
    byte[] previous) {
  public record LeftOut(int row, LongHistory history) {}

  public static final Alerts NONE = light(new byte[0], new int[0], new byte[0]);

  private static final byte END_OF_ARRAY = 0;

  public static Alerts light(byte[] alerts, int[] ends, byte[] previous) {
    int[] zeros = new int[ends.length];
    return new Alerts(alerts, ends, new byte[0], zeros, zeros, List.of(), previous);
  }

  public int size() {
    return headEnds.length;
  }

  /** Null unless the row's history is left out. */
  public @Nullable LongHistory longHistory(int row) {
    if (longHistories.isEmpty()) {
      return null;
    }
    int at = Bisection.first(longHistories.size(), it -> longHistories.get(it).row() >= row);
    boolean isLong = at < longHistories.size() && longHistories.get(at).row() == row;
    return isLong ? longHistories.get(at).history() : null;
  }

  public int headStart(int row) {
    return row == 0 ? 0 : headEnds[row - 1];
  }

  /** Of all the alerts. */
  public long length() {
    long sum = 0;
    for (int row = 0; row < size(); row++) {
      sum += length(row);
    }
    return sum;
  }

  public int length(int row) {
    int history = historyEnds[row] - historyStarts[row];
    return headLength(row) + history + (history > 0 ? 1 : 0);
  }

  public int headLength(int row) {
    return headEnds[row] - headStart(row);
  }

  public void write(int row, ByteBuffer out) {
    out.put(heads, headStart(row), headLength(row));
    if (historyEnds[row] > historyStarts[row]) {
      out.put(histories, historyStarts[row], historyEnds[row] - historyStarts[row]);
      out.put(END_OF_ARRAY);
    }
  }

  public byte[] bytes(int row) {
    ByteBuffer out = ByteBuffer.allocate(length(row));
    write(row, out);
    return out.array();
  }

  /** The same alerts, without the bytes that none of them refers to, if those are many. */
  Alerts compact() {
    long used = 0;
    for (int row = 0; row < size(); row++) {
      used += sharesHistoryWithPrevious(row) ? 0 : historyEnds[row] - historyStarts[row];
    }
    if (used >= histories.length * 0.75) {
      return this;
    }
    ByteBuffer kept = ByteBuffer.allocate((int) used);
    int[] starts = new int[size()];
    int[] ends = new int[size()];
    for (int row = 0; row < size(); row++) {
      if (sharesHistoryWithPrevious(row)) {
        starts[row] = starts[row - 1];
      } else {
        starts[row] = kept.position();
        kept.put(histories, historyStarts[row], historyEnds[row] - historyStarts[row]);
      }
      ends[row] = kept.position();
    }
    return new Alerts(heads, headEnds, kept.array(), starts, ends, longHistories, previous);
  }

  private boolean sharesHistoryWithPrevious(int row) {
    return row > 0
        && historyStarts[row] == historyStarts[row - 1]
        && historyEnds[row] == historyEnds[row - 1];
  }
}
