package skytile.simulation;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import skytile.cluster.ClusterMap;
import skytile.cluster.Timeouts;
import skytile.save.ledger.Ledger;
import skytile.simulation.Site.Machine;
import skytile.store.shard.SegmentStore;
import skytile.store.shard.ShardStore;

/**
 * Holds the shards on the disks against each entry that deletes files or drops a replica: what is
 * left must be on all of a shard's replicas, or on a majority of the voters. A machine that has
 * been away long enough to be given up counts as damaged, and then its shard's newcomers need
 * nothing. Whoever is away, most of the replicas must have it.
 */
final class TileAudit {
  /** The leader counts from the last report, which may be somewhat before the fault. */
  private static final long GIVEN_UP_NANOS = Timeouts.LASTING.minus(Timeouts.ANSWER).toNanos();

  private final Site site;
  private final Map<Integer, Long> lastPresentNanos = new HashMap<>();
  private long watermarkSeen;
  private List<List<Integer>> replicasSeen = List.of();

  TileAudit(Site site) {
    this.site = site;
  }

  /** Called once a second. */
  void notePresence() {
    for (Machine machine : site.machines) {
      int id = machine.member.id();
      if (machine.life.isRunning()
          && site.log.leader().stream()
              .anyMatch(
                  leader ->
                      site.machines.get(leader).life.isRunning()
                          && site.links.bothWays(id, leader))) {
        lastPresentNanos.put(id, latestNanos());
      }
    }
  }

  /** A damaged node counts as having its copies. */
  void check(Ledger ledger, Predicate<Machine> isDamaged) {
    ClusterMap map = ledger.map().orElseThrow();
    long watermark = ledger.custody().deleteWatermark();
    Map<Integer, SegmentStore> stores = new HashMap<>();
    for (int shard : map.allShards()) {
      if (watermark > watermarkSeen
          || (watermark > 0 && !map.replicas().get(shard).containsAll(replicasSeen.get(shard)))) {
        check(
            map,
            shard,
            node ->
                isDamaged.test(site.machines.get(node))
                    || synced(stores, node, shard) >= watermark);
      }
    }
    watermarkSeen = watermark;
    replicasSeen = map.replicas();
  }

  private void check(ClusterMap map, int shard, IntPredicate hasIt) {
    List<Integer> replicas = map.replicas().get(shard);
    List<Integer> holders = replicas.stream().filter(hasIt::test).toList();
    List<Integer> settled = replicas.stream().limit(map.charter().replicas()).toList();
    List<Integer> owing = settled.stream().anyMatch(this::isGivenUp) ? settled : replicas;
    boolean hasAllThatAreLeft =
        owing.stream().allMatch(node -> holders.contains(node) || isGivenUp(node));
    if (!(areMostOf(replicas, holders) || areMostOf(owing, holders))
        || !(hasAllThatAreLeft || areMostOf(map.voters(), holders))) {
      throw new AssertionError(
          "shard %s is synced up to the watermark only on %s of %s, and the voters are %s"
              .formatted(shard, holders, replicas, map.voters()));
    }
  }

  private static boolean areMostOf(List<Integer> nodes, List<Integer> holders) {
    return 2 * nodes.stream().filter(holders::contains).count() > nodes.size();
  }

  private boolean isGivenUp(int node) {
    return latestNanos() - lastPresentNanos.getOrDefault(node, 0L) >= GIVEN_UP_NANOS;
  }

  /** A leader measures an absence by its own clock, and hands it on to the next. */
  private long latestNanos() {
    return site.timeline.now() + site.timeline.jumpedNanos;
  }

  private long synced(Map<Integer, SegmentStore> stores, int node, int shard) {
    SegmentStore disk =
        stores.computeIfAbsent(node, _ -> new SegmentStore(site.machines.get(node).disk.peek()));
    try (ShardStore store = disk.open(shard)) {
      return store.synced();
    }
  }
}
