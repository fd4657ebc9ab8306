package skytile.serve.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.LongDeserializer;
import skytile.alert.Recipe;
import skytile.client.AlertStream;
import skytile.client.Client;
import skytile.client.StreamEvent;
import skytile.client.Subscription;

/** A stock consumer of one topic, from its start. */
public final class TopicReader implements AutoCloseable {
  private static final byte[] FRAME =
      ByteBuffer.allocate(5).putInt(1, Recipe.of(Recipe.NEWEST).schema().id()).array();

  private final KafkaConsumer<Long, byte[]> consumer;
  private final Map<Long, List<ByteBuffer>> byObject = new TreeMap<>();
  private final Map<Long, Integer> partitionOfObject = new HashMap<>();

  TopicReader(Map<String, ?> access, String topic) {
    consumer = consumer(access, topic);
  }

  public static KafkaConsumer<Long, byte[]> consumer(Map<String, ?> access, String topic) {
    Map<String, Object> properties = new HashMap<>(access);
    properties.put("auto.offset.reset", "none");
    properties.put("max.partition.fetch.bytes", 4 << 20);
    properties.put("receive.buffer.bytes", -1);
    properties.put("max.poll.records", 10_000);
    KafkaConsumer<Long, byte[]> consumer =
        new KafkaConsumer<>(properties, new LongDeserializer(), new ByteArrayDeserializer());
    consumer.assign(
        consumer.partitionsFor(topic).stream()
            .map(each -> new TopicPartition(topic, each.partition()))
            .toList());
    consumer.seekToBeginning(consumer.assignment());
    return consumer;
  }

  /** Reads to the topic's end, and gives each object's alerts in the order that they came. */
  Map<Long, List<ByteBuffer>> read() {
    long deadline = System.nanoTime() + StarField.PATIENCE.toNanos();
    consumer
        .endOffsets(consumer.assignment())
        .forEach(
            (partition, end) -> {
              while (consumer.position(partition) < end) {
                assertThat(deadline - System.nanoTime()).as("reading %s", partition).isPositive();
                consumer.poll(Duration.ofMillis(100)).forEach(this::add);
              }
            });
    return byObject;
  }

  public static Map<Long, List<ByteBuffer>> read(Map<String, ?> access, String topic) {
    try (TopicReader reader = new TopicReader(access, topic)) {
      return reader.read();
    }
  }

  /** Each object's alerts, from the HTTP stream. */
  public static Map<Long, List<ByteBuffer>> streamed(Client client, Subscription subscription)
      throws InterruptedException {
    Map<Long, List<ByteBuffer>> byObject = new TreeMap<>();
    try (AlertStream stream = client.alerts(subscription)) {
      for (Optional<StreamEvent> next = stream.next(); next.isPresent(); next = stream.next()) {
        if (next.get() instanceof StreamEvent.Alert alert) {
          byObject
              .computeIfAbsent((Long) alert.decode().get("objectId"), _ -> new ArrayList<>())
              .add(ByteBuffer.wrap(alert.bytes()));
        }
      }
    }
    return byObject;
  }

  @Override
  public void close() {
    consumer.close();
  }

  private void add(ConsumerRecord<Long, byte[]> record) {
    byte[] value = record.value();
    assertThat(Arrays.copyOf(value, FRAME.length)).isEqualTo(FRAME);
    assertThat(partitionOfObject.computeIfAbsent(record.key(), _ -> record.partition()))
        .isEqualTo(record.partition());
    byObject
        .computeIfAbsent(record.key(), _ -> new ArrayList<>())
        .add(ByteBuffer.wrap(value, FRAME.length, value.length - FRAME.length));
  }
}
