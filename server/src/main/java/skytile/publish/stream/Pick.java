package skytile.publish.stream;

import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import skytile.alert.Recipe;
import skytile.owner.AlertKeys;
import skytile.owner.Heads;
import skytile.publish.range.StreamPoint;
import skytile.publish.sheet.Sheet;
import skytile.publish.sheet.Span;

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

  /** The heads of some rows, if the picks have kept them all. */
  static Optional<Heads> kept(int[] rows, AlertKeys keys, Recipe recipe, List<Pick> picks) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    int[] ends = new int[rows.length];
    for (int at = 0; at < rows.length; at++) {
      if (!addHead(rows[at], picks, bytes)) {
        return Optional.empty();
      }
      ends[at] = bytes.size();
    }
    return Optional.of(new Heads(keys, recipe, bytes.toByteArray(), ends));
  }

  private static boolean addHead(int row, List<Pick> picks, ByteArrayOutputStream out) {
    for (Pick pick : picks) {
      Heads heads = pick.heads();
      int index = Arrays.binarySearch(pick.rows(), row);
      if (heads != null && index >= 0) {
        out.write(heads.bytes(), heads.start(index), heads.end(index) - heads.start(index));
        return true;
      }
    }
    return false;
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
