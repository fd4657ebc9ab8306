package skytile.save.access;

import java.time.Duration;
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

  /**
   * A watermark, and when this node first heard of it.
   *
   * @param mayBeOld whether that ended a silence, so that it may have been published long before
   */
  private record Heard(long published, long heardNanos, boolean mayBeOld) {}

  private final Deque<Heard> recent = new ArrayDeque<>();
  private long due;
  private boolean wasInTouch;

  /** Notes the published watermark, and says whether the replicas lack what it was a while ago. */
  boolean isBehind(
      long nowNanos, long published, boolean isInTouch, List<NodeReport.Replica> replicas) {
    if (recent.isEmpty() || published != recent.getLast().published()) {
      recent.add(new Heard(published, nowNanos, !wasInTouch));
    }
    wasInTouch = isInTouch;
    while (!recent.isEmpty() && nowNanos - recent.getFirst().heardNanos() >= grace().toNanos()) {
      due = recent.removeFirst().published();
    }
    return !replicas.isEmpty() && replicas.stream().allMatch(replica -> replica.applied() < due);
  }

  /** A node that has been away is soon behind, if the others are going on without it. */
  private Duration grace() {
    return recent.getFirst().mayBeOld() && recent.size() > 1 ? Timeouts.SILENT : Timeouts.SLOW;
  }
}
