package skytile.publish.kafka;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.utils.Utils;

/**
 * Where to publish, and the clients that do it.
 *
 * @param clientProperties the operator's, such as for TLS; they override all but what the promises
 *     of no loss and of order rest on
 * @param partitions of a topic that has to be made
 * @param fromExposure where a topic that has never been published to begins
 */
public record KafkaSettings(
    UUID cluster,
    String brokers,
    Map<String, String> clientProperties,
    List<Topic> topics,
    int partitions,
    long fromExposure) {
  /** The rack of embedded brokers. They fail together and sync every write, so need no replicas. */
  public static final String EMBEDDED_RACK = "skytile-embedded";

  static final int MAX_RECORD_BYTES = 64 << 20;

  /** How long one call waits for the brokers. */
  static final int CALL_MILLIS = 5000;

  /**
   * A broker that has lost its partitions without knowing it holds each request to its limit, and
   * names no new leader. A client learns of one only when its metadata has aged.
   */
  private static final int REQUEST_MILLIS = 15_000;

  private static final int METADATA_AGE_MILLIS = 5000;

  /** Under the mebibyte that a topic takes by default. */
  private static final int MAX_BATCH_BYTES = 1_000_000;

  /** A fetch takes this much of each partition, or one batch. */
  private static final int PARTITION_FETCH_BYTES = 256 << 10;

  private static final int FETCH_BYTES = 4 << 20;

  private static final int POSITION_WAIT_MILLIS = 500;

  /** A consumer tells that it is throttled only by a metric, over two such windows. */
  private static final int METRICS_MILLIS = 2000;

  private static final int SIZED_BY_THE_KERNEL = -1;

  /**
   * {@link AlertProducer} says why one request is in flight.
   *
   * @param inUse how many partitions are written to, in all topics
   */
  Map<String, Object> alertProperties(int inUse) {
    Map<String, Object> properties =
        properties(
            Map.of(
                ProducerConfig.BATCH_SIZE_CONFIG, batchBytes(inUse),
                ProducerConfig.MAX_REQUEST_SIZE_CONFIG, MAX_RECORD_BYTES,
                ProducerConfig.BUFFER_MEMORY_CONFIG, MAX_RECORD_BYTES,
                ProducerConfig.SEND_BUFFER_CONFIG, SIZED_BY_THE_KERNEL),
            Map.of(ProducerConfig.MAX_IN_FLIGHT_REQUESTS_PER_CONNECTION, 1));
    return ofProducer(properties);
  }

  Producer<byte[], byte[]> alertProducer(int inUse, KnownEnds ends, Runnable onThrottled) {
    return GuardedProducers.ofAlerts(new ProducerConfig(alertProperties(inUse)), ends, onThrottled);
  }

  /** What the producer takes, unless the operator has changed that. */
  int maxRecordBytes() {
    String set = clientProperties.get(ProducerConfig.MAX_REQUEST_SIZE_CONFIG);
    return set == null ? MAX_RECORD_BYTES : Integer.parseInt(set.strip());
  }

  /** How long the brokers get for a request, unless the operator has changed that. */
  Duration requestLimit() {
    String set = clientProperties.get(CommonClientConfigs.REQUEST_TIMEOUT_MS_CONFIG);
    return Duration.ofMillis(set == null ? REQUEST_MILLIS : Integer.parseInt(set.strip()));
  }

  /** For clients that learn of the brokers from this one. It names none that has been fenced. */
  KafkaSettings through(Node broker) {
    String address = Utils.formatAddress(broker.host(), broker.port());
    return new KafkaSettings(cluster, address, clientProperties, topics, partitions, fromExposure);
  }

  Producer<byte[], byte[]> positionProducer() {
    return GuardedProducers.ofPositions(
        new ProducerConfig(
            ofProducer(
                properties(
                    Map.of(),
                    Map.of(
                        ProducerConfig.LINGER_MS_CONFIG,
                        0,
                        ProducerConfig.CLIENT_ID_CONFIG,
                        "skytile-positions")))));
  }

  /**
   * It reads past the open transactions of earlier releases. They wrote a position only once it was
   * true, so one that they never committed does no harm.
   */
  Consumer<byte[], byte[]> positionConsumer() {
    return consumer("read_uncommitted", POSITION_WAIT_MILLIS);
  }

  /** It is asked only for records that are there, so a fetch need not wait. */
  Consumer<byte[], byte[]> alertConsumer() {
    return consumer("read_committed", 1);
  }

  /** The same, but it sees a partition to its very end. */
  Consumer<byte[], byte[]> probeConsumer() {
    return consumer("read_uncommitted", 1);
  }

  /** An offset that a partition no longer has is an error, and no reason to read elsewhere. */
  private Consumer<byte[], byte[]> consumer(String isolation, int waitMillis) {
    return new KafkaConsumer<>(
        properties(
            Map.of(ConsumerConfig.METRICS_SAMPLE_WINDOW_MS_CONFIG, METRICS_MILLIS),
            Map.of(
                ConsumerConfig.FETCH_MAX_WAIT_MS_CONFIG,
                waitMillis,
                ConsumerConfig.MAX_PARTITION_FETCH_BYTES_CONFIG,
                Math.max(
                    PARTITION_FETCH_BYTES, batchBytes(Math.max(1, topics.size() * partitions))),
                ConsumerConfig.FETCH_MAX_BYTES_CONFIG,
                FETCH_BYTES,
                ConsumerConfig.MAX_POLL_RECORDS_CONFIG,
                Integer.MAX_VALUE,
                ConsumerConfig.RECEIVE_BUFFER_CONFIG,
                SIZED_BY_THE_KERNEL,
                ConsumerConfig.ISOLATION_LEVEL_CONFIG,
                isolation,
                ConsumerConfig.AUTO_OFFSET_RESET_CONFIG,
                "none",
                ConsumerConfig.ENABLE_AUTO_COMMIT_CONFIG,
                false,
                ConsumerConfig.ALLOW_AUTO_CREATE_TOPICS_CONFIG,
                false)),
        new ByteArrayDeserializer(),
        new ByteArrayDeserializer());
  }

  Admin admin() {
    return Admin.create(properties(Map.of(), Map.of()));
  }

  /** Leaves out the client's properties, which may hold a password. */
  @Override
  public String toString() {
    return brokers;
  }

  private static Map<String, Object> ofProducer(Map<String, Object> properties) {
    properties.remove(ProducerConfig.TRANSACTIONAL_ID_CONFIG);
    properties.putIfAbsent(ProducerConfig.MAX_BLOCK_MS_CONFIG, CALL_MILLIS);
    properties.put(ProducerConfig.ENABLE_IDEMPOTENCE_CONFIG, true);
    properties.put(ProducerConfig.ACKS_CONFIG, "all");
    properties.put(ProducerConfig.KEY_SERIALIZER_CLASS_CONFIG, ByteArraySerializer.class);
    properties.put(ProducerConfig.VALUE_SERIALIZER_CLASS_CONFIG, ByteArraySerializer.class);
    return properties;
  }

  /** A partition may hold two batches of the buffer, however empty: one in flight, one filling. */
  private static int batchBytes(int inUse) {
    return Math.min(MAX_BATCH_BYTES, MAX_RECORD_BYTES / 4 / inUse);
  }

  private Map<String, Object> properties(Map<String, ?> usual, Map<String, ?> fixed) {
    Map<String, Object> all = new HashMap<>(usual);
    all.put(CommonClientConfigs.CLIENT_ID_CONFIG, "skytile");
    all.put(CommonClientConfigs.ENABLE_METRICS_PUSH_CONFIG, false);
    all.put(CommonClientConfigs.RETRY_BACKOFF_MS_CONFIG, 20);
    all.put(CommonClientConfigs.REQUEST_TIMEOUT_MS_CONFIG, REQUEST_MILLIS);
    all.put(CommonClientConfigs.METADATA_MAX_AGE_CONFIG, METADATA_AGE_MILLIS);
    all.putAll(clientProperties);
    all.putAll(fixed);
    all.put(CommonClientConfigs.BOOTSTRAP_SERVERS_CONFIG, brokers);
    return all;
  }
}
