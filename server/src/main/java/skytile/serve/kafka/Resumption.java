package skytile.serve.kafka;

import skytile.publish.offsets.OffsetPlace;
import skytile.publish.offsets.PartitionOffsets;
import skytile.publish.offsets.RoundedOffsets;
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

  /** Of an offset past the end, which the survey never gave out. */
  static long ofRefused(PartitionOffsets offsets, int partition, long offset) {
    if (StandIns.include(offset)) {
      return offsets.endAfter(partition, StandIns.exposureOf(offset));
    }
    long meant = RoundedOffsets.lowestMeant(offset);
    return meant <= offsets.end(partition) ? Math.max(meant, offsets.start()) : offsets.start();
  }

  /** A small number below the start is a tool's own, which expects to read it back. */
  private static long pastGap(PartitionOffsets offsets, int partition, long offset) {
    return offsets.find(partition, offset) instanceof OffsetPlace.InGap(long next)
            && offset >= Math.min(offsets.start(), TopicOffsets.LOWEST_DRAWN)
        ? next
        : offset;
  }
}
