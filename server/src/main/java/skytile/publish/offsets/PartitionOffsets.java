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
}
