package skytile.serve.api;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;
import java.time.Duration;
import java.util.function.Supplier;
import java.util.stream.Stream;
import skytile.publish.stream.OpenStream;

/**
 * How far behind a node's subscribers are. Replays are left out, and so are stalled readers, whom
 * nothing on the node would help.
 */
final class SubscriberMetrics implements MeterBinder {
  private static final Duration PROMISE = Duration.ofSeconds(60);

  private final Supplier<Stream<OpenStream>> streams;

  SubscriberMetrics(Supplier<Stream<OpenStream>> streams) {
    this.streams = streams;
  }

  @Override
  public void bindTo(MeterRegistry registry) {
    Gauge.builder(
            "skytile.stream.lag.seconds",
            () -> lags().mapToLong(Duration::toMillis).max().orElse(0) / 1e3)
        .description("How long the live subscriber that is furthest behind has waited")
        .register(registry);
    Gauge.builder(
            "skytile.streams.late", () -> lags().filter(lag -> lag.compareTo(PROMISE) > 0).count())
        .description("Live subscribers that are reading, and over 60 s behind")
        .register(registry);
    Gauge.builder(
            "skytile.streams.stalled",
            () -> streams.get().filter(OpenStream::hasStoppedReading).count())
        .description("Subscribers that have stopped reading")
        .register(registry);
  }

  private Stream<Duration> lags() {
    return streams.get().filter(s -> !s.isReplay() && !s.hasStoppedReading()).map(OpenStream::lag);
  }
}
