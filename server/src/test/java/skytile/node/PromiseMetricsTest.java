package skytile.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.OptionalDouble;
import org.junit.jupiter.api.Test;
import skytile.alert.Recipe;
import skytile.exposure.Band;
import skytile.exposure.Exposure;
import skytile.exposure.ExposureRecord;
import skytile.save.access.NodeReport.Timeliness;
import skytile.save.ledger.AlertCounts;

class PromiseMetricsTest {
  private final MeterRegistry registry = new SimpleMeterRegistry();
  private final PromiseMetrics metrics = new PromiseMetrics(registry);

  @Test
  void anAlertIsLateOnlyPastAMinuteAndAnUnknownWaitIsNotTimed() {
    metrics.count(exposure(7, OptionalDouble.of(60)));
    metrics.count(exposure(5, OptionalDouble.of(60.001)));
    metrics.count(exposure(100, OptionalDouble.empty()));

    assertThat(registry.counter("skytile.alerts.published").count()).isEqualTo(112);
    assertThat(registry.counter("skytile.alerts.late").count()).isEqualTo(5);
    assertThat(registry.get("skytile.publish.wait").timer().count()).isEqualTo(2);
  }

  @Test
  void theSurveysTotalsNeverStartFromZeroAgain() {
    assertThat(registry.find("skytile.survey.late.alerts").meter()).isNull();

    metrics.hear(new Timeliness(new AlertCounts(900, 40), 0));

    assertThat(registry.get("skytile.survey.late.alerts").functionCounter().count()).isEqualTo(40);
  }

  private static ExposureRecord exposure(int size, OptionalDouble wait) {
    return ExposureRecord.of(Exposure.blank(1, 61_000, Band.R, size), Recipe.NEWEST).withWait(wait);
  }
}
