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
}
