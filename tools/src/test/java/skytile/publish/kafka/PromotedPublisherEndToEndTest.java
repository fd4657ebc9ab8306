package skytile.publish.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skytile.archive.Promotion;
import skytile.client.Client;
import skytile.client.Subscription;
import skytile.deployment.ClusterFolder;
import skytile.node.Ports;
import skytile.node.TestCluster;
import skytile.node.TestMirror;
import skytile.node.settings.Address;
import skytile.save.ledger.PlannedFork;
import skytile.save.ledger.SurveyTimeline;
import skytile.world.LongRun;

/** Kafka across a promotion. */
@LongRun
class PromotedPublisherEndToEndTest {
  private static final int STARS = 300;

  @TempDir Path dir;

  @Test
  void aTopicThatIsAheadWaitsForTheLostExposureAndTheOldSiteAddsNothing() throws Exception {
    try (KafkaCluster old = KafkaCluster.start(dir.resolve("old"), 1, Map.of("shards", "8"));
        TestMirror mirror = new TestMirror(dir.resolve("mirror"))) {
      old.save(KafkaCluster.freshStars(1, STARS));
      mirror.start(old.cluster().endpoints().nodes());
      mirror.awaitReady();
      mirror.kill();
      old.save(KafkaCluster.freshStars(2, STARS));
      old.awaitComplete(2);
      old.cluster().kill(0);

      try (KafkaCluster promoted = promote(mirror, old.brokers())) {
        promoted.awaitState("halted");
        promoted.save(KafkaCluster.freshStars(2, STARS));
        promoted.save(KafkaCluster.freshStars(3, STARS));
        promoted.awaitComplete(3);

        old.cluster().restart(0);
        old.save(KafkaCluster.freshStars(3, STARS + 1));
        old.save(KafkaCluster.freshStars(4, STARS + 1));
        old.awaitStatus(status -> status.path("lastPublished").asLong() == 4);
        old.awaitState("halted");
        promoted.save(KafkaCluster.freshStars(4, STARS));
        promoted.awaitComplete(4);
        promoted.assertSame(promoted.read("alerts"), Subscription.range(1, 4));
      }
    }
  }

  @Test
  void aMirrorsEmbeddedBrokersKeepTheirTopics() throws Exception {
    try (TestCluster old = TestCluster.start(dir.resolve("old"), 1, Map.of("shards", "8"));
        Client telescope = old.client();
        TestMirror mirror = new TestMirror(dir.resolve("mirror"))) {
      new KafkaCluster(old, telescope, Map.of()).save(KafkaCluster.freshStars(1, STARS));
      mirror.start(old.endpoints().nodes(), "--kafka=embedded", "--kafka-topics=mirrors: snr > 1");
      new KafkaCluster(old, mirror.client(), Map.of()).awaitComplete(1);
      mirror.kill();
      old.kill(0);

      try (KafkaCluster promoted = promote(mirror, "embedded")) {
        promoted.save(KafkaCluster.freshStars(2, STARS));
        promoted.awaitComplete(2);
        promoted.assertSame(promoted.read("alerts"), Subscription.range(1, 2));
        promoted.assertSame(promoted.read("mirrors"), Subscription.range(1, 1));
      }
    }
  }

  private KafkaCluster promote(TestMirror mirror, String kafka) throws Exception {
    ClusterFolder folder = new ClusterFolder(dir.resolve("promoted"));
    Address address = new Address(Address.LOOPBACK, Ports.freeBase(1));
    Map<String, String> settings = Map.of("kafka", kafka, "warm-up", "false", "marks-dir", "marks");
    assertThat(
            new Promotion(
                    mirror.dir(),
                    folder,
                    address,
                    settings,
                    new PlannedFork(SurveyTimeline.Cause.PROMOTION, true),
                    false)
                .run()
                .through())
        .isEqualTo(1);
    TestCluster cluster = TestCluster.open(folder.dir());
    cluster.local().start();
    return new KafkaCluster(
        cluster,
        cluster.client(),
        Map.of("bootstrap.servers", folder.node(0).kafkaBrokers().orElseThrow()));
  }
}
