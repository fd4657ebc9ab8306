package skytile.simulation;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.cluster.Duty;
import skytile.node.Services;
import skytile.save.access.ClusterStatus;
import skytile.simulation.Site.Machine;
import skytile.world.SimulatedDisk;

/** A node is judged by its work, and not by its heartbeat. */
class GivingWayTest {
  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void aLeaderThatNobodyCanCallHandsOver(int nodes) {
    try (Drill drill = new Drill(nodes)) {
      drill.site.links.dropsCalls = (_, to) -> to == drill.leader.member.id();
      drill.rest(12);
      assertGoesOnWithoutTheLeader(drill);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void aLeaderThatCanCallNobodyHandsOver(int nodes) {
    try (Drill drill = new Drill(nodes)) {
      drill.site.links.dropsCalls = (from, _) -> from == drill.leader.member.id();
      drill.rest(25);
      assertGoesOnWithoutTheLeader(drill);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void aLeaderThatOnlyItsLogConnectsHandsOver(int nodes) {
    try (Drill drill = new Drill(nodes)) {
      int cutOff = drill.leader.member.id();
      drill.site.links.dropsCalls = (from, to) -> from == cutOff || to == cutOff;
      drill.rest(25);
      assertGoesOnWithoutTheLeader(drill);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4})
  void theLeadFindsAnyMajorityThatMendsAfterOnlyTheLogConnectedAll(int first) {
    try (Drill drill = new Drill(5)) {
      long terms = drill.site.log.terms();
      drill.site.links.dropsCalls = (_, _) -> true;
      drill.rest(300);
      assertThat(drill.site.log.terms()).isLessThanOrEqualTo(terms + 300 / 15);

      List<Integer> cutOff = List.of(first, (first + 1) % 5);
      drill.site.links.dropsCalls = (from, to) -> cutOff.contains(from) || cutOff.contains(to);
      drill.rest(45);
      assertThat(drill.site.log.leader().orElseThrow()).isNotIn(cutOff);
      terms = drill.site.log.terms();
      drill.rest(120);
      assertThat(drill.site.log.terms()).isEqualTo(terms);
    }
  }

  @Test
  void aLeaderWhoseDecisionsDoNotGetOutHandsOver() {
    try (Drill drill = new Drill(3)) {
      drill.site.links.narrowOutwards = drill.leader.member.id();
      drill.save(1);
      assertThat(drill.publishesWithin(1, 15)).isTrue();
      // The heir may publish before it has had a report from the old leader.
      for (int tenth = 0; tenth < 10; tenth++) {
        assertThat(drill.statusOf(drill.leader).reachable()).isFalse();
        drill.site.timeline.rest(Duration.ofMillis(100));
      }
      assertThat(drill.statusOf(drill.leader).waitingFor()).contains("fails to store decisions");
      assertThat(drill.statusOf(drill.leader).ready()).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aVoterWhoseReadsFailVoidsNoSaveAndDoesNotLead(boolean leads) {
    try (Drill drill = new Drill(3, it -> it.files.slackBytes() >= 1 << 16)) {
      Machine sick = leads ? drill.leader : drill.followers.getLast();
      drill.save(1);
      drill.site.machines.stream()
          .filter(it -> !it.equals(sick))
          .forEach(it -> it.life.slowDisk(Timeline.SECOND));
      sick.exposures.failSome(Set.of(SimulatedDisk.Call.READ), 1);
      drill.rest(8);
      for (long id = 2; id <= 8; id++) {
        drill.save(id);
        assertThat(drill.publishesWithin(id, 10)).isTrue();
      }
      assertThat(drill.status().leader()).isNotEqualTo(sick.member.id());
      assertThat(drill.statusOf(sick).reachable()).isFalse();

      sick.exposures.heal();
      drill.rest(15);
      assertThat(drill.status().nodes()).allMatch(ClusterStatus.Node::reachable);
    }
  }

  @Test
  void aLeaderWhoseReadsOfRowsHangGetsThemFromAPeerAndHandsOver() {
    try (Drill drill = new Drill(3, it -> it.machines.size() == 3)) {
      drill.site.machines.forEach(it -> it.life.hangReads());
      drill.save(1);
      drill.rest(1);
      long terms = drill.site.log.terms();
      // Each has the rows on its disk alone, and the next leader has yet to read them.
      drill.site.machines.forEach(it -> it.life.kill());
      drill.rest(3);
      drill.site.machines.forEach(drill.site::start);
      drill.site.timeline.runUntil(() -> drill.site.log.terms() > terms, Duration.ofSeconds(10));
      Machine hung = drill.site.machines.get(drill.site.log.leader().orElseThrow());
      hung.life.hangFiles();
      drill.client = drill.site.machines.get((hung.member.id() + 1) % 3);

      assertThat(drill.publishesWithin(1, 14)).isTrue();
      drill.rest(10);
      assertThat(drill.status().leader()).isNotEqualTo(hung.member.id());
      assertThat(drill.statusOf(hung).reachable()).isFalse();
    }
  }

  @Test
  void aNodeThatNobodyCanCallIsNotReachable() {
    try (Drill drill = new Drill(4, it -> it.first.charter().shards() >= 4)) {
      Machine walled = drill.site.machines.get(3);
      drill.site.links.dropsCalls = (_, to) -> to == 3;
      drill.rest(11);
      assertThat(drill.statusOf(walled).connected()).isFalse();
      assertThat(drill.statusOf(walled).waitingFor()).contains("cannot call it");
      assertThat(drill.status().tiles().degraded()).isPositive();

      drill.site.links.dropsCalls = (_, _) -> false;
      drill.rest(30);
      assertThat(drill.status().nodes()).allMatch(ClusterStatus.Node::reachable);
    }
  }

  @Test
  void aNodeWhoseDiskHasDiedIsReplaced() {
    try (Drill drill =
        new Drill(5, it -> it.deadAfter.toSeconds() < 10 && it.first.charter().shards() >= 5)) {
      Machine sick = drill.followers.getLast();
      drill.save(1);
      sick.eachFolder(folder -> folder.failAfter(0));
      drill.rest(40);
      assertThat(drill.map().shardsOf(sick.member.id())).isEmpty();
      assertThat(drill.map().voters()).doesNotContain(sick.member.id());
    }
  }

  @Test
  void aStoppingLeaderPassesOverAVoterThatIsOutOfTheLog() {
    try (Drill drill = new Drill(5)) {
      int out = drill.followers.getFirst().member.id();
      drill.site.log.keptOut = out;
      drill.rest(1);
      drill.client = drill.leader;
      drill.ask(Services::standDown);
      assertThat(drill.site.log.leader().orElseThrow()).isNotIn(out, drill.leader.member.id());
    }
  }

  @Test
  void aDecisionGetsThroughThoughEveryLinkIsTooSlowForItsFirstTry() {
    try (Drill drill = new Drill(3)) {
      drill.site.machines.forEach(it -> it.life.hangReads());
      drill.save(1);
      drill.site.links.fileNanos = 14 * Timeline.SECOND;
      drill.site.machines.forEach(it -> drill.restart(it, () -> {}));

      assertThat(drill.publishesWithin(1, 60)).isTrue();
    }
  }

  @Test
  void theLeadSettlesWhenAllFailAlike() {
    try (Drill drill = new Drill(3)) {
      long before = drill.site.log.terms();
      failWhileLeading(drill, true);
      drill.rest(420);
      assertThat(drill.site.log.terms() - before).isBetween(2L, 12L);
    }
  }

  @Test
  void theLeadStaysIfNoPeerPassesTheTrial() {
    try (Drill drill = new Drill(3)) {
      long before = drill.site.log.terms();
      failWhileLeading(drill, false);
      drill.rest(60);
      assertThat(drill.site.log.terms()).isEqualTo(before);
      assertThat(drill.status().nodes()).allMatch(ClusterStatus.Node::reachable);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLeaderThatIsCutOffOneWayHandsOverAfterASpellInWhichAllFailedAlike(boolean inwards) {
    try (Drill drill = new Drill(3)) {
      AtomicBoolean isSpell = new AtomicBoolean(true);
      failWhileLeading(drill, Duty.Kind.LEAD, true, isSpell::get);
      drill.rest(330);
      isSpell.set(false);
      drill.rest(20);
      int sick = drill.site.log.leader().orElseThrow();

      drill.site.links.dropsCalls = (from, to) -> (inwards ? to : from) == sick;
      drill.rest(30);

      assertThat(drill.site.log.leader().orElseThrow()).isNotEqualTo(sick);
    }
  }

  @Test
  void soDoesOneThatAloneFailsAgainAtTheJobOfThatSpell() {
    try (Drill drill = new Drill(3)) {
      Set<Integer> failing = new HashSet<>(Set.of(0, 1, 2));
      singWhileLeading(drill, _ -> "sing", failing);
      drill.rest(330);
      failing.clear();
      drill.rest(65);
      int sick = drill.site.log.leader().orElseThrow();

      failing.add(sick);
      drill.rest(10);

      assertThat(drill.site.log.leader().orElseThrow()).isNotEqualTo(sick);
    }
  }

  @Test
  void theLeadSettlesWhenEachFailsAtAnotherJob() {
    try (Drill drill = new Drill(3)) {
      long before = drill.site.log.terms();
      singWhileLeading(drill, node -> "sing part " + node, Set.of(0, 1, 2));
      drill.rest(420);
      assertThat(drill.site.log.terms() - before).isBetween(2L, 12L);
    }
  }

  private static void singWhileLeading(Drill drill, IntFunction<String> job, Set<Integer> failing) {
    for (Machine machine : drill.site.machines) {
      int id = machine.member.id();
      Duty duty = machine.services.peers().duties().add(Duty.Kind.LEAD, job.apply(id));
      machine.life.every(
          Duration.ofSeconds(1),
          () -> {
            if (drill.site.log.leader().orElse(-1) != id) {
              return;
            }
            if (failing.contains(id)) {
              duty.failed("no voice");
            } else {
              duty.succeeded();
            }
          });
    }
  }

  private static void failWhileLeading(Drill drill, boolean passesTrial) {
    failWhileLeading(drill, Duty.Kind.OUTPUT, passesTrial, () -> true);
  }

  private static void failWhileLeading(
      Drill drill, Duty.Kind kind, boolean passesTrial, BooleanSupplier lasts) {
    for (Machine machine : drill.site.machines) {
      Duty duty =
          machine.services.peers().duties().add(kind, "sing", () -> completedFuture(passesTrial));
      machine.life.every(
          Duration.ofSeconds(1),
          () -> {
            if (lasts.getAsBoolean() && drill.site.log.leader().orElse(-1) == machine.member.id()) {
              duty.failed("no voice");
            }
          });
    }
  }

  private static void assertGoesOnWithoutTheLeader(Drill drill) {
    assertThat(drill.site.log.leader().orElseThrow()).isNotEqualTo(drill.leader.member.id());
    long terms = drill.site.log.terms();
    drill.save(1);
    assertThat(drill.publishesWithin(1, 10)).isTrue();
    drill.rest(120);
    assertThat(drill.statusOf(drill.leader).reachable()).isFalse();
    assertThat(drill.site.log.terms()).isEqualTo(terms);
  }
}
