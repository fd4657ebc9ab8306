package skytile.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import skytile.exposure.Exposure;
import skytile.exposure.ExposureRecord;
import skytile.save.ledger.Admission;
import skytile.world.Futures;
import skytile.world.Unavailable;

class MissingChipsTest {
  private static final Duration A_WHILE = Duration.ofSeconds(20);

  @Test
  void theyWaitForEveryNodesUpgradeAndThenReachAMirror() {
    Site site = new Site(new Timeline(1), EditionSimulation::withOldNode);
    Exposure exposure = Drill.small(1).withMissing(List.of(3, 17));
    List<Object> answers = new ArrayList<>();
    site.timeline.rest(A_WHILE);
    site.ask(
        site.any(), node -> node.ledger().save(exposure, 0, false), answers::add, answers::add);
    site.timeline.rest(A_WHILE);
    assertThat((Throwable) answers.removeFirst())
        .isInstanceOf(Unavailable.class)
        .hasMessageContaining("missingChips needs release 4 on every node");

    site.insist(node -> node.ledger().dropMember(EditionSimulation.OLD_NODE.id()), _ -> {});
    site.insist(node -> node.ledger().save(exposure, 0, false), answers::add);
    site.timeline.rest(A_WHILE);
    assertThat(answers).singleElement().isInstanceOf(Admission.Saved.class);

    SimulatedMirror mirror = SimulatedMirror.of(site, 2);
    site.timeline.rest(A_WHILE);
    List<ExposureRecord> rows = new ArrayList<>();
    Futures.listen(mirror.mirror().ledger().exposures(1, 0, 1), rows::addAll, _ -> {});
    site.timeline.rest(A_WHILE);
    assertThat(mirror.mirror().ledger().lastWatermarks().lastPublished()).isEqualTo(1);
    assertThat(rows).map(ExposureRecord::missingChips).containsExactly(List.of(3, 17));
    mirror.close();
    site.close();
  }
}
