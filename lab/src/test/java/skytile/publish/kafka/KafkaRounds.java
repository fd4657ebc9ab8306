package skytile.publish.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static skytile.publish.kafka.KafkaCluster.PATIENCE;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;
import org.apache.avro.io.Decoder;
import org.apache.avro.io.DecoderFactory;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import skytile.bench.Bench;
import skytile.client.AlertStream;
import skytile.client.Client;
import skytile.client.Outcome;
import skytile.client.StreamEvent;
import skytile.client.Subscription;
import skytile.client.Upload;
import skytile.exposure.Exposure;
import skytile.survey.Player;
import skytile.telescope.Uploads;

/**
 * The rounds of one load. In each the publisher works off a backlog, its records are held against
 * the stream, and a bare producer sends those very records from memory to a topic like its own.
 * Last, exposures come at a steady pace, and a consumer's wait is timed.
 */
final class KafkaRounds implements AutoCloseable {
  private static final String ALERTS = Topic.ALL_ALERTS.name();
  private static final String BARE = "bare";
  private static final int PACED_SECONDS = 5;

  private final KafkaBenchmark.Load load;
  private final Bench.Past past;
  private final Client client;
  private final List<ProcessHandle> nodes;
  private final KafkaSettings kafka;
  private final Admin admin;
  private final Consumer<byte[], byte[]> consumer;
  private long lastSaved;

  /** How many alerts there are, and a checksum of each partition's in their order. */
  private static final class Tally {
    private final Map<Integer, Long> sums = new HashMap<>();
    private int alerts;

    void add(int partition, byte[] bytes, int from) {
      CRC32C crc = new CRC32C();
      crc.update(bytes, from, bytes.length - from);
      sums.merge(partition, crc.getValue(), (before, next) -> 31 * before + next);
      alerts++;
    }
  }

  KafkaRounds(
      KafkaBenchmark.Load load,
      Bench.Past past,
      Client client,
      List<ProcessHandle> nodes,
      KafkaSettings kafka) {
    this.load = load;
    this.past = past;
    this.client = client;
    this.nodes = nodes;
    this.kafka = kafka;
    admin = kafka.admin();
    consumer = kafka.positionConsumer();
  }

  /** Round 0 warms up, and does not count. */
  void run(int rounds, int exposuresARound) throws Exception {
    save(past.last());
    await(() -> status().at("/kafka/state").asText().equals("publishing"));
    consumer.assign(partitions(ALERTS));
    consumer.seekToBeginning(consumer.assignment());
    int partitions = consumer.assignment().size();
    try (Topics topics = new Topics(TestWriter.settings(kafka.brokers(), BARE, partitions))) {
      topics.provide(List.of(BARE));
    }
    List<Double> shares = new ArrayList<>();
    for (int round = 0; round <= rounds; round++) {
      shares.add(100 * round(round, exposuresARound));
    }
    System.out.printf("%s: %% of bare: %s%n", load, spread(shares.subList(1, shares.size())));
    System.out.printf(
        "%s: ms until a consumer has 99%%, at %s exposures a second: %s%n",
        load, load.perSecond, spread(pacedWaits()));
  }

  @Override
  public void close() {
    consumer.close();
    admin.close();
  }

  /** Gives the publisher's rate as a share of the bare producer's. */
  private double round(int round, int exposures) throws Exception {
    setUnsafe(true);
    await(() -> status().at("/kafka/state").asText().equals("halted"));
    long first = lastSaved + 1;
    save(exposures);
    int alerts = exposures * past.exposure().apply(first).keys().length;
    long due = written(ALERTS) + alerts;
    ThreadTimes before = ThreadTimes.of(nodes);
    setUnsafe(false);
    await(() -> written(ALERTS) >= due);
    long endMillis = System.currentTimeMillis();
    String costs = costs(before, ThreadTimes.of(nodes), "kafka-publisher", alerts);

    List<ConsumerRecord<byte[], byte[]>> records = new ArrayList<>();
    consume(first, lastSaved, alerts, records::add);
    empty(ALERTS);
    long millis =
        endMillis - records.stream().mapToLong(ConsumerRecord::timestamp).min().orElseThrow();
    long bytes = records.stream().mapToLong(ConsumerRecord::serializedValueSize).sum();
    System.out.printf("%s, round %d: %,d alerts of %,d B%n", load, round, alerts, bytes / alerts);
    System.out.printf("  publisher %,9d a second; %s%n", 1000L * alerts / millis, costs);
    return (double) sendBare(records) / millis;
  }

  /** Gives the milliseconds from the first record's sending until the brokers have the last. */
  private long sendBare(List<ConsumerRecord<byte[], byte[]>> records) throws Exception {
    long due = written(BARE) + records.size();
    List<ProcessHandle> self = List.of(ProcessHandle.current());
    System.gc(); // or moving the records that were just read would slow it
    try (Producer<byte[], byte[]> producer =
        new KafkaProducer<>(kafka.alertProperties(consumer.assignment().size()))) {
      producer.partitionsFor(BARE);
      ThreadTimes before = ThreadTimes.of(self);
      long startMillis = System.currentTimeMillis();
      for (ConsumerRecord<byte[], byte[]> record : records) {
        var _ = producer.send(new ProducerRecord<>(BARE, record.key(), record.value()));
      }
      producer.flush();
      long millis = System.currentTimeMillis() - startMillis;
      String costs = costs(before, ThreadTimes.of(self), "java", records.size());
      System.out.printf("  bare      %,9d a second; %s%n", 1000L * records.size() / millis, costs);
      assertThat(written(BARE)).isEqualTo(due);
      empty(BARE);
      return millis;
    }
  }

  /** From each exposure's acknowledgment, in milliseconds. */
  private List<Double> pacedWaits() throws Exception {
    List<Exposure> exposures =
        LongStream.rangeClosed(lastSaved + 1, lastSaved + (long) (PACED_SECONDS * load.perSecond))
            .mapToObj(past.exposure())
            .toList();
    List<Upload> uploads = exposures.stream().map(Uploads::avro).toList();
    FutureTask<Map<Long, Long>> savedNanos = new FutureTask<>(() -> saveAtPace(uploads));
    Thread.ofPlatform().daemon().start(savedNanos);
    int each = exposures.getFirst().keys().length;
    Map<Long, Integer> counts = new HashMap<>();
    Map<Long, Long> heldNanos = new HashMap<>();
    consume(
        exposures.getFirst().id(),
        exposures.getLast().id(),
        each * exposures.size(),
        record -> {
          long id = HeldAlert.of(record).orElseThrow().exposureId();
          if (counts.merge(id, 1, Integer::sum) == Math.ceilDiv(99 * each, 100)) {
            heldNanos.put(id, System.nanoTime());
          }
        });
    return savedNanos.get().entrySet().stream()
        .map(saved -> Objects.requireNonNull(heldNanos.get(saved.getKey())) - saved.getValue())
        .map(nanos -> nanos / 1e6)
        .toList();
  }

  private Map<Long, Long> saveAtPace(List<Upload> uploads) throws InterruptedException {
    Map<Long, Long> savedNanos = new HashMap<>();
    long dueNanos = System.nanoTime();
    for (Upload upload : uploads) {
      TimeUnit.NANOSECONDS.sleep(dueNanos - System.nanoTime());
      assertThat(client.save(upload, PATIENCE)).isInstanceOf(Outcome.Saved.class);
      savedNanos.put(upload.exposureId(), System.nanoTime());
      dueNanos += (long) (1e9 / load.perSecond);
    }
    if (System.nanoTime() - dueNanos > 0) {
      System.out.printf("the uploads ended %.1f s late%n", (System.nanoTime() - dueNanos) / 1e9);
    }
    return savedNanos;
  }

  /** Reads these exposures' records, which must be the stream's alerts in the stream's order. */
  private void consume(
      long first,
      long last,
      int alerts,
      java.util.function.Consumer<ConsumerRecord<byte[], byte[]>> onRecord)
      throws Exception {
    Tally read = new Tally();
    while (read.alerts < alerts) {
      var records = consumer.poll(PATIENCE);
      assertThat(records.count()).isPositive();
      for (ConsumerRecord<byte[], byte[]> record : records) {
        read.add(record.partition(), record.value(), TopicSubscriber.FRAME_BYTES);
        onRecord.accept(record);
      }
    }
    assertThat(read.sums).isEqualTo(streamed(first, last).sums);
  }

  private Tally streamed(long first, long last) throws Exception {
    Tally tally = new Tally();
    int partitions = consumer.assignment().size();
    try (AlertStream stream = client.alerts(Subscription.range(first, last))) {
      for (Optional<StreamEvent> next = stream.next(); next.isPresent(); next = stream.next()) {
        if (next.get() instanceof StreamEvent.Alert alert) {
          Decoder fields = DecoderFactory.get().binaryDecoder(alert.bytes(), null);
          long alertId = fields.readLong();
          byte[] key = TestWriter.key(fields.readLong());
          var keyed = new TopicSubscriber.Alert(ALERTS, alertId, key, alert.bytes());
          tally.add(AlertProducer.partitionOf(keyed, partitions), alert.bytes(), 0);
        }
      }
    }
    return tally;
  }

  /** Returns once they are published. */
  private void save(long exposures) throws Exception {
    new Player(id -> Uploads.avro(past.exposure().apply(id)), client::save)
        .play(lastSaved + 1, lastSaved + exposures);
    lastSaved += exposures;
    await(() -> client.status().lastPublished() >= lastSaved);
  }

  /** The publisher halts while its topic is unsafe, which lets a backlog build up. */
  private void setUnsafe(boolean isUnsafe) throws Exception {
    ConfigEntry entry =
        new ConfigEntry(TopicConfig.UNCLEAN_LEADER_ELECTION_ENABLE_CONFIG, "" + isUnsafe);
    ConfigResource topic = new ConfigResource(ConfigResource.Type.TOPIC, ALERTS);
    AlterConfigOp set = new AlterConfigOp(entry, AlterConfigOp.OpType.SET);
    admin.incrementalAlterConfigs(Map.of(topic, List.of(set))).all().get();
  }

  private List<TopicPartition> partitions(String topic) {
    return consumer.partitionsFor(topic).stream()
        .map(each -> new TopicPartition(topic, each.partition()))
        .toList();
  }

  private long written(String topic) {
    return consumer.endOffsets(partitions(topic)).values().stream().mapToLong(end -> end).sum();
  }

  /** Gives the brokers time to free the files, so that this slows nothing that is timed. */
  private void empty(String topic) throws Exception {
    Map<TopicPartition, RecordsToDelete> all = new HashMap<>();
    partitions(topic).forEach(each -> all.put(each, RecordsToDelete.beforeOffset(-1)));
    admin.deleteRecords(all).all().get();
    Thread.sleep(Duration.ofSeconds(2));
  }

  private JsonNode status() throws InterruptedException {
    return client.status().json();
  }

  private static void await(Callable<Boolean> condition) throws Exception {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    while (!condition.call()) {
      assertThat(deadline - System.nanoTime()).as("time left").isPositive();
      Thread.sleep(20);
    }
  }

  private static String costs(ThreadTimes before, ThreadTimes after, String caller, int alerts) {
    return String.format(
        Locale.ROOT,
        "core-ns an alert: calling thread %,d, producer's thread %,d, all threads %,d",
        after.nanosSince(before, caller) / alerts,
        after.nanosSince(before, "kafka-producer") / alerts,
        after.nanosSince(before, "") / alerts);
  }

  private static String spread(List<Double> values) {
    List<Double> sorted = values.stream().sorted().toList();
    return String.format(
        Locale.ROOT,
        "median %.0f (%.0f to %.0f)",
        (sorted.get((sorted.size() - 1) / 2) + sorted.get(sorted.size() / 2)) / 2,
        sorted.getFirst(),
        sorted.getLast());
  }
}
