package skytile.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import skytile.save.access.ClusterStatus;
import skytile.save.access.LeaderRequests;
import skytile.world.Futures;

/** What a request is told when no leader answers it in time. */
class TimeOutTest {
  private final Site site = Site.where(each -> each.machines.size() == 3);

  @AfterEach
  void close() {
    site.close();
  }

  @Test
  void aLeaderThatKeepsItTooLongIsNamed() {
    int leader = electOneThatAnswers(new CompletableFuture<>());

    assertThat(failureAt((leader + 1) % 3))
        .hasMessageStartingWith("timed out after 4 s waiting for node " + leader);
  }

  @Test
  void aLeadersOwnReasonIsPassedOn() {
    int leader = electOneThatAnswers(Futures.unavailable("the disk is full"));

    assertThat(failureAt((leader + 1) % 3)).hasMessageEndingWith("the disk is full");
  }

  @Test
  void aNodeThatKnowsOfNoLeaderSaysSo() {
    site.machines.stream().skip(1).forEach(machine -> machine.life.pause(true));

    assertThat(failureAt(0)).hasMessage("no leader with a majority has been heard from yet");
  }

  private int electOneThatAnswers(CompletableFuture<ClusterStatus> answer) {
    site.timeline.rest(Duration.ofSeconds(20));
    int leader = site.log.leader().orElseThrow();
    site.machines.get(leader).services.peers().handle(LeaderRequests.GetStatus.class, _ -> answer);
    return leader;
  }

  private Throwable failureAt(int node) {
    List<Throwable> failures = new ArrayList<>();
    site.ask(site.machines.get(node), it -> it.ledger().status(), _ -> {}, failures::add);
    site.timeline.runUntil(() -> !failures.isEmpty(), Duration.ofSeconds(15));
    return failures.getFirst();
  }
}
