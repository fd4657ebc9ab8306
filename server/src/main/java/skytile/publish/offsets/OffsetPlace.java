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
     * Whether an offset so far past the end of a range is one that the range has lost. Any other is
     * from a timeline or a topic that the survey has never heard of, which may have forked
     * anywhere, so its reader must get all again. The less there is to get, the sooner it is told
     * to.
     *
     * @param kept how many records the range still has
     */
    public static boolean isOfRange(long pastEnd, long kept) {
      return pastEnd < Math.clamp(kept, 1L << 21, 1L << 28);
    }
  }

  /** Nothing, as far as this node has counted. */
  record PastEnd() implements OffsetPlace {}
}
