package skytile.limit;

import java.util.Optional;
import skytile.exposure.Exposure;
import skytile.exposure.ExposureRecord;
import skytile.world.BadInput;

/**
 * The one budget for the memory of a node or a mirror. Each share is given in MiB at the default
 * {@code memory-mib}, and is in proportion at any other.
 *
 * <p>The heap is half of {@code memory-mib}. Work in progress waits or is refused at its share.
 * Caches on the heap use what that work leaves free: they are {@linkplain skytile.world.Disposable
 * dropped} before it could run out. journal/memory-budget.md has the measurements.
 */
public enum MemoryShare {
  // Exposures on their way. Deciding takes the most, and sets maxDetections.
  UPLOADS(192),
  BULK_WORK(576),
  FIELD_INDEX(352),
  FILES_BEING_WRITTEN(128),
  UNFLUSHED_TILES(288),

  // What readers hold.
  FILTERS(384),
  FILTERS_OPENING(128),
  FILTER_BODIES(64),
  LIGHT_CURVE_TABLES(192),
  OBJECT_ANSWERS(128),
  OBJECT_SCANS(64),
  OBJECT_TABLE(80),
  VISIT_KEYS(16),
  UNSENT_ANSWERS(128),
  KAFKA_READ_AHEAD(64),
  REQUESTS(128),
  FEED_WINDOW(32),

  // Caches on the heap.
  FILE_CACHE(80),
  RUN_DIRECTORIES(64),
  TIME_TABLES(48),
  SLICE_CACHE(96),
  FEED_CACHE(64),
  HOT_OBJECTS(192),
  HEAD_PAGES(64),
  LONG_HISTORY_CACHE(32),
  COVERAGE_CACHE(128),
  CATALOG_PAGES(192),
  LIVE_COLUMNS(192),
  LIVE_PLANS(96),
  REPLAY_COLUMNS(128),
  REPLAY_PLANS(64),

  // Outside the heap, where a third as much again is left for the buffers of connections.
  LIVE_ALERTS(896),
  REPLAY_ALERTS(128),
  /** It comes out of {@link #LIVE_ALERTS}. Its index takes an eighth as much of the heap. */
  SPOOL(640);

  /** At this {@code memory-mib}, every limit that the manual states holds in full. */
  public static final int DEFAULT_MIB = 4096;

  /** This process's {@code memory-mib}. */
  public static final int PROCESS_MIB = Math.toIntExact(Runtime.getRuntime().maxMemory() >> 19);

  /** What a node needs before its first exposure. */
  private static final int FIXED_MIB = 128;

  /** Code, stacks and the collector do not shrink with the setting, so the caches give way. */
  private static final int RUNTIME_MIB = 384;

  private final long defaultBytes;

  MemoryShare(long defaultMib) {
    defaultBytes = defaultMib << 20;
  }

  /** This process's share. */
  public long bytes() {
    return bytesAt(PROCESS_MIB);
  }

  public long bytesAt(int memoryMib) {
    if (compareTo(FILE_CACHE) < 0 || memoryMib >= DEFAULT_MIB) {
      return defaultBytes * memoryMib / DEFAULT_MIB;
    }
    int leastMib = compareTo(LIVE_ALERTS) < 0 ? memoryMib / 2 : FIXED_MIB;
    return defaultBytes * Math.max(leastMib, memoryMib - RUNTIME_MIB) / (DEFAULT_MIB - RUNTIME_MIB);
  }

  /** The same, for a limit on one input, which more memory than the default does not raise. */
  public int statedBytes() {
    return (int) Math.min(defaultBytes, bytes());
  }

  /** The part of a stated limit on rows that a node with this much memory can carry. */
  public static int rowsAt(int memoryMib, int statedRows) {
    long usableMib = Math.min((long) memoryMib, DEFAULT_MIB) - FIXED_MIB;
    return (int) (statedRows * usableMib / (DEFAULT_MIB - FIXED_MIB));
  }

  /** Adds the remedy to a refusal, if little memory has lowered the limits. */
  public static BadInput.TooLarge explain(BadInput.TooLarge refusal, int memoryMib) {
    return memoryMib >= DEFAULT_MIB
        ? refusal
        : new BadInput.TooLarge(
            "%s. A node has memory-mib=%s, which lowers the limits on size: %s gives them in full"
                .formatted(refusal.getMessage(), memoryMib, DEFAULT_MIB));
  }

  /**
   * Why this process cannot take on an exposure that was saved when the nodes had more memory. The
   * limit on uploads leaves room for all other work at once, so it carries twice that.
   */
  public static Optional<String> tooLittleFor(long exposureId, int detections) {
    int most = maxDetections(2 * PROCESS_MIB);
    return detections <= most
        ? Optional.empty()
        : Optional.of(
            "exposure %s has %s detections, and memory-mib=%s carries %s. Start again with more: %s carries any exposure"
                .formatted(exposureId, detections, PROCESS_MIB, most, DEFAULT_MIB / 2));
  }

  /** The same, also for its values in a survey's own columns. */
  public static Optional<String> tooLittleFor(ExposureRecord exposure) {
    long most =
        (long) maxDetections(2 * PROCESS_MIB) * (Exposure.EXTRA_BYTES_A_ROW + Integer.BYTES);
    return exposure.extraBytes() <= most
        ? tooLittleFor(exposure.id(), exposure.detections())
        : Optional.of(
            "exposure %s has %s bytes in declared columns, and memory-mib=%s carries %s. Start again with more: %s carries any exposure"
                .formatted(
                    exposure.id(), exposure.extraBytes(), PROCESS_MIB, most, DEFAULT_MIB / 2));
  }

  /**
   * Of the three eighths outside the heap, this leaves a sixth for Kafka's unread answers, spare
   * slabs and connections. Past it, what has been rendered is no longer kept.
   */
  public static long mostSlabBytes(int memoryMib) {
    return ((long) memoryMib << 20) / 16 * 5;
  }

  /** How many streams may be open. Each holds some tens of KiB that no share covers. */
  public static int maxStreams(int memoryMib) {
    return Math.max(1024, 3 * memoryMib);
  }

  public static int maxDetections(int memoryMib) {
    return rowsAt(memoryMib, Exposure.MAX_DETECTIONS);
  }
}
