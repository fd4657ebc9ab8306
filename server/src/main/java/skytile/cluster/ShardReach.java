package skytile.cluster;

import static java.util.stream.Collectors.toSet;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import skytile.world.Scheduler;

/**
 * Whether this node's calls fail to reach every replica of some shard, while the leader hears one.
 * Its subscribers are then better off elsewhere. A replica that is only slow counts as reached, and
 * a shard that is dead for everybody does not count, so the nodes do not all send them away. The
 * control thread owns this, but any thread may ask.
 */
public final class ShardReach {
  private final Scheduler loop;
  private final PeerHealth health;
  private final Supplier<Optional<ClusterMap>> map;

  /** Since when each such set of replicas has been out of reach. */
  private volatile Map<List<Integer>, Long> lostNanos = Map.of();

  public ShardReach(Scheduler loop, PeerHealth health, Supplier<Optional<ClusterMap>> map) {
    this.loop = loop;
    this.health = health;
    this.map = map;
  }

  /** Those absences that every node must be told of: a shard's replicas are all among them. */
  public static List<PeerHealth.Absence> ofDeadShards(
      ClusterMap map, List<PeerHealth.Absence> absences) {
    Set<Integer> absent = absences.stream().map(PeerHealth.Absence::node).collect(toSet());
    Set<Integer> needed =
        map.replicas().stream().filter(absent::containsAll).flatMap(List::stream).collect(toSet());
    return absences.stream().filter(one -> needed.contains(one.node())).toList();
  }

  /** To be called whenever the leader has said who is absent. */
  public void check() {
    Set<Integer> unreached = health.unreached();
    Map<List<Integer>, Long> lost = new HashMap<>();
    if (!unreached.isEmpty()) {
      for (List<Integer> replicas : map.get().map(ClusterMap::replicas).orElse(List.of())) {
        if (unreached.containsAll(replicas)
            && !replicas.stream().allMatch(node -> health.isAbsentFor(node, Duration.ZERO))) {
          // Once the subscribers have left, no other call would find that the way is open again.
          replicas.forEach(health::ping);
          lost.put(replicas, lostNanos.getOrDefault(replicas, loop.nanoTime()));
        }
      }
    }
    lostNanos = lost;
  }

  /** The replicas of a shard that has been out of reach for this long, if there is one. */
  public Optional<List<Integer>> lostFor(Duration duration) {
    return lostNanos.entrySet().stream()
        .filter(lost -> loop.hasPassed(duration, lost.getValue()))
        .map(Map.Entry::getKey)
        .findFirst();
  }
}
