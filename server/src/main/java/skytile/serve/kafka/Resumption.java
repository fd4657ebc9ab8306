package skytile.serve.kafka;

import java.util.Optional;
import skytile.publish.offsets.OffsetPlace;
import skytile.publish.offsets.PartitionOffsets;
import skytile.publish.offsets.RoundedOffsets;
import skytile.publish.offsets.SafeEnds;
import skytile.publish.offsets.TopicOffsets;
import skytile.world.Unavailable;

/** Where a consumer goes on from an offset that it has kept, so that it skips nothing. */
final class Resumption {
  private Resumption() {}

  /**
   * What a group that has surely read up to an offset is told that it has committed. An offset in a
   * gap means the same as the gap's end, but tools would count the gap as lag.
   */
  static long ofCommit(KafkaFront front, String topic, int partition, long offset) {
    try {
      return front
          .find(topic, partition)
          .filter(_ -> offset >= 0)
          .map(it -> pastGap(it.offsetsThrough(0, System.nanoTime()), partition, offset))
          .orElse(offset);
    } catch (Unavailable notCounted) {
      return offset;
    }
  }

  /** Empty unless a fetch at this offset is refused: a stand-in, or one past the end. */
  static Optional<SafeEnds> ofRefused(PartitionOffsets offsets, int partition, long offset) {
    if (offset <= offsets.end(partition)) {
      return offsets.ofStandIn(partition, offset);
    }
    long meant = RoundedOffsets.lowestMeant(offset);
    long start = offsets.start();
    return Optional.of(
        new SafeEnds(start, meant <= offsets.end(partition) ? Math.max(meant, start) : start));
  }

  /** A small number below the start is a tool's own, which expects to read it back. */
  private static long pastGap(PartitionOffsets offsets, int partition, long offset) {
    return offsets.find(partition, offset) instanceof OffsetPlace.InGap(long next)
            && offset >= Math.min(offsets.start(), TopicOffsets.LOWEST_DRAWN)
            && offsets.ofStandIn(partition, offset).isEmpty()
        ? next
        : offset;
  }
}
