package skytile.publish.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.nio.ByteBuffer;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.LongFunction;
import skytile.alert.Recipe;
import skytile.exposure.HistoryDigest;
import skytile.exposure.Ids;
import skytile.world.Unavailable;

/** A real {@link TopicWriter} of one topic, for a made-up survey whose node thinks it leads. */
final class TestWriter implements SurveyView, AutoCloseable {
  static final int SMALL = 13;

  final PublisherHealth health;
  LongFunction<Optional<HistoryDigest>> history = id -> Optional.of(new HistoryDigest(0, id));

  /** Only a quorum read shows it. */
  boolean isDeposed;

  /** How often the lead was confirmed, which comes before each wait for a fence. */
  int confirmations;

  long lastDecided;

  private final String topic;
  final TopicWriter writer;
  private Map<String, String> topicIds = Map.of();

  TestWriter(KafkaSettings settings) {
    this(settings, InstantSource.system());
  }

  TestWriter(KafkaSettings settings, InstantSource clock) {
    this(settings, new Rivals(System::nanoTime), clock);
  }

  TestWriter(KafkaSettings settings, Rivals rivals, InstantSource clock) {
    topic = settings.topics().getFirst().name();
    health = new PublisherHealth(settings.topics(), () -> true, System::nanoTime);
    writer = new TopicWriter(settings, this, health, rivals, clock);
  }

  /** Of a new cluster. */
  static KafkaSettings settings(String brokers, String topic, int partitions) {
    List<Topic> topics = List.of(new Topic(topic, Optional.empty()));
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

  static byte[] value(long alertId, int bytes) {
    return ByteBuffer.allocate(bytes).put((byte) 0).putInt(Recipe.NEWEST).putLong(alertId).array();
  }

  TestWriter begin() throws Exception {
    return begin(new StuckIds());
  }

  TestWriter begin(StuckIds stuck) throws Exception {
    topicIds = writer.begin(Map.of(), Map.of(), stuck);
    return this;
  }

  /** As the next attempt of the same leader. */
  TestWriter beginAfter(TestWriter last) throws Exception {
    topicIds = writer.begin(last.topicIds, last.writer.remembered(), new StuckIds());
    return this;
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
    writer.add(new TopicSubscriber.Alert(topic, alertId, key(objectId), value(alertId, bytes)));
  }

  void complete(long exposureId) throws Exception {
    writer.add(new TopicSubscriber.Completed(topic, exposureId));
    writer.checkpointIfDue(false);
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

  @Override
  public void requireLead() {}

  @Override
  public void confirmLead() {
    confirmations++;
    if (isDeposed) {
      throw new Unavailable("no majority answers");
    }
  }

  @Override
  public boolean hasAlert(long alertId, byte[] value) {
    return false;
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
