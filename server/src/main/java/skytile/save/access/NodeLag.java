package skytile.save.access;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import skytile.cluster.Timeouts;

/**
 * Whether this node keeps up with what the cluster publishes. A node behind a slow link still hears
 * the leader, and so looks well while its subscribers get nothing. Only its furthest replica
 * counts, so a node that is copying some shards is not behind. What is published is applied
 * somewhere, so the nodes cannot all be behind. The control thread owns this.
 */
final class NodeLag {

  private record Heard(long published, long heardNanos) {}

  private final Deque<Heard> recent = new ArrayDeque<>();
  private long due;

  /** Notes the published watermark, and says whether the replicas lack what it was a while ago. */
  boolean isBehind(long nowNanos, long published, List<NodeReport.Replica> replicas) {
    if (recent.isEmpty() || published != recent.getLast().published()) {
      recent.add(new Heard(published, nowNanos));
    }
    while (!recent.isEmpty()
        && nowNanos - recent.getFirst().heardNanos() >= Timeouts.SLOW.toNanos()) {
      due = recent.removeFirst().published();
    }

    return !replicas.isEmpty() && replicas.stream().allMatch(replica -> replica.applied() < due);
  }
}
