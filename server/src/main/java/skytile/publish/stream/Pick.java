package skytile.publish.stream;

/**
 * What one subscriber wants of a chunk. A pick of no chunk stands for the end of its span.
 *
 * @param index the chunk's number in its span
 */
record Pick(Span span, int index, Rows rows) {
  boolean isEnd() {
    return rows.chunk.keys().size() == 0;
  }

  /** The heap that its keys take. */
  long keyBytes() {
    int narrowedFrom = rows.origin == null ? 0 : rows.origin.chunk.keys().size();
    return (long) SpanPlan.ROW_BYTES * (rows.chunk.keys().size() + narrowedFrom);
  }
}
