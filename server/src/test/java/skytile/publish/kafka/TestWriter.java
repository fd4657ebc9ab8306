package skytile.publish.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.nio.ByteBuffer;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiPredicate;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.apache.avro.io.BinaryData;
import skytile.alert.Recipe;
import skytile.exposure.HistoryDigest;
import skytile.exposure.Ids;
import skytile.world.SimulatedDisk;
import skytile.world.Unavailable;

/** A real {@link TopicWriter} of one topic, for a made-up survey whose node thinks it leads. */
final class TestWriter implements SurveyView, AutoCloseable {
  static final int SMALL = 16;

  private static final AtomicInteger NODES = new AtomicInteger(100);

  final PublisherHealth health;
  LongFunction<Optional<HistoryDigest>> history = id -> Optional.of(new HistoryDigest(0, id));

  /** Only a quorum read shows it. */
  boolean isDeposed;

  long lastDecided;

  /** Whether the brokers' last alerts are its own, as a look-up would tell. */
  boolean hasEveryAlert = true;

  /** The survey's alerts of an exposure, in order. */
  LongFunction<List<Place>> alertsOf = id -> List.of(Place.after(id, Ids.alertId(id, 0)));

  /** Whether a condition selects the alert with this id. */
  BiPredicate<String, Long> selects = (_, _) -> true;

  /** False for an alert that the condition did not select under release 4.0, and now does. */
  BiPredicate<String, Long> selectedEarlier = (_, _) -> true;

  /** False for one that it selected only then. */
  BiPredicate<String, Long> selectedToday = (_, _) -> true;

  /** Completes once the other nodes have told their copies. */
  CompletableFuture<?> othersCopies = CompletableFuture.completedFuture(null);

  /** Its cluster's, which a test may share among writers. */
  Map<PositionCopies.Key, TopicPosition> copies = new HashMap<>();

  private final KafkaSettings settings;
  private final Tenure tenure;
  private final String topic;
  final TopicWriter writer;

  /** Of a node that has not published before. */
  TestWriter(KafkaSettings settings) {
    this(settings, InstantSource.system());
  }

  TestWriter(KafkaSettings settings, InstantSource clock) {
    this(settings, tenure(settings, System::nanoTime), clock);
  }

  TestWriter(KafkaSettings settings, Tenure tenure) {
    this(settings, tenure, InstantSource.system());
  }

  private TestWriter(KafkaSettings settings, Tenure tenure, InstantSource clock) {
    this.settings = settings;
    this.tenure = tenure;
    topic = settings.topics().getFirst().name();
    health = new PublisherHealth(settings.topics(), () -> true, System::nanoTime);
    writer = new TopicWriter(settings, this, health, tenure, clock);
  }

  static Tenure tenure(KafkaSettings settings, LongSupplier nanoTime) {
    return new Tenure(settings.cluster(), NODES.getAndIncrement(), nanoTime);
  }

  /** Of a node that has waited out its doubt of a short partition whenever it looks again. */
  static TestWriter believing(KafkaSettings settings) {
    AtomicLong nanos = new AtomicLong();
    Tenure tenure = tenure(settings, () -> nanos.addAndGet(Tenure.DOUBT.toNanos()));
    return new TestWriter(settings, tenure);
  }

  /** Of a new cluster. */
  static KafkaSettings settings(String brokers, String topic, int partitions) {
    List<Topic> topics = List.of(Topic.unfiltered(topic));
    return new KafkaSettings(UUID.randomUUID(), brokers, Map.of(), topics, partitions, 1);
  }

  /** The problem with which this writer halts at its start. */
  static String refusal(TestWriter writer) {
    try (writer) {
      Throwable failure = catchThrowable(writer::begin);
      assertThat(failure).isNotNull();
      writer.health.failed(failure);
    }
    assertThat(writer.health.status().state()).isEqualTo(KafkaStatus.State.HALTED);
    return writer.health.status().problem();
  }

  static byte[] key(long objectId) {
    return ByteBuffer.allocate(Long.BYTES).putLong(objectId).array();
  }

  static byte[] value(long objectId, long alertId, int bytes) {
    byte[] value =
        ByteBuffer.allocate(bytes)
            .put((byte) 0)
            .putInt(Recipe.of(Recipe.NEWEST).schema().id())
            .array();
    int next = TopicSubscriber.FRAME_BYTES;
    next += BinaryData.encodeLong(alertId, value, next);
    BinaryData.encodeLong(objectId, value, next);
    return value;
  }

  TestWriter begin() throws Exception {
    writer.begin();
    return this;
  }

  /** The next attempt of the same leader, which has not begun. */
  TestWriter next() {
    TestWriter next = new TestWriter(settings, tenure);
    next.history = history;
    next.alertsOf = alertsOf;
    next.selects = selects;
    next.copies = copies;
    next.lastDecided = lastDecided;
    return next;
  }

  /** What stops it while it has nothing to send. */
  Throwable awaitFailure() throws InterruptedException {
    while (true) {
      Throwable failure = catchThrowable(() -> writer.checkpointIfDue(false));
      if (failure != null) {
        return failure;
      }
      Thread.sleep(20);
    }
  }

  TopicPosition position() {
    return writer.position(topic);
  }

  void send(long objectId, long alertId, int bytes) throws Exception {
    do {
      var _ = writer.beginStream(topic);
      if (isSelected(writer.asAtPosition(topic), alertId)) {
        writer.add(alert(objectId, alertId, bytes));
      }
    } while (writer.needsStream(topic));
  }

  void complete(long exposureId) throws Exception {
    do {
      var _ = writer.beginStream(topic);
      writer.add(new TopicSubscriber.Completed(topic, exposureId));
    } while (writer.needsStream(topic));
    writer.checkpointIfDue(false);
  }

  /** Gives the writer the survey's alerts as streams do, each from the position on. */
  void streamThrough(long exposureId) throws Exception {
    while (position().completeThrough() < exposureId) {
      var _ = writer.beginStream(topic);
      Place start = Place.of(position(), this);
      List<Place> stream = new ArrayList<>();
      Topic by = writer.asAtPosition(topic);
      if (writer.reading(topic) == Topic.Reading.EARLIER) {
        replay(by, start.completeThrough() + 1, exposureId, stream::add);
      } else {
        stream(by, start.completeThrough() + 1, exposureId, stream::add);
      }
      if (writer.reading(topic) == Topic.Reading.TODAYS) {
        stream.removeIf(place -> !selectedToday.test(by.condition().orElse(""), place.alertId()));
      }
      for (Place next : stream) {
        if (!next.isPast(start) || writer.needsStream(topic)) {
          continue;
        }
        if (next.alertId() == 0) {
          writer.add(new TopicSubscriber.Completed(topic, next.completeThrough()));
        } else {
          writer.add(alert(next.objectId(), next.alertId(), SMALL));
        }
      }
      checkpoint();
    }
  }

  /** Returns once nothing is left to check. */
  void awaitAudit() throws Exception {
    while (position().unchecked() != null) {
      writer.audit();
      Thread.sleep(10);
    }
  }

  private TopicSubscriber.Alert alert(long objectId, long alertId, int bytes) {
    return new TopicSubscriber.Alert(
        topic, alertId, key(objectId), value(objectId, alertId, bytes));
  }

  private boolean isSelected(Topic by, long alertId) {
    return selects.test(by.condition().orElse(""), alertId);
  }

  /** As in a backlog, where it does not wait for the brokers. */
  void beginCheckpoint() throws Exception {
    Thread.sleep(TopicWriter.CHECKPOINT_INTERVAL.plusMillis(1));
    writer.checkpointIfDue(true);
  }

  void checkpoint() throws Exception {
    writer.checkpoint();
  }

  /** One alert, whose object is named after its exposure. */
  void publishNext() throws Exception {
    long next = position().completeThrough() + 1;
    send(next, Ids.alertId(next, 0), SMALL);
    complete(next);
  }

  void publishThrough(long exposureId) throws Exception {
    while (position().completeThrough() < exposureId) {
      publishNext();
    }
  }

  @Override
  public void requireLead() {}

  @Override
  public void confirmLead() {
    if (isDeposed) {
      throw new Unavailable("no majority answers");
    }
  }

  @Override
  public boolean hasAlert(long alertId, byte[] value) {
    return hasEveryAlert;
  }

  @Override
  public long objectOf(long alertId) {
    return alertsOf.apply(Ids.exposureOf(alertId)).stream()
        .filter(alert -> alert.alertId() == alertId)
        .findAny()
        .map(Place::objectId)
        .orElse(0L);
  }

  @Override
  public void replay(Topic by, long from, long through, Predicate<Place> goesOn) {
    String condition = by.condition().orElse("");
    stream(
        by, from, through, at -> !selectedEarlier.test(condition, at.alertId()) || goesOn.test(at));
  }

  private void stream(Topic by, long from, long through, Predicate<Place> goesOn) {
    for (long id = from; id <= through; id++) {
      for (Place alert : alertsOf.apply(id)) {
        if (isSelected(by, alert.alertId()) && !goesOn.test(alert)) {
          return;
        }
      }
      var _ = goesOn.test(Place.afterExposure(id));
    }
  }

  @Override
  public void keepCopy(TopicPosition position) {
    copies.put(PositionCopies.Key.of(position), position);
  }

  @Override
  public Map<PositionCopies.Key, TopicPosition> copies() {
    return Map.copyOf(copies);
  }

  @Override
  public void offerCopy(TopicPosition position) {
    PositionCopies kept = new PositionCopies(new SimulatedDisk(0));
    copies.values().forEach(kept::keep);
    kept.hear(position);
    copies.putAll(kept.byTopic());
  }

  @Override
  public CompletableFuture<?> askForCopies() {
    return othersCopies;
  }

  @Override
  public long lastDecided() {
    return lastDecided;
  }

  @Override
  public Optional<HistoryDigest> digestAsOf(long exposureId) {
    return history.apply(exposureId);
  }

  @Override
  public void close() {
    writer.close();
  }
}
