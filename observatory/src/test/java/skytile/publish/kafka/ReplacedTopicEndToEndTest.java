package skytile.publish.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skytile.client.Subscription;
import skytile.node.SteadyLoad;
import skytile.world.LongRun;

@LongRun
class ReplacedTopicEndToEndTest {
  @Test
  void aTopicThatIsMadeAnewHaltsThePublisherUntilARestartBeginsItAgain(@TempDir Path dir)
      throws Exception {
    try (KafkaCluster kafka = KafkaCluster.start(dir, 1, Map.of());
        Admin admin = Admin.create(kafka.access())) {
      kafka.save(SteadyLoad.exposure(1));
      kafka.awaitComplete(1);

      admin.deleteTopics(List.of("alerts")).all().get();
      admin.createTopics(List.of(new NewTopic("alerts", 128, (short) 1))).all().get();
      assertThat(kafka.awaitState("halted")).contains("'alerts' was deleted");
      kafka.save(SteadyLoad.exposure(2));
      Thread.sleep(2500); // past another attempt
      assertThat(kafka.awaitState("halted")).contains("'alerts' was deleted");
      assertThat(kafka.read("alerts")).isEmpty();

      kafka.cluster().restart(0);
      kafka.awaitComplete(2);
      kafka.assertSame(kafka.firsts("alerts"), Subscription.range(1, 2));
    }
  }
}
