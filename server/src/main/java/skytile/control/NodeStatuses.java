package skytile.control;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import skytile.cluster.ClusterMap;
import skytile.cluster.Duty;
import skytile.cluster.Member;
import skytile.control.NodeReports.Heard;
import skytile.save.access.ClusterStatus;
import skytile.save.access.NodeReport;

/** Puts what the leader has heard of each node into the words of {@code status}. */
record NodeStatuses(NodeReports reports, ClusterMap map, long deleteWatermark, long lastDecided) {
  ClusterStatus.Node of(Member member) {
    int id = member.id();
    List<Integer> shards = reports.shardsOf(map, id);
    List<Integer> behind =
        shards.stream().filter(shard -> !isSound(id, shard) && isCountedOn(id, shard)).toList();
    String waitingFor =
        reports
            .fresh(id)
            .map(last -> waitingFor(last, behind))
            .orElseGet(() -> absence(id, shards));
    ClusterStatus.Node node =
        new ClusterStatus.Node(
            member,
            map.voters().contains(id),
            shards.size(),
            reports.fresh(id).isPresent(),
            waitingFor,
            reports.version(id),
            behind.isEmpty()
                && reports.logWaitsForNothing(id)
                && reports
                    .fresh(id)
                    .map(Heard::report)
                    .filter(NodeStatuses::servesMeanwhile)
                    .isPresent(),
            reports.fresh(id).map(last -> last.report().lateSeconds()).orElse(0.0));
    return reports.fresh(id).flatMap(last -> arrears(last)).map(node::waitingAlsoFor).orElse(node);
  }

  private boolean isSound(int node, int shard) {
    return reports
        .replica(node, shard)
        .filter(it -> it.current() && it.synced() >= deleteWatermark)
        .isPresent();
  }

  /**
   * A shard that is moving to a node is nothing that the node has lost or missed, as long as most
   * of its earlier replicas have it. All nodes take a dead one's shards, and must not all seem
   * unfit.
   */
  private boolean isCountedOn(int node, int shard) {
    List<Integer> settled = map.settledReplicas(shard);
    return settled.contains(node)
        || 2 * settled.stream().filter(it -> isSound(it, shard)).count() <= settled.size();
  }

  /** What a node has missed while it ran, in words; empty if nothing. */
  private Optional<String> arrears(Heard last) {
    NodeReport report = last.report();
    if (map.voters().contains(report.node()) && !reports.due().isMetBy(report.files())) {
      int missing = report.files().missing();
      return Optional.of(
          missing == 0 ? "its log is catching up" : "it lacks " + missing + " exposure files");
    }
    List<Integer> late =
        reports.lateShards(map, report.node(), reports.due()).stream()
            .filter(shard -> isCountedOn(report.node(), shard))
            .toList();
    return late.isEmpty() ? Optional.empty() : Optional.of(catchingUp(last, late));
  }

  private static boolean servesMeanwhile(NodeReport report) {
    return report.files().isStuck()
        || (report.files().waitingFor().isEmpty()
            && !report.failing().isEmpty()
            && report.failing().stream().noneMatch(it -> it.kind() == Duty.Kind.DISK));
  }

  private String absence(int node, List<Integer> shards) {
    if (reports.hears(node)) {
      return "the leader hears it, but cannot call it: " + reports.callFailure(node).orElse("");
    }
    if (shards.isEmpty() || !reports.isShortOfSpace(map)) {
      return "";
    }
    boolean isSpared =
        shards.stream()
            .map(map.replicas()::get)
            .allMatch(
                nodes ->
                    2 * nodes.stream().filter(it -> it != node && map.voters().contains(it)).count()
                        > map.voters().size());
    return "the voters are short of disk, "
        + (isSpared
            ? "so files are deleted without it, and it will copy its shards anew"
            : "and keep all files until it returns or is removed");
  }

  private String catchingUp(Heard last, List<Integer> behind) {
    long reached =
        behind.stream()
            .map(last.replicas()::get)
            .mapToLong(replica -> replica == null ? 0 : replica.applied())
            .min()
            .orElse(0);
    return "%s of its shards are catching up, and the slowest is at exposure %s of %s"
        .formatted(behind.size(), reached, lastDecided);
  }

  private String waitingFor(Heard last, List<Integer> behind) {
    return Stream.of(
            last.report().logWaitingFor(),
            last.report().files().waitingFor(),
            behind.isEmpty() ? "" : catchingUp(last, behind),
            last.report().failing().stream().findFirst().map(it -> "it " + it.words()).orElse(""))
        .filter(words -> !words.isEmpty())
        .findFirst()
        .orElse("");
  }
}
