package skytile.publish.kafka;

import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Runs an {@link TopicAudit} for each of a writer's topics that needs one, one at a time. */
final class TopicAudits implements AutoCloseable {
  /** The most of an audit's work that a new writer does again. */
  private static final Duration REPORT_INTERVAL = Duration.ofSeconds(10);

  private final SurveyView survey;
  private final KnownEnds ends;
  private @Nullable TopicAudit running;
  private long reportedNanos;

  TopicAudits(SurveyView survey, KnownEnds ends) {
    this.survey = survey;
    this.ends = ends;
  }

  /** What is left to check, by topic, if it is time to store that. It does not wait. */
  Map<String, Unchecked> news(KafkaSettings settings, Map<String, TopicPosition> positions) {
    TopicAudit audit = running;
    if (audit == null || !positions.containsKey(audit.topic)) {
      close();
      reportedNanos = System.nanoTime();
      running =
          positions.entrySet().stream()
              .filter(topic -> isReady(topic.getValue()))
              .findAny()
              .map(topic -> start(settings, topic.getKey(), topic.getValue()))
              .orElse(null);
      return Map.of();
    }
    if (audit.isOver()) {
      close();
    } else if (System.nanoTime() - reportedNanos < REPORT_INTERVAL.toNanos()) {
      return Map.of();
    }
    reportedNanos = System.nanoTime();
    return Map.of(audit.topic, audit.rest());
  }

  @Override
  public void close() {
    if (running != null) {
      running.close();
      running = null;
    }
  }

  private TopicAudit start(KafkaSettings settings, String topic, TopicPosition position) {
    Unchecked rest = Objects.requireNonNull(position.unchecked());
    return new TopicAudit(settings, survey, topic, rest, ends.next(topic));
  }

  private static boolean isReady(TopicPosition position) {
    Unchecked rest = position.unchecked();
    return rest != null && position.completeThrough() >= rest.through();
  }
}
