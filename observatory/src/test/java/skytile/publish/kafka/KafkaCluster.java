package skytile.publish.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import skytile.client.Client;
import skytile.client.Outcome;
import skytile.client.Subscription;
import skytile.client.Upload;
import skytile.node.TestCluster;
import skytile.world.FolderDisk;

/**
 * A real cluster that publishes to Kafka: to an embedded broker, unless the settings name another.
 */
record KafkaCluster(TestCluster cluster, Client client, Map<String, Object> access)
    implements AutoCloseable {
  static final Duration PATIENCE = Duration.ofMinutes(2);

  static KafkaCluster start(Path dir, int nodes, Map<String, String> settings)
      throws IOException, InterruptedException {
    Map<String, String> all = new HashMap<>(settings);
    all.putIfAbsent("kafka", "embedded");
    TestCluster cluster = TestCluster.start(dir, nodes, all);
    JsonNode described = new ObjectMapper().readTree(dir.resolve("cluster.json").toFile());
    return new KafkaCluster(
        cluster, cluster.client(), Map.of("bootstrap.servers", described.get("kafka").asText()));
  }

  /** Each exposure has a strip of its own, so that no history grows. */
  static Upload freshStars(long id, int stars) {
    String rows =
        IntStream.range(0, stars)
            .mapToObj(star -> star * 360.0 / stars + "," + id / 100.0 + ",50,5\n")
            .collect(joining("", "ra,dec,flux,fluxErr\n", ""));
    return new Upload(id, 61_000 + id, "r", Upload.CSV, rows.getBytes(UTF_8));
  }

  /** The positions that a node or a mirror has on its disk. */
  static Collection<TopicPosition> copiesIn(Path folder) {
    return new PositionCopies(new FolderDisk(folder)).byTopic().values();
  }

  void save(Upload upload) throws InterruptedException {
    assertThat(client.save(upload, PATIENCE)).isInstanceOf(Outcome.Saved.class);
  }

  JsonNode awaitStatus(Predicate<JsonNode> wanted) throws InterruptedException {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    while (true) {
      JsonNode status = client.get("/v1/status", "application/json", PATIENCE).json();
      if (!status.has("error") && wanted.test(status)) {
        return status;
      }
      assertThat(deadline - System.nanoTime()).as("the last status: %s", status).isPositive();
      Thread.sleep(20);
    }
  }

  /** Returns the problem that the status names. */
  String awaitState(String state) throws InterruptedException {
    return awaitStatus(status -> status.at("/kafka/state").asText().equals(state))
        .at("/kafka/problem")
        .asText();
  }

  void awaitComplete(long exposureId) throws InterruptedException {
    awaitStatus(
        status ->
            status
                    .at("/kafka/topics")
                    .valueStream()
                    .mapToLong(topic -> topic.get("completeThrough").asLong())
                    .min()
                    .orElse(-1)
                >= exposureId);
  }

  void assertSame(Map<Long, List<ByteBuffer>> actual, Subscription subscription)
      throws InterruptedException {
    Map<Long, List<ByteBuffer>> expected = TopicReader.streamed(client, subscription);
    assertThat(actual).isNotEmpty().hasSameSizeAs(expected);
    expected.forEach(
        (object, alerts) ->
            assertThat(actual.get(object)).as("object %d", object).isEqualTo(alerts));
  }

  Map<Long, List<ByteBuffer>> read(String topic) {
    return TopicReader.read(access, topic);
  }

  /** Each alert once, whatever was repeated. */
  Map<Long, List<ByteBuffer>> firsts(String topic) {
    return TopicReader.firsts(read(topic));
  }

  String brokers() {
    return String.valueOf(access.get("bootstrap.servers"));
  }

  @Override
  public void close() throws IOException {
    client.close();
    cluster.close();
  }
}
