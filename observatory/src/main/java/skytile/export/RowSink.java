package skytile.export;

import java.util.function.Consumer;

/** Gathers rows, and hands them on a few megabytes at a time. For one thread at a time. */
final class RowSink {
  /** That is 131,072 detections of a survey which declares nothing. */
  static final int BYTES = 8 << 20;

  private final Rows rows;
  private final Consumer<Rows> taker;

  RowSink(Layout layout, Consumer<Rows> taker) {
    rows = new Rows(layout, BYTES / layout.rowBytes());
    this.taker = taker;
  }

  /** Where the next rows go, with room for one at least. */
  Rows open() {
    if (rows.room() == 0) {
      flush();
    }
    return rows;
  }

  void flush() {
    if (rows.size() > 0) {
      taker.accept(rows);
      rows.clear();
    }
  }
}
