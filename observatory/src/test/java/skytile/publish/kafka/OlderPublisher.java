package skytile.publish.kafka;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/** Stores positions as releases 2 and 3 did: in transactions, and without reading others'. */
final class OlderPublisher implements AutoCloseable {
  static final List<String> FIELDS_AFTER_RELEASE_4 =
      List.of("epochs", "filters", "unchecked", "isHeld", "earlierThrough", "completeFrom");

  private final Producer<String, String> producer;

  OlderPublisher(KafkaSettings settings, String suffixOfId) {
    Map<String, Object> properties =
        Map.of(
            "bootstrap.servers",
            settings.brokers(),
            "transactional.id",
            "skytile-" + settings.cluster() + suffixOfId,
            "transaction.timeout.ms",
            120_000);
    producer = new KafkaProducer<>(properties, new StringSerializer(), new StringSerializer());
    producer.initTransactions();
  }

  void store(String topic, TopicPosition position) {
    store(topic, json(position));
  }

  void storeGap(String topic, TopicPosition position) {
    store(topic, json(position).put("hasGap", true));
  }

  void leaveOpen() throws Exception {
    producer.beginTransaction();
    producer.send(new ProducerRecord<>(Positions.TOPIC, "_mark", "{}")).get();
  }

  void commit() {
    producer.commitTransaction();
  }

  @Override
  public void close() {
    producer.close(Duration.ZERO);
  }

  private static ObjectNode json(TopicPosition position) {
    ObjectNode json = new ObjectMapper().valueToTree(position);
    json.path("ends").forEach(end -> ((ObjectNode) end).put("epoch", 0).remove("lastAlert"));
    return json.remove(List.of("writer", "filter", "filterFrom")).remove(FIELDS_AFTER_RELEASE_4);
  }

  private void store(String topic, ObjectNode json) {
    producer.beginTransaction();
    var _ = producer.send(new ProducerRecord<>(Positions.TOPIC, topic, json.toString()));
    commit();
  }
}
