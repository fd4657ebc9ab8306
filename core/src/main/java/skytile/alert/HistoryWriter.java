package skytile.alert;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import skytile.exposure.Curve;
import skytile.exposure.CurveSource;
import skytile.exposure.DetectionLayout;
import skytile.exposure.LightCurves;

/**
 * Encodes the histories of a walk, object after object. Entries without declared columns are the
 * curve's own records. Others are decoded by themselves, straight from the packed columns. For one
 * thread.
 */
final class HistoryWriter {
  /** A source also counts curves that turn out too long, which wide entries would multiply. */
  private static final int MOST_FIRST_BYTES = 4 << 20;

  private final DetectionLayout layout;
  private final Curve curve;
  private final CurveSource curves;
  private byte[] entries;
  private int length;

  // The object at hand: where its entries start, and where so many of them end.
  private int start;
  private int rows;
  private int end;

  HistoryWriter(DetectionLayout layout, Curve curve, CurveSource curves) {
    this.layout = layout;
    this.curve = curve;
    this.curves = curves;
    entries =
        new byte
            [layout.isCore()
                ? 0
                : Math.min(MOST_FIRST_BYTES, layout.mostBytes(curves.recordBytes()))];
  }

  /** Turns to the rows that the curve will now get. */
  void startObject() {
    start = layout.isCore() ? curve.recordsEnd : length;
    rows = 0;
    end = start;
  }

  /** Follows the curve's reading of a whole object, for histories up to an exposure. */
  void add(int object, long through) {
    if (!layout.isCore()) {
      curves.write(object, through, layout, this::append);
    }
  }

  /** Takes a history of a curve that is read in pages, before the curve gets the alerts' rows. */
  void add(LightCurves history) {
    if (layout.isCore()) {
      curve.add(history, 0);
    } else {
      byte[] records = layout.records(history, 0);
      append(records, 0, records.length);
    }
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
    if (curve.endOfTwins(own) == curve.size) {
      return length;
    }
    for (var entry = layout.reader(bytes(), end, length); rows < own && entry.next(); rows++) {
      end = entry.end();
    }
    return end;
  }

  /** The size of that history. */
  LongHistory measure(int own) {
    LongHistory core = LongHistory.NONE.plus(curve, own, endBefore(own) - start);
    if (layout.isCore()) {
      return core;
    }
    LongHistory.Tally tally = new LongHistory.Tally(layout);
    tally.append(bytes(), start, endBefore(own));
    return tally.of(core);
  }

  private void append(byte[] bytes, int from, int to) {
    entries = ByteArrays.grow(entries, Math.addExact(length, to - from), length);
    System.arraycopy(bytes, from, entries, length, to - from);
    length += to - from;
  }
}
