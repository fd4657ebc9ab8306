package skytile.publish.offsets;

/** What a reader finds at an offset of a partition. */
public sealed interface OffsetPlace {
  /**
   * An alert, among those that its exposure has in the partition.
   *
   * @param timeline the one that gave out these offsets
   * @param millis the exposure's time, or an earlier exposure's if that is later
   * @param firstOffset of the first of them
   * @param endOffset just past the last of them
   */
  record InExposure(long timeline, long exposureId, long millis, long firstOffset, long endOffset)
      implements OffsetPlace {}

  /** Nothing, now or ever. The offset was lost at a fork, or is an earlier topic's. */
  record InGap(long nextOffset) implements OffsetPlace {
    /**
     * Whether an offset so far past the end of a range is surely one that the range has lost. No
     * other range begins within 64 ms of it. Any other is from a timeline or a topic that the
     * survey has never heard of, which may have forked anywhere, so its reader must get all again.
     */
    public static boolean isOfRange(long pastEnd) {
      return pastEnd < 1L << 28;
    }
  }

  /** Nothing yet. The reader may have come from a node that has counted further, so it waits. */
  record PastEnd() implements OffsetPlace {}
}
