package skytile.publish.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.LongDeserializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skytile.broker.EmbeddedKafka;
import skytile.client.Subscription;
import skytile.client.Upload;
import skytile.deployment.LocalCluster;
import skytile.deployment.LocalSetup;
import skytile.exposure.Ids;
import skytile.node.TestCluster;
import skytile.node.settings.Address;
import skytile.world.LongRun;

@LongRun
class EmbeddedKafkaEndToEndTest {
  private static final String TOPIC = "stalled";
  private static final Map<String, String> SETTINGS = Map.of("kafka-topics", "faint: snr < 3");

  @TempDir private static Path dir;
  private static KafkaCluster kafka;

  @BeforeAll
  static void start() throws Exception {
    kafka = KafkaCluster.start(dir, 1, SETTINGS);
  }

  @AfterAll
  static void stop() throws Exception {
    kafka.close();
  }

  @Test
  void aTopicIsKeptOnceAndSpreadOverBrokersThatSyncEveryWrite() throws Exception {
    try (Admin admin = Admin.create(kafka.access())) {
      List<TopicPartitionInfo> partitions =
          admin.describeTopics(List.of("alerts")).allTopicNames().get().values().stream()
              .flatMap(topic -> topic.partitions().stream())
              .toList();
      assertThat(partitions).allMatch(each -> each.replicas().size() == 1);
      assertThat(partitions.stream().collect(groupingBy(each -> each.leader().id(), counting())))
          .isEqualTo(Map.of(0, 2L, 1, 2L, 2, 2L, 3, 2L));

      List<ConfigResource> brokers =
          admin.describeCluster().nodes().get().stream()
              .map(each -> new ConfigResource(ConfigResource.Type.BROKER, each.idString()))
              .toList();
      assertThat(admin.describeConfigs(brokers).all().get().values())
          .map((Config each) -> each.get("log.flush.interval.messages").value())
          .containsExactly("1", "1", "1", "1");
    }
  }

  @Test
  void anExposureLargerThanTheBufferWaitsForFrozenBrokersAndThenComesOnce() throws Exception {
    try (TestWriter writer =
            new TestWriter(TestWriter.settings(kafka.brokers(), TOPIC, 4)).begin();
        ExecutorService thread = Executors.newSingleThreadExecutor()) {
      publish(writer, 1, 1);

      TestCluster.pause(kafka.cluster().local().broker());
      Future<?> crowded = thread.submit(() -> publish(writer, 2, 200));
      try {
        kafka.awaitStatus(_ -> writer.health.status().state() == KafkaStatus.State.WAITING);
        assertThat(crowded).isNotDone();
      } finally {
        TestCluster.resume(kafka.cluster().local().broker());
      }
      crowded.get();
      assertThat(writer.position().completeThrough()).isEqualTo(2);
    }
    try (TopicReader reader = new TopicReader(kafka.access(), TOPIC)) {
      assertThat(reader.read().values()).hasSize(201).allMatch(copies -> copies.size() == 1);
    }
  }

  @Test
  void afterAKillTheStartReturnsOnlyOnceAllBrokersListen() throws Exception {
    LocalCluster local = kafka.cluster().local();
    local.broker().kill();
    local.start();
    Address address = local.node(0).settings().brokerAddress();
    for (int port : new EmbeddedKafka(address.host(), address.port()).ports()) {
      try (Socket socket = new Socket(address.host(), port)) {
        assertThat(socket.isConnected()).isTrue();
      }
    }
  }

  @Test
  void brokersThatDieWhileIdleShowAsWaitingAndTheSameSettingsRestartThem() throws Exception {
    kafka.awaitComplete(saveNext(10));
    kafka.awaitState("publishing");
    LocalCluster local = kafka.cluster().local();
    local.broker().kill();
    long owed = saveNext(1000);
    assertThat(kafka.awaitState("waiting")).contains("brokers");

    LocalSetup.change(dir, SETTINGS);
    local.start();
    kafka.awaitComplete(owed);
    kafka.awaitState("publishing");
    kafka.assertSame(kafka.read("alerts"), Subscription.range(1, owed));
  }

  @Test
  void aPlannedStopInsideAnExposureRepeatsNothing() throws Exception {
    kafka.awaitComplete(saveNext(10));
    LocalCluster local = kafka.cluster().local();
    try (var consumer = TopicReader.consumer(kafka.access(), "alerts")) {
      consumer.endOffsets(consumer.assignment()).forEach(consumer::seek);
      saveNext(100_000);
      assertThat(consumer.poll(KafkaCluster.PATIENCE)).isNotEmpty();
      local.node(0).stop();
    }
    local.start();
    long last = saveNext(10);
    kafka.awaitComplete(last);
    kafka.assertSame(kafka.read("alerts"), Subscription.range(1, last));
  }

  @Test
  void aStockJavaConsumerGetsEachAlertOnceThroughItsOwnRestarts() throws Exception {
    try (TestWriter writer =
        new TestWriter(TestWriter.settings(kafka.brokers(), "sittings", 1)).begin()) {
      for (long exposureId = 1; exposureId <= 4; exposureId++) {
        for (int row = 0; row < 400; row++) {
          long alertId = Ids.alertId(exposureId, row);
          writer.send(alertId, alertId, TestWriter.SMALL);
        }
        writer.complete(exposureId);
      }
    }
    Map<String, Object> stock =
        Map.of(
            "bootstrap.servers", kafka.brokers(), "group.id", "g", "auto.offset.reset", "earliest");
    List<Long> got = new ArrayList<>();
    while (got.size() < 1600) {
      try (var consumer =
          new KafkaConsumer<>(stock, new LongDeserializer(), new ByteArrayDeserializer())) {
        consumer.subscribe(List.of("sittings"));
        var records = consumer.poll(KafkaCluster.PATIENCE);
        assertThat(records.count()).isBetween(1, 1599);
        records.forEach(record -> got.add(record.key()));
      }
    }
    assertThat(got).hasSize(1600).doesNotHaveDuplicates().isSorted();
  }

  @Test
  void aReplicatedTopicThatMayElectAnOutOfSyncLeaderHalts() throws Exception {
    try (Admin admin = Admin.create(kafka.access())) {
      NewTopic unclean =
          new NewTopic("unclean", 1, (short) 2)
              .configs(Map.of("unclean.leader.election.enable", "true"));
      admin.createTopics(List.of(unclean)).all().get();
    }
    assertThat(
            TestWriter.refusal(new TestWriter(TestWriter.settings(kafka.brokers(), "unclean", 1))))
        .contains("'unclean'", "unclean.leader.election.enable=false");
  }

  private static long saveNext(int stars) throws InterruptedException {
    long id = kafka.awaitStatus(_ -> true).get("lastSaved").asLong() + 1;
    String rows =
        IntStream.range(0, stars)
            .mapToObj(star -> star % 300 / 100.0 + "," + star / 30_000.0 + ",50,5\n")
            .collect(joining("", "ra,dec,flux,fluxErr\n", ""));
    kafka.save(new Upload(id, 61_000 + id, "r", Upload.CSV, rows.getBytes(UTF_8)));
    return id;
  }

  /** Alerts of a megabyte, each of an object of its own. */
  private static long publish(TestWriter writer, long exposureId, int count) throws Exception {
    for (int row = 0; row < count; row++) {
      long alertId = Ids.alertId(exposureId, row);
      writer.send(alertId, alertId, 1_000_000);
    }
    writer.complete(exposureId);
    return exposureId;
  }
}
