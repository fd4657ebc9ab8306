package skytile.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import skytile.save.ledger.Admission;

class SlowLeaderTest {
  @Test
  void aLeaderThatExposuresAreSlowToReachHandsOver() {
    Site.allWhere(site -> site.first.voters().size() >= 3)
        .limit(5)
        .forEach(SlowLeaderTest::publishPastTheLeader);
  }

  private static void publishPastTheLeader(Site site) {
    site.timeline.rest(Duration.ofSeconds(20));
    int leader = site.log.leader().orElseThrow();
    site.links.narrow(leader);
    List<Admission> answer = new ArrayList<>();
    Site.Machine other = site.machines.get(leader == 0 ? 1 : 0);

    site.ask(
        other,
        node -> node.ledger().save(Telescope.oneMebibyte(1), 0, false),
        answer::add,
        _ -> {});

    assertThat(
            site.timeline.runUntil(
                () -> other.services.ledger().lastWatermarks().lastPublished() == 1,
                Duration.ofSeconds(20)))
        .isTrue();
    assertThat(answer).singleElement().isInstanceOf(Admission.Saved.class);
    site.close();
  }
}
