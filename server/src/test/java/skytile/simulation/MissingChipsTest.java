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

class MissingChipsTest {
  private static final Duration A_WHILE = Duration.ofSeconds(20);

  @Test
  void theyReachAMirror() {
    Site site = new Site(new Timeline(1));
    Exposure exposure = Drill.small(1).withMissing(List.of(3, 17));
    List<Object> answers = new ArrayList<>();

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
