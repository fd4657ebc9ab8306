package skytile.publish.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.avro.Schema;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skytile.alert.Recipe;
import skytile.client.Reply;
import skytile.client.Subscription;
import skytile.client.Upload;
import skytile.exposure.Ids;

class KafkaEndToEndTest {
  private static final int FIRST = 201;
  private static final String HEADER = "ra,dec,flux,fluxErr\n";

  @TempDir private static Path dir;
  private static KafkaCluster kafka;
  private static Admin admin;

  @BeforeAll
  static void start() throws Exception {
    Path client =
        Files.writeString(dir.resolve("client.properties"), "transactional.id=mine\nacks=0\n");
    kafka =
        KafkaCluster.start(
            dir,
            1,
            Map.of(
                "kafka-from",
                "" + FIRST,
                "kafka-topics",
                "faint: snr < 3",
                "kafka-client-file",
                client.toString()));
    admin = Admin.create(kafka.access());
  }

  @AfterAll
  static void stop() throws Exception {
    admin.close();
    kafka.close();
  }

  @Test
  void aRefusedAlertHaltsKafkaAloneUntilTheTopicTakesItsMegabytes() throws Exception {
    for (int id = 1; id < FIRST; id++) {
      kafka.save(exposure(id, "100,10,50,5\n".repeat(600)));
    }
    StringBuilder sky = new StringBuilder("100,10,50,5\n");
    for (int star = 0; star < 300; star++) {
      sky.append(star * 1.2).append(",").append(star % 160 - 80).append(",50,5\n");
    }
    limitMessages(1 << 20);
    kafka.save(exposure(FIRST, sky.toString()));
    kafka.save(exposure(FIRST + 1, sky.toString()));

    long large = Ids.alertId(FIRST, 0);
    Map<Long, List<ByteBuffer>> first =
        TopicReader.streamed(kafka.client(), Subscription.range(FIRST, FIRST));
    long before =
        first.values().stream().takeWhile(each -> each.getFirst().remaining() < 4_000_000).count();
    assertThat(before).isBetween(1L, 299L);
    assertThat(kafka.awaitState("halted")).contains("'alerts'", "alert " + large, "RecordTooLarge");
    awaitMetric("skytile_kafka_alerts_total " + before + ".0");
    Map<Long, List<ByteBuffer>> halted = kafka.read("alerts");
    long refused = first.keySet().stream().skip(before).findFirst().orElseThrow();
    assertThat(halted.keySet())
        .containsAll(first.keySet().stream().limit(before).toList())
        .noneMatch(object -> object >= refused && partitionOf(object) == partitionOf(refused));
    long stored = storedPositions(); // an attempt stores under 6
    kafka.awaitStatus(_ -> storedPositions() > stored + 12);
    assertThat(kafka.read("alerts")).as("further attempts repeat nothing").isEqualTo(halted);
    awaitMetric("skytile_kafka_state{state=\"halted\"} 1.0");
    awaitMetric("skytile_kafka_stopped 1.0");
    assertThat(get("/readyz").status()).isEqualTo(200);
    assertThat(kafka.cluster().local().kafkaProblem().orElseThrow()).contains("halted");
    assertThat(Files.readAllLines(kafka.cluster().local().node(0).logFile()))
        .filteredOn(line -> line.contains("\"ERROR\"") && line.contains("Kafka is"))
        .singleElement()
        .asString()
        .contains("alert " + large);
    kafka.awaitStatus(status -> status.get("lastPublished").asLong() == FIRST + 1);
    awaitMetric("skytile_kafka_complete_through{topic=\"faint\"} " + (FIRST + 1) + ".0");
    assertThat(kafka.awaitState("halted")).contains("alert " + large);

    admin.createPartitions(Map.of("alerts", NewPartitions.increaseTo(11))).all().get();
    limitMessages(KafkaSettings.MAX_RECORD_BYTES);
    kafka.awaitComplete(FIRST + 1);
    assertThat(kafka.awaitState("publishing")).isEmpty();
    kafka.assertSame(kafka.firsts("alerts"), Subscription.range(FIRST, FIRST + 1));
  }

  @Test
  void theClientFileCannotAskForTransactions() throws Exception {
    kafka.awaitStatus(status -> !status.at("/kafka/topics").isEmpty());
    assertThat(admin.listTransactions().all().get()).isEmpty();
  }

  @Test
  void theRegistryGivesSchemasWhateverTheQueryAndAJson404ForTheRest() throws Exception {
    JsonNode latest = get("/subjects/alerts-value/versions/latest?format=x").json();
    JsonNode byId = get("/schemas/ids/" + latest.get("id") + "?subject=alerts-value").json();
    assertThat(new Schema.Parser().parse(byId.get("schema").asText()))
        .isEqualTo(Recipe.of(Recipe.NEWEST).schema().avro());
    assertThat(latest.get("schema")).isEqualTo(byId.get("schema"));
    assertThat(get("/subjects").json().toString()).isEqualTo("[\"alerts-value\",\"faint-value\"]");
    Map.of(
            "/schemas/ids/0", 40403,
            "/schemas/ids/x", 40403,
            "/subjects/x-value/versions/latest", 40401,
            "/subjects/alerts-value/versions/0", 40402,
            "/subjects/alerts-value/versions/1/referencedby", 404,
            "/associations/resources/-/alerts?resourceType=topic", 404)
        .forEach(
            (path, code) -> {
              Reply reply = get(path);
              assertThat(reply.status()).isEqualTo(404);
              assertThat(reply.json().get("error_code").asInt()).isEqualTo(code);
            });
  }

  private static Upload exposure(long id, String rows) {
    return new Upload(id, 61_000 + id, "r", Upload.CSV, (HEADER + rows).getBytes(UTF_8));
  }

  private static int partitionOf(long object) {
    return Utils.toPositive(Utils.murmur2(ByteBuffer.allocate(Long.BYTES).putLong(object).array()))
        % 8;
  }

  private static long storedPositions() {
    return admin
        .listOffsets(Map.of(Positions.PARTITION, OffsetSpec.latest()))
        .partitionResult(Positions.PARTITION)
        .thenApply(end -> end.offset())
        .toCompletionStage()
        .toCompletableFuture()
        .join();
  }

  private static void limitMessages(int bytes) throws Exception {
    AlterConfigOp limit =
        new AlterConfigOp(
            new ConfigEntry("max.message.bytes", "" + bytes), AlterConfigOp.OpType.SET);
    admin
        .incrementalAlterConfigs(
            Map.of(new ConfigResource(ConfigResource.Type.TOPIC, "alerts"), List.of(limit)))
        .all()
        .get();
  }

  private static void awaitMetric(String line) throws InterruptedException {
    kafka.awaitStatus(
        _ -> new String(get("/metrics").body(), UTF_8).lines().anyMatch(line::equals));
  }

  private static Reply get(String target) {
    try {
      return kafka.client().get(target, "*/*", KafkaCluster.PATIENCE);
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
  }
}
