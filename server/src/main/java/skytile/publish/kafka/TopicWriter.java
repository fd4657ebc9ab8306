package skytile.publish.kafka;

import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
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
 * A failure repeats what was sent since the last checkpoint, unless only its commit failed and this
 * leader goes on: see {@link Remembered}.
 *
 * <p>Why a topic never mixes two histories: an exposure's digest is stored before any of its alerts
 * is sent. That write also stops a writer that has been fenced.
 *
 * <p>Why a loss on the brokers shows: a position holds its partitions' ends, which the watch and
 * each take-over compare with the brokers', and each acknowledgment must lie past.
 */
final class TopicWriter implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(TopicWriter.class);
  private static final Duration CHECKPOINT_INTERVAL = Duration.ofSeconds(1);

  /** In a backlog one stored digest covers this many ids, so that small exposures share a write. */
  private static final int DIGEST_SPAN = 64;

  private final KafkaSettings settings;
  private final SurveyView survey;
  private final PublisherHealth health;
  private final BrokerTime time;
  private final Positions stored;
  private final Topics topics;
  private final KnownEnds ends = new KnownEnds();
  private final TopicWatch watch;
  private final Rivals rivals;
  private final Standby standby;

  /** Of the topics that it has taken. */
  private final Map<String, TopicPosition> positions = new HashMap<>();

  /** The topics that have moved since the last checkpoint, and where to. */
  private final Map<String, TopicPosition> pending = new HashMap<>();

  /** Those of the pending positions that lack only their commit. */
  private final Map<String, TopicPosition> acknowledged = new HashMap<>();

  /** The topics that stand before an alert that is too large. This writer adds no more to them. */
  private final Set<String> held = new HashSet<>();

  /** Made once the topics' partitions are known, which size its batches. */
  private @Nullable AlertProducer producer;

  private long pendingSinceNanos;
  private int pendingAlerts;
  private boolean endsAnExposure;

  TopicWriter(
      KafkaSettings settings,
      SurveyView survey,
      PublisherHealth health,
      Rivals rivals,
      InstantSource ownClock) {
    this.settings = settings;
    this.survey = survey;
    this.health = health;
    this.rivals = rivals;
    standby = new Standby(settings, survey, rivals);
    time = new BrokerTime(ownClock);
    stored = new Positions(settings, time, this::requireLeadAndTopics);
    try {
      topics = new Topics(settings);
    } catch (RuntimeException badProperty) {
      stored.close();
      throw badProperty;
    }
    watch = new TopicWatch(topics, ends);
  }

  /**
   * Takes over from whoever published before.
   *
   * @param inUse the ids of the topics that this process was just publishing to, by their names
   * @param remembered the {@link #remembered} of this leader's last writer
   * @param stuck shared by all of this process's writers
   * @return the ids of the topics now, also of those that it stands by for
   */
  Map<String, String> begin(
      Map<String, String> inUse, Map<String, Remembered> remembered, StuckIds stuck)
      throws ExecutionException, InterruptedException, IOException {
    stored.fence(topics, survey, stuck);
    watch.requireSame(inUse);
    positions.putAll(
        new TakeOver(settings, survey, stored, topics, remembered, rivals, standby)
            .claim(topics.provide()));
    Map<String, String> ids = new HashMap<>();
    positions.forEach(
        (name, position) -> {
          ids.put(name, position.topicId());
          ends.begin(name, Objects.requireNonNull(position.ends()));
        });
    standby.positions().forEach((name, position) -> ids.put(name, position.topicId()));
    watch.watch(ids);
    openProducer();
    health.resumed(positions);
    health.standsBy(standby.positions());
    return ids;
  }

  /** False for a topic that it leaves to another publisher. */
  boolean writes(String topic) {
    return positions.containsKey(topic);
  }

  /** Hears of the other publishers, and says whether the next writer should take a topic. */
  boolean findsAnotherSilent() throws ExecutionException, InterruptedException, IOException {
    try {
      standby.follow();
    } catch (ExecutionException | RuntimeException failure) {
      checkpoint(); // its own topics are sound, and must repeat nothing
      throw failure;
    }
    health.standsBy(standby.positions());
    return standby.hasTopicToTake();
  }

  /** As it is stored. */
  TopicPosition position(String topic) {
    return Objects.requireNonNull(positions.get(topic));
  }

  /** Of no topic before it has begun. */
  Map<String, Remembered> remembered() {
    Map<String, Remembered> left = new HashMap<>();
    positions()
        .forEach(
            (name, at) -> left.put(name, new Remembered(at, acknowledged.getOrDefault(name, at))));
    return left;
  }

  /** As they are stored, and with any gap that has been seen since. */
  private Map<String, TopicPosition> positions() {
    Map<String, TopicPosition> known = new HashMap<>(positions);
    known.replaceAll((name, position) -> ends.hasGap(name) ? position.withGap() : position);
    return known;
  }

  boolean isHeld(String topic) {
    return held.contains(topic);
  }

  /** Whether some topic is held, and all others have come this far. */
  boolean owesOnlyHeldTopics(long lastPublished) {
    return !held.isEmpty()
        && positions.keySet().stream()
            .allMatch(name -> isHeld(name) || position(name).completeThrough() >= lastPublished);
  }

  /**
   * An alert that failed before goes alone. Then all before it reach the consumers, further
   * attempts repeat none of them, and if it is too large it holds only its own topic.
   */
  void add(TopicSubscriber.Alert alert) throws ExecutionException, InterruptedException {
    if (health.hasFailed(alert)) {
      checkpoint();
      addAlone(alert);
    } else {
      send(alert);
    }
  }

  void add(TopicSubscriber.Unread unread) throws ExecutionException, InterruptedException {
    checkpoint();
    TopicSubscriber.Alert alert;
    try {
      alert = unread.read(settings.maxRecordBytes());
    } catch (AlertProducer.SendFailed failure) {
      hold(failure);
      return;
    }
    addAlone(alert);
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
    awaitAcknowledged();
    store(pending);
    acknowledged.clear();
    health.checkpointed(pending, pendingAlerts);
    pending.clear();
    pendingAlerts = 0;
    endsAnExposure = false;
  }

  @Override
  public void close() {
    watch.close();
    if (producer != null) {
      producer.close();
    }
    storeGaps();
    standby.close();
    topics.close();
    stored.close();
  }

  private void awaitAcknowledged() throws InterruptedException {
    producer().flush();
    pending.replaceAll((name, position) -> position.withEnds(ends.of(name)));
    acknowledged.putAll(pending);
  }

  /** Nothing else shows a gap once later alerts have used its offsets. */
  private void storeGaps() {
    Map<String, TopicPosition> withGaps = positions();
    withGaps.values().removeIf(position -> !position.hasGap());
    if (!withGaps.isEmpty()) {
      try {
        stored.write(withGaps);
      } catch (ExecutionException | InterruptedException | RuntimeException failure) {
        LOG.error(
            "the brokers lost alerts of {}, which is not stored yet", withGaps.keySet(), failure);
      }
    }
  }

  private void addAlone(TopicSubscriber.Alert alert)
      throws ExecutionException, InterruptedException {
    try {
      send(alert);
      checkpoint();
    } catch (AlertProducer.SendFailed failure) {
      hold(failure);
    }
  }

  /** Takes the failure of an alert that went alone, which no other topic has had a part in. */
  private void hold(AlertProducer.SendFailed failure) {
    if (!(failure.getCause() instanceof RecordTooLargeException)) {
      throw failure;
    }
    held.add(failure.topic);
    pending.clear();
    pendingAlerts = 0;
    health.failed(failure);
    producer().close();
    openProducer();
  }

  private void send(TopicSubscriber.Alert alert) throws ExecutionException, InterruptedException {
    storeDigest(alert.topic(), Ids.exposureOf(alert.alertId()));
    TopicPosition position = position(alert.topic());
    producer().send(alert, position.partitions(), time.millis());
    move(alert.topic(), position.after(alert.alertId()));
    pendingAlerts++;
  }

  private void openProducer() {
    int partitions = positions.values().stream().mapToInt(TopicPosition::partitions).sum();
    producer =
        new AlertProducer(
            settings.alertProducer(Math.max(1, partitions)),
            ends,
            this::requireLeadAndTopics,
            health::advanced);
    var _ = watch.verdict().thenAccept(producer::fail);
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
    HistoryDigest digest;
    try {
      digest =
          survey
              .digestAsOf(asOf)
              .orElseThrow(() -> new Unavailable("exposure " + asOf + " is no longer decided"));
      watch.confirm(this::requireLeadAndTopics);
    } catch (ExecutionException unanswered) {
      checkpoint(); // a read fails at a mere change of leader, which must repeat nothing
      throw unanswered;
    }
    Map<String, TopicPosition> extended = new HashMap<>(positions);
    extended.keySet().removeAll(held);
    extended.values().removeIf(position -> position.digestAsOf() >= asOf);
    extended.replaceAll((_, position) -> position.withDigest(asOf, digest));
    try {
      store(extended);
    } catch (ExecutionException | KafkaException failure) {
      awaitAcknowledged(); // so that the next writer need not repeat what is on its way
      throw failure;
    }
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
