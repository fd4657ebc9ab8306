package skytile.publish.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * An operator's broker that compacts topics and elects out-of-sync leaders by default, and allows
 * transactions of a minute.
 */
class BrokerSettingsTest {
  private static final String MINUTE = "60000";

  @TempDir private static Path dir;
  private static StaleBroker broker;

  @BeforeAll
  static void start() throws Exception {
    broker =
        new StaleBroker(
            dir,
            Map.of(
                "log.cleanup.policy",
                "compact",
                "unclean.leader.election.enable",
                "true",
                "log.flush.interval.messages",
                "1000",
                "transaction.max.timeout.ms",
                MINUTE));
  }

  @AfterAll
  static void stop() throws Exception {
    broker.close();
  }

  @Test
  void aTopicThatIsMadeKeepsAllAlertsOfAnObject() throws Exception {
    KafkaSettings settings = settings("kept", Map.of("transaction.timeout.ms", MINUTE));
    try (TestWriter _ = new TestWriter(settings).begin();
        Admin admin = settings.admin()) {
      assertThat(TopicConfigs.get(admin, "kept", "cleanup.policy")).isEqualTo("delete");
      for (String topic : List.of("kept", Positions.TOPIC)) {
        assertThat(TopicConfigs.get(admin, topic, "unclean.leader.election.enable"))
            .isEqualTo("false");
        assertThat(TopicConfigs.get(admin, topic, "flush.messages")).isEqualTo("1");
      }
    }
  }

  @Test
  void aTopicOfAnEarlierReleaseIsMadeToSyncAndAnOperatorsChoiceIsKept() throws Exception {
    Map<String, String> earlier =
        Map.of(
            "min.insync.replicas", "1",
            "unclean.leader.election.enable", "false",
            "cleanup.policy", "delete",
            "max.message.bytes", "67108864");
    Map<String, String> chosen = new HashMap<>(earlier);
    chosen.put("flush.messages", "500");
    try (Admin admin = Admin.create(broker.access())) {
      publishTo(admin, "chosen", chosen);
      publishTo(admin, "handmade", Map.of("cleanup.policy", "delete"));
      publishTo(admin, "earlier", earlier);

      awaitFlushing(admin, "earlier", "1");
      assertThat(TopicConfigs.get(admin, "chosen", "flush.messages")).isEqualTo("500");
      assertThat(TopicConfigs.get(admin, "handmade", "flush.messages")).isEqualTo("1000");
    }
  }

  @Test
  void thePositionsOfAnEarlierReleaseAreMadeToSync() throws Exception {
    KafkaSettings settings = settings("upgraded", Map.of("transaction.timeout.ms", MINUTE));
    new TestWriter(settings).begin().close();
    try (Admin admin = settings.admin()) {
      ConfigResource positions = new ConfigResource(ConfigResource.Type.TOPIC, Positions.TOPIC);
      AlterConfigOp unset =
          new AlterConfigOp(new ConfigEntry("flush.messages", ""), AlterConfigOp.OpType.DELETE);
      admin.incrementalAlterConfigs(Map.of(positions, List.of(unset))).all().get();
      awaitFlushing(admin, Positions.TOPIC, "1000");

      new TestWriter(settings).begin().close();
      awaitFlushing(admin, Positions.TOPIC, "1");
    }
  }

  private static void awaitFlushing(Admin admin, String topic, String messages) throws Exception {
    long endNanos = System.nanoTime() + Duration.ofSeconds(30).toNanos();
    while (!TopicConfigs.get(admin, topic, "flush.messages").equals(messages)) {
      assertThat(System.nanoTime() - endNanos).as("the broker hears of it").isNegative();
      Thread.sleep(10);
    }
  }

  private static void publishTo(Admin admin, String topic, Map<String, String> configs)
      throws Exception {
    admin.createTopics(List.of(new NewTopic(topic, 1, (short) 1).configs(configs))).all().get();
    KafkaSettings settings = settings(topic, Map.of("transaction.timeout.ms", MINUTE));
    try (TestWriter writer = new TestWriter(settings).begin()) {
      writer.publishNext();
    }
  }

  @Test
  void aTimeoutThatTheBrokersRefuseHaltsAndNamesTheCure() {
    assertThat(TestWriter.refusal(new TestWriter(settings("refused", Map.of()))))
        .contains("transaction.max.timeout.ms");
  }

  @Test
  void anExistingCompactedTopicHaltsUntilItIsCured() throws Exception {
    KafkaSettings settings = settings("theirs", Map.of("transaction.timeout.ms", MINUTE));
    try (Admin admin = settings.admin()) {
      admin.createTopics(List.of(new NewTopic("theirs", 1, (short) 1))).all().get();
      for (String policy : List.of("compact", "delete,compact")) {
        TopicConfigs.setPolicy(admin, "theirs", policy);
        assertThat(TestWriter.refusal(new TestWriter(settings)))
            .contains("'theirs' is compacted", "cleanup.policy=delete");
      }
      TopicConfigs.setPolicy(admin, "theirs", "delete");
    }
    try (TestWriter writer = new TestWriter(settings).begin()) {
      writer.publishNext();
    }
    assertThat(TopicReader.read(broker.access(), "theirs")).containsOnlyKeys(1L);
  }

  private static KafkaSettings settings(String topic, Map<String, String> client) {
    List<Topic> topics = List.of(new Topic(topic, Optional.empty()));
    return new KafkaSettings(UUID.randomUUID(), broker.address(), client, topics, 1, 1);
  }
}
