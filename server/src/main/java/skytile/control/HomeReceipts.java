package skytile.control;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import skytile.cluster.ClusterMap;
import skytile.cluster.Peers;
import skytile.cluster.Timeouts;
import skytile.save.access.FileKeeper;
import skytile.save.ledger.Custody;
import skytile.save.ledger.HomeReceipt;
import skytile.world.Futures;
import skytile.world.Scheduler;

/**
 * Has every replica vouch for the files whose home its shard is. A newcomer fetches them for that,
 * and no replica is dropped until all that stay have vouched. One leader uses it for one term, on
 * the control thread.
 */
final class HomeReceipts {
  private record Replica(int node, int shard) {
    static Replica of(HomeReceipt home) {
      return new Replica(home.receipt().node(), home.shard());
    }
  }

  private final Scheduler loop;
  private final Peers peers;
  private final NodeReports reports;

  /** The latest of each replica. */
  private final List<HomeReceipt> given = new ArrayList<>();

  private final Set<Replica> owing = new HashSet<>();
  private final Set<Replica> asked = new HashSet<>();
  private long changesSeen;

  HomeReceipts(Scheduler loop, Peers peers, NodeReports reports) {
    this.loop = loop;
    this.peers = peers;
    this.reports = reports;
  }

  /** Called at each tick. Only a new map or a rejoining leaves more to be vouched for. */
  void collect(Custody custody, ClusterMap map) {
    long changes = map.version() + custody.rejoinings();
    if (owing.isEmpty() && changes == changesSeen) {
      return;
    }
    changesSeen = changes;
    owing.clear();
    for (HomeReceipt due : custody.unvouched(map, given)) {
      Replica replica = Replica.of(due);
      owing.add(replica);
      if (reports.fresh(replica.node()).isPresent() && asked.add(replica)) {
        var keep = new FileKeeper.KeepFiles(custody.filesAt(OptionalInt.of(due.shard())).toList());
        Futures.listen(
            loop,
            peers.call(replica.node(), keep, Timeouts.ANSWER),
            holdsAll -> answered(due, holdsAll),
            _ -> answered(due, false));
      }
    }
  }

  private void answered(HomeReceipt due, boolean holdsAll) {
    asked.remove(Replica.of(due));
    if (holdsAll) {
      given.removeIf(old -> Replica.of(old).equals(Replica.of(due)));
      given.add(due);
    }
  }

  /** As of the last tick. */
  boolean hasVouched(int node, int shard) {
    return !owing.contains(new Replica(node, shard));
  }

  /** Those that a change of the map needs. */
  List<HomeReceipt> forMove(ClusterMap now, ClusterMap next) {
    return given.stream()
        .filter(it -> !next.replicas().get(it.shard()).containsAll(now.replicas().get(it.shard())))
        .toList();
  }
}
