package skytile.publish.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static skytile.publish.kafka.KafkaCluster.freshStars;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skytile.cli.CommandRun;
import skytile.client.Client;
import skytile.client.Subscription;
import skytile.node.SteadyLoad;
import skytile.node.TestCluster;
import skytile.node.TestMirror;
import skytile.world.LongRun;

/** The publisher moves, or stops, with no failure of its own. */
@LongRun
class HandOverEndToEndTest {
  private static final String NOWHERE = "127.0.0.1:1";

  @TempDir private Path dir;

  @Test
  void aLeaderThatCannotReachTheBrokersGivesWayToANodeThatCan() throws Exception {
    try (StaleBroker broker = new StaleBroker(dir.resolve("broker"), Map.of());
        KafkaCluster kafka = KafkaCluster.start(dir.resolve("sky"), 3, Map.of("kafka", NOWHERE))) {
      kafka.save(SteadyLoad.exposure(1));
      int heir = (leader(kafka) + 1) % 3;
      Path file = dir.resolve("sky/node-" + heir + "/node.properties");
      Files.writeString(
          file, Files.readString(file).replaceAll("(?m)^kafka=.*$", "kafka=" + broker.address()));
      kafka.cluster().restart(heir);
      kafka.awaitComplete(1);
      assertThat(leader(kafka)).isEqualTo(heir);
      kafka.assertSame(TopicReader.read(broker.access(), "alerts"), Subscription.range(1, 1));
    }
  }

  @Test
  void theRemovalOfTheLeaderUnderLoadRepeatsNothing() throws Exception {
    try (KafkaCluster kafka = KafkaCluster.start(dir, 4, Map.of("shards", "4"))) {
      kafka.save(SteadyLoad.exposure(1));
      kafka.awaitComplete(1);
      Process removal =
          CommandRun.process("cluster", "remove-node", "" + leader(kafka), "--dir", dir.toString())
              .redirectErrorStream(true)
              .redirectOutput(dir.resolve("removal.log").toFile())
              .start();
      long last = 1;
      while (removal.isAlive()) {
        kafka.save(freshStars(++last, 5000));
        kafka.awaitComplete(last - 2);
      }
      assertThat(removal.exitValue()).as(Files.readString(dir.resolve("removal.log"))).isZero();
      kafka.awaitComplete(last);
      kafka.assertSame(kafka.read("alerts"), Subscription.range(1, last));
    }
  }

  @Test
  void aMirrorMakesItsLastCheckpointBeforeItStopsItsOwnBrokers() throws Exception {
    try (TestCluster cluster = TestCluster.start(dir.resolve("sky"), 1);
        Client client = cluster.client();
        TestMirror mirror = new TestMirror(dir.resolve("mirror"))) {
      Map<String, Object> access =
          Map.of("bootstrap.servers", "127.0.0.1:" + (mirror.url().getPort() + 9));
      KafkaCluster sky = new KafkaCluster(cluster, client, access);
      KafkaCluster mirrored = new KafkaCluster(cluster, mirror.client(), access);
      mirror.start(cluster.endpoints().nodes(), "--kafka=embedded");
      mirrored.awaitComplete(0);
      try (var consumer = TopicReader.consumer(access, "alerts")) {
        sky.save(freshStars(1, 100_000));
        assertThat(consumer.poll(KafkaCluster.PATIENCE)).isNotEmpty();
        mirror.process().destroy();
      }
      mirror.awaitExit();
      mirror.start(cluster.endpoints().nodes(), "--kafka=embedded");
      mirrored.awaitComplete(1);
      sky.assertSame(sky.read("alerts"), Subscription.range(1, 1));
    }
  }

  private static int leader(KafkaCluster kafka) throws InterruptedException {
    return kafka.awaitStatus(status -> status.get("leader").asInt() >= 0).get("leader").asInt();
  }
}
