package skytile.stream;

/**
 * Alerts that are fetched together, as one {@link Window}.
 *
 * @param position of its first alert, in the plan that it belongs to
 */
record Batch(Rows rows, int recipe, boolean history, int position) {
  static final int MAX_ROWS = 4096;

  /** A batch outside any plan. */
  Batch(Rows rows, int recipe, boolean history) {
    this(rows, recipe, history, 0);
  }

  /** Roughly how far along the stream it lies, in alerts. An exposure has fewer than 2^21. */
  long mark() {
    return (rows.exposureId(0) << 21) + position;
  }
}
