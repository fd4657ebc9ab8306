package skytile.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import skytile.cluster.Charter;
import skytile.cluster.ClusterMap;
import skytile.cluster.FeatureLevel;
import skytile.cluster.Member;
import skytile.cluster.NoNetwork;
import skytile.cluster.Peers;
import skytile.cluster.Placement;
import skytile.cluster.Timeouts;
import skytile.save.access.NodeReport;
import skytile.world.Scheduler;

class NodeReportsTest {
  /** NodeReports reads the clock for each replica that it looks at. */
  private static final class Clock implements Scheduler {
    long nanos;
    long readings;

    @Override
    public long currentTimeMillis() {
      return 0;
    }

    @Override
    public long nanoTime() {
      readings++;
      return nanos;
    }

    @Override
    public void schedule(Duration delay, Runnable task) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void execute(Runnable task) {
      throw new UnsupportedOperationException();
    }
  }

  private final Clock clock = new Clock();
  private final NodeReports nodeReports =
      new NodeReports(
          clock, new Peers(0, List.of(), clock, new NoNetwork()), new Due(clock, Timeouts.ANSWER));
  private final Random random = new Random(1);

  @Test
  void theWatermarkIsThatOfAFullScanAfterEveryReport() {
    ClusterMap map = map(7, 12);
    long published = 0;
    for (int step = 0; step < 20_000; step++) {
      clock.nanos += random.nextLong(400_000_000);
      report(map, random.nextInt(7), published + random.nextInt(4));
      long scanned =
          map.allShards().stream().mapToLong(shard -> best(map, shard)).min().orElseThrow();
      long deleteWatermark = nodeReports.appliedSomewhere(map, published);
      assertThat(deleteWatermark).isEqualTo(Math.max(published, scanned));
      published = deleteWatermark;
    }
    assertThat(published).isGreaterThan(1000);
  }

  @Test
  void anExposureCostsAFewPassesOverTheShardsHoweverManyNodesReport() {
    ClusterMap map = map(1000, 4096);
    List<Integer> nodes = new ArrayList<>(IntStream.range(0, 1000).boxed().toList());
    nodes.forEach(node -> report(map, node, 1));
    Collections.shuffle(nodes, random);
    clock.readings = 0;
    long published = 1;
    for (int at = 0; published == 1; at++) {
      report(map, nodes.get(at), 2);
      published = nodeReports.appliedSomewhere(map, published);
    }
    assertThat(published).isEqualTo(2);
    assertThat(clock.readings).isLessThan(3 * 3 * 4096);
  }

  @Test
  void theCommonFeatureLevelWaitsForEveryMember() {
    ClusterMap map =
        map(3, 1)
            .withMembers(
                IntStream.range(0, 3).mapToObj(id -> new Member(id, "", 0, "", true)).toList());
    nodeReports.add(
        new NodeReport(
            0,
            1,
            "",
            0,
            NodeReport.Files.WELL,
            List.of(),
            2,
            "2.0.0",
            0,
            0,
            0,
            List.of(),
            true,
            3,
            false));
    nodeReports.add(
        new NodeReport(
            1,
            1,
            "",
            0,
            NodeReport.Files.WELL,
            List.of(),
            2,
            "2.0.0",
            0,
            0,
            0,
            List.of(),
            true,
            3,
            false));
    assertThat(nodeReports.dueFeatureLevel(map, map.voters())).isZero();
    nodeReports.add(
        new NodeReport(
            2,
            1,
            "",
            0,
            NodeReport.Files.WELL,
            List.of(),
            1,
            "2.0.0",
            0,
            0,
            0,
            List.of(),
            true,
            3,
            false));
    assertThat(nodeReports.dueFeatureLevel(map, map.voters())).isEqualTo(1);
    assertThatThrownBy(() -> map.withFeatureLevel(FeatureLevel.OWN + 1))
        .hasMessageContaining("Upgrade this node");
  }

  @Test
  void theLevelLeavesEarlierMembersBehindOnlyOnceMostVotersCanGoOnAlone() {
    ClusterMap map =
        map(3, 1)
            .withMembers(
                IntStream.range(0, 4).mapToObj(id -> new Member(id, "", 0, "", true)).toList());
    List<Integer> voters = List.of(0, 1, 2);
    reportLevel(0, FeatureLevel.OWN);
    reportLevel(1, FeatureLevel.EDITIONS);
    reportLevel(2, FeatureLevel.EDITIONS);
    reportLevel(3, FeatureLevel.OWN);
    assertThat(nodeReports.dueFeatureLevel(map, voters)).isEqualTo(FeatureLevel.EDITIONS);
    reportLevel(1, FeatureLevel.OWN);
    assertThat(nodeReports.dueFeatureLevel(map, voters)).isEqualTo(FeatureLevel.OLDEST_SERVED);
    reportLevel(2, FeatureLevel.OWN);
    assertThat(nodeReports.dueFeatureLevel(map, voters)).isEqualTo(FeatureLevel.OWN);
  }

  private void reportLevel(int node, int level) {
    nodeReports.add(
        new NodeReport(
            node,
            1,
            "",
            0,
            NodeReport.Files.WELL,
            List.of(),
            level,
            "",
            0,
            0,
            0,
            List.of(),
            true,
            3,
            false));
  }

  @Test
  void aNewLeaderKeepsTheLeastMemoryUntilItHasHeardEveryNode() {
    ClusterMap map =
        map(3, 1)
            .withMembers(
                IntStream.range(0, 3).mapToObj(id -> new Member(id, "", 0, "", true)).toList())
            .withLeastMemoryMib(512);
    for (int node = 0; node < 3; node++) {
      assertThat(nodeReports.leastMemoryMib(map)).isEqualTo(512);
      nodeReports.add(
          new NodeReport(
              node,
              1,
              "",
              0,
              NodeReport.Files.WELL,
              List.of(),
              1,
              "3.0.0",
              4096,
              0,
              0,
              List.of(),
              true,
              3,
              false));
    }
    assertThat(nodeReports.leastMemoryMib(map)).isEqualTo(4096);
  }

  @Test
  void aNodeThatCatchesUpSaysHowFarItHasCome() {
    ClusterMap map = map(3, 2);
    Member member = new Member(0, "", 0, "", true);
    for (long applied : List.of(10, 250)) {
      List<NodeReport.Replica> replicas =
          List.of(
              new NodeReport.Replica(0, applied, 0, false, 0),
              new NodeReport.Replica(1, 300, 0, false, 0));
      nodeReports.add(
          new NodeReport(
              0,
              1,
              "",
              0,
              NodeReport.Files.WELL,
              replicas,
              1,
              "3.0.0",
              0,
              0,
              0,
              List.of(),
              true,
              3,
              false));

      assertThat(new NodeStatuses(nodeReports, map, 0, 400).of(member).waitingFor())
          .contains("2 of its shards", "exposure " + applied + " of 400");
    }
  }

  /** Node 3 has died, and each of the others has room for five of its shards. */
  @Test
  void aDeadNodesShardsMoveOnlyAsFarAsTheDisksHaveRoom() {
    List<Member> members =
        IntStream.range(0, 4).mapToObj(id -> new Member(id, "", 0, "", true)).toList();
    ClusterMap first = Placement.found(new Charter(10, 2, 64, 3), members);
    Rebalancer rebalancer =
        new Rebalancer(Runnable::run, nodeReports, (_, _) -> true, Duration.ofSeconds(30));
    ClusterMap map = first;
    for (int step = 0; step < 90; step++, clock.nanos += 1_000_000_000) {
      for (int node = 0; node < 3; node++) {
        List<Integer> held = first.shardsOf(node);
        List<NodeReport.Replica> replicas =
            map.shardsOf(node).stream()
                .map(
                    it ->
                        new NodeReport.Replica(
                            it, 0, 0, held.contains(it), held.contains(it) ? 100 : 0))
                .toList();
        var files = new NodeReport.Files("", false, false, false, List.of(), 550, 0, 0);
        nodeReports.add(
            new NodeReport(
                node, 1, "", 0, files, replicas, 1, "2.0.0", 0, 0, 0, List.of(), false, 3, false));
      }
      var _ = nodeReports.noteAbsences(map);
      map = rebalancer.step(map, 0).orElse(map);
    }
    for (int node = 0; node < 3; node++) {
      assertThat(map.shardsOf(node)).hasSize(first.shardsOf(node).size() + 5);
    }
  }

  private long best(ClusterMap map, int shard) {
    return map.replicas().get(shard).stream()
        .flatMap(node -> nodeReports.replica(node, shard).stream())
        .mapToLong(NodeReport.Replica::applied)
        .max()
        .orElse(0);
  }

  private void report(ClusterMap map, int node, long applied) {
    List<NodeReport.Replica> replicas =
        map.shardsOf(node).stream()
            .map(shard -> new NodeReport.Replica(shard, applied, 0, true, 0))
            .toList();
    nodeReports.add(
        new NodeReport(
            node,
            1,
            "",
            0,
            NodeReport.Files.WELL,
            replicas,
            1,
            "2.0.0",
            0,
            0,
            0,
            List.of(),
            true,
            3,
            false));
  }

  private ClusterMap map(int nodes, int shards) {
    List<List<Integer>> replicas =
        IntStream.range(0, shards)
            .mapToObj(_ -> random.ints(0, nodes).distinct().limit(3).boxed().toList())
            .toList();
    return new ClusterMap(1, new Charter(10, 2, shards, 3), List.of(), List.of(), replicas, 0);
  }
}
