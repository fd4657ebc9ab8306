package skytile.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import skytile.cluster.ClusterMap;
import skytile.cluster.Member;
import skytile.cluster.Peers;
import skytile.save.access.ClusterLedger;
import skytile.save.access.ClusterStatus;
import skytile.save.access.FileKeeper;
import skytile.save.ledger.Admission;
import skytile.world.BadInput;
import skytile.world.Unavailable;

class MembershipTest {
  private final Site site =
      Site.where(each -> each.first.members().size() == 3 && each.machines.size() == 4);

  @Test
  void droppingAnEmptyNodeNeverLeavesTooFewForTheReplicas() {
    Site.Machine newcomer = site.machines.getLast();
    Member old = site.first.members().getFirst();
    Member drained = new Member(old.id(), old.host(), old.port(), old.zone(), false);
    newcomer.life.pause(true); // No shard moves to a silent node.
    site.timeline.rest(Duration.ofSeconds(3));
    assertThat(ask(survey -> survey.putMember(newcomer.member))).isEqualTo(true);
    assertThat(ask(survey -> survey.putMember(drained))).isEqualTo(true);
    assertThat(ask(survey -> survey.dropMember(3)))
        .isInstanceOfSatisfying(
            BadInput.class,
            refusal -> assertThat(refusal).hasMessageContainingAll("leave 2 nodes", "at least 3"));

    newcomer.life.pause(false);
    site.timeline.rest(Duration.ofMinutes(1));
    assertThat(((ClusterMap) ask(ClusterLedger::freshMap)).replicas())
        .allSatisfy(nodes -> assertThat(nodes).containsExactlyInAnyOrder(1, 2, 3));
    site.close();
  }

  @Test
  void theLeaderShowsItsLogToEachAbsentMemberWithoutAVote() {
    Site.Machine newcomer = site.machines.getLast();
    assertThat(ask(survey -> survey.putMember(newcomer.member))).isEqualTo(true);
    site.timeline.rest(Duration.ofSeconds(30));
    site.log.shownTo.clear();
    site.timeline.rest(Duration.ofSeconds(5));
    assertThat(site.log.shownTo).isEmpty();

    newcomer.life.kill();
    site.timeline.rest(Duration.ofSeconds(5));

    assertThat(site.log.shownTo).containsExactly(newcomer.member.id());
    site.close();
  }

  @Test
  void aNodeIsNotLetGoWhileTheLogStillCountsItsVote() {
    Member old = site.first.members().getFirst();
    site.timeline.rest(Duration.ofSeconds(3));
    site.log.refusesNewVoters = true;
    assertThat(ask(ledger -> ledger.putMember(site.machines.getLast().member))).isEqualTo(true);
    assertThat(
            ask(
                ledger ->
                    ledger.putMember(
                        new Member(old.id(), old.host(), old.port(), old.zone(), false))))
        .isEqualTo(true);
    site.timeline.rest(Duration.ofMinutes(1));
    assertThat(((ClusterMap) ask(ClusterLedger::freshMap)).voters()).containsExactly(1, 2, 3);
    assertThat(ask(ledger -> ledger.dropMember(old.id()))).isInstanceOf(Unavailable.class);

    site.log.refusesNewVoters = false;
    site.timeline.rest(Duration.ofSeconds(20));
    assertThat(ask(ledger -> ledger.dropMember(old.id()))).isEqualTo(true);
    site.close();
  }

  private static Site ofOneFounder() {
    return LongStream.iterate(1, seed -> seed + 1)
        .mapToObj(seed -> new Site(new Timeline(seed), 3, 0))
        .filter(it -> it.first.members().size() == 1)
        .findFirst()
        .orElseThrow();
  }

  @Test
  void aNodeThatIsDueToVoteIsShownAsWaitingBeforeTheLeaderHasCalledItBack() {
    Site grown = ofOneFounder();
    LossOperator operator = new LossOperator(grown);
    grown.machines.get(2).services.peers().handle(Peers.Ping.class, _ -> new CompletableFuture<>());
    for (Site.Machine newcomer : grown.machines.subList(1, 3)) {
      boolean _ = operator.answer(node -> node.ledger().putMember(newcomer.member));
    }
    List<ClusterStatus.Node> seen = new ArrayList<>();
    for (int look = 0; look < 100; look++) {
      seen.add(operator.answer(node -> node.ledger().status()).nodes().get(2));
      grown.timeline.rest(Duration.ofMillis(100));
    }
    assertThat(seen)
        .anyMatch(ClusterStatus.Node::connected)
        .noneMatch(ClusterStatus.Node::reachable);
    grown.close();
  }

  @Test
  void aNewVoterIsShownAsWaitingUntilItsChangeIsCommitted() {
    Site grown = ofOneFounder();
    LossOperator operator = new LossOperator(grown);
    grown.timeline.rest(Duration.ofSeconds(10));
    grown.log.endOfVoterChanges = new CompletableFuture<>();
    for (Site.Machine newcomer : grown.machines.subList(1, 3)) {
      boolean _ = operator.answer(node -> node.ledger().putMember(newcomer.member));
    }
    grown.timeline.rest(Duration.ofMinutes(1));
    assertThat(operator.answer(node -> node.ledger().status()).nodes().subList(1, 3))
        .allMatch(node -> node.voter() && node.waitingFor().contains("as a voter"));

    grown.log.endOfVoterChanges.complete(null);
    grown.timeline.rest(Duration.ofSeconds(10));
    assertThat(operator.answer(node -> node.ledger().status()).nodes())
        .allMatch(node -> node.reachable());
    grown.close();
  }

  @Test
  void aNodeThatIsDueToVoteIsShownAsWaitingBeforeTheMapNamesIt() {
    Site grown = ofOneFounder();
    LossOperator operator = new LossOperator(grown);
    Admission _ = operator.answer(node -> node.ledger().save(Telescope.oneMebibyte(1), 0, false));
    for (Site.Machine newcomer : grown.machines.subList(1, 3)) {
      newcomer.services.peers().handle(FileKeeper.KeepFiles.class, _ -> new CompletableFuture<>());
      boolean _ = operator.answer(node -> node.ledger().putMember(newcomer.member));
    }
    grown.timeline.rest(Duration.ofMinutes(1));

    assertThat(operator.answer(node -> node.ledger().freshMap()).voters()).containsExactly(0);
    assertThat(operator.answer(node -> node.ledger().status()).nodes().subList(1, 3))
        .allMatch(node -> node.waitingFor().contains("as a voter"));
    grown.close();
  }

  @Test
  void aThirdNodeThatDoesNotVoteYetIsAProblemAndSoIsTheLossOfAVoterMeanwhile() {
    Site grown = ofOneFounder();
    LossOperator operator = new LossOperator(grown);
    grown.machines.get(2).life.kill();
    for (Site.Machine newcomer : grown.machines.subList(1, 3)) {
      boolean _ = operator.answer(node -> node.ledger().putMember(newcomer.member));
      grown.timeline.rest(Duration.ofSeconds(20));
    }
    assertThat(operator.answer(node -> node.ledger().status()).problems())
        .anyMatch(it -> it.contains("only 2 of its 3 voters"));

    grown.machines.getFirst().life.kill();
    grown.timeline.rest(Duration.ofSeconds(20));

    assertThat(grown.machines.get(1).services.ledger().lastStatus().problems())
        .anyMatch(it -> it.contains("no leader, nor node 0. Start"));
    grown.close();
  }

  /** The answer, or the failure. */
  private <T> Object ask(Function<ClusterLedger, CompletableFuture<T>> request) {
    List<Object> outcome = new ArrayList<>();
    site.ask(
        site.machines.get(1), node -> request.apply(node.ledger()), outcome::add, outcome::add);
    site.timeline.runUntil(() -> !outcome.isEmpty(), Duration.ofMinutes(1));
    return outcome.getFirst();
  }
}
