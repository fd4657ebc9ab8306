package skytile.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.node.Services;
import skytile.save.access.ClusterStatus;
import skytile.save.ledger.Admission;
import skytile.simulation.Site.Machine;

/** A node that has missed something says so, and leads only while nobody else could. */
class BehindTest {
  @Test
  void aVoterThatReturnsFromAPartitionIsNeverReachableWhileItLacksFiles() {
    try (Drill drill = three()) {
      Machine away = drill.followers.getLast();
      int id = away.member.id();
      for (int other = 0; other < 3; other++) {
        drill.site.links.cut(id, other);
        drill.site.links.cut(other, id);
      }
      saveLarge(drill, 3);
      drill.rest(10);
      drill.site.links.heal();
      drill.site.links.narrow(id);

      for (int tenth = 0; tenth < 100; tenth++) {
        assertThat(drill.statusOf(away).reachable()).isFalse();
        drill.site.timeline.rest(Duration.ofMillis(100));
      }
      assertThat(drill.statusOf(away).waitingFor()).matches("it lacks \\d+ exposure files");

      drill.site.links.widen();
      drill.rest(60);
      assertThat(drill.status().nodes()).allMatch(ClusterStatus.Node::reachable);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aLeaderThatStopsHandsOverToTheVoterThatHasCaughtUp(int late) {
    try (Drill drill = threeWithOneBehind(late)) {
      drill.client = drill.leader;
      drill.ask(Services::standDown);

      assertThat(drill.site.log.leader()).hasValue(drill.followers.get(1 - late).member.id());
    }
  }

  @Test
  void oneThatLeadsThoughItIsBehindGivesWay() {
    try (Drill drill = threeWithOneBehind(1)) {
      int late = drill.followers.getLast().member.id();
      drill.rest(4);
      drill.site.log.makeLeader(late);
      drill.rest(7);

      assertThat(drill.status().leader()).isNotEqualTo(late);
      long terms = drill.site.log.terms();
      drill.rest(120);
      assertThat(drill.site.log.terms()).isEqualTo(terms);
    }
  }

  @Test
  void whereAllThatAreLeftAreBehindOneOfThemLeadsAndStays() {
    try (Drill drill = three()) {
      drill.site.machines.forEach(it -> it.life.hangReads());
      drill.save(1);
      for (Machine machine : drill.site.machines) {
        drill.restart(machine, machine.exposures::wipe);
      }
      drill.rest(10);
      long terms = drill.site.log.terms();
      drill.rest(120);

      assertThat(drill.status().nodes()).noneMatch(ClusterStatus.Node::reachable);
      assertThat(drill.site.log.terms()).isEqualTo(terms);
    }
  }

  @Test
  void theLogIsToldWhoShouldStandLast() {
    try (Drill drill = threeWithOneBehind(1)) {
      int late = drill.followers.getLast().member.id();
      assertThat(drill.site.log.adviceTo(late)).isEqualTo(List.of(late));

      drill.followers.getFirst().life.kill();
      drill.rest(5);
      assertThat(drill.site.log.adviceTo(late)).as("with nobody better").isEmpty();
    }
  }

  private static Drill three() {
    return new Drill(3, it -> it.machines.size() == 3);
  }

  private static Drill threeWithOneBehind(int follower) {
    Drill drill = three();
    drill.client = drill.leader;
    drill.site.links.narrow(drill.followers.get(follower).member.id());
    saveLarge(drill, 1);
    drill.rest(8);
    return drill;
  }

  private static void saveLarge(Drill drill, int count) {
    for (long id = 1; id <= count; id++) {
      var exposure = Telescope.oneMebibyte(id);
      assertThat(drill.ask(node -> node.ledger().save(exposure, exposure.id() - 1, false)))
          .isInstanceOf(Admission.Saved.class);
    }
  }
}
