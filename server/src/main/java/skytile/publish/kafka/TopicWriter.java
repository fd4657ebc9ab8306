package skytile.publish.kafka;

import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import skytile.exposure.HistoryDigest;
import skytile.exposure.Ids;
import skytile.world.Unavailable;

/**
 * Writes alerts to their topics, and checkpoints the topics' positions. After any failure it is
 * closed, and another takes over from the stored positions.
 *
 * <p>Why no alert is lost, and each object's first come in order: a position is stored only once
 * all before it is acknowledged, and {@link AlertProducer} leaves no hole after it. So every
 * writer, even a deposed one, sends an alert only when all earlier ones of its partition are there.
 * A failure repeats what was sent since the last checkpoint.
 *
 * <p>Why a topic never mixes two histories: an exposure's digest is stored before any of its alerts
 * is sent. That write also stops a writer that has been fenced.
 */
final class TopicWriter implements AutoCloseable {
  private static final Duration CHECKPOINT_INTERVAL = Duration.ofSeconds(1);

  /** In a backlog one stored digest covers this many ids, so that small exposures share a write. */
  private static final int DIGEST_SPAN = 64;

  private final KafkaSettings settings;
  private final SurveyView survey;
  private final PublisherHealth health;
  private final BrokerTime time;
  private final Positions stored;
  private final Topics topics;
  private final TopicWatch watch;
  private final Map<String, TopicPosition> positions = new HashMap<>();

  /** The topics that have moved since the last checkpoint, and where to. */
  private final Map<String, TopicPosition> pending = new HashMap<>();

  /** Made once the topics' partitions are known, which size its batches. */
  private @Nullable AlertProducer producer;

  private long pendingSinceNanos;
  private int pendingAlerts;
  private boolean endsAnExposure;

  TopicWriter(
      KafkaSettings settings, SurveyView survey, PublisherHealth health, InstantSource ownClock) {
    this.settings = settings;
    this.survey = survey;
    this.health = health;
    time = new BrokerTime(ownClock);
    stored = new Positions(settings, time, survey::requireLead);
    try {
      topics = new Topics(settings);
    } catch (RuntimeException badProperty) {
      stored.close();
      throw badProperty;
    }
    watch = new TopicWatch(topics);
  }

  /**
   * Takes over from whoever published before.
   *
   * @param inUse the ids of the topics that this process was just publishing to, by their names
   * @return the ids of the topics now
   */
  Map<String, String> begin(Map<String, String> inUse)
      throws ExecutionException, InterruptedException, IOException {
    stored.fence();
    watch.compare(inUse).get();
    store(new TakeOver(settings, survey, stored, topics).positions());
    Map<String, String> ids = new HashMap<>();
    positions.forEach((name, position) -> ids.put(name, position.topicId()));
    watch.watch(ids);
    int partitions = positions.values().stream().mapToInt(TopicPosition::partitions).sum();
    producer =
        new AlertProducer(
            settings.alertProducer(partitions), this::requireLeadAndTopics, health::advanced);
    health.resumed(positions);
    return ids;
  }

  /** As it is stored. */
  TopicPosition position(String topic) {
    return Objects.requireNonNull(positions.get(topic));
  }

  /**
   * An alert that failed before goes alone. Then all before it reach the consumers, and further
   * attempts repeat none of them.
   */
  void add(TopicSubscriber.Alert alert) throws ExecutionException, InterruptedException {
    boolean alone = health.hasFailed(alert);
    if (alone) {
      checkpoint();
    }
    storeDigest(alert.topic(), Ids.exposureOf(alert.alertId()));
    TopicPosition position = position(alert.topic());
    producer().send(alert, position.partitions(), time.millis());
    move(alert.topic(), position.after(alert.alertId()));
    pendingAlerts++;
    if (alone) {
      checkpoint();
    }
  }

  void add(TopicSubscriber.Completed completed) throws ExecutionException, InterruptedException {
    storeDigest(completed.topic(), completed.exposureId());
    move(completed.topic(), position(completed.topic()).completed(completed.exposureId()));
    endsAnExposure = true;
  }

  /** With more at hand, as in a backlog of small exposures, one checkpoint serves many. */
  void checkpointIfDue(boolean moreAtHand) throws ExecutionException, InterruptedException {
    watch.check();
    if ((endsAnExposure && !moreAtHand)
        || System.nanoTime() - pendingSinceNanos > CHECKPOINT_INTERVAL.toNanos()) {
      checkpoint();
    }
  }

  /** Waits for all that was sent, and then stores the positions that it leads to. */
  void checkpoint() throws ExecutionException, InterruptedException {
    if (pending.isEmpty()) {
      return;
    }
    producer().flush();
    store(pending);
    health.checkpointed(pending, pendingAlerts);
    pending.clear();
    pendingAlerts = 0;
    endsAnExposure = false;
  }

  @Override
  public void close() {
    if (producer != null) {
      producer.close();
    }
    topics.close();
    stored.close();
  }

  private AlertProducer producer() {
    return Objects.requireNonNull(producer, "the writer has not begun");
  }

  private void requireLeadAndTopics() {
    survey.requireLead();
    watch.check();
  }

  private void move(String topic, TopicPosition position) {
    if (pending.isEmpty()) {
      pendingSinceNanos = System.nanoTime();
    }
    pending.put(topic, position);
  }

  /** Stores it for all topics at once, since the others are about to need it too. */
  private void storeDigest(String topic, long exposureId)
      throws ExecutionException, InterruptedException {
    if (exposureId <= position(topic).digestAsOf()) {
      return;
    }
    long asOf = Math.clamp(survey.lastDecided(), exposureId, exposureId + DIGEST_SPAN - 1);
    HistoryDigest digest =
        survey
            .digestAsOf(asOf)
            .orElseThrow(() -> new Unavailable("exposure " + asOf + " is no longer decided"));
    Map<String, TopicPosition> extended = new HashMap<>(positions);
    extended.values().removeIf(position -> position.digestAsOf() >= asOf);
    extended.replaceAll((_, position) -> position.withDigest(asOf, digest));
    store(extended);
    health.advanced(topic);
    for (String name : extended.keySet()) {
      pending.computeIfPresent(name, (_, position) -> position.withDigest(asOf, digest));
    }
    survey.requireLead();
  }

  private void store(Map<String, TopicPosition> changed)
      throws ExecutionException, InterruptedException {
    stored.write(changed);
    positions.putAll(changed);
  }
}
