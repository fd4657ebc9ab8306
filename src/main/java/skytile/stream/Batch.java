package skytile.stream;

/** Alerts that are fetched together, as one {@link Window}. */
record Batch(Rows rows, int recipe, boolean history) {
  static final int MAX_ROWS = 4096;
}
