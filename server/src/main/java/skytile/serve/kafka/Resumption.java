package skytile.serve.kafka;

import java.util.Optional;
import java.util.function.Function;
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
    return offset < 0
        ? offset
        : ask(front, topic, partition, it -> pastGap(it, partition, offset)).orElse(offset);
  }

  /**
   * What a group with no commit is told while it may be one that a fork has forgotten. No request
   * names its policy, or tells it from a new group, so only the beginning skips nothing.
   *
   * <p>Zero leads there too, but lies out of range for a client that first checks it against the
   * ends. So it is only for a topic whose start this node cannot tell yet.
   */
  static long ofForgotten(KafkaFront front, String topic, int partition) {
    return ask(front, topic, partition, PartitionOffsets::start).orElse(0L);
  }

  /** Empty if this node lacks the partition, or has yet to count it. */
  private static Optional<Long> ask(
      KafkaFront front, String topic, int partition, Function<PartitionOffsets, Long> question) {
    try {
      return front
          .find(topic, partition)
          .map(it -> it.offsetsThrough(0, System.nanoTime()))
          .map(question);
    } catch (Unavailable notCounted) {
      return Optional.empty();
    }
  }

  /** Empty unless a fetch at this offset is refused, since it lies past the end. */
  static Optional<SafeEnds> ofRefused(PartitionOffsets offsets, int partition, long offset) {
    if (offset <= offsets.end(partition)) {
      return Optional.empty();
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
        ? next
        : offset;
  }
}
