package skytile.save.access;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import skytile.cluster.ClusterMap;
import skytile.cluster.Peers;
import skytile.cluster.Timeouts;
import skytile.save.ledger.Watermarks;
import skytile.world.Scheduler;

/**
 * Says when upkeep must leave this node's disk to votes and uploads. The control thread owns it.
 */
final class DiskNeed {
  private final Scheduler loop;
  private final Peers peers;
  private final Supplier<Optional<ClusterMap>> map;
  private final BooleanSupplier isSlowAndAsked;
  private long electionNanos;
  private long publishedNanos;
  private long stalledNanos;

  DiskNeed(
      Scheduler loop,
      Peers peers,
      Supplier<Optional<ClusterMap>> map,
      BooleanSupplier isSlowAndAsked) {
    this.loop = loop;
    this.peers = peers;
    this.map = map;
    this.isSlowAndAsked = isSlowAndAsked;
    long pastNanos = loop.nanoTime() - Timeouts.HEARTBEAT.toNanos();
    this.electionNanos = pastNanos - Timeouts.SILENT.toNanos();
    this.publishedNanos = pastNanos;
    this.stalledNanos = pastNanos - Timeouts.LASTING.toNanos();
  }

  /**
   * A shard's last replica must go on flushing, or it would stop following the log. So must any
   * replica once alerts have waited, since the others may be giving way too.
   */
  boolean isNeeded() {
    return awaitsNewLeader()
        || (holdsUpCommits()
            && loop.hasPassed(Timeouts.LASTING, stalledNanos)
            && map.get().orElseThrow().replicas().stream().allMatch(this::isLeftToOthers));
  }

  boolean isLastReplica(int shard) {
    return map.get().filter(known -> !isLeftToOthers(known.replicas().get(shard))).isPresent();
  }

  /**
   * Whether an election is under way. That begins when the leader has been silent for a second, and
   * ends two seconds after the next one answers, so that waiting uploads reach the disk first.
   */
  boolean awaitsNewLeader() {
    return !loop.hasPassed(Timeouts.SILENT, electionNanos);
  }

  /**
   * Whether uploads wait for this node's slow disk, because the other voters that are present are
   * no majority. Upkeep would then more than double each upload's time.
   */
  boolean holdsUpCommits() {
    return isSlowAndAsked.getAsBoolean()
        && map.get()
            .map(ClusterMap::voters)
            .filter(voters -> voters.size() > 1)
            .filter(
                voters ->
                    2 * voters.stream().filter(this::isOtherAndPresent).count() <= voters.size())
            .isPresent();
  }

  private boolean isLeftToOthers(List<Integer> replicas) {
    return !replicas.contains(peers.self()) || replicas.stream().anyMatch(this::isOtherAndPresent);
  }

  private boolean isOtherAndPresent(int node) {
    return node != peers.self() && !peers.health().isAbsentFor(node, Duration.ZERO);
  }

  void noticeSilentLeader() {
    electionNanos = loop.nanoTime();
  }

  /** Publishing has stalled when some shard has gone a second with no replica that appends. */
  void noticeStall(Watermarks last, Watermarks next) {
    if (next.lastPublished() != last.lastPublished()
        || last.lastPublished() >= last.lastDecided()
        || awaitsNewLeader()) {
      publishedNanos = loop.nanoTime();
    } else if (loop.hasPassed(Timeouts.LATE, publishedNanos)) {
      stalledNanos = loop.nanoTime();
    }
  }
}
