package skytile.publish.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InvalidTimestampException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.protocol.Errors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.world.BadInput;
import skytile.world.Unavailable;

/**
 * The compacted topic that holds each topic's {@link TopicPosition}, as JSON. A consumer group's
 * offsets would not do: brokers forget them after an idle week.
 *
 * <p>It alone is written in transactions, under one transactional id for the whole cluster. So once
 * {@link #fence} returns, no earlier publisher can store a position. Other clusters have other ids,
 * so between them the topic's order decides: see {@link #claim}.
 */
final class Positions implements AutoCloseable {
  static final String TOPIC = "skytile-positions";

  private static final Logger LOG = LoggerFactory.getLogger(Positions.class);

  /** No topic may have these names. */
  private static final String MARK = "_mark";

  private static final String CLAIM = "_claim";

  static final TopicPartition PARTITION = new TopicPartition(TOPIC, 0);
  private static final Duration POLL = Duration.ofMillis(20);
  static final Duration STALL = Duration.ofSeconds(15);
  private static final ObjectMapper JSON =
      new ObjectMapper().disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

  /** Of each topic, for going back after a loss. Compaction may leave fewer. */
  static final int POSITIONS_KEPT = 1024;

  /** The positions of the topics that are published to, as committed before an offset. */
  record Reading(long end, Map<String, Deque<byte[]>> byTopic) {
    Optional<TopicPosition> last(String topic) throws IOException {
      Deque<byte[]> all = byTopic.get(topic);
      return all == null ? Optional.empty() : Optional.of(parse(all.getLast()));
    }

    List<TopicPosition> newestFirst(String topic) throws IOException {
      List<TopicPosition> positions = new ArrayList<>();
      for (byte[] json : byTopic.getOrDefault(topic, new ArrayDeque<>())) {
        positions.add(parse(json));
      }
      return positions.reversed();
    }

    /** The topics that have a position or a claim in it. */
    Set<String> touched() throws IOException {
      Set<String> names = new HashSet<>(byTopic.keySet());
      for (byte[] json : byTopic.getOrDefault(CLAIM, new ArrayDeque<>())) {
        names.addAll(List.of(JSON.readValue(json, String[].class)));
      }
      return names;
    }
  }

  private static final class Stalled extends Unavailable {
    Stalled() {
      super("topic '" + TOPIC + "' cannot be read to its end");
    }
  }

  private final KafkaSettings settings;
  private final BrokerTime time;
  private final Runnable requireLead;
  private Producer<byte[], byte[]> producer;
  private int stuckIds;

  Positions(KafkaSettings settings, BrokerTime time, Runnable requireLead) {
    this.settings = settings;
    this.time = time;
    this.requireLead = requireLead;
    producer = settings.positionProducer(transactionalId());
  }

  /**
   * Fences under the first of the cluster's ids that works. Nobody can store a position under one
   * that is stuck, and every leader passes over the same ones.
   */
  void fence(Topics topics, SurveyView survey, StuckIds stuck)
      throws ExecutionException, InterruptedException {
    while (stuck.isStillStuck(topics, transactionalId())
        || !fenceUnlessStuck(topics, survey, stuck)) {
      LOG.warn(
          "the brokers cannot end a transaction of {}, so another id is used", transactionalId());
      close();
      stuckIds++;
      producer = settings.positionProducer(transactionalId());
    }
  }

  private boolean fenceUnlessStuck(Topics topics, SurveyView survey, StuckIds stuck)
      throws ExecutionException, InterruptedException {
    survey.confirmLead();
    try {
      fence();
      return true;
    } catch (TimeoutException slow) {
      if (!stuck.provesStuck(topics, transactionalId())) {
        throw slow;
      }
      return false;
    }
  }

  private String transactionalId() {
    return KafkaSettings.transactionalId(settings.cluster(), stuckIds);
  }

  /**
   * Also settles the earlier publisher's last transaction, which may hold an old release's alerts.
   */
  void fence() {
    try {
      producer.initTransactions();
    } catch (KafkaException failure) {
      // The client gives this refusal neither a type nor a cause.
      if (String.valueOf(failure.getMessage())
          .contains(Errors.INVALID_TRANSACTION_TIMEOUT.message())) {
        throw new BadInput(
            "the brokers refuse the publisher's transaction.timeout.ms, which is %s by default."
                    .formatted(KafkaSettings.TRANSACTION_MILLIS)
                + " Raise their transaction.max.timeout.ms, or lower it in kafka-client-file");
      }
      throw failure;
    }
  }

  Reading read(Topics topics) throws ExecutionException, InterruptedException {
    long end = end(topics);
    try {
      return read(0, end);
    } catch (Stalled stalled) {
      topics.endTransactionsBefore(end);
      throw stalled;
    }
  }

  /** Returns once they are committed. */
  void write(Map<String, TopicPosition> positions) throws ExecutionException, InterruptedException {
    producer.beginTransaction();
    sendAll(positions);
    awaitCommit();
  }

  /**
   * The same, unless another cluster has claimed one of the topics, or stored a position of it,
   * since that reading. Of two that claim at once, the later in the topic waits for the outcome of
   * the earlier, and so sees its first record, which names all that it claims.
   */
  void claim(Map<String, TopicPosition> positions, Reading basis)
      throws ExecutionException, InterruptedException, IOException {
    if (positions.isEmpty()) {
      return;
    }
    producer.beginTransaction();
    Future<RecordMetadata> first = send(CLAIM, JSON.writeValueAsString(positions.keySet()));
    awaitAnswer(first);
    if (!Collections.disjoint(
        read(basis.end(), first.get().offset()).touched(), positions.keySet())) {
      producer.abortTransaction();
      throw new Unavailable("another cluster is writing to the same topics");
    }
    sendAll(positions);
    awaitCommit();
  }

  static String keyOf(ConsumerRecord<byte[], byte[]> record) {
    return new String(record.key(), UTF_8);
  }

  static TopicPosition parse(byte[] json) throws IOException {
    return JSON.readValue(json, TopicPosition.class);
  }

  private void sendAll(Map<String, TopicPosition> positions)
      throws ExecutionException, InterruptedException {
    for (Topic topic : settings.topics()) {
      TopicPosition position = positions.get(topic.name());
      if (position != null) {
        Future<RecordMetadata> sent = send(topic.name(), JSON.valueToTree(position).toString());
        if (sent.isDone()) {
          sent.get(); // or each of the rest would wait its own time for absent brokers
        }
      }
    }
  }

  /** Leaves an open transaction for the next publisher's fencing to abort. */
  @Override
  public void close() {
    producer.close(Duration.ZERO);
  }

  /**
   * Finds the topic's end by writing a mark there. A broker that has lost its partition without
   * knowing it still tells an old end, but cannot take a record.
   */
  private long end(Topics topics) throws ExecutionException, InterruptedException {
    try {
      return commitMark(topics);
    } catch (ExecutionException failure) {
      if (!(failure.getCause() instanceof InvalidTimestampException)) {
        throw failure;
      }
      producer.abortTransaction();
      return commitMark(topics);
    }
  }

  /** Also learns the brokers' time, since even a mark that they refuse opens a transaction. */
  private long commitMark(Topics topics) throws ExecutionException, InterruptedException {
    producer.beginTransaction();
    Future<RecordMetadata> written = send(MARK, "{}");
    awaitAnswer(written);
    topics.transactionStartMillis(transactionalId()).ifPresent(time::set);
    long offset = written.get().offset();
    awaitCommit();
    return offset;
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

  /** Returns once the record is written or refused, which the producer's own limit ensures. */
  private void awaitAnswer(Future<RecordMetadata> sent) throws InterruptedException {
    while (!sent.isDone()) {
      requireLead.run();
      TimeUnit.MILLISECONDS.sleep(1);
    }
  }

  /**
   * A commit that timed out is still under way, and may be waited for again. But one that is stuck
   * on a stale broker would last until its transaction expires, and new clients get past that.
   */
  private void awaitCommit() {
    long endNanos = System.nanoTime() + settings.requestLimit().toNanos();
    while (true) {
      try {
        producer.commitTransaction();
        return;
      } catch (TimeoutException slow) {
        if (System.nanoTime() - endNanos >= 0) {
          throw slow;
        }
        requireLead.run();
      }
    }
  }

  /**
   * Reads all between two offsets. The log's stable end could lie before our last commit, behind an
   * open transaction of someone else's.
   */
  private Reading read(long from, long end) {
    Map<String, Deque<byte[]>> stored = new HashMap<>();
    List<String> names = settings.topics().stream().map(Topic::name).toList();
    Duration call = Duration.ofMillis(KafkaSettings.CALL_MILLIS);
    try (Consumer<byte[], byte[]> consumer = settings.consumer()) {
      consumer.assign(List.of(PARTITION));
      consumer.seek(PARTITION, from);
      long heardNanos = System.nanoTime();
      while (consumer.position(PARTITION, call) < end) {
        for (ConsumerRecord<byte[], byte[]> record : consumer.poll(POLL)) {
          String name = keyOf(record);
          if (record.offset() < end && (names.contains(name) || name.equals(CLAIM))) {
            Deque<byte[]> ofTopic = stored.computeIfAbsent(name, _ -> new ArrayDeque<>());
            ofTopic.addLast(record.value());
            if (ofTopic.size() > POSITIONS_KEPT) {
              ofTopic.removeFirst();
            }
          }
          heardNanos = System.nanoTime();
        }
        requireLead.run();
        if (System.nanoTime() - heardNanos > STALL.toNanos()) {
          throw new Stalled();
        }
      }
    }
    return new Reading(end, stored);
  }
}
