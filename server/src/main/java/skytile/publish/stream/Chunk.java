package skytile.publish.stream;

/**
 * Alerts that are built together: a range of the stream's order, or some rows of one.
 *
 * @param history false for light alerts
 */
record Chunk(AlertKeys keys, int recipe, boolean history) {}
