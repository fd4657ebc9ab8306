package skytile.serve.api;

import static java.util.Comparator.comparing;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import skytile.publish.stream.OpenStream;

/**
 * How far behind a node's subscribers are. Replays are left out, and so are stalled readers, whom
 * nothing on the node would help.
 */
final class SubscriberMetrics {
  private static final Duration PROMISE = Duration.ofSeconds(60);

  /** A reader that lags less has no series of its own, since thousands come and go. */
  private static final Duration NAMED_LAG = Duration.ofSeconds(1);

  private static final int MOST_NAMED = 100;

  private record Lag(String id, Duration time) {}

  private final Supplier<Map<String, OpenStream>> streams;
  private final MultiGauge named;

  /**
   * Registers them.
   *
   * @param streams by the ids under which operators know them
   */
  SubscriberMetrics(Supplier<Map<String, OpenStream>> streams, MeterRegistry registry) {
    this.streams = streams;
    Gauge.builder(
            "skytile.stream.lag.seconds",
            () -> lags().mapToLong(it -> it.time.toMillis()).max().orElse(0) / 1e3)
        .description("How long the live subscriber that is furthest behind has waited")
        .register(registry);
    Gauge.builder("skytile.streams.late", () -> over(PROMISE).count())
        .description("Live subscribers that are reading, and over 60 s behind")
        .register(registry);
    Gauge.builder(
            "skytile.streams.stalled",
            () -> streams.get().values().stream().filter(OpenStream::hasStoppedReading).count())
        .description("Subscribers that have stopped reading")
        .register(registry);
    named =
        MultiGauge.builder("skytile.stream.reader.lag.seconds")
            .description("How long each of the subscribers that are furthest behind has waited")
            .register(registry);
  }

  /** Chooses anew which readers have a series of their own. */
  synchronized void refresh() {
    List<MultiGauge.Row<Number>> rows =
        over(NAMED_LAG)
            .sorted(comparing(Lag::time).reversed())
            .limit(MOST_NAMED)
            .map(it -> MultiGauge.Row.of(Tags.of("stream", it.id), it.time.toMillis() / 1e3))
            .toList();
    named.register(rows, true);
  }

  private Stream<Lag> over(Duration least) {
    return lags().filter(it -> it.time.compareTo(least) > 0);
  }

  private Stream<Lag> lags() {
    return streams.get().entrySet().stream()
        .filter(it -> !it.getValue().isReplay() && !it.getValue().hasStoppedReading())
        .map(it -> new Lag(it.getKey(), it.getValue().lag()));
  }
}
