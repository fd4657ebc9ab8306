package skytile.publish.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skytile.cli.Main;
import skytile.client.Subscription;
import skytile.node.TestMirror;
import skytile.world.LongRun;

/** A topic awaits its filter's column, while other things befall the publisher. */
@LongRun
class UndeclaredColumnEndToEndTest {
  private static final String TOPICS = "near: \"z\" IS NULL";

  @Test
  void anotherTopicsHaltEndsMeanwhileAndItsOwnEndsOnAStandbyToo(@TempDir Path dir)
      throws Exception {
    try (KafkaCluster sky =
            KafkaCluster.start(dir.resolve("sky"), 1, Map.of("kafka-topics", TOPICS));
        TestMirror mirror = new TestMirror(dir.resolve("mirror"));
        Admin admin = Admin.create(sky.access())) {
      assertThat(sky.awaitState("halted")).contains("'near'");
      mirror.start(
          sky.cluster().endpoints().nodes(),
          "--kafka=" + sky.brokers(),
          "--kafka-topics=" + TOPICS);
      KafkaCluster mirrored = new KafkaCluster(sky.cluster(), mirror.client(), sky.access());
      mirrored.awaitStatus(it -> it.at("/kafka/problem").asText().contains("filter of"));

      TopicConfigs.set(admin, "alerts", "max.message.bytes", "100");
      sky.save(KafkaCluster.freshStars(1, 1));
      mirrored.awaitStatus(
          it -> it.at("/kafka/problem").asText().matches(".*'near'.*'alerts' refuses.*"));
      mirrored.awaitStatus(
          _ ->
              KafkaCluster.copiesIn(dir.resolve("mirror")).stream()
                  .anyMatch(TopicPosition::isHeld));
      TopicConfigs.set(admin, "alerts", "max.message.bytes", "100000");
      mirrored.awaitStatus(it -> !it.at("/kafka/problem").asText().contains("'alerts'"));
      sky.assertSame(sky.read("alerts"), Subscription.range(1, 1));

      assertThat(
              Main.commandLine()
                  .execute("columns", "add", "z:float", "--dir=" + dir.resolve("sky")))
          .isZero();
      for (KafkaCluster each : List.of(sky, mirrored)) {
        each.awaitComplete(1);
        assertThat(each.awaitState("publishing")).isEmpty();
      }
      sky.assertSame(sky.read("near"), Subscription.range(1, 1));
    }
  }
}
