package skytile.publish.kafka;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows the positions of the topics that a writer leaves to other publishers. One counts as this
 * survey's progress only once its digest has been compared. What is read here may be stale, so it
 * can call for a take-over but never decides one.
 */
final class Standby implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Standby.class);

  private final KafkaSettings settings;
  private final SurveyView survey;
  private final Rivals rivals;
  private final Map<String, TopicPosition> compared = new HashMap<>();

  /** Oldest first. They wait for this survey to reach them. */
  private final Map<String, Deque<TopicPosition>> ahead = new HashMap<>();

  private @Nullable Consumer<byte[], byte[]> tail;

  Standby(KafkaSettings settings, SurveyView survey, Rivals rivals) {
    this.settings = settings;
    this.survey = survey;
    this.rivals = rivals;
  }

  /**
   * Leaves a topic to the writer of its last position, or refuses it.
   *
   * @param first by which this publisher first knew the topic. The survey must have reached it
   */
  void leave(String topic, TopicPosition first, Positions.Reading reading)
      throws ExecutionException, InterruptedException, IOException {
    new OwnHistory(survey).requireSame(topic, first);
    compared.put(topic, first);
    ahead.put(topic, new ArrayDeque<>());
    for (TopicPosition position : reading.newestFirst(topic).reversed()) {
      queue(topic, position);
    }
    compare(topic);
    if (tail == null) {
      tail = settings.consumer();
      tail.assign(List.of(Positions.PARTITION));
      tail.seek(Positions.PARTITION, reading.end());
    }
    LOG.warn(
        "{} publishes topic '{}' too, so this publisher stands by for it",
        reading.last(topic).orElseThrow().cluster(),
        topic);
  }

  /** How far each of its topics is known to have come with this survey's alerts. */
  Map<String, TopicPosition> positions() {
    return Map.copyOf(compared);
  }

  /** Takes in what has come, without waiting for the brokers. */
  void follow() throws ExecutionException, InterruptedException, IOException {
    if (tail == null) {
      return;
    }
    for (ConsumerRecord<byte[], byte[]> record : tail.poll(Duration.ZERO)) {
      String topic = Positions.keyOf(record);
      if (compared.containsKey(topic)) {
        TopicPosition position = Positions.parse(record.value());
        rivals.hear(topic, position);
        queue(topic, position);
      }
    }
    for (String topic : ahead.keySet()) {
      compare(topic);
    }
  }

  boolean hasTopicToTake() {
    long lastDecided = survey.lastDecided();
    return compared.keySet().stream().filter(topic -> rivals.isSilent(topic, lastDecided)).count()
        > 0;
  }

  @Override
  public void close() {
    if (tail != null) {
      tail.close(CloseOptions.timeout(Duration.ZERO));
    }
  }

  private void queue(String topic, TopicPosition position) {
    Deque<TopicPosition> waiting = Objects.requireNonNull(ahead.get(topic));
    if (position.topicId().equals(Objects.requireNonNull(compared.get(topic)).topicId())) {
      if (waiting.size() == Positions.POSITIONS_KEPT) {
        waiting.removeLast();
      }
      waiting.addLast(position);
    }
  }

  private void compare(String topic) throws ExecutionException, InterruptedException {
    Deque<TopicPosition> waiting = Objects.requireNonNull(ahead.get(topic));
    TopicPosition reached = null;
    while (!waiting.isEmpty() && waiting.getFirst().digestAsOf() <= survey.lastDecided()) {
      reached = waiting.removeFirst();
    }
    if (reached != null) {
      new OwnHistory(survey).requireSame(topic, reached);
      compared.put(topic, reached);
    }
  }
}
