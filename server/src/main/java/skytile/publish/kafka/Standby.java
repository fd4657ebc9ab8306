package skytile.publish.kafka;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows the positions of the topics that a writer leaves to other publishers. One counts as this
 * survey's progress only once its digest has been compared. What is read here may be stale, so it
 * can call for a take-over but never decides one.
 */
final class Standby {
  private static final Logger LOG = LoggerFactory.getLogger(Standby.class);

  private final SurveyView survey;
  private final Rivals rivals;
  private final KnownEnds ends;
  private final Map<String, TopicPosition> compared = new HashMap<>();

  /** Oldest first. They wait for this survey to reach them. */
  private final Map<String, Deque<TopicPosition>> ahead = new HashMap<>();

  Standby(SurveyView survey, Rivals rivals, KnownEnds ends) {
    this.survey = survey;
    this.rivals = rivals;
    this.ends = ends;
  }

  /**
   * Leaves a topic to the writer of its last position, or refuses it.
   *
   * @param first by which this publisher first knew the topic. The survey must have reached it
   */
  void leave(String topic, TopicPosition first, List<TopicPosition> newestFirst)
      throws ExecutionException, InterruptedException {
    new OwnHistory(survey).requireSame(topic, first);
    compared.put(topic, first);
    ahead.put(topic, new ArrayDeque<>());
    newestFirst.reversed().forEach(position -> queue(topic, position));
    compare(topic);
    LOG.warn(
        "topic '{}' was last written by another process, of {}, so this publisher stands by for it",
        topic,
        newestFirst.getFirst().cluster());
  }

  void forget(String topic) {
    compared.remove(topic);
    ahead.remove(topic);
  }

  /** How far each of its topics is known to have come with this survey's alerts. */
  Map<String, TopicPosition> positions() {
    return Map.copyOf(compared);
  }

  /** Takes in a position of any topic. */
  void hear(String topic, TopicPosition position) {
    if (compared.containsKey(topic)) {
      rivals.hear(topic, position);
      queue(topic, position);
    }
  }

  /** Compares the positions that the survey has reached by now. */
  void compare() throws ExecutionException, InterruptedException {
    for (String topic : ahead.keySet()) {
      compare(topic);
    }
  }

  boolean hasTopicToTake() {
    long lastDecided = survey.lastDecided();
    return compared.keySet().stream().filter(topic -> rivals.isSilent(topic, lastDecided)).count()
        > 0;
  }

  private void queue(String topic, TopicPosition position) {
    Deque<TopicPosition> waiting = Objects.requireNonNull(ahead.get(topic));
    if (position.topicId().equals(Objects.requireNonNull(compared.get(topic)).topicId())) {
      if (waiting.size() == CountedPositions.KEPT) {
        waiting.removeLast();
      }
      waiting.addLast(position);
      List<PartitionEnd> theirs = Objects.requireNonNullElse(position.ends(), List.of());
      ends.begin(topic, theirs, PartitionEnd.offsets(theirs)); // so the watch sees a loss there too
    }
  }

  private void compare(String topic) throws ExecutionException, InterruptedException {
    Deque<TopicPosition> waiting = Objects.requireNonNull(ahead.get(topic));
    if (!waiting.isEmpty()) {
      waiting.getLast().requireNoGap(topic);
    }
    TopicPosition reached = null;
    while (!waiting.isEmpty() && waiting.getFirst().digestAsOf() <= survey.lastDecided()) {
      reached = waiting.removeFirst();
    }
    if (reached != null) {
      new OwnHistory(survey).requireSame(topic, reached);
      compared.put(topic, reached);
      survey.offerCopy(reached.named(topic));
    }
  }
}
