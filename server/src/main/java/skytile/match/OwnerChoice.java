package skytile.match;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import skytile.cluster.ClusterMap;
import skytile.cluster.PeerHealth;
import skytile.cluster.ReplicaCalls;
import skytile.cluster.Timeouts;
import skytile.world.Scheduler;

/** The leader's choice of the replicas that match. The control thread owns this. */
final class OwnerChoice {
  private record Rest(long sinceNanos, Duration length) {}

  /** Each try of a node that is still unwell drains the pipeline, so the rests double. */
  private static final Duration FIRST_REST = Timeouts.SILENT;

  private static final Duration LONGEST_REST = FIRST_REST.multipliedBy(64);

  private final Scheduler loop;
  private final PeerHealth health;
  private final ReplicaCalls replicas;
  private final Map<Integer, Rest> rests = new HashMap<>();

  OwnerChoice(Scheduler loop, PeerHealth health, ReplicaCalls replicas) {
    this.loop = loop;
    this.health = health;
    this.replicas = replicas;
  }

  /** Empty unless every shard has a replica in this site that is well. */
  Optional<Owners> of(ClusterMap map, int pieceRows) {

    Map<Integer, Boolean> isFit = new HashMap<>();
    List<Integer> ofShard = new ArrayList<>();
    for (int shard : map.allShards()) {
      replicas.ranked(map, shard).stream()
          .filter(node -> isFit.computeIfAbsent(node, this::isFit))
          .findFirst()
          .ifPresent(ofShard::add);
    }
    return Optional.of(new Owners(map.charter(), ofShard, pieceRows))
        .filter(_ -> ofShard.size() == map.charter().shards());
  }

  /** Leaves a node out for a while. */
  void rest(int node) {
    Rest last = rests.get(node);
    Duration length =
        last == null || loop.hasPassed(last.length().plus(LONGEST_REST), last.sinceNanos())
            ? FIRST_REST
            : last.length().multipliedBy(last.length().equals(LONGEST_REST) ? 1 : 2);
    rests.put(node, new Rest(loop.nanoTime(), length));
  }

  private boolean isFit(int node) {
    Rest rest = rests.get(node);
    return replicas.isNear(node)
        && (!health.isSilent(node) || health.heardWithin(node, Timeouts.LATE))
        && !health.isAbsentFor(node, Timeouts.LATE)
        && (rest == null || loop.hasPassed(rest.length(), rest.sinceNanos()));
  }
}
