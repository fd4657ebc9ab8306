package skytile.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import skytile.cluster.Member;
import skytile.exposure.Band;
import skytile.exposure.Exposure;

class VoterRemovalTest {
  @Test
  void aVoterStaysUntilTheNewOnesHaveTheFilesThatItHolds() {
    Site site =
        Site.where(
            it ->
                it.first.members().size() == 4
                    && it.first.voters().equals(List.of(0, 1, 2))
                    && it.files.inlineBytes() == 0
                    && it.files.slackBytes() >= 1 << 16);
    FileAudit audit = new FileAudit(site);
    site.timeline.rest(Duration.ofSeconds(20));
    List<Site.Machine> unable = site.machines.subList(2, 4);
    unable.forEach(it -> it.exposures.failAfter(0));
    Member old = site.machines.get(1).member;
    site.insist(
        node -> node.ledger().save(Exposure.blank(1, 61_000, Band.R, 1), 0, false), _ -> {});
    site.timeline.rest(Duration.ofSeconds(5));

    site.insist(
        node -> node.ledger().putMember(new Member(1, old.host(), old.port(), old.zone(), false)),
        _ -> {});
    site.timeline.rest(Duration.ofSeconds(30));
    assertThat(audit.logged()).hasSize(2);
    assertThat(audit.ledger().map().orElseThrow().voters()).containsExactly(0, 1, 2);

    unable.forEach(it -> it.exposures.heal());
    site.timeline.rest(Duration.ofSeconds(10));
    assertThat(audit.ledger().map().orElseThrow().voters()).containsExactly(0, 2, 3);
    site.close();
  }
}
