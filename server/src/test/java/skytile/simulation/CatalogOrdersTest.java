package skytile.simulation;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import skytile.cluster.Member;
import skytile.save.access.CatalogRequests;
import skytile.save.ledger.DeclarationService.Declare;
import skytile.save.ledger.SurveyDeclarations;

/** The leader's rules for catalogues. The keepers of their files are stood in for. */
class CatalogOrdersTest {
  private final Site site =
      Site.where(
          it -> it.first.members().size() == 4 && it.first.voters().equals(List.of(0, 1, 2)));

  @AfterEach
  void close() {
    site.close();
  }

  @Test
  void aVoterStaysUntilMostOfTheNewOnesHoldTheCatalogs() {
    Set<Integer> holders = new HashSet<>(Set.of(0, 1));
    FileAudit audit = new FileAudit(site);
    site.timeline.rest(Duration.ofSeconds(20));
    for (Site.Machine machine : site.machines) {
      machine
          .services
          .peers()
          .handle(
              CatalogRequests.HoldsCatalogs.class,
              _ -> completedFuture(holders.contains(machine.member.id())));
    }
    var _ = declare(CatalogRequests.KIND, Optional.of("{}"), Optional.empty());
    Member old = site.machines.get(1).member;
    site.insist(
        node -> node.ledger().putMember(new Member(1, old.host(), old.port(), old.zone(), false)),
        _ -> {});
    site.timeline.rest(Duration.ofSeconds(30));
    assertThat(audit.ledger().map().orElseThrow().voters()).containsExactly(0, 1, 2);

    holders.add(3);
    site.timeline.rest(Duration.ofSeconds(10));
    assertThat(audit.ledger().map().orElseThrow().voters()).containsExactly(0, 2, 3);
  }

  @Test
  void aRemovalIsVoidIfATopicWasMadeSinceItLooked() {
    site.timeline.rest(Duration.ofSeconds(20));
    long looked = declare(CatalogRequests.KIND, Optional.of("{}"), Optional.empty()).last();
    long later = declare("topic", Optional.of("{}"), Optional.empty()).last();

    assertThat(remove(looked).of(CatalogRequests.KIND)).hasSize(1);
    assertThat(remove(later).of(CatalogRequests.KIND)).isEmpty();
  }

  private SurveyDeclarations remove(long ifLast) {
    return declare(CatalogRequests.KIND, Optional.empty(), Optional.of(ifLast));
  }

  private SurveyDeclarations declare(String kind, Optional<String> text, Optional<Long> ifLast) {
    Declare order = new Declare(kind, "name", text, Optional.empty(), ifLast);
    CompletableFuture<SurveyDeclarations> done = new CompletableFuture<>();
    site.insist(node -> node.ledger().declare(order), done::complete);
    site.timeline.rest(Duration.ofSeconds(5));
    return done.resultNow();
  }
}
