package skytile.publish.stream;

import it.unimi.dsi.fastutil.ints.IntArrays;
import org.jspecify.annotations.Nullable;
import skytile.publish.range.StreamPoint;
import skytile.world.Bisection;

/**
 * What one stream takes of a stretch of a sheet, which may be nothing.
 *
 * @param sheet null if it takes nothing
 * @param rows where its alerts lie in the sheet, rising. Others may share them
 * @param count how many of those lie within the stream's range
 * @param cuts those of {@link SheetHits#cuts}
 * @param start where the stretch begins
 * @param end where the stream is once it has passed it
 */
record TakenRows(
    ListedSpan listed,
    @Nullable SheetHits sheet,
    int[] rows,
    int count,
    int[] cuts,
    StreamPoint start,
    StreamPoint end) {

  static TakenRows nothing(ListedSpan listed, StreamPoint start, StreamPoint end) {
    return new TakenRows(listed, null, IntArrays.EMPTY_ARRAY, 0, IntArrays.EMPTY_ARRAY, start, end);
  }

  boolean covers(StreamPoint position) {
    return start.compareTo(position) <= 0 && position.compareTo(end) < 0;
  }

  /** The index of its first alert that is still to come, or else the count. */
  int indexAt(StreamPoint position) {
    int row = sheet == null ? 0 : position.rowIn(sheet.keys());
    return Bisection.first(count, index -> rows[index] >= row);
  }

  /** Where a stream is once it has sent the alerts before this one. */
  StreamPoint pointAt(int index) {
    return sheet == null || index == count ? end : StreamPoint.at(sheet.keys(), rows[index]);
  }
}
