package skytile.store.index;

/**
 * The pieces of a {@link Leaf} whose blocks lie together. In an old field nearly all objects are
 * junk that was seen once, and nearly all bytes that are read belong to the few long curves. Apart,
 * the one packs into a thin index, and the other is read without passing over it.
 */
public enum PieceGroup {
  /** Of one detection. A leaf's share one block. */
  SINGLE(0),
  /** They share blocks, whose header and checksum would cost each more than narrow columns save. */
  SHORT(1),
  /**
   * Each has a block to itself. Visits count as these too, and so does all of a run of format 2.
   */
  LONG(2);

  public static final int COUNT = values().length;

  private static final int MOST_SHORT_ROWS = 16;

  /** Its place in a leaf, and in arrays by group. */
  public final int at;

  PieceGroup(int at) {
    this.at = at;
  }

  public static PieceGroup of(int detections) {
    return detections == 1 ? SINGLE : detections <= MOST_SHORT_ROWS ? SHORT : LONG;
  }
}
