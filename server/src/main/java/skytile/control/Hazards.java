package skytile.control;

import java.util.List;
import java.util.Optional;
import skytile.cluster.ClusterMap;
import skytile.cluster.Member;
import skytile.cluster.Replication;
import skytile.cluster.Zones;
import skytile.save.ledger.Ledger;

/**
 * Sentences on what makes a cluster less safe than it looks, where only an operator can mend it.
 */
final class Hazards {
  private Hazards() {}

  static Optional<String> tooFewReplicas(ClusterMap map, Replication replication) {
    int possible = Math.min(3, map.holders());
    return replication.mayBeUnmeant() && map.charter().replicas() < possible
        ? Optional.of(
            ("The cluster has grown, and still has replicas=%s. Set replicas=%s on every node and"
                    + " restart them in turn, or set replicas-chosen=true to keep it so.")
                .formatted(map.charter().replicas(), possible))
        : Optional.empty();
  }

  /** A raise does not wait for a node that stays away, so its settings may have missed one. */
  static Optional<String> lowReplicasSetting(ClusterMap map, NodeReports reports) {
    int inForce = map.charter().replicas();
    return map.members().stream()
        .map(Member::id)
        .filter(node -> reports.replicasWanted(node) > 0 && reports.replicasWanted(node) < inForce)
        .findFirst()
        .map(
            node ->
                ("The settings of node %s say replicas=%s, but the cluster keeps %s, which cannot"
                        + " be lowered. Set replicas=%s there, and restart it.")
                    .formatted(node, reports.replicasWanted(node), inForce, inForce));
  }

  /** After a go-on the log does without the other of two voters, but exposure files do not. */
  static Optional<String> lostHalfOfTwo(
      ClusterMap map, List<Integer> votersOfLog, NodeReports reports) {
    return map.voters().stream()
        .filter(_ -> map.voters().size() == 2)
        .filter(node -> !votersOfLog.contains(node) && !reports.isReady(node))
        .findFirst()
        .map(
            node ->
                ("Uploads and alerts need two voters, and node %s is away. Start it, or run"
                        + " add-node and then remove-node %s.")
                    .formatted(node, node));
  }

  /** A cluster that has grown survives more faults only once the log counts the new voters. */
  static Optional<String> votesYetToCome(List<Integer> votersOfLog, List<Integer> due) {
    int stopping = Math.ceilDiv(votersOfLog.size(), 2);
    return stopping < Math.ceilDiv(due.size(), 2)
        ? Optional.of(
            ("The log has only %s of its %s voters so far, so losing %s would stop ingest and"
                    + " alerts. Start the new nodes, and stop no other until they vote.")
                .formatted(votersOfLog.size(), due.size(), stopping))
        : Optional.empty();
  }

  /** One of three or more zones, without which the log would have no majority. */
  static Optional<String> zoneWithTooManyVotes(ClusterMap map) {
    Zones zones = new Zones(map.members());
    return zones
        .largestShare(map.voters())
        .filter(share -> share.isNeeded() && zones.areThreeOrMore())
        .map(
            share ->
                ("Zone %s has %s of the %s votes, so its loss would stop ingest and alerts%s. Add a"
                        + " node in another zone, or start one that is away.")
                    .formatted(
                        share.zone(),
                        share.votes(),
                        share.allVotes(),
                        share.isMost() ? ", and could lose exposures" : ""));
  }

  static Optional<String> misnamedGroup(Ledger ledger) {
    return Optional.of(
            ("Some exposures past %s lie in a file that release 5.0 may have deleted too early. If"
                    + " this lasts, send them again, or else run `skytile go-on`.")
                .formatted(ledger.custody().deleteWatermark()))
        .filter(_ -> ledger.hasStranded());
  }
}
