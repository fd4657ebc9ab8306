package skytile.export;

import java.util.function.Consumer;

/** Gathers rows, and hands them on a few megabytes at a time. For one thread at a time. */
final class RowSink {
  /** That is over 100,000 detections of a survey which declares nothing. */
  static final int BYTES = 8 << 20;

  private final Rows rows;
  private final Runnable taker;

  private RowSink(Rows rows, Runnable taker) {
    this.rows = rows;
    this.taker = taker;
  }

  static Rows buffer(Layout layout) {
    return new Rows(layout, BYTES / layout.rowBytes());
  }

  /** Passes a source's rows through an empty buffer, which the taker reads whenever it is run. */
  static void fill(Rows buffer, Consumer<RowSink> source, Runnable taker) {
    RowSink sink = new RowSink(buffer, taker);
    source.accept(sink);
    sink.flush();
  }

  /** Where the next rows go, with room for one at least. */
  Rows open() {
    if (rows.room() == 0) {
      flush();
    }
    return rows;
  }

  /** Adds these of some other rows, in this order. */
  void addCopies(Rows from, int[] order) {
    for (int done = 0; done < order.length; ) {
      int count = Math.min(open().room(), order.length - done);
      rows.addCopies(from, order, done, count);
      done += count;
    }
  }

  private void flush() {
    if (rows.size() > 0) {
      taker.run();
      rows.clear();
    }
  }
}
