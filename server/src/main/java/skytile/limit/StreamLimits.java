package skytile.limit;

/**
 * What one node's streams may cost. Past the first three, {@link skytile.limit.FairShare} says who
 * gives way.
 *
 * @param streams open at once
 * @param replays streams that began far back and have not caught up
 * @param filterBytes of heap for all watchlists and regions
 * @param chunkBytes how many bytes of alerts are built together
 * @param spoolBytes outside the heap, for the spool's histories
 * @param live for subscribers that keep up
 * @param replay for the others
 */
public record StreamLimits(
    int streams,
    int replays,
    long filterBytes,
    int chunkBytes,
    long spoolBytes,
    Budget live,
    Budget replay) {

  /** For a node with this {@code memory-mib}. */
  public static StreamLimits at(int memoryMib) {
    int cores = Runtime.getRuntime().availableProcessors();
    return new StreamLimits(
        MemoryShare.maxStreams(memoryMib),
        64,
        MemoryShare.FILTERS.bytesAt(memoryMib),
        2 << 20,
        MemoryShare.SPOOL.bytesAt(memoryMib),
        new Budget(
            MemoryShare.LIVE_ALERTS.bytesAt(memoryMib),
            MemoryShare.LIVE_COLUMNS.bytesAt(memoryMib),
            MemoryShare.LIVE_PLANS.bytesAt(memoryMib),
            Math.clamp(memoryMib / 64, 4, 32),
            cores),
        new Budget(
            MemoryShare.REPLAY_ALERTS.bytesAt(memoryMib),
            MemoryShare.REPLAY_COLUMNS.bytesAt(memoryMib),
            MemoryShare.REPLAY_PLANS.bytesAt(memoryMib),
            Math.clamp(memoryMib / 256, 2, 8),
            2));
  }

  /**
   * One lane's resources. At a cache's bound the oldest entry goes; at the others, work waits.
   *
   * @param alertCacheBytes outside the heap; the live lane's also covers what connections queue
   * @param sheetCacheBytes on the heap, for heads. Streams' picks may take the live lane's again
   * @param keyBytes on the heap, for listings
   * @param fetches chunks on their way at once
   * @param renders threads for rendering and other slow steps
   */
  public record Budget(
      long alertCacheBytes, long sheetCacheBytes, long keyBytes, int fetches, int renders) {}
}
