package skytile.spool;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where each object's longest history lies in the spool. Files leave in the order in which they
 * came. Any thread may use it.
 */
final class SpoolIndex {
  /** What an extent takes of the heap, here and in its {@link SpoolFile}. */
  static final int EXTENT_HEAP_BYTES = 64;

  /** An extent of a file. */
  record Extent(SpoolFile file, int index) {}

  private final Int2ObjectLinkedOpenHashMap<SpoolFile> files = new Int2ObjectLinkedOpenHashMap<>();

  /** The file's number in the high half, and the extent's in the low. */
  private final Long2LongOpenHashMap byObject = new Long2LongOpenHashMap();

  private int lastNumber;
  private long bytes;
  private long extents;

  synchronized long bytes() {
    return bytes;
  }

  /**
   * Each object's extent, or null unless that has at least so many records.
   *
   * @param columns how many declared ones the records have. Within a survey, that tells which
   */
  synchronized @Nullable Extent[] find(long[] objectIds, int[] counts, int columns) {
    @Nullable Extent[] found = new Extent[objectIds.length];
    for (int at = 0; at < found.length && !files.isEmpty(); at++) {
      long place = byObject.get(objectIds[at]);
      SpoolFile file = files.get((int) (place >>> Integer.SIZE));
      if (file != null && file.columns() == columns && file.counts()[(int) place] >= counts[at]) {
        found[at] = new Extent(file, (int) place);
      }
    }
    return found;
  }

  /** Its extents take the place of their objects' others. */
  synchronized void add(SpoolFile file) {
    // No file has the number 0, which an object without an extent gives.
    lastNumber = lastNumber == Integer.MAX_VALUE ? 1 : lastNumber + 1;
    files.put(lastNumber, file);
    for (int extent = 0; extent < file.objectIds().length; extent++) {
      byObject.put(file.objectIds()[extent], (long) lastNumber << Integer.SIZE | extent);
    }
    bytes += file.bytes();
    extents += file.objectIds().length;
  }

  /** Forgets the oldest files until it is within both bounds, and gives them. */
  synchronized List<SpoolFile> trim(long mostBytes, long mostExtents) {
    List<SpoolFile> removed = new ArrayList<>();
    while (!files.isEmpty() && (bytes > mostBytes || extents > mostExtents)) {
      removed.add(remove(files.firstIntKey()));
    }
    if (files.isEmpty()) {
      byObject.trim();
    }
    return removed;
  }

  @SuppressWarnings("ReferenceEquality")
  synchronized void remove(SpoolFile file) {
    files.int2ObjectEntrySet().stream()
        .filter(it -> it.getValue() == file)
        .findFirst()
        .ifPresent(it -> remove(it.getIntKey()));
  }

  private SpoolFile remove(int number) {
    SpoolFile file = files.remove(number);
    for (int extent = 0; extent < file.objectIds().length; extent++) {
      byObject.remove(file.objectIds()[extent], (long) number << Integer.SIZE | extent);
    }
    bytes -= file.bytes();
    extents -= file.objectIds().length;
    return file;
  }
}
