package skytile.publish.kafka;

import java.util.List;
import java.util.stream.IntStream;

/**
 * Where a partition ends. Its fields are a stored format.
 *
 * <p>A broker that has lost a partition without knowing it tells an old end, but with an old epoch.
 * Records are lost only in a restart or an election, and either raises the epoch. So only a lower
 * end with a higher epoch shows a loss.
 *
 * @param offset of the next record
 * @param epoch of the last leader that was seen to hold all records
 */
record PartitionEnd(long offset, int epoch) {
  /** Whether the brokers' answer shows that some partition has lost records. */
  static boolean showLoss(List<PartitionEnd> known, List<PartitionEnd> told) {
    return IntStream.range(0, known.size())
        .anyMatch(
            i ->
                told.get(i).offset < known.get(i).offset && told.get(i).epoch > known.get(i).epoch);
  }

  /** Takes in those of the brokers' answers that are not behind. */
  static List<PartitionEnd> updated(List<PartitionEnd> known, List<PartitionEnd> told) {
    return IntStream.range(0, known.size())
        .mapToObj(i -> told.get(i).offset < known.get(i).offset ? known.get(i) : told.get(i))
        .toList();
  }
}
