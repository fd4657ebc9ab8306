package skytile.simulation;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.cluster.ClusterMap;
import skytile.cluster.Member;
import skytile.cluster.Request;
import skytile.exposure.Band;
import skytile.exposure.Exposure;
import skytile.save.access.NodeReport;
import skytile.save.ledger.Admission;
import skytile.save.log.ReplicatedLog;
import skytile.world.Futures;
import skytile.world.SimulatedDisk;

/** A node that is no voter runs on while the voters' log loses entries. */
public class LostEntriesTest {
  /** Stands for any request that a node answers from what it remembers. */
  public record Recall() implements Request<Boolean> {}

  private Site site = Site.where(each -> each.first.members().size() > each.first.voters().size());
  private Site.Machine survivor = firstNonVoter();

  @AfterEach
  void close() {
    site.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLostMapIsDroppedAndNotPassedOn(boolean byOperator) {
    run();
    int length = site.log.length();
    long term = site.log.terms();
    addGateway(90);
    assertThat(survivor.services.ledger().map().orElseThrow().member(90)).isPresent();

    rollBack(length, byOperator ? ReplicatedLog.TERMS_A_GO_ON : term - 1);
    assertThat(maps()).containsOnly(Optional.of(site.first));
    addGateway(91);
    assertThat(maps()).allMatch(map -> map.orElseThrow().member(91).isPresent());
  }

  @Test
  void aNodeWhoseLostMapHasTheVersionOfThePresentOneTakesItsShardsBack() {
    site.close();
    site =
        Site.where(each -> each.first.members().size() == 4 && !each.first.shardsOf(3).isEmpty());
    survivor = firstNonVoter();
    run();
    int length = site.log.length();
    Member old = survivor.member;
    put(new Member(old.id(), old.host(), old.port(), old.zone(), false));
    site.timeline.rest(Duration.ofMinutes(1));
    assertThat(survivorsShards()).isEmpty();
    long lost = mapOf(survivor).version();
    site.machines.stream().filter(each -> !isVoter(each)).forEach(each -> each.life.pause(true));
    rollBack(length, ReplicatedLog.TERMS_A_GO_ON);
    for (int step = 0; step < lost - site.first.version(); step++) {
      put(gateway(90 + step)); // quickly, before the survivor is taken for dead
    }

    survivor.life.pause(false);
    run();
    ClusterMap present = mapOf(leader());
    assertThat(present.version()).isEqualTo(lost);
    assertThat(mapOf(survivor)).isEqualTo(present);
    assertThat(survivorsShards()).isNotEmpty().isEqualTo(present.shardsOf(old.id()));
  }

  @Test
  void aNodeThatHasNotHeardOfARollbackAnswersNobodyUntilItHas() {
    run();
    survivor.services.peers().handle(Recall.class, _ -> completedFuture(true));
    survivor.life.pause(true);
    rollBack(site.log.length(), site.log.terms() - 1);
    assertThat(answersOnWaking()).isFalse();
    survivor.life.pause(true);
    assertThat(answersOnWaking()).isTrue();
  }

  @Test
  void aNodeThatHasNotHeardOfAnOrdinaryElectionGoesOnAnswering() {
    run();
    survivor.services.peers().handle(Recall.class, _ -> completedFuture(true));
    survivor.life.pause(true);
    leader().life.kill();
    run();
    assertThat(answersOnWaking()).isTrue();
  }

  @Test
  void aLoneVoterAcknowledgesNothingWhileItCannotReadWhatItsDiskHolds() {
    site.close();
    site = Site.where(each -> each.machines.size() == 1 && each.pageRows > 5);
    survivor = site.machines.getFirst();
    run();
    int length = site.log.length();
    assertThat(savesWithin(Duration.ofSeconds(20), 61_000)).isTrue();
    site.timeline.rest(Duration.ofSeconds(30));
    survivor.life.kill();
    survivor.eachFolder(disk -> disk.failSome(Set.of(SimulatedDisk.Call.READ), 1));
    site.log.rollBack(length, site.log.terms());
    site.start(survivor);
    site.timeline.rest(Duration.ofMinutes(1));

    assertThat(savesWithin(Duration.ofMinutes(1), 62_000)).isFalse();
  }

  private boolean savesWithin(Duration time, double mjd) {
    Exposure first = Exposure.blank(1, mjd, Band.R, 1);
    List<Admission> answers = new ArrayList<>();
    site.insist(node -> node.ledger().save(first, 0, false), answers::add);
    site.timeline.runUntil(() -> !answers.isEmpty(), time);
    return answers.stream().anyMatch(Admission.Saved.class::isInstance);
  }

  /** The request lies waiting when the survivor wakes, ahead of any word from the leader. */
  private boolean answersOnWaking() {
    List<Boolean> outcome = new ArrayList<>();
    Futures.listen(
        leader().services.peers().call(survivor.member.id(), new Recall()),
        outcome::add,
        _ -> outcome.add(false));
    site.timeline.rest(Duration.ofMillis(100));
    survivor.life.pause(false);
    run();
    return outcome.getFirst();
  }

  private void rollBack(int length, long term) {
    voters().forEach(voter -> voter.life.kill());
    site.log.rollBack(length, term);
    voters().forEach(site::start);
    run();
  }

  private void addGateway(int id) {
    put(gateway(id));
    run();
  }

  private static Member gateway(int id) {
    return new Member(id, "0", 8000 + id, "", false);
  }

  private void put(Member member) {
    List<Boolean> added = new ArrayList<>();
    site.ask(leader(), node -> node.ledger().putMember(member), added::add, _ -> {});
    site.timeline.runUntil(() -> !added.isEmpty(), Duration.ofSeconds(5));
    assertThat(added).containsExactly(true);
  }

  private List<Optional<ClusterMap>> maps() {
    return site.machines.stream().map(machine -> machine.services.ledger().map()).toList();
  }

  private Site.Machine firstNonVoter() {
    return site.machines.stream().filter(machine -> !isVoter(machine)).findFirst().orElseThrow();
  }

  private static ClusterMap mapOf(Site.Machine machine) {
    return machine.services.ledger().map().orElseThrow();
  }

  private List<Integer> survivorsShards() {
    return survivor.services.shards().reports().stream().map(NodeReport.Replica::shard).toList();
  }

  private Site.Machine leader() {
    return site.machines.get(site.log.leader().orElseThrow());
  }

  private Stream<Site.Machine> voters() {
    return site.machines.stream().filter(this::isVoter);
  }

  private boolean isVoter(Site.Machine machine) {
    return site.first.voters().contains(machine.member.id());
  }

  private void run() {
    site.timeline.rest(Duration.ofSeconds(5));
  }
}
