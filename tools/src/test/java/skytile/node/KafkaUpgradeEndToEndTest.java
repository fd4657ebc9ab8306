package skytile.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skytile.client.Client;
import skytile.client.Subscription;
import skytile.deployment.LocalSetup;
import skytile.serve.kafka.Kcat;
import skytile.serve.kafka.TopicReader;
import skytile.world.FolderDisk;
import skytile.world.LongRun;

/** A survey that published to brokers under an earlier release goes on with topics of its own. */
@LongRun
class KafkaUpgradeEndToEndTest {
  @TempDir private Path dir;

  @Test
  void itIsNotUpgradedUntilTheOperatorNamesAnExposureAtWhichAnyOldOffsetThenResumes()
      throws Exception {
    StoredFolderTest.unpack(dir, Map.of("kafka", "embedded", "kafka-topics", "all: snr > 0"));
    List<Path> before = FolderDisk.filesUnder(dir.resolve("node-0/data"));
    assertThatThrownBy(TestCluster.open(dir).local()::start).hasMessageContaining("kafka-handover");
    assertThat(FolderDisk.filesUnder(dir.resolve("node-0/data"))).isEqualTo(before);

    LocalSetup.change(dir, Map.of("kafka-handover", "2"));
    try (TestCluster cluster = TestCluster.open(dir);
        Client client = cluster.client()) {
      cluster.local().start();
      String embedded = cluster.local().node(0).settings().brokerAddress().toString();
      Subscription rest = Subscription.range(2, client.status().lastSaved());
      for (var topic : Map.of("alerts", rest, "all", rest.with("where", "snr > 0")).entrySet()) {
        List<ByteBuffer> due =
            TopicReader.streamed(client, topic.getValue()).values().stream()
                .flatMap(List::stream)
                .toList();
        assertThat(
                Kcat.toEnd(
                    embedded,
                    "-C",
                    "-t",
                    topic.getKey(),
                    "-o",
                    "5",
                    "-X",
                    "auto.offset.reset=error"))
            .map(it -> it.value().position(5))
            .isNotEmpty()
            .containsExactlyInAnyOrderElementsOf(due);
      }
    }
  }
}
