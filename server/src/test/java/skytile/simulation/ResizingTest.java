package skytile.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.cluster.Member;
import skytile.cluster.Replication;
import skytile.exposure.Exposure;
import skytile.save.access.ClusterStatus;
import skytile.save.files.FileSettings;
import skytile.save.ledger.Admission;
import skytile.save.ledger.Command;
import skytile.save.ledger.LedgerStateMachine;
import skytile.simulation.Site.Machine;
import skytile.world.BadInput;
import skytile.world.SimulatedDisk;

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
      assertThat(drain(drill, 2)).isEqualTo(true);
      assertThat(drain(drill, 1))
          .isInstanceOf(BadInput.class)
          .asString()
          .contains("leave 1 node holding", "at least 2");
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
  void aNodeThatMissedARaiseOfTheReplicasTakesItsShareAndIsNamed() {
    try (Drill drill = new Drill(1, 3, _ -> true)) {
      configure(drill, new Replication(3, 1, false));
      drill.save(1);
      grow(drill, 3);
      drill.site.replication = Replication.of(1);
      drill.restart(drill.site.machines.get(2), () -> {});
      drill.rest(40);

      assertThat(drill.status().tiles().healthy()).isEqualTo(drill.map().charter().shards());
      assertThat(drill.status().problems())
          .singleElement()
          .asString()
          .contains("node 2 say replicas=1", "keeps 3");
    }
  }

  @Test
  void aNewNodeWithoutRoomKeepsNoCopyOffTheOthersAndLeavesTheShardsDegraded() {
    try (Drill drill = new Drill(1, 3, _ -> true)) {
      configure(drill, new Replication(3, 1, false));
      Exposure allSky = Drill.allSky(1);
      assertThat(drill.ask(node -> node.ledger().save(allSky, 0, false)))
          .isInstanceOf(Admission.Saved.class);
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
            .isInstanceOf(Admission.Saved.class);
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
  void filesThatHaveTakenTheRoomOfAMoveUnderWayAreDeleted() {
    try (Drill drill = movingOntoFullDisks()) {
      drill.rest(300);
      assertThat(drill.leader.exposures.list()).noneMatch(name -> name.matches("rows-0*2-.*"));
    }
  }

  @Test
  void aMoveThatHasLostItsRoomEndsOnceThereIsSome() {
    try (Drill drill = movingOntoFullDisks()) {
      drill.site.machines.forEach(it -> it.eachFolder(SimulatedDisk::heal));
      drill.rest(120);
      assertThat(drill.map().shardsOf(drill.followers.getLast().member.id())).isEmpty();
    }
  }

  /** One node of four is dead. Its shards' copies have begun, and then uploads fill the disks. */
  private static Drill movingOntoFullDisks() {
    Drill drill =
        new Drill(
            4, 0, 10, it -> it.deadAfter.toMinutes() < 1 && it.tiles.flushPeriod().toSeconds() < 4);
    assertThat(drill.ask(node -> node.ledger().save(Drill.allSky(1), 0, false)))
        .isInstanceOf(Admission.Saved.class);
    drill.rest(60);
    drill.followers.getLast().life.kill();
    drill.save(2);
    drill.site.timeline.runUntil(
        () ->
            drill.leader.services.ledger().map().orElseThrow().replicas().stream()
                .anyMatch(nodes -> nodes.size() == 4),
        Duration.ofMinutes(1));
    assertThat(drill.leader.services.shards().reports())
        .allMatch(it -> it.applied() == 0 || it.synced() == 2);
    for (Machine machine : drill.site.machines) {
      machine.disk.fillUp(1000);
      machine.exposures.fillUp(drill.site.files.reserveBytes());
    }
    return drill;
  }

  @Test
  void theFilesStayForANodeThatRebootsWhileAnotherWaitsToBeRemoved() {
    try (Drill drill = fiveWithLittleRoom()) {
      Machine rebooting = drill.followers.getLast();
      assertThat(drain(drill, drill.followers.get(1).member.id())).isEqualTo(true);
      rebooting.life.kill();
      drill.rest(5);
      drill.save(2);
      drill.rest(120);

      assertThat(drill.leader.exposures.list())
          .anyMatch(name -> name.matches("rows-0*2-.*"), "the rows of exposure 2");
    }
  }

  @Test
  void shardsThatWaitForRoomAreAProblemUntilThereIsSome() {
    try (Drill drill = fiveWithLittleRoom()) {
      assertThat(drill.status().problems()).isEmpty();
      int leaving = drill.followers.getLast().member.id();
      assertThat(drain(drill, leaving)).isEqualTo(true);
      drill.rest(20);
      assertThat(drill.status().problems()).singleElement().asString().contains("for room");

      drill.site.machines.forEach(it -> it.exposures.heal());
      drill.rest(60);
      assertThat(drill.map().shardsOf(leaving)).isEmpty();
      assertThat(drill.status().problems()).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void oneOfTwoNodesMayBeReplaced(int founders) {
    try (Drill drill = new Drill(1, 3, _ -> true)) {
      configure(drill, new Replication(3, founders, false));
      drill.save(1);
      grow(drill, 3);
      assertThat(drain(drill, 0)).isEqualTo(true);
      drill.rest(40);
      assertThat(drill.map().replicas())
          .allSatisfy(nodes -> assertThat(nodes).containsExactlyInAnyOrder(1, 2));
      assertThat(drill.status().tiles().degraded()).isZero();
      assertThat(drain(drill, 1)).isInstanceOf(BadInput.class);
    }
  }

  @Test
  void aClusterThatWasFoundedWithThreeNodesKeepsThree() {
    try (Drill drill = new Drill(3)) {
      assertThat(drain(drill, 2)).isInstanceOf(BadInput.class);
    }
  }

  @Test
  void noNodeJoinsOrLeavesIfOneOfThreeZonesWouldThenHaveMostVotes() {
    try (Drill drill = new Drill(5, 6, 10, it -> it.first.charter().replicas() == 3)) {
      rezone(drill, "a", "b", "c", "c", "b", "c");
      assertThat(drain(drill, 4)).asString().contains("zone c would have 3 of the 5 votes");

      assertThat(drain(drill, 5)).isEqualTo(true);
      assertThat(drain(drill, 4)).isEqualTo(true);
      Member third = new Member(5, "5", 7400, "c", true);
      assertThat(drill.ask(node -> node.ledger().putMember(third))).isInstanceOf(BadInput.class);
      assertThat(drill.map().holders()).isEqualTo(4);
    }
  }

  @Test
  void aZoneWhoseLossWouldStopOnlyTheLogIsAProblem() throws IllegalAccessException {
    try (Drill drill = new Drill(5, 6, 10, it -> it.first.charter().replicas() == 3)) {
      rezone(drill, "a", "b", "c", "c", "b");
      // As release 4.0 would have let an operator do.
      List<Member> uneven = new ArrayList<>(drill.map().members());
      uneven.set(4, new Member(4, "4", 7400, "c", true));
      Object leader = drill.site.machines.get(drill.site.log.leader().orElseThrow()).services;
      var log = (LedgerStateMachine) FieldUtils.readField(leader, "stateMachine", true);
      var _ = log.record(new Command.Remap(drill.map().withMembers(uneven)));
      drill.rest(20);
      assertThat(drill.status().problems())
          .singleElement()
          .asString()
          .contains("Zone c has 2 of the 4 votes");

      rezone(drill, "a", "b", "c", "c", "c", "a");
      assertThat(drill.status().problems()).isEmpty();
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
  void nodesThatCopyADeadNodesShardsAreStillReachable() {
    try (Drill drill = new Drill(4, 0, 10, it -> it.deadAfter.toMinutes() < 1)) {
      assertThat(drill.ask(node -> node.ledger().save(Drill.allSky(1), 0, false)))
          .isInstanceOf(Admission.Saved.class);
      drill.rest(60);
      Machine dead = drill.followers.getLast();
      drill.site.machines.forEach(it -> it.life.slowDisk(100 * Timeline.MILLI));
      dead.life.kill();
      drill.rest(2);
      List<String> waits = new ArrayList<>();
      for (int step = 0; step < 1200 && !drill.map().shardsOf(dead.member.id()).isEmpty(); step++) {
        drill.site.timeline.rest(Duration.ofMillis(100));
        drill.status().nodes().stream()
            .filter(it -> it.connected() && !it.reachable())
            .forEach(it -> waits.add(it.waitingFor()));
      }

      assertThat(drill.map().shardsOf(dead.member.id())).isEmpty();
      assertThat(waits).as("what living nodes waited for").isEmpty();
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

  /** Each disk takes uploads, is short of space, and has no room for another shard. */
  private static Drill fiveWithLittleRoom() {
    Drill drill =
        new Drill(5, it -> it.deadAfter.toMinutes() > 1 && it.first.charter().shards() >= 10);
    FileSettings files = drill.site.files;
    drill.site.files =
        new FileSettings(0, 0, files.slackBytes(), 1 << 20, files.scrubBytesPerSecond());
    configure(drill, drill.site.replication);
    assertThat(drill.ask(node -> node.ledger().save(Drill.allSky(1), 0, false)))
        .isInstanceOf(Admission.Saved.class);
    drill.rest(30);
    drill.site.machines.forEach(it -> it.exposures.fillUp(3 << 19));
    drill.rest(10);
    return drill;
  }

  private static void rezone(Drill drill, String... zones) {
    for (int id = 0; id < zones.length; id++) {
      Member old = drill.site.machines.get(id).member;
      Member member = new Member(id, old.host(), old.port(), zones[id], true);
      assertThat(drill.ask(node -> node.ledger().putMember(member))).isEqualTo(true);
      drill.rest(20);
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
