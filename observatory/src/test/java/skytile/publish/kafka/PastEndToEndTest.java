package skytile.publish.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skytile.client.Subscription;
import skytile.client.Upload;
import skytile.deployment.LocalCluster;
import skytile.deployment.LocalSetup;
import skytile.world.LongRun;

/** What a cluster knows of a topic whose filter is widened after two exposures. */
@LongRun
class PastEndToEndTest {
  private static final int NODES = 3;

  @Test
  void itOutlastsThePositionsAndTheLeadersDiskAndWithoutItTheTopicIsChecked(@TempDir Path dir)
      throws Exception {
    try (KafkaCluster kafka =
            KafkaCluster.start(dir, NODES, Map.of("kafka-topics", "b: snr > 15"));
        Admin admin = Admin.create(kafka.access())) {
      LocalCluster local = kafka.cluster().local();
      save(kafka, 1, 2);
      restartWith(local, dir, "kafka-topics", "b: snr > 10");
      save(kafka, 3);
      int leader =
          kafka
              .awaitStatus(
                  _ -> IntStream.range(0, NODES).allMatch(node -> hasCopies(kafka, node, 3)))
              .get("leader")
              .asInt();

      stopNodes(local);
      Files.delete(kafka.cluster().dataDir(leader).resolve(PositionCopies.FILE));
      admin.deleteTopics(List.of(Positions.TOPIC)).all().get();
      local.start();
      save(kafka, 4);
      assertThat(kafka.read("b").values().stream().mapToInt(List::size).sum()).isEqualTo(30);

      kafka.awaitStatus(_ -> hasCopies(kafka, 0, 4));
      stopNodes(local);
      for (TopicPosition position : copies(kafka, 0)) {
        var settings =
            new KafkaSettings(position.cluster(), kafka.brokers(), Map.of(), List.of(), 1, 1);
        try (OlderPublisher old = new OlderPublisher(settings, "")) {
          old.store("".equals(position.filter()) ? "alerts" : "b", position);
        }
      }
      local.start();
      assertThat(kafka.awaitState("halted")).contains("'b' lacks alert", "of exposure 1");
      restartWith(local, dir, "kafka-from", "3");
      save(kafka, 5);
      kafka.awaitStatus(_ -> hasCopies(kafka, 0, 5));
      kafka.awaitState("publishing");
      kafka.assertSame(kafka.read("alerts"), Subscription.range(1, 5));
      assertThat(kafka.read("b").values().stream().mapToInt(List::size).sum()).isEqualTo(40);
    }
  }

  /** Of both topics, with nothing left to check. */
  private static boolean hasCopies(KafkaCluster kafka, int node, long through) {
    return copies(kafka, node).stream()
            .filter(copy -> copy.completeThrough() == through && copy.unchecked() == null)
            .count()
        == 2;
  }

  private static Collection<TopicPosition> copies(KafkaCluster kafka, int node) {
    return KafkaCluster.copiesIn(kafka.cluster().dataDir(node));
  }

  private static void restartWith(LocalCluster local, Path dir, String key, String value)
      throws Exception {
    local.down();
    LocalSetup.change(dir, Map.of(key, value));
    local.start();
  }

  private static void stopNodes(LocalCluster local) throws Exception {
    for (int node = 0; node < NODES; node++) {
      local.node(node).stop();
    }
  }

  /** Twenty stars, whose {@code snr} is 1 to 20. */
  private static void save(KafkaCluster kafka, long... ids) throws InterruptedException {
    String rows =
        IntStream.rangeClosed(1, 20)
            .mapToObj(star -> "%s,10,%s,5\n".formatted(17 * star, 5 * star))
            .collect(joining("", "ra,dec,flux,fluxErr\n", ""));
    for (long id : ids) {
      kafka.save(new Upload(id, 61_000 + id, "r", Upload.CSV, rows.getBytes(UTF_8)));
      kafka.awaitComplete(id);
    }
  }
}
