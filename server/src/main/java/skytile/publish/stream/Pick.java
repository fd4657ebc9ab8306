package skytile.publish.stream;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import skytile.owner.AlertKeys;
import skytile.owner.Heads;

/**
 * What a stream takes of a sheet, which may be nothing. It has its own keys, and so outlasts the
 * sheet. Nobody changes it, and streams that ask alike share one.
 *
 * @param rows where its alerts lie in the sheet, rising
 * @param isDense whether they lie side by side, as those of a stream that takes all of the sheet
 * @param heads kept if the histories are long. Working them out again costs several times as much
 *     as sending the alerts, so a reader that had lost them would only fall further behind
 * @param end where the stream is once it has sent them
 */
record Pick(
    Span span,
    Sheet.Key sheetKey,
    AlertKeys keys,
    int[] rows,
    boolean isDense,
    boolean hasLongHistories,
    @Nullable Heads heads,
    StreamPoint end) {
  static final int ROW_BYTES = Sheet.KEY_BYTES + Integer.BYTES;
  private static final int FIXED_BYTES = 256;

  static Pick nothing(Span span, StreamPoint end) {
    var noSheet = new Sheet.Key(span.key(), 0, 0);
    return new Pick(span, noSheet, AlertKeys.NONE, new int[0], false, false, null, end);
  }

  int size() {
    return rows.length;
  }

  int sheet() {
    return sheetKey.index();
  }

  boolean endsSpan() {
    return end.exposureId() > span.last().id();
  }

  long heapBytes() {
    return FIXED_BYTES
        + (long) ROW_BYTES * size()
        + (heads == null ? 0 : heads.bytes().length + (long) Integer.BYTES * size());
  }

  /** Its first alerts. */
  Pick first(int count, StreamPoint newEnd) {
    int[] first = IntStream.range(0, count).toArray();
    Heads kept = heads == null ? null : heads.select(first);
    AlertKeys some = kept == null ? keys.select(first) : kept.keys();
    return new Pick(
        span, sheetKey, some, Arrays.copyOf(rows, count), isDense, hasLongHistories, kept, newEnd);
  }
}
