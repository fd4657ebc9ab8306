package skytile.control;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import skytile.cluster.ClusterMap;
import skytile.save.access.NodeReport;

/** The room for more shards on each node's disk, after the copies that the map already asks for. */
final class MoveRoom {
  private final ClusterMap map;
  private final NodeReports reports;
  private final Map<Integer, Long> leftBytes = new HashMap<>();

  MoveRoom(ClusterMap map, NodeReports reports) {
    this.map = map;
    this.reports = reports;
  }

  /** Sets room aside for a shard on all these nodes, or on none if one lacks it. */
  boolean take(int shard, List<Integer> newcomers) {
    long bytes = size(shard);
    if (!newcomers.stream().allMatch(node -> fits(shard, node))) {
      return false;
    }
    newcomers.forEach(node -> leftBytes.put(node, left(node) - bytes));
    return true;
  }

  boolean fits(int shard, int node) {
    return left(node) >= size(shard);
  }

  /** Whether the node has no room beyond the copies that it has begun, or not even for those. */
  boolean isUsedUp(int node) {
    return left(node) <= 0;
  }

  private long left(int node) {
    return leftBytes.computeIfAbsent(
        node,
        _ ->
            reports.spareBytes(node)
                - map.shardsOf(node).stream()
                    .filter(shard -> !reports.serves(node, shard))
                    .mapToLong(shard -> size(shard) - size(shard, node))
                    .sum());
  }

  long size(int shard) {
    return map.replicas().get(shard).stream().mapToLong(node -> size(shard, node)).max().orElse(0);
  }

  private long size(int shard, int node) {
    return reports.replica(node, shard).map(NodeReport.Replica::bytes).orElse(0L);
  }
}
