package skytile.alert;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import skytile.exposure.Curve;
import skytile.exposure.DetectionLayout;

/**
 * Encodes the histories of a walk, object after object. Entries without declared columns are the
 * curve's own records, and stay where they lie. For one thread.
 */
final class HistoryWriter {
  private final DetectionLayout layout;
  private final Curve curve;
  private final byte[] room;
  private byte[] entries = ByteArrays.EMPTY_ARRAY;
  private int length;

  // The object at hand: where its entries start, and how much of its curve they hold.
  private int start;
  private int rows;
  private int recordsEnd;

  HistoryWriter(DetectionLayout layout, Curve curve) {
    this.layout = layout;
    this.curve = curve;
    room = new byte[layout.isCore() ? 0 : DetectionLayout.ROOM_BYTES];
  }

  /** Turns to the rows that the curve will now get. */
  void startObject() {
    start = layout.isCore() ? curve.recordsEnd : length;
    rows = 0;
    recordsEnd = curve.recordsEnd;
  }

  byte[] bytes() {
    return layout.isCore() ? curve.records : entries;
  }

  int start() {
    return start;
  }

  /** Where the history ends of the twins that start at this row. An object's rows come rising. */
  int endBefore(int own) {
    if (layout.isCore()) {
      return curve.recordStart(own);
    }
    int to = curve.recordStart(own);
    layout.widen(
        curve.records, recordsEnd, to, layout.cellsOf(curve.extras), rows, room, this::append);
    rows = own;
    recordsEnd = to;
    return length;
  }

  /** The size of that history, which is not kept. */
  LongHistory measure(int own) {
    if (layout.isCore()) {
      return LongHistory.NONE.plus(curve, own, curve.recordStart(own) - start);
    }
    LongHistory.Tally tally = new LongHistory.Tally(layout);
    tally.append(entries, start, length);
    layout.widen(
        curve.records,
        recordsEnd,
        curve.recordStart(own),
        layout.cellsOf(curve.extras),
        rows,
        room,
        tally);
    return tally.of(LongHistory.NONE.plus(curve, own, 0));
  }

  private void append(byte[] bytes, int from, int to) {
    // The curve has room for all the walk's core records, which entries seldom outgrow by half.
    int least = Math.max(Math.addExact(length, to - from), curve.records.length / 2 * 3);
    entries = ByteArrays.grow(entries, least, length);
    System.arraycopy(bytes, from, entries, length, to - from);
    length += to - from;
  }
}
