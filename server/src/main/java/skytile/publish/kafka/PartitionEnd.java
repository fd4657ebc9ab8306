package skytile.publish.kafka;

import java.util.List;
import java.util.stream.IntStream;

/**
 * Where a partition ended at some position. Its fields are a stored format.
 *
 * @param offset of the next record
 * @param lastAlert the record before that, which tells whether the offsets have been used again; or
 *     0 if it is not known
 * @param expiredThrough the partition had all its alerts up to this exposure before that offset,
 *     and they have expired, or their filter is not known. So a comparison that begins earlier must
 *     not send them; or 0
 */
record PartitionEnd(long offset, long lastAlert, long expiredThrough) {
  PartitionEnd(long offset, long lastAlert) {
    this(offset, lastAlert, 0);
  }

  PartitionEnd expired(long through) {
    return new PartitionEnd(offset, lastAlert, Math.max(expiredThrough, through));
  }

  static List<PartitionEnd> at(List<Long> offsets) {
    return offsets.stream().map(offset -> new PartitionEnd(offset, 0)).toList();
  }

  static List<Long> offsets(List<PartitionEnd> ends) {
    return ends.stream().map(PartitionEnd::offset).toList();
  }

  /** Whether the brokers tell of a partition that ends before it is known to. */
  static boolean isAnyShort(List<Long> known, List<Long> told) {
    return IntStream.range(0, known.size()).anyMatch(i -> told.get(i) < known.get(i));
  }
}
