package skytile.publish.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.jspecify.annotations.Nullable;
import skytile.exposure.Ids;

/**
 * A survey for a class of tests to publish. Exposure 2 has alerts of the objects 20 to 23, and so
 * on, and an alert's {@code snr} is that last digit.
 */
abstract class FourAlertSurvey extends OneBroker {
  static final UUID CLUSTER = UUID.randomUUID();

  enum Release {
    R3_0,
    R3_1,
    R4_0
  }

  /** Writes three exposures, and returns the position after one of them. */
  static TopicPosition writeWithout22(String setting, long exposureId) throws Exception {
    try (TestWriter old = begin(setting)) {
      old.selects = old.selects.and(without(22));
      old.streamThrough(exposureId);
      TopicPosition position = old.position();
      old.streamThrough(3);
      return position;
    }
  }

  /** As the only position that the topic has had. */
  static void store(Release release, String topic, TopicPosition position) throws Exception {
    storeJson(topic, null);
    if (release == Release.R4_0) {
      storeAsRelease4(topic, position);
    } else {
      try (OlderPublisher old = new OlderPublisher(settings(topic), "")) {
        old.store(topic, release == Release.R3_0 ? position.withEnds(null) : position);
      }
    }
  }

  static void storeAsRelease4(String topic, TopicPosition position) throws Exception {
    ObjectNode json = Positions.JSON.valueToTree(position);
    storeJson(topic, json.remove(OlderPublisher.FIELDS_AFTER_RELEASE_4).toString());
  }

  static void storeJson(String topic, @Nullable String json) throws Exception {
    byte[] value = json == null ? null : json.getBytes(UTF_8);
    produce(new ProducerRecord<>(Positions.TOPIC, topic.getBytes(UTF_8), value));
  }

  static void append(String topic, long objectId) throws Exception {
    byte[] value = TestWriter.value(objectId, alertOf(objectId), TestWriter.SMALL);
    produce(new ProducerRecord<>(topic, TestWriter.key(objectId), value));
  }

  static void produce(ProducerRecord<byte[], byte[]> record) throws Exception {
    try (var producer = settings(record.topic()).positionProducer()) {
      producer.send(record).get();
    }
  }

  static void expire(String topic, long records) throws Exception {
    expire(topic, 0, records);
  }

  static void expire(String topic, int partition, long records) throws Exception {
    var first = Map.of(new TopicPartition(topic, partition), RecordsToDelete.beforeOffset(records));
    admin.deleteRecords(first).all().get();
  }

  static void send(TestWriter writer, long... objects) throws Exception {
    for (long objectId : objects) {
      writer.send(objectId, alertOf(objectId), TestWriter.SMALL);
    }
    writer.checkpoint();
  }

  static BiPredicate<String, Long> without(long objectId) {
    return (_, alertId) -> alertId != alertOf(objectId);
  }

  static long alertOf(long objectId) {
    return Ids.alertId(objectId / 10, (int) (objectId % 10));
  }

  static void assertHolds(String topic, Long... objects) {
    assertThat(TopicReader.read(broker.access(), topic))
        .containsOnlyKeys(objects)
        .allSatisfy((_, copies) -> assertThat(copies).hasSize(1));
  }

  static long completeFrom(TestWriter writer) {
    return writer.health.status().topics().getFirst().completeFrom();
  }

  static TestWriter begin(String setting) throws Exception {
    return ofSurvey(new TestWriter(settings(setting))).begin();
  }

  static TestWriter ofSurvey(TestWriter writer) {
    writer.alertsOf =
        id ->
            IntStream.range(0, 4)
                .mapToObj(i -> Place.after(10 * id + i, Ids.alertId(id, i)))
                .toList();
    writer.selects =
        (condition, alertId) ->
            condition.isEmpty()
                || alertId - Ids.alertId(Ids.exposureOf(alertId), 0)
                    >= Long.parseLong(condition.substring("snr >= ".length()));
    return writer;
  }

  static KafkaSettings settings(String setting) {
    return settings(setting, 1);
  }

  static KafkaSettings settings(String setting, long from) {
    Topic topic = setting.contains(":") ? Topic.parse(setting) : Topic.unfiltered(setting);
    return new KafkaSettings(CLUSTER, broker.address(), Map.of(), List.of(topic), 1, from);
  }

  /** The brokers refuse this alert, which is made larger than the topic now takes. */
  static void refuse(TestWriter writer, String topic, long objectId) throws Exception {
    writer.health.failed(
        new AlertProducer.SendFailed(topic, alertOf(objectId), new RecordTooLargeException()));
    writer.send(objectId, alertOf(objectId), 2000);
    assertThat(writer.writer.writes(topic)).isFalse();
  }

  static void makeForSmallAlerts(String topic, int partitions) throws Exception {
    Map<String, String> small = Map.of("max.message.bytes", "1000");
    admin
        .createTopics(List.of(new NewTopic(topic, partitions, (short) 1).configs(small)))
        .all()
        .get();
  }

  static long inAnotherPartitionThan10() {
    return LongStream.rangeClosed(11, 13)
        .filter(id -> AlertProducer.partitionOf(id, 2) != AlertProducer.partitionOf(10, 2))
        .findFirst()
        .orElseThrow();
  }
}
