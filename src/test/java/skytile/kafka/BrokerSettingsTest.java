package skytile.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An operator's broker that compacts topics by default, and allows transactions of a minute. */
class BrokerSettingsTest {
  private static final String MINUTE = "60000";

  @TempDir private static Path dir;
  private static StaleBroker broker;

  @BeforeAll
  static void start() throws Exception {
    broker =
        new StaleBroker(
            dir, Map.of("log.cleanup.policy", "compact", "transaction.max.timeout.ms", MINUTE));
  }

  @AfterAll
  static void stop() throws Exception {
    broker.close();
  }

  @Test
  void aTopicThatIsMadeKeepsAllAlertsOfAnObject() throws Exception {
    KafkaSettings settings = settings("kept", Map.of("transaction.timeout.ms", MINUTE));
    try (Transactions transactions = new Transactions(settings, new Progress(settings.topics()));
        Admin admin = settings.admin()) {
      transactions.begin();
      ConfigResource topic = new ConfigResource(ConfigResource.Type.TOPIC, "kept");
      Config config = admin.describeConfigs(List.of(topic)).all().get().values().iterator().next();
      assertThat(config.get("cleanup.policy").value()).isEqualTo("delete");
    }
  }

  @Test
  void aTimeoutThatTheBrokersRefuseHaltsAndNamesTheCure() {
    KafkaSettings settings = settings("refused", Map.of());
    Progress progress = new Progress(settings.topics());
    try (Transactions transactions = new Transactions(settings, progress)) {
      progress.failed(catchThrowable(transactions::begin));
    }
    assertThat(progress.status().state()).isEqualTo(KafkaStatus.State.HALTED);
    assertThat(progress.status().problem()).contains("transaction.max.timeout.ms");
  }

  private static KafkaSettings settings(String topic, Map<String, String> client) {
    List<Topic> topics = List.of(new Topic(topic, Optional.empty()));
    return new KafkaSettings(UUID.randomUUID(), broker.address(), client, topics, 1, 1);
  }
}
