package skytile.spool;

import java.util.Arrays;

/**
 * What is known of one file of the spool, which is nothing but <em>extents</em> end to end. An
 * extent is an object's block of {@code withdrawnIds} and then its history's records, both as of
 * one of its alerts. Only the process that wrote the file knows where they lie. Nobody changes it.
 *
 * @param objectIds of the extents, which need be in no order
 * @param counts how many records each has
 */
record SpoolFile(
    String name,
    int columns,
    long[] objectIds,
    int[] counts,
    int[] listBytes,
    int[] ends,
    int[] checksums) {

  int start(int extent) {
    return extent == 0 ? 0 : ends[extent - 1];
  }

  int length(int extent) {
    return ends[extent] - start(extent);
  }

  int bytes() {
    return start(ends.length);
  }

  /** The same with only its first extents. */
  SpoolFile first(int extents) {
    return new SpoolFile(
        name,
        columns,
        Arrays.copyOf(objectIds, extents),
        Arrays.copyOf(counts, extents),
        Arrays.copyOf(listBytes, extents),
        Arrays.copyOf(ends, extents),
        Arrays.copyOf(checksums, extents));
  }
}
