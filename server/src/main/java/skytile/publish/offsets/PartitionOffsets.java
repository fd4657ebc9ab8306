package skytile.publish.offsets;

import java.util.Optional;
import skytile.publish.offsets.OffsetPlace.InExposure;

/** The offsets of a topic's partitions, as of one moment. A call may block on the disk. */
public interface PartitionOffsets {
  /** The survey's timeline. These offsets say nothing about a later one. */
  long timeline();

  long countedThrough();

  /** The same for every partition. */
  long start();

  long end(int part);

  OffsetPlace find(int part, long offset);

  /** The first exposure at or after a time that has a record in the partition. */
  Optional<InExposure> firstFrom(int part, long millis);

  /** Where the partition ended once an exposure was decided, or earlier if that is in doubt. */
  default long endAfter(int part, long exposureId) {
    long end = start();
    for (long low = 0, high = Long.MAX_VALUE; low < high; ) {
      long millis = low + (high - low) / 2;
      Optional<InExposure> place =
          firstFrom(part, millis).filter(it -> it.exposureId() <= exposureId);
      if (place.isPresent()) {
        end = place.get().endOffset();
        low = millis + 1;
      } else {
        high = millis;
      }
    }
    return end;
  }
}
