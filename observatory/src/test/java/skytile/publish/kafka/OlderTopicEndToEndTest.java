package skytile.publish.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skytile.alert.Recipe;
import skytile.client.Subscription;
import skytile.node.SteadyLoad;
import skytile.world.LongRun;

/** A cluster finds the position that release 1 stored under another cluster's id. */
@LongRun
class OlderTopicEndToEndTest {
  private static final int GZIP = 1;

  /** From the attributes of the first batch, as a broker stores it. */
  private static int compressionOfAlerts(Path dir) throws IOException {
    Path segment = Path.of("alerts-0", "0".repeat(20) + ".log");
    try (Stream<Path> files = Files.walk(dir.resolve("kafka"))) {
      return Files.readAllBytes(files.filter(it -> it.endsWith(segment)).findAny().orElseThrow())[
              22]
          & 7;
    }
  }

  @Test
  void itGoesOnOnlyIfTheTopicEndsWithItsOwnAlerts(@TempDir Path dir) throws Exception {
    Path client = Files.writeString(dir.resolve("client.properties"), "compression.type=gzip\n");
    Map<String, String> settings =
        Map.of("kafka-partitions", "1", "kafka-client-file", client.toString());
    try (KafkaCluster kafka = KafkaCluster.start(dir, 1, settings);
        Admin admin = Admin.create(kafka.access());
        var producer =
            new KafkaProducer<>(
                kafka.access(), new ByteArraySerializer(), new ByteArraySerializer())) {
      kafka.save(SteadyLoad.exposure(1));
      kafka.awaitComplete(1);
      assertThat(compressionOfAlerts(dir)).as("by the client file").isEqualTo(GZIP);
      var first = kafka.read("alerts").entrySet().iterator().next();
      ByteBuffer alert = first.getValue().getFirst();
      byte[] ours =
          ByteBuffer.allocate(TopicSubscriber.FRAME_BYTES + alert.remaining())
              .put((byte) 0)
              .putInt(Recipe.of(Recipe.NEWEST).schema().id())
              .put(alert)
              .array();
      byte[] theirs = ours.clone();
      theirs[theirs.length / 2] ^= 1;
      byte[] key = TestWriter.key(first.getKey());
      String position =
          """
          {"cluster":"%s","topicId":"%s","partitions":1,"completeThrough":1,"lastAlert":0}\
          """
              .formatted(
                  UUID.randomUUID(),
                  admin
                      .describeTopics(List.of("alerts"))
                      .topicNameValues()
                      .get("alerts")
                      .get()
                      .topicId());

      kafka.cluster().local().node(0).stop();
      producer.send(new ProducerRecord<>("alerts", key, theirs)).get();
      producer
          .send(
              new ProducerRecord<>(
                  Positions.TOPIC, "alerts".getBytes(UTF_8), position.getBytes(UTF_8)))
          .get();
      kafka.cluster().local().start();
      kafka.save(SteadyLoad.exposure(2));
      assertThat(kafka.awaitState("halted")).contains("does not end with this survey's alerts");

      producer.send(new ProducerRecord<>("alerts", key, ours)).get();
      kafka.awaitComplete(2);
      assertThat(kafka.read("alerts").values().stream().mapToInt(List::size).sum())
          .isEqualTo(2 + 2 * TopicReader.streamed(kafka.client(), Subscription.range(1, 1)).size());
    }
  }
}
