package skytile.archive;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.nio.file.Files;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.security.scram.ScramLoginModule;
import skytile.client.Client;
import skytile.serve.kafka.TopicReader;

/**
 * What fixtures hold from format 7 on. Beside columns and withdrawals they have recipe 4,
 * timelines, units, a camera, a skip, an exposure that came by chips, a catalogue, a group with two
 * topics, notices, committed offsets and head logs. Some are in the log's snapshot, and some in its
 * entries. The backup has an addition, and the topics' counts.
 */
abstract class DeclaredSurveyChecks extends StoredSurveyChecks {
  private final Map<String, String> sha256OfTopics;
  private final String noticeBeforeTheSkip;

  DeclaredSurveyChecks(
      Fixture fixture, Map<String, String> sha256OfTopics, String noticeBeforeTheSkip) {
    super(fixture);
    this.sha256OfTopics = sha256OfTopics;
    this.noticeBeforeTheSkip = noticeBeforeTheSkip;
  }

  @Override
  void checkRiders(Client client) throws Exception {
    assertThat(client.json("/v1/columns").at("/columns/10/name").asText()).isEqualTo("waiting");
    assertThat(client.json("/v1/exposures/" + last).at("/withdrawn/reason").asText())
        .isEqualTo("wind");
    assertThat(client.json("/v1/columns").at("/units/stated").asText())
        .isEqualTo("flux=nJy mjd=TAI");
    assertThat(client.json("/v1/camera").findValuesAsText("chips")).containsExactly("0-1");
    assertThat(client.json("/v1/catalogs").findValuesAsText("hash"))
        .containsExactly("945c6a1af0dfd93af6e2ae0d1358d5580a6803486d42d88b94e0fb7b84ac4caa");
    assertThat(client.json("/v1/notices?after=" + noticeBeforeTheSkip).findValuesAsText("kind"))
        .startsWith("skip", "declaration", "withdrawal", "declaration", "withdrawal");
  }

  @Override
  void checkTopics(Client client) throws Exception {
    for (var topic : sha256OfTopics.entrySet()) {
      assertThat(sha256OfTopic(asFink(client), topic.getKey()))
          .as(topic.getKey())
          .isEqualTo(topic.getValue());
    }
  }

  @Override
  void checkCommits(Client node, Client mirror) throws Exception {
    assertThat(committed(anonymously(node))).isEqualTo(1);
    assertThat(committed(asFink(node))).isEqualTo(2);
    assertThat(committed(anonymously(mirror))).isEqualTo(2);
  }

  static long committed(Map<String, Object> access) throws Exception {
    try (Admin admin = Admin.create(access)) {
      var offsets = admin.listConsumerGroupOffsets("kept").partitionsToOffsetAndMetadata().get();
      return offsets.get(new TopicPartition("alerts", 0)).offset();
    }
  }

  /** Of each record's partition, offset, timeline and value, in the order of the first two. */
  private static String sha256OfTopic(Map<String, Object> access, String topic) throws Exception {
    List<ConsumerRecord<Long, byte[]>> records = new ArrayList<>();
    try (KafkaConsumer<Long, byte[]> consumer = TopicReader.consumer(access, topic)) {
      for (var end : consumer.endOffsets(consumer.assignment()).entrySet()) {
        while (consumer.position(end.getKey()) < end.getValue()) {
          consumer.poll(Duration.ofMillis(100)).forEach(records::add);
        }
      }
    }
    records.sort(
        Comparator.<ConsumerRecord<?, ?>>comparingInt(ConsumerRecord::partition)
            .thenComparingLong(ConsumerRecord::offset));
    MessageDigest digest = MessageDigest.getInstance("SHA-256");
    for (ConsumerRecord<Long, byte[]> record : records) {
      digest.update("%s %s ".formatted(record.partition(), record.offset()).getBytes(US_ASCII));
      digest.update(record.headers().lastHeader("skytile-timeline").value());
      digest.update(record.value());
    }
    return HexFormat.of().formatHex(digest.digest());
  }

  static Map<String, Object> anonymously(Client client) {
    URI url = client.endpoints().nodes().getFirst();
    return Map.of("bootstrap.servers", url.getAuthority());
  }

  Map<String, Object> asFink(Client client) throws Exception {
    String token = Files.readString(dir.resolve("token-of-fink"));
    Map<String, Object> access = new HashMap<>(anonymously(client));
    access.put("security.protocol", "SASL_PLAINTEXT");
    access.put("sasl.mechanism", "SCRAM-SHA-256");
    access.put(
        "sasl.jaas.config",
        "%s required username=\"fink\" password=\"%s\";"
            .formatted(ScramLoginModule.class.getName(), token));
    return access;
  }
}
