package skytile.publish.topic;

import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import skytile.limit.Holder;
import skytile.publish.offsets.PartitionOffsets;

/** A topic on this node. Any thread may use it. */
public interface ServedTopic {
  String name();

  /** The same on every node, and another for a topic that is made again under the name. */
  UUID id();

  int partitions();

  /** Ends at the next change of the offsets. Take it before those, and never cancel it. */
  CompletableFuture<?> changed();

  /**
   * Blocks until an exposure is counted. At the deadline it throws {@link Unavailable}, so that
   * readers look elsewhere.
   */
  PartitionOffsets offsetsThrough(long exposureId, long deadlineNanos);

  /** Whether this node knows of an exposure that those offsets have yet to count. */
  boolean isBehind(PartitionOffsets offsets);

  /** The client counts in the node's limits on streams. */
  RecordReader reader(int partition, Holder client);
}
