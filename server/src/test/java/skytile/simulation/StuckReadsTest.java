package skytile.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import skytile.alert.Recipe;
import skytile.cluster.Peers;
import skytile.exposure.Exposure;
import skytile.owner.AlertSource.ListAlerts;
import skytile.owner.ListScope;
import skytile.save.ledger.Admission;

class StuckReadsTest {
  private final Site site = Site.where(it -> it.machines.size() == 3 && it.maxBacklog > 10);

  @AfterEach
  void close() {
    site.close();
  }

  @Test
  void aNodeWhoseReadsAreStuckStillTakesUploadsAndAppends() {
    site.timeline.rest(Duration.ofSeconds(20));
    Site.Machine stuck = site.machines.get(site.log.leader().orElseThrow());
    stuck.life.hangReads();
    List<Object> answers = new ArrayList<>();
    for (long id = 1; id <= 3; id++) {
      Exposure next = Telescope.oneMebibyte(id);
      site.ask(
          stuck,
          node -> node.ledger().save(next, next.id() - 1, false),
          answers::add,
          answers::add);
      site.timeline.rest(Duration.ofSeconds(5));
    }
    Peers peers = stuck.services.peers();
    CompletableFuture<?> listing =
        peers.call(
            peers.self(),
            new ListAlerts(List.of(0), 1, 1, Recipe.NEWEST, ListScope.ALL, true, List.of(), false));
    site.timeline.rest(Duration.ofSeconds(5));

    assertThat(listing).isNotDone();
    assertThat(answers).hasSize(3).hasOnlyElementsOfType(Admission.Saved.class);
    assertThat(stuck.services.shards().reports()).isNotEmpty().allMatch(it -> it.applied() == 3);
  }
}
