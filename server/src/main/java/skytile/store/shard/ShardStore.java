package skytile.store.shard;

import java.util.List;
import java.util.Optional;
import skytile.association.KnownObjects;
import skytile.association.SearchArea;
import skytile.exposure.ExtrasWanted;
import skytile.exposure.LightCurves;
import skytile.exposure.Slice;
import skytile.exposure.Visit;
import skytile.save.ledger.Lineage;
import skytile.store.CurvePosition;
import skytile.store.Pace;
import skytile.store.Region;
import skytile.store.read.FoundCurves;

/**
 * One replica of one shard, on disk. Calls block. Reads may come from many threads, beside one
 * thread that appends and others that flush, merge and scrub, none of which holds up a read or an
 * append for the length of a disk write. A read sees at least all that was appended before it
 * began, and never returns bytes that fail their checksum: it throws {@code CorruptData}. A full or
 * failing disk is an {@code UncheckedIOException} ({@code UnreadableData} for a read) that changes
 * nothing, so the call can be repeated. After {@link #close}, calls throw {@code Unavailable}.
 */
public interface ShardStore extends AutoCloseable {
  /** The position that was last appended to. */
  Lineage appliedLineage();

  /** The position in the manifest. Opening the store comes back to it. */
  Lineage syncedLineage();

  /** The last exposure that was appended; 0 for an empty shard. */
  default long applied() {
    return appliedLineage().exposureId();
  }

  default long synced() {
    return syncedLineage().exposureId();
  }

  /**
   * Whether the manifest is sure to survive a power cut. One that was only found at opening is not:
   * its sync may have failed, and syncing it again would prove nothing. A flush writes it anew.
   */
  boolean hasWrittenManifest();

  /** Whether {@link #flush} has nothing to do. */
  boolean isFlushed();

  /**
   * Appends the slices, which are in order and all past {@link #applied}, in memory, and moves that
   * position to {@code through}. Exposures that miss this shard have no slice, and cost nothing.
   * With no slice and the same exposure, it only stamps the position.
   */
  void append(List<Slice> slices, Lineage through);

  /**
   * Closes this store, and gives one that is back at the synced position, without reading the disk.
   * It waits for a flush or a step of a merge.
   */
  ShardStore dropUnflushed();

  /** The memory that {@link #flush} would free. */
  long unflushedBytes();

  /** Syncs all that was appended as a run of its own. {@link Store#flush} needs far fewer syncs. */
  default void flush() {
    flush(() -> {});
  }

  /** The same, but runs a step once the position to flush is fixed, and before it is written. */
  void flush(Runnable first);

  /** Does a bounded step of merging if any is due at this pace, and says whether it did. */
  boolean merge(Pace pace);

  /** Whether matching or alerts have lately searched it for a fair part of what it has gained. */
  boolean isMuchRead();

  default boolean merge() {
    return merge(Pace.IDLE);
  }

  /** Checks about this many stored bytes, going on from the last call, round and round. */
  void scrub(long bytes);

  /**
   * The ids of the objects in the ranges that an exposure left, rising, and at most {@code limit}
   * of them.
   *
   * @param ranges pairs of an inclusive start and an exclusive end, rising and disjoint
   */
  long[] anchors(long[] ranges, long through, int limit);

  default long[] anchors(long[] ranges, int limit) {
    return anchors(ranges, Long.MAX_VALUE, limit);
  }

  /**
   * The first ids in the ranges of the objects that have a detection after an exposure, rising. It
   * reads only the indices of the levels that end later, and lists all objects of a run of format
   * 1.
   */
  long[] detectedAfter(long[] ranges, long after, int limit);

  /**
   * The objects in an area, with their counts, sums and last exposures exactly as of an exposure
   * that has been applied: the first {@code limit} of them. Usually only the index is read.
   */
  KnownObjects objects(SearchArea area, long through, int limit);

  default KnownObjects objects(SearchArea area, long through) {
    return objects(area, through, Integer.MAX_VALUE);
  }

  default KnownObjects objects(long[] ranges, long through) {
    return objects(SearchArea.of(ranges), through);
  }

  /**
   * At least the length of each object's Avro records up to an exposure, without reading it. It is
   * exact if the shard has nothing later, and an int can hold it. Ids rise strictly.
   */
  int[] lightCurveBytes(long[] objectIds, long through);

  default int[] lightCurveBytes(long[] objectIds) {
    return lightCurveBytes(objectIds, Long.MAX_VALUE);
  }

  /**
   * Each object's light curve up to an exposure; an empty one for an unknown object. Blocks that
   * are wholly later are not read. Ids rise strictly.
   */
  LightCurves lightCurves(long[] objectIds, long through);

  default LightCurves lightCurves(long[] objectIds) {
    return lightCurves(objectIds, Long.MAX_VALUE);
  }

  /** So many of one object's detections past an id, or as many as there are up to an exposure. */
  LightCurves detections(long objectId, long afterId, long through, int count, ExtrasWanted extras);

  default LightCurves detections(long objectId, long afterId, long through, int count) {
    return detections(objectId, afterId, through, count, ExtrasWanted.ALL);
  }

  /**
   * Finds light curves in one pass over the index, and reads none of them. Ids rise strictly.
   *
   * @param after the last exposure to leave out. Levels that end by then are not looked at
   */
  FoundCurves find(long[] objectIds, long after, long through);

  /**
   * Whether the index that leads to the middle one of these objects is in the page cache, in the
   * oldest level that may have it. It reads no leaf, as {@link #find} would. It is only a hint.
   */
  boolean isIndexCached(long[] objectIds);

  /** The same, and calls back for each stretch that was not cached. */
  long readAhead(long[] ranges, long fromObjectId, Runnable onCold);

  /**
   * Some light curves with all their extras, none of them empty.
   *
   * @param next where to go on from, which is {@link CurvePosition#END} after the region's last
   */
  record Page(LightCurves curves, CurvePosition next) {}

  /**
   * A few megabytes of a region's light curves, from a place within it on, and of at most so many
   * objects. Only a curve that fills a page by itself is cut. A page may be empty before the end.
   */
  Page page(Region region, CurvePosition from, int objects);

  /**
   * The visits of the exposures from {@code first} to {@code last} that touched this shard, in
   * order. It stops after the visit that brings their detections to {@code detections}.
   */
  List<Visit> visits(long first, long last, int detections);

  /**
   * The region of a run that a read found damaged, if a {@link #patch} can replace it. A run of
   * format 1 records none.
   */
  Optional<Region> damage();

  /**
   * Starts to copy a region into this store: that of {@link #damage}, or all the exposures that
   * follow {@link #applied}, while nothing is appended. Its commit gives this same store.
   */
  Store.Replacement patch(Region region);

  long diskBytes();

  @Override
  void close();
}
