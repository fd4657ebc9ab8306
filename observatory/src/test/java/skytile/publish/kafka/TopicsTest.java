package skytile.publish.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The broker that answers has yet to hear of a topic that exists. */
@Timeout(60)
class TopicsTest {
  @TempDir private static Path dir;
  private static StaleBroker broker;

  @BeforeAll
  static void start() throws Exception {
    broker = new StaleBroker(dir, Map.of());
  }

  @AfterEach
  void heal() {
    broker.listNoTopics(0);
    broker.denyTopics(0);
  }

  @AfterAll
  static void stop() throws Exception {
    broker.close();
  }

  @Test
  void aTopicThatWasJustMadeIsWaitedFor() throws Exception {
    broker.denyTopics(3);
    assertThat(provide("new")).containsExactly("new");
  }

  @Test
  void aTopicThatIsLeftOutOfTheListIsFoundThoughItCannotBeMadeAgain() throws Exception {
    provide("old");
    broker.denyTopics(3);
    broker.listNoTopics(3);
    assertThat(provide("old")).containsExactly("old");
  }

  /**
   * Kafka's client describes a topic in two requests, and its settings in one. It may renew its
   * metadata.
   */
  @Test
  void aTopicThatExistsIsNotLookedForInTheList() throws Exception {
    List<String> names = provide("there");
    try (Topics topics = new Topics(TestWriter.settings(broker.address(), "there", 1))) {
      topics.provide(names);
      int before = broker.requests();
      topics.provide(names);
      assertThat(broker.requests() - before).isBetween(3, 4);
    }
  }

  @Test
  void theWaitEndsWithTheBrokersOwnReason() {
    broker.denyTopics(Integer.MAX_VALUE);
    assertThatThrownBy(() -> provide("never"))
        .hasCauseInstanceOf(UnknownTopicOrPartitionException.class);
  }

  private static List<String> provide(String name) throws Exception {
    List<Topic> wanted = List.of(Topic.unfiltered(name));
    try (Topics topics =
        new Topics(
            new KafkaSettings(UUID.randomUUID(), broker.address(), Map.of(), wanted, 1, 1))) {
      return topics.provide(List.of(name)).values().stream().map(TopicDescription::name).toList();
    }
  }
}
