package skytile.publish.kafka;

import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.exposure.HistoryDigest;
import skytile.exposure.Ids;
import skytile.publish.range.Selection;
import skytile.world.Unavailable;

/**
 * Writes alerts to their topics, and checkpoints the topics' positions. After any failure it is
 * closed, and another takes over from the stored positions.
 *
 * <p>Why no alert is lost or repeated, and each object's come in order: a writer sends a partition
 * only what comes after its {@link Tail}, {@link AlertProducer} leaves no hole, and each record
 * must land at the offset after the last. So the writer knows every record of its partitions. One
 * that is deposed without knowing it can repeat one batch of each, and then both writers end.
 *
 * <p>Why a topic never mixes two histories: an exposure's digest is stored before any of its alerts
 * is sent. That write also stops a writer that has been displaced.
 *
 * <p>Why a loss on the brokers shows: it makes a partition short, which the watch sees, or moves a
 * record's offset. Either ends the writer, and the next one reads what is there.
 *
 * <p>A topic that is refused, seems short or lacks brokers is set aside, and taken over anew until
 * that succeeds. The others go on meanwhile, and have no say in when it is tried.
 */
final class TopicWriter implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(TopicWriter.class);
  static final Duration CHECKPOINT_INTERVAL = Duration.ofSeconds(1);

  /** In a backlog one stored digest covers this many ids, so that small exposures share a write. */
  private static final int DIGEST_SPAN = 64;

  /** Each leaves out a topic that was refused. After that most may be, so each is taken alone. */
  private static final int JOINT_TRIES = 4;

  private final SurveyView survey;
  private final PublisherHealth health;
  private final BrokerTime time;
  private final Positions stored;
  private final Topics topics;
  private final KnownEnds ends = new KnownEnds();
  private final TopicWatch watch;
  private final Tenure tenure;
  private final AlertReader reader;
  private final Standby standby;
  private final TopicAudits audits;
  private final EarlierChoices earlierChoices;

  /** Of the topics that it has taken. */
  private final Map<String, TopicPosition> positions = new HashMap<>();

  /** Of their partitions. */
  private final Map<String, List<Tail>> tails = new HashMap<>();

  /** Where each of them is in the history of its filters. */
  private final Map<String, FilterHistory.Stretch> stretches = new HashMap<>();

  /** Those that wait for a stream, with the filter of that stretch. */
  private final Set<String> streamless = new HashSet<>();

  /** The topics that have moved since the last checkpoint began, and where to. */
  private final Map<String, TopicPosition> pending = new HashMap<>();

  /** The positions of a checkpoint that has begun. They wait for their acknowledgments. */
  private final Map<String, TopicPosition> begun = new HashMap<>();

  /** The topics that are set aside. */
  private final Set<String> refused = new HashSet<>();

  /** Once it has begun, they name only a broker that has just taken a record. */
  private KafkaSettings settings;

  /** Made once the topics' partitions are known, which size its batches. */
  private volatile @Nullable AlertProducer producer;

  private int sizedPartitions;

  private long pendingSinceNanos;
  private int pendingAlerts;
  private long begunNanos;
  private int begunAlerts;
  private boolean endsAnExposure;

  TopicWriter(
      KafkaSettings settings,
      SurveyView survey,
      PublisherHealth health,
      Tenure tenure,
      InstantSource ownClock) {
    this.settings = settings;
    this.survey = survey;
    this.health = health;
    this.tenure = tenure;
    standby = new Standby(survey, tenure.rivals, ends);
    time = new BrokerTime(ownClock);
    stored = new Positions(settings, time, this::whileWaiting, standby::hear);
    try {
      topics = new Topics(settings);
    } catch (RuntimeException badProperty) {
      stored.close();
      throw badProperty;
    }
    reader = new AlertReader(settings, this::whileWaiting);
    watch = new TopicWatch(topics, ends, health.throttling);
    audits = new TopicAudits(survey, ends);
    earlierChoices = new EarlierChoices(survey);
  }

  /** Takes over from whoever published before. */
  void begin() throws ExecutionException, InterruptedException {
    survey.confirmLead();
    topics.providePositions();
    stored.connectAhead();
    topics.nowMillis().ifPresent(time::set);
    settings =
        stored.read(
            sound -> {
              topics.reconnect(sound);
              reader.reconnect(sound);
            });
    List<String> names = settings.topics().stream().map(Topic::name).toList();
    survey.askForCopies().get();

    List<Exception> refusals = takeEach(names);
    tenure.endDoubt(refused);
    if (refusals.size() == names.size()) {
      throw ExceptionUtils.asRuntimeException(refusals.getLast());
    }
    openProducer();
    var _ = watch.verdict().thenAccept(why -> producer().fail(why));
    watchTopics();
  }

  /** Tries again to take the topics that are set aside. */
  void retryRefused() throws ExecutionException, InterruptedException {
    if (!refused.isEmpty()) {
      var _ = survey.askForCopies(); // for the next try, since a silent node must hold up no topic
    }
    try {
      for (String name : List.copyOf(refused)) {
        var _ = takeEach(List.of(name));
      }
    } catch (ExecutionException | RuntimeException failure) {
      producer().flush(); // so that the next writer finds all that is on its way
      throw failure;
    }
    tenure.endDoubt(refused);
    watchTopics();
    if (partitions() > sizedPartitions) {
      checkpoint();
      producer().close();
      openProducer();
    }
  }

  /** False for a topic that it leaves to another publisher, or has set aside. */
  boolean writes(String topic) {
    return positions.containsKey(topic);
  }

  /** If so, it takes nothing more from the topic's last stream. */
  boolean needsStream(String topic) {
    return streamless.contains(topic);
  }

  /** The topic with the filter that chooses its next alerts. */
  Topic asAtPosition(String topic) {
    return Topic.of(topic, stretch(topic).condition());
  }

  /** How that filter is to be read. */
  Topic.Reading reading(String topic) {
    return writes(topic) ? stretch(topic).reading() : Topic.Reading.TODAYS;
  }

  /** Where the stream that it needs is to start. */
  Selection.Bounds beginStream(String topic) {
    streamless.remove(topic);
    return position(topic).rest();
  }

  /** Lets the check of what earlier releases published go on, and stores what it finds. */
  void audit() throws ExecutionException, InterruptedException {
    for (var news : audits.news(settings, positions).entrySet()) {
      String topic = news.getKey();
      checkpoint();
      TopicPosition checked = position(topic).withUnchecked(news.getValue());
      store(Map.of(topic, TopicPast.excused(checked, settings)));
      position(topic).requireNoGap(topic);
      health.resumed(Map.of(topic, position(topic)));
    }
  }

  /** Hears of the other publishers, and says whether the next writer should take a topic. */
  boolean findsAnotherSilent() throws ExecutionException, InterruptedException {
    try {
      stored.follow();
      standby.compare();
    } catch (ExecutionException | RuntimeException failure) {
      producer().flush(); // so that the next writer finds all that is on its way
      throw failure;
    }
    Map<String, TopicPosition> buried = new HashMap<>(positions);
    buried.keySet().removeIf(name -> !stored.isBuried(name));
    if (!buried.isEmpty()) {
      store(buried);
    }
    health.standsBy(standby.positions(), tenure.rivals::isFormerSelf);
    return standby.hasTopicToTake();
  }

  /** As it is stored. */
  TopicPosition position(String topic) {
    return Objects.requireNonNull(positions.get(topic));
  }

  /**
   * An alert that failed before goes alone. Then all before it reach the consumers, further
   * attempts repeat none of them, and if it is refused it holds only its own topic.
   */
  void add(TopicSubscriber.Alert alert) throws ExecutionException, InterruptedException {
    if (endsStretch(alert.topic(), Place.after(alert))) {
      return;
    }
    if (health.hasFailed(alert)) {
      checkpoint();
      addAlone(alert);
    } else {
      send(alert);
    }
  }

  void add(TopicSubscriber.Unread unread) throws ExecutionException, InterruptedException {
    if (endsStretch(unread.topic(), Place.after(unread))) {
      return;
    }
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
    String topic = completed.topic();
    Place place = Place.afterExposure(completed.exposureId());
    if (!endsStretch(topic, place)) {
      storeDigest(topic, completed.exposureId());
      move(topic, position(topic).completed(completed.exposureId()));
      endsAnExposure = true;
    }
  }

  /** Whether a topic that has moved since the last checkpoint has further to go. */
  boolean isOnItsWayTo(long exposureId) {
    return Stream.concat(pending.keySet().stream(), begun.keySet().stream())
        .map(topic -> Objects.requireNonNull(pending.getOrDefault(topic, begun.get(topic))))
        .anyMatch(position -> position.completeThrough() < exposureId);
  }

  /**
   * With more to come, a checkpoint begins once a second, and alerts are sent on while it waits. So
   * the brokers never run dry, unless they are so slow that it waits for another second.
   */
  void checkpointIfDue(boolean isMoreToCome) throws ExecutionException, InterruptedException {
    watch.check();
    if (endsAnExposure && !isMoreToCome) {
      checkpoint();
    } else if (begun.isEmpty()) {
      if (!pending.isEmpty() && isAnIntervalAgo(pendingSinceNanos)) {
        beginCheckpoint();
      }
    } else if (producer().hasWritten(begun)) {
      endCheckpoint();
    } else if (isAnIntervalAgo(begunNanos)) {
      checkpoint();
    }
  }

  /** Waits for all that was sent, and then stores the positions that it leads to. */
  void checkpoint() throws ExecutionException, InterruptedException {
    if (!pending.isEmpty() || !begun.isEmpty()) {
      producer().flush();
      beginCheckpoint();
      endCheckpoint();
    }
    endsAnExposure = false;
  }

  @Override
  public void close() {
    watch.close();
    audits.close();
    Optional.ofNullable(producer).ifPresent(AlertProducer::close);
    reader.close();
    topics.close();
    stored.close();
  }

  /** Takes these topics, together if it can, and returns why any are set aside. */
  private List<Exception> takeEach(List<String> names)
      throws ExecutionException, InterruptedException {
    List<String> together = new ArrayList<>(names);
    List<String> alone = new ArrayList<>(names);
    for (int tries = 0; tries < JOINT_TRIES && together.size() > 1; tries++) {
      Optional<Exception> refusal = tryToTake(together);
      if (refusal.isEmpty()) {
        alone.removeAll(together);
      }
      Optional<String> culprit = refusal.flatMap(TopicWriter::topicOf);
      if (culprit.isEmpty()) {
        break;
      }
      together.remove(culprit.get());
    }
    List<Exception> refusals = new ArrayList<>();
    for (String name : alone) {
      tryToTake(List.of(name))
          .ifPresent(
              refusal -> {
                if (PublisherHealth.halts(refusal)) {
                  tenure.noteRefused(name, refusal);
                }
                health.failed(List.of(name), refusal);
                refusals.add(refusal);
              });
    }
    return refusals;
  }

  /** Takes all of these, or sets all aside and returns why. */
  private Optional<Exception> tryToTake(List<String> names)
      throws ExecutionException, InterruptedException {
    try {
      take(names);
      return Optional.empty();
    } catch (ExecutionException | RuntimeException failure) {
      watch.check(); // which may have thrown it, of another topic
      if (failure instanceof OwnHistory.Foreign
          || !(PublisherHealth.halts(failure) || failure instanceof InDoubt.OfOneTopic)) {
        throw failure;
      }
      names.forEach(this::setAside);
      return Optional.of(failure);
    }
  }

  private static Optional<String> topicOf(Exception refusal) {
    return switch (refusal) {
      case TopicRefused one -> Optional.of(one.topic);
      case InDoubt.OfOneTopic one -> Optional.of(one.topic);
      default -> Optional.empty();
    };
  }

  private void take(List<String> names) throws ExecutionException, InterruptedException {
    watch.requireSame(tenure.topicIds(names));
    Map<String, TopicPosition> taken = new HashMap<>();
    new TakeOver(settings, survey, stored, topics, reader, tenure, standby)
        .claim(topics.provide(names))
        .forEach(
            (name, claim) -> {
              TopicPosition position = claim.position();
              taken.put(name, position);
              tails.put(name, claim.tails());
              enterStretch(name, position, claim.place());
              ends.begin(
                  name, Objects.requireNonNull(position.ends()), ToldEnd.offsets(claim.ends()));
              ends.hear(name, claim.ends());
            });
    positions.putAll(taken);
    names.forEach(refused::remove);
    health.resumed(taken);
    health.standsBy(standby.positions(), tenure.rivals::isFormerSelf);
  }

  /** Nothing of it may be on its way, or wait for a checkpoint. */
  private void setAside(String topic) {
    refused.add(topic);
    positions.remove(topic);
    tails.remove(topic);
    streamless.remove(topic);
    stored.release(topic);
    standby.forget(topic);
  }

  private void watchTopics() {
    Map<String, String> ids = new HashMap<>();
    positions.forEach((name, position) -> ids.put(name, position.topicId()));
    standby.positions().forEach((name, position) -> ids.put(name, position.topicId()));
    tenure.noteTopicIds(ids);
    watch.watch(ids);
  }

  private FilterHistory.Stretch stretch(String topic) {
    return Objects.requireNonNull(stretches.get(topic));
  }

  private void enterStretch(String topic, TopicPosition position, Place place) {
    stretches.put(topic, position.stretchAt(place));
    streamless.add(topic);
  }

  /** Whether the stream has run past its filter's time. If so, the topic moves to that end. */
  private boolean endsStretch(String topic, Place reached)
      throws ExecutionException, InterruptedException {
    Optional<Place> end = stretch(topic).end().filter(reached::isPast);
    if (end.isPresent()) {
      TopicPosition there = position(topic).at(end.get().completeThrough(), end.get().alertId());
      storeDigest(topic, there.exposureId());
      move(topic, there);
      checkpoint();
      enterStretch(topic, there, end.get());
    }
    return end.isPresent();
  }

  private static boolean isAnIntervalAgo(long nanos) {
    return System.nanoTime() - nanos > CHECKPOINT_INTERVAL.toNanos();
  }

  private void beginCheckpoint() {
    pending.forEach((topic, position) -> begun.put(topic, position.withEnds(ends.passed(topic))));
    begunAlerts += pendingAlerts;
    begunNanos = System.nanoTime();
    pending.clear();
    pendingAlerts = 0;
  }

  private void endCheckpoint() throws ExecutionException, InterruptedException {
    // A later digest may have been stored meanwhile, and must stay.
    begun.replaceAll((topic, reached) -> position(topic).movedTo(reached));
    store(begun);
    health.checkpointed(begun, begunAlerts);
    begun.clear();
    begunAlerts = 0;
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
  private void hold(AlertProducer.SendFailed failure)
      throws ExecutionException, InterruptedException {
    if (!PublisherHealth.halts(failure)) {
      throw failure;
    }
    pending.clear();
    pendingAlerts = 0;
    health.failed(List.of(failure.topic), failure);
    producer().close();
    openProducer();
    store(Map.of(failure.topic, position(failure.topic).held()));
    setAside(failure.topic);
    watchTopics();
  }

  private void send(TopicSubscriber.Alert alert) throws ExecutionException, InterruptedException {
    storeDigest(alert.topic(), Ids.exposureOf(alert.alertId()));
    TopicPosition position = position(alert.topic());
    int partition = AlertProducer.partitionOf(alert, position.partitions());
    if (!isThere(alert, partition)) {
      producer().send(alert, partition, time.millis());
    }
    move(alert.topic(), position.after(alert.alertId()));
    pendingAlerts++;
  }

  private boolean isThere(TopicSubscriber.Alert alert, int partition)
      throws ExecutionException, InterruptedException {
    String topic = alert.topic();
    Tail tail = Objects.requireNonNull(tails.get(topic)).get(partition);
    Tail.Finding finding =
        tail.find(alert, offset -> ends.found(topic, partition, offset, alert.alertId()));
    if (finding == Tail.Finding.PASSED_OVER && wasChosen(alert)) {
      checkpoint();
      LOG.error("partition {} of topic '{}' lacks alert {}", partition, topic, alert.alertId());
      store(Map.of(topic, position(topic).withGapIn(partition))); // retention could hide it
      throw Tail.Gap.ahead(topic, partition);
    }
    return finding != Tail.Finding.TO_SEND;
  }

  /** Whether the writer of that part of the topic is known to have selected this alert too. */
  private boolean wasChosen(TopicSubscriber.Alert alert)
      throws ExecutionException, InterruptedException {
    String topic = alert.topic();
    return stretch(topic).isKnown()
        && (Ids.exposureOf(alert.alertId()) > position(topic).earlierThrough()
            || earlierChoices.has(asAtPosition(topic), alert.alertId()));
  }

  private int partitions() {
    return Math.max(1, positions.values().stream().mapToInt(TopicPosition::partitions).sum());
  }

  private void openProducer() {
    sizedPartitions = Math.max(sizedPartitions, partitions());
    var client = settings.alertProducer(sizedPartitions, ends, health.throttling::note);
    GuardedProducers.connectAhead(client, positions.keySet());
    producer = new AlertProducer(client, ends, this::whileWaiting, health::advanced);
    watch.check();
  }

  private AlertProducer producer() {
    return Objects.requireNonNull(producer, "the writer has not begun");
  }

  private void whileWaiting() {
    if (stored.isThrottled() || reader.isThrottled()) {
      health.throttling.note();
    }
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
      watch.confirm(this::whileWaiting);
    } catch (ExecutionException unanswered) {
      checkpoint(); // a read fails at a mere change of leader, which must repeat nothing
      throw unanswered;
    }
    Map<String, TopicPosition> extended = new HashMap<>(positions);
    extended.values().removeIf(position -> position.digestAsOf() >= asOf);
    extended.replaceAll((_, position) -> position.withDigest(asOf, digest));
    store(extended);
    health.advanced(topic);
    survey.requireLead();
  }

  private void store(Map<String, TopicPosition> moved)
      throws ExecutionException, InterruptedException {
    Map<String, TopicPosition> changed = new HashMap<>(moved);
    changed.replaceAll((topic, position) -> position.withEpochs(ends.epochs(topic)));
    try {
      stored.follow(); // a record that cannot count is better not written
      stored.write(changed);
    } catch (ExecutionException | KafkaException | Unavailable failure) {
      producer().flush(); // so that the next writer finds all that is on its way
      throw failure;
    }
    tenure.noteStored(changed);
    changed.values().forEach(survey::keepCopy);
    positions.putAll(changed);
  }
}
