package skytile.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import skytile.cluster.ClusterMap;
import skytile.exposure.Exposure;
import skytile.save.ledger.Admission;
import skytile.world.Unavailable;

/** No replica of some shard reports to the leader, though the log has its majority. */
class DeadShardTest {
  private final Site site =
      Site.where(it -> it.first.members().size() == 6 && shardOfNonVoters(it).isPresent());
  private final List<Integer> replicas = shardOfNonVoters(site).orElseThrow();

  /** A shard of which the voters hold at most a minority's worth. */
  private static Optional<List<Integer>> shardOfNonVoters(Site site) {
    List<Integer> voters = site.first.voters();
    return site.first.replicas().stream()
        .filter(nodes -> 2 * nodes.stream().filter(voters::contains).count() < voters.size())
        .findFirst();
  }

  @AfterEach
  void close() {
    site.close();
  }

  @Test
  void theLeadStaysPutIfTheyAreDead() {
    site.timeline.rest(Duration.ofSeconds(20));
    replicas.forEach(node -> site.machines.get(node).life.kill());
    site.timeline.rest(Duration.ofSeconds(4));
    long term = site.log.terms();

    site.timeline.rest(Duration.ofMinutes(40));

    assertThat(site.log.terms())
        .as("one hand-over at most, if the votes move")
        .isLessThanOrEqualTo(term + 1);
    ClusterMap map =
        site.machines.get(site.log.leader().orElseThrow()).services.ledger().map().orElseThrow();
    assertThat(map.replicas())
        .as("every shard is given to living nodes")
        .allMatch(nodes -> nodes.stream().filter(node -> !replicas.contains(node)).count() == 3);
  }

  /** The dead are replaced after 30 minutes here, and no leader lasts ten. */
  @Test
  void theirSilenceAddsUpOverElections() {
    Site patient =
        Site.where(
            it ->
                it.first.members().size() == 6 && it.timeline.story().contains("dead after PT30M"));
    patient.timeline.rest(Duration.ofSeconds(20));
    int dead = 5;
    patient.machines.get(dead).life.kill();
    for (int election = 0; election < 4; election++) {
      assertThat(replicasOn(patient, dead)).isNotEmpty();
      Site.Machine old = patient.machines.get(patient.log.leader().orElseThrow());
      old.life.kill();
      patient.timeline.rest(Duration.ofSeconds(5));
      patient.start(old);
      patient.timeline.rest(Duration.ofMinutes(8));
    }
    assertThat(replicasOn(patient, dead)).isEmpty();
    patient.close();
  }

  private static List<Integer> replicasOn(Site site, int node) {
    return site.machines.getFirst().services.ledger().map().orElseThrow().shardsOf(node);
  }

  @Test
  void theLeadStaysPutIfTheyAnswerItAndOnlyTheirReportsAreLate() {
    int leader = leaderWithoutTheShard();
    long term = site.log.terms();
    site.links.onCall =
        (node, request) -> {
          if (replicas.contains(node) && Links.isNamed(request, "NodeReport")) {
            throw new Unavailable("it is too busy to report");
          }
        };

    site.timeline.rest(Duration.ofSeconds(5));

    assertThat(site.log.leader()).hasValue(leader);
    assertThat(site.log.terms()).isEqualTo(term);
  }

  @Test
  void aVoterThatCanReachThemTakesOver() {
    int leader = leaderWithoutTheShard();
    replicas.forEach(node -> site.links.cut(node, leader));

    site.timeline.rest(Duration.ofSeconds(10));

    assertThat(site.log.leader().orElseThrow()).isNotEqualTo(leader);
  }

  /** A decision holds memory that uploads need for as long as it asks for objects. */
  @Test
  void aDecisionIsNotTriedAgainUntilTheyAnswer() {
    try (Drill drill =
        new Drill(6, it -> it.deadAfter.toMinutes() > 1 && shardOfNonVoters(it).isPresent())) {
      List<Integer> dead = shardOfNonVoters(drill.site).orElseThrow();
      List<Site.Machine> machines = drill.site.machines;
      drill.client =
          machines.stream().filter(it -> !dead.contains(it.member.id())).findFirst().orElseThrow();
      drill.save(1);
      dead.forEach(node -> machines.get(node).life.kill());
      drill.rest(10);
      Exposure allSky = Drill.allSky(2);
      assertThat(drill.ask(node -> node.ledger().save(allSky, 1, false)))
          .isInstanceOf(Admission.Saved.class);
      drill.rest(80);
      List<Integer> asked = new ArrayList<>();
      drill.site.links.onCall =
          (_, request) -> {
            if (Links.isNamed(request, "Propose")) {
              asked.add(request.length);
            }
          };

      drill.rest(80);
      assertThat(asked).as("the requests' sizes").isNotEmpty().allMatch(bytes -> bytes < 500);

      dead.forEach(node -> drill.site.start(machines.get(node)));
      assertThat(drill.publishesWithin(2, 30)).isTrue();
    }
  }

  private int leaderWithoutTheShard() {
    site.timeline.rest(Duration.ofSeconds(20));
    while (replicas.contains(site.log.leader().orElseThrow())) {
      Site.Machine old = site.machines.get(site.log.leader().orElseThrow());
      old.life.pause(true);
      site.timeline.rest(Duration.ofSeconds(3));
      old.life.pause(false);
    }
    site.timeline.rest(Duration.ofSeconds(2));
    return site.log.leader().orElseThrow();
  }
}
