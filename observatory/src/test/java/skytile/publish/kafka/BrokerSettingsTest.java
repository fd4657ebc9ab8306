package skytile.publish.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * An operator's broker that makes and compacts topics and elects out-of-sync leaders by default,
 * and has permissions.
 */
class BrokerSettingsTest {
  @TempDir private static Path dir;
  private static StaleBroker broker;

  @BeforeAll
  static void start() throws Exception {
    broker =
        new StaleBroker(
            dir,
            Map.of(
                "auto.create.topics.enable",
                "true",
                "log.cleanup.policy",
                "compact",
                "unclean.leader.election.enable",
                "true",
                "log.flush.interval.messages",
                "1000",
                "authorizer.class.name",
                "org.apache.kafka.metadata.authorizer.StandardAuthorizer",
                "allow.everyone.if.no.acl.found",
                "true"));
  }

  @AfterAll
  static void stop() throws Exception {
    broker.close();
  }

  @Test
  void aTopicThatIsMadeKeepsAllAlertsOfAnObject() throws Exception {
    KafkaSettings settings = settings("kept");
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
    KafkaSettings settings = settings("upgraded");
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

  /** The broker would make it with settings that the publisher refuses. */
  @Test
  void neitherProducerHasADeletedTopicMadeAgain() throws Exception {
    Map<String, String> hasty = Map.of("max.block.ms", "1000");
    var settings = new KafkaSettings(UUID.randomUUID(), broker.address(), hasty, List.of(), 1, 1);
    try (var ofPositions = settings.positionProducer();
        var ofAlerts = settings.alertProducer(1, new KnownEnds(), () -> {});
        Admin admin = settings.admin()) {
      for (var producer : List.of(ofPositions, ofAlerts)) {
        assertThatThrownBy(() -> producer.partitionsFor("gone"))
            .isInstanceOf(TimeoutException.class);
      }
      assertThat(admin.listTopics().names().get()).doesNotContain("gone");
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
    KafkaSettings settings = settings(topic);
    try (TestWriter writer = new TestWriter(settings).begin()) {
      writer.publishNext();
    }
  }

  @Test
  void aTopicThatMayNotBeReadHaltsAtOnceAndNamesTheCure() throws Exception {
    ResourcePattern topic = new ResourcePattern(ResourceType.TOPIC, "unread", PatternType.LITERAL);
    List<AclBinding> allButRead =
        List.of(
            new AclBinding(
                topic,
                new AccessControlEntry("User:*", "*", AclOperation.ALL, AclPermissionType.ALLOW)),
            new AclBinding(
                topic,
                new AccessControlEntry("User:*", "*", AclOperation.READ, AclPermissionType.DENY)));
    try (Admin admin = Admin.create(broker.access())) {
      admin.createAcls(allButRead).all().get();
      while (admin.describeAcls(AclBindingFilter.ANY).values().get().size() < allButRead.size()) {
        Thread.sleep(10);
      }
    }
    assertThat(TestWriter.refusal(new TestWriter(settings("unread"))))
        .contains("'unread'", "Allow it Read");
  }

  @Test
  void anExistingCompactedTopicHaltsUntilItIsCured() throws Exception {
    KafkaSettings settings = settings("theirs");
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

  private static KafkaSettings settings(String topic) {
    List<Topic> topics = List.of(Topic.unfiltered(topic));
    return new KafkaSettings(UUID.randomUUID(), broker.address(), Map.of(), topics, 1, 1);
  }
}
