package skytile.node;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.stream.LongStream;
import skytile.exposure.ExposureRecord;
import skytile.save.access.NodeReport.Timeliness;
import skytile.save.ledger.AlertCounts;

/** Measures the promise that 99% of alerts are published within a minute. One thread feeds it. */
final class PromiseMetrics {
  private final MeterRegistry registry;
  private final Timer waits;
  private final Counter alerts;
  private final Counter lateAlerts;
  private volatile Timeliness cluster = Timeliness.NONE;
  private boolean hasHeard;

  PromiseMetrics(MeterRegistry registry) {
    this.registry = registry;
    Duration[] buckets =
        LongStream.of(100, 250, 500, 1000, 3000, 10_000, 30_000, AlertCounts.PROMISE.toMillis())
            .mapToObj(Duration::ofMillis)
            .toArray(Duration[]::new);
    waits =
        Timer.builder("skytile.publish.wait")
            .description("The waits of the exposures that this process published as the leader")
            .serviceLevelObjectives(buckets)
            .register(registry);
    alerts =
        Counter.builder("skytile.alerts.published")
            .description("Alerts that this process published as the leader")
            .register(registry);
    lateAlerts =
        Counter.builder("skytile.alerts.late")
            .description("Alerts that this process published after more than 60 s")
            .register(registry);
    Gauge.builder("skytile.oldest.unpublished.seconds", () -> cluster.oldestWaitSeconds())
        .description("How long the oldest saved exposure has waited for its alerts")
        .register(registry);
  }

  /** The survey's totals are absent until they are known: a rise from 0 would count them again. */
  void hear(Timeliness fromLeader) {
    cluster = fromLeader;
    if (!hasHeard) {
      hasHeard = true;
      FunctionCounter.builder("skytile.survey.alerts", this, it -> it.cluster.alerts().published())
          .description("All alerts that the survey has ever published")
          .register(registry);
      FunctionCounter.builder("skytile.survey.late.alerts", this, it -> it.cluster.alerts().late())
          .description("All alerts that the survey has ever published after more than 60 s")
          .register(registry);
    }
  }

  /** Counts an exposure that this process has published. */
  void count(ExposureRecord exposure) {
    exposure.waitSeconds().ifPresent(wait -> waits.record(Duration.ofNanos((long) (wait * 1e9))));
    AlertCounts counts = AlertCounts.NONE.plus(exposure);
    alerts.increment((double) counts.published());
    lateAlerts.increment((double) counts.late());
  }
}
