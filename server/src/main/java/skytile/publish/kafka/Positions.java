package skytile.publish.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.world.Unavailable;

/**
 * The compacted topic that holds each topic's {@link TopicPosition}, as JSON. A consumer group's
 * offsets would not do: brokers forget them after an idle week.
 *
 * <p>Its order decides who writes to a topic, by the rule of {@link CountedPositions}. A writer
 * follows it throughout, and reads each of its own records back. So no transaction is needed, and
 * nothing that a dead writer leaves can hold up another.
 */
final class Positions implements AutoCloseable {
  static final String TOPIC = "skytile-positions";
  static final TopicPartition PARTITION = new TopicPartition(TOPIC, 0);

  private static final Logger LOG = LoggerFactory.getLogger(Positions.class);

  /** No topic may have this name. */
  private static final String MARK = "_mark";

  /** A consumer can stay for good with a broker that has lost the partition without knowing it. */
  private static final Duration STALL = Duration.ofMillis(KafkaSettings.CALL_MILLIS);

  private static final String SEEN = "seen";
  private static final long LEAD_CHECK_MILLIS = 200;
  static final ObjectMapper JSON =
      new ObjectMapper().disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

  /** Another writer has stored a position of a topic that this one has, or has just claimed. */
  static final class Displaced extends Unavailable {
    Displaced(String topic) {
      super("another publisher has taken topic '" + topic + "'");
    }
  }

  private final KafkaSettings settings;
  private final BrokerTime time;
  private final Runnable requireLead;
  private final BiConsumer<String, TopicPosition> onCounted;
  private final Producer<byte[], byte[]> producer;
  private final LogReader reader;
  private final Map<String, CountedPositions> byTopic = new HashMap<>();

  /** The offset of this writer's last record, for each topic that it has stored. */
  private final Map<String, Long> written = new HashMap<>();

  /** All records before this offset have been taken in. */
  private long seen;

  /**
   * @param requireLead runs throughout each wait, and ends it by throwing
   * @param onCounted is given each position that counts, with its topic
   */
  Positions(
      KafkaSettings settings,
      BrokerTime time,
      Runnable requireLead,
      BiConsumer<String, TopicPosition> onCounted) {
    this.settings = settings;
    this.time = time;
    this.requireLead = requireLead;
    this.onCounted = onCounted;
    settings.topics().forEach(topic -> byTopic.put(topic.name(), new CountedPositions()));
    reader = new LogReader(settings.positionConsumer(), STALL, requireLead);
    try {
      producer = settings.positionProducer();
    } catch (RuntimeException badProperty) {
      reader.close();
      throw badProperty;
    }
  }

  /**
   * Has its producer find the topic's leader meanwhile. A producer that is brand new would ask the
   * broker that it began at, so every writer might get the same stale answer.
   */
  void connectAhead() {
    GuardedProducers.connectAhead(producer, List.of(TOPIC));
  }

  /**
   * Reads the topic to its end, which it finds by writing a mark there. A broker that has lost its
   * partition without knowing it still tells an old end, but cannot take a record.
   *
   * @param onMarked is given the result before the reading, so that other clients connect meanwhile
   * @return settings for clients that begin at the broker that took the mark, and so meet no such
   *     broker
   */
  KafkaSettings read(Consumer<KafkaSettings> onMarked)
      throws ExecutionException, InterruptedException {
    // Each new producer may begin at such a broker, so a few tries must fit in one request's time.
    long mark = await(send(MARK, "{}"), settings.requestLimit().dividedBy(3));
    KafkaSettings sound = settings.through(leader());
    onMarked.accept(sound);
    reader.reconnect(sound.positionConsumer());
    reader.seekToBeginning(PARTITION);
    readThrough(mark);
    return sound;
  }

  /** Takes in what has come, without waiting for the brokers. Throws {@link Displaced}. */
  void follow() {
    reader.poll().forEach(this::takeIn);
    requireKept();
  }

  /** Those that count, as far as the topic has been read. */
  List<TopicPosition> newestFirst(String topic) {
    return of(topic).newestFirst();
  }

  /** The last that counted, though a tombstone may have removed it since. */
  Optional<TopicPosition> latest(String topic) {
    return of(topic).latest();
  }

  /** True also if a tombstone has removed its position. */
  boolean hasRecordOf(String topic) {
    return of(topic).offset() >= 0;
  }

  /** Whether the topic's last record is one that does not count. */
  boolean isBuried(String topic) {
    return of(topic).isBuried();
  }

  /**
   * Returns once they are stored, and count. Throws {@link Displaced} if another writer has stored
   * one of these topics since this one last read, or has taken any of its others.
   */
  void write(Map<String, TopicPosition> positions) throws ExecutionException, InterruptedException {
    requireKept();
    Map<String, Future<RecordMetadata>> sent = new HashMap<>();
    for (var position : positions.entrySet()) {
      ObjectNode json = JSON.valueToTree(position.getValue());
      Future<RecordMetadata> one = send(position.getKey(), json.put(SEEN, seen).toString());
      if (one.isDone()) {
        one.get(); // or each of the rest would wait its own time for absent brokers
      }
      sent.put(position.getKey(), one);
    }
    long last = -1;
    for (var one : sent.entrySet()) {
      long offset = await(one.getValue(), settings.requestLimit());
      if (offset < seen) {
        throw InDoubt.hasMoved(TOPIC);
      }
      written.put(one.getKey(), offset);
      last = Math.max(last, offset);
    }
    readThrough(last);
    requireKept();
  }

  boolean isThrottled() {
    return reader.isThrottled();
  }

  /** From now on, another writer may store this topic without displacing this one. */
  void release(String topic) {
    written.remove(topic);
  }

  @Override
  public void close() {
    producer.close(Duration.ZERO);
    reader.close();
  }

  private CountedPositions of(String topic) {
    return Objects.requireNonNull(byTopic.get(topic));
  }

  private Node leader() {
    return producer.partitionsFor(TOPIC).stream()
        .filter(each -> each.partition() == PARTITION.partition() && each.leader() != null)
        .map(PartitionInfo::leader)
        .findAny()
        .orElseThrow(() -> new Unavailable("no broker leads topic '" + TOPIC + "'"));
  }

  private void requireKept() {
    written.forEach(
        (topic, offset) -> {
          if (of(topic).offset() != offset) {
            throw new Displaced(topic);
          }
        });
  }

  private void readThrough(long offset) {
    while (reader.position() <= offset) {
      reader.nextBefore(offset + 1).forEach(this::takeIn);
    }
  }

  private void takeIn(ConsumerRecord<byte[], byte[]> record) {
    seen = record.offset() + 1;
    String topic = record.key() == null ? "" : new String(record.key(), UTF_8);
    if (!byTopic.containsKey(topic)) {
      return;
    }
    OptionalLong basis = OptionalLong.empty();
    Optional<TopicPosition> position = Optional.empty();
    if (record.value() != null) {
      try {
        JsonNode json = JSON.readTree(record.value());
        position = Optional.ofNullable(JSON.treeToValue(json, TopicPosition.class));
        basis = json.has(SEEN) ? OptionalLong.of(json.get(SEEN).asLong()) : basis;
      } catch (IOException _) {
        LOG.warn("offset {} of '{}' is no position, and counts as a tombstone", seen - 1, TOPIC);
      }
    }
    if (basis.orElse(0) > record.offset()) {
      // It was on its way when the brokers went back in time, and their epochs with them.
      position = position.map(early -> early.withEpochs(null));
    }
    if (of(topic).add(record.offset(), basis, position)) {
      position.ifPresent(counted -> onCounted.accept(topic, counted));
    }
  }

  private Future<RecordMetadata> send(String key, String json) {
    return producer.send(
        new ProducerRecord<>(
            TOPIC,
            PARTITION.partition(),
            time.millis(),
            key.getBytes(UTF_8),
            json.getBytes(UTF_8)));
  }

  /**
   * The record's offset. A producer asks who leads only of the brokers that it is connected to, and
   * for this one that may be just a broker that has lost the partition without knowing it. It would
   * try that one for minutes, so the writer ends at the limit, and the next has new clients.
   */
  private long await(Future<RecordMetadata> sent, Duration limit)
      throws ExecutionException, InterruptedException {
    long deadline = System.nanoTime() + limit.toNanos();
    while (true) {
      try {
        return sent.get(LEAD_CHECK_MILLIS, TimeUnit.MILLISECONDS).offset();
      } catch (TimeoutException _) {
        requireLead.run();
        if (System.nanoTime() - deadline > 0) {
          throw new Unavailable("the brokers take no record of topic '" + TOPIC + "' in time");
        }
      }
    }
  }
}
