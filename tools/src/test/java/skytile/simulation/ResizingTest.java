package skytile.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import skytile.cluster.Member;
import skytile.cluster.Replication;
import skytile.exposure.Exposure;
import skytile.save.access.ClusterStatus;
import skytile.save.ledger.Admission;
import skytile.simulation.Site.Machine;
import skytile.world.BadInput;

/** A cluster that has grown or shrunk is as safe as one that was founded at its size. */
class ResizingTest {
  @Test
  void aClusterThatGrowsFromOneNodeGetsThreeReplicas() {
    try (Drill drill = new Drill(1, 3, _ -> true)) {
      configure(drill, new Replication(3, 1, false));
      drill.save(1);
      grow(drill, 3);
      assertThat(drill.map().replicas()).allMatch(nodes -> nodes.size() == 3);
      assertThat(drill.status().problems()).isEmpty();
      assertThat(drain(drill, 2)).isInstanceOf(BadInput.class);
    }
  }

  @Test
  void soDoesOneWithAMemberThatIsAway() {
    try (Drill drill = new Drill(1, 4, _ -> true)) {
      configure(drill, new Replication(3, 1, false));
      drill.save(1);
      Machine away = drill.site.machines.get(3);
      away.life.kill();
      assertThat(drain(drill, 3)).isEqualTo(true);
      grow(drill, 3);
      assertThat(drill.map().replicas()).allMatch(nodes -> nodes.size() == 3);
    }
  }

  @Test
  void aNewNodeWithoutRoomKeepsNoCopyOffTheOthersAndLeavesTheShardsDegraded() {
    try (Drill drill = new Drill(1, 3, _ -> true)) {
      configure(drill, new Replication(3, 1, false));
      Exposure allSky = Drill.allSky(1);
      assertThat(drill.ask(node -> node.ledger().save(allSky, 0, false)))
          .isEqualTo(new Admission.Saved());
      drill.site.machines.get(1).exposures.fillUp(2 * drill.site.files.reserveBytes());
      drill.rest(60);
      grow(drill, 3);

      assertThat(drill.map().replicas()).allMatch(nodes -> nodes.containsAll(List.of(0, 2)));
      assertThat(drill.status().tiles().degraded())
          .isPositive()
          .isEqualTo(drill.map().replicas().stream().filter(nodes -> nodes.size() < 3).count());
    }
  }

  @Test
  void aDeadNodeIsRemovedThoughItsFilesHaveTakenTheRoomForItsShards() {
    try (Drill drill =
        new Drill(5, it -> it.deadAfter.toMinutes() > 1 && it.first.charter().shards() >= 10)) {
      Machine dead = drill.followers.getLast();
      for (long id = 1; id <= 4; id++) {
        Exposure allSky = Drill.allSky(id);
        assertThat(drill.ask(node -> node.ledger().save(allSky, allSky.id() - 1, false)))
            .isEqualTo(new Admission.Saved());
        drill.rest(30);
        if (id == 1) {
          dead.life.kill();
        }
      }
      drill.site.machines.forEach(it -> it.exposures.fillUp(drill.site.files.reserveBytes()));
      drill.rest(10);

      assertThat(drain(drill, dead.member.id())).isEqualTo(true);
      drill.rest(120);
      assertThat(drill.map().shardsOf(dead.member.id())).isEmpty();
    }
  }

  @Test
  void oneNodeMayStillMoveToAnotherMachine() {
    try (Drill drill = new Drill(1, 2, _ -> true)) {
      configure(drill, new Replication(3, 1, false));
      drill.save(1);
      grow(drill, 2);
      assertThat(drain(drill, 0)).isEqualTo(true);
      drill.rest(40);
      assertThat(drill.map().replicas()).containsOnly(List.of(1));
    }
  }

  @Test
  void oneReplicaThatAnEarlierReleaseWroteDownIsAProblemUntilItIsRaised() {
    try (Drill drill = new Drill(1, 3, _ -> true)) {
      configure(drill, new Replication(1, 1, true));
      assertThat(drill.status().problems()).isEmpty();
      grow(drill, 3);
      assertThat(drill.status().problems()).singleElement().asString().contains("replicas=3");

      configure(drill, new Replication(3, 1, false));
      drill.rest(40);
      assertThat(drill.map().replicas()).allMatch(nodes -> nodes.size() == 3);
      assertThat(drill.status().problems()).isEmpty();
    }
  }

  @Test
  void aVoterThatTheLogHasNotTakenInIsNotReachable() {
    try (Drill drill = new Drill(3, 5, _ -> true)) {
      drill.site.log.refusesNewVoters = true;
      grow(drill, 5);
      assertThat(drill.status().nodes())
          .extracting(ClusterStatus.Node::reachable)
          .containsExactly(true, true, true, false, false);

      drill.site.log.refusesNewVoters = false;
      drill.rest(5);
      assertThat(drill.status().nodes()).allMatch(node -> node.voter() && node.reachable());
    }
  }

  @Test
  void removingANodeLeavesMostVotesWithNodesThatAreUp() {
    try (Drill drill = fiveWithout(0, 1)) {
      assertThat(drain(drill, 4)).isEqualTo(true);
      drill.rest(20);
      assertThat(drill.map().voters()).hasSize(3).contains(2, 3);
      drill.save(1);
    }
  }

  @Test
  void aDeadNodeIsRemovedThoughAnotherIsDeadToo() {
    try (Drill drill = fiveWithout(3, 4)) {
      drill.save(1);
      assertThat(drain(drill, 3)).isEqualTo(true);
      drill.rest(60);
      assertThat(drill.ask(node -> node.ledger().dropMember(3))).isEqualTo(true);
    }
  }

  @Test
  void aNodeThatLosesItsLastShardWhileExposuresComeDeletesThemAndStillStreams() {
    try (Drill drill = new Drill(4, it -> it.first.charter().replicas() <= 3)) {
      Machine emptied = drill.followers.getLast();
      drill.save(1);
      assertThat(drain(drill, emptied.member.id())).isEqualTo(true);
      for (int id = 2; id < 300; id++) {
        drill.save(id);
        drill.site.timeline.rest(Duration.ofMillis(200));
      }
      assertThat(drill.map().shardsOf(emptied.member.id())).isEmpty();

      assertThat(emptied.services.shards().reports()).isEmpty();
      emptied.services.ledger().requireFitToStream(Long.MAX_VALUE);
    }
  }

  private static Drill fiveWithout(int one, int other) {
    Drill drill =
        new Drill(5, it -> it.deadAfter.toMinutes() > 1 && it.first.charter().shards() >= 10);
    drill.client = drill.site.machines.get(2);
    List.of(one, other).forEach(id -> drill.site.machines.get(id).life.kill());
    drill.rest(10);
    return drill;
  }

  private static void configure(Drill drill, Replication replication) {
    drill.site.replication = replication;
    drill.site.machines.forEach(machine -> drill.restart(machine, () -> {}));
    drill.rest(10);
  }

  private static void grow(Drill drill, int nodes) {
    for (Machine machine : drill.site.machines.subList(drill.site.first.members().size(), nodes)) {
      assertThat(drill.ask(node -> node.ledger().putMember(machine.member))).isEqualTo(true);
      drill.rest(40);
    }
  }

  private static Object drain(Drill drill, int id) {
    Member old = drill.site.machines.get(id).member;
    return drill.ask(
        node -> node.ledger().putMember(new Member(id, old.host(), old.port(), old.zone(), false)));
  }
}
