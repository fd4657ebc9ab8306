package skytile.peer;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import skytile.alert.AlertColumns;
import skytile.alert.Alerts;
import skytile.alert.HeadReader;
import skytile.alert.Recipe;
import skytile.filter.Filter;
import skytile.peer.Brokers.Topic;
import skytile.sky.Healpix;

/** Several Kafka producers, since each sends on one thread. A partition is written by only one. */
final class Producers implements AutoCloseable {
  /** A zero, and the schema's id. */
  static final int FRAMING_BYTES = 5;

  /** Every partition begins with one empty record, which has opened its way before the clock. */
  static final long FIRST_OFFSET = 1;

  /** An object keeps to one partition, and so do its neighbours, which fills batches sooner. */
  private static final int PARTITION_ORDER = 8;

  private final List<KafkaProducer<byte[], byte[]>> producers = new ArrayList<>();
  private final List<Topic> topics;
  private final List<Filter> filters;
  private final AtomicLongArray sent;
  private final AtomicReference<Exception> failure = new AtomicReference<>();
  private final Callback noting =
      (_, e) -> {
        if (e != null) {
          failure.set(e);
        }
      };

  /** Kafka cannot filter, so the first topic has all alerts and each filter has one after it. */
  Producers(Brokers brokers, int count, List<Topic> topics, List<Filter> filters) {
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers",
            brokers.bootstrap(),
            "acks",
            "all",
            "batch.size",
            1_000_000,
            "linger.ms",
            5,
            "retry.backoff.ms",
            20,
            "buffer.memory",
            256 << 20,
            "max.request.size",
            8 << 20,
            "send.buffer.bytes",
            -1,
            "enable.metrics.push",
            false);
    for (int i = 0; i < count; i++) {
      producers.add(
          new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer()));
    }
    this.topics = topics;
    this.filters = filters;
    sent = new AtomicLongArray(topics.size());
    IntStream.range(0, topics.size())
        .parallel()
        .forEach(
            topic -> {
              for (int partition = 0; partition < topics.get(topic).partitions(); partition++) {
                send(topic, partition, null, new byte[0]);
              }
            });
    flush();
  }

  void send(long[] objectIds, Alerts alerts) {
    byte[][] keys = new byte[alerts.size()][];
    byte[][] values = new byte[alerts.size()][];
    for (int row = 0; row < alerts.size(); row++) {
      ByteBuffer value = ByteBuffer.allocate(FRAMING_BYTES + alerts.length(row));
      alerts.write(row, value.put((byte) 0).putInt(Recipe.of(Recipe.NEWEST).schema().id()));
      keys[row] = ByteBuffer.allocate(Long.BYTES).putLong(objectIds[row]).array();
      values[row] = value.array();
      long cell = Healpix.parent(objectIds[row], PARTITION_ORDER);
      send(0, (int) (cell % topics.getFirst().partitions()), keys[row], values[row]);
    }
    sent.addAndGet(0, alerts.size());
    if (filters.isEmpty()) {
      return;
    }
    AlertColumns columns =
        HeadReader.decode(Recipe.of(Recipe.NEWEST).schema(), alerts.heads(), alerts.size());
    for (int topic = 1; topic < topics.size(); topic++) {
      int[] rows = filters.get(topic - 1).passing(columns).stream().toArray();
      for (int row : rows) {
        send(topic, 0, keys[row], values[row]);
      }
      sent.addAndGet(topic, rows.length);
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // the callback has the outcome
  private void send(int topic, int partition, byte[] key, byte[] value) {
    producers
        .get((topic + partition) % producers.size())
        .send(new ProducerRecord<>(topics.get(topic).name(), partition, key, value), noting);
  }

  /** Returns once the replicas have all that was sent. */
  void flush() {
    producers.forEach(KafkaProducer::flush);
    if (failure.get() != null) {
      throw new IllegalStateException("Kafka did not take an alert", failure.get());
    }
  }

  long sent(int topic) {
    return sent.get(topic);
  }

  @Override
  public void close() {
    producers.forEach(KafkaProducer::close);
  }
}
