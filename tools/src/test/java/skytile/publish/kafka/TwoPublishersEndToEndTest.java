package skytile.publish.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skytile.client.Subscription;
import skytile.node.TestMirror;
import skytile.world.LongRun;

/**
 * A cluster and its mirror share the brokers and {@code alerts}, and each has a topic of its own.
 */
@LongRun
class TwoPublishersEndToEndTest {
  private static final int STARS = 3000;

  @Test
  void everyTopicHasEachAlertOnceAlsoAfterOneOfThemStops(@TempDir Path dir) throws Exception {
    try (KafkaCluster sky =
            KafkaCluster.start(dir.resolve("sky"), 1, Map.of("kafka-topics", "skys: snr > 1"));
        TestMirror mirror = new TestMirror(dir.resolve("mirror"))) {
      sky.save(KafkaCluster.freshStars(1, STARS));
      sky.awaitComplete(1);
      mirror.start(
          sky.cluster().endpoints().nodes(),
          "--kafka=" + sky.brokers(),
          "--kafka-topics=mirrors: snr > 1");
      KafkaCluster mirrored = new KafkaCluster(sky.cluster(), mirror.client(), sky.access());
      mirrored.awaitComplete(1);
      for (long id = 2; id <= 8; id++) {
        sky.save(KafkaCluster.freshStars(id, STARS));
        sky.awaitComplete(id - 1);
      }
      for (KafkaCluster each : List.of(sky, mirrored)) {
        each.awaitComplete(8);
        assertThat(each.awaitState("publishing")).isEmpty();
      }
      for (String topic : List.of("alerts", "skys", "mirrors")) {
        sky.assertSame(sky.read(topic), Subscription.range(1, 8));
      }

      mirror.process().destroy();
      mirror.awaitExit();
      sky.save(KafkaCluster.freshStars(9, STARS));
      sky.awaitComplete(9);
      for (String topic : List.of("alerts", "skys")) {
        sky.assertSame(sky.read(topic), Subscription.range(1, 9));
      }
    }
  }
}
