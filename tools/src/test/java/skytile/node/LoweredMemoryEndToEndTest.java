package skytile.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import skytile.client.Client;
import skytile.client.Outcome;
import skytile.client.Upload;
import skytile.deployment.LocalCluster;
import skytile.world.Await;
import skytile.world.LongRun;

@Timeout(180)
@LongRun
class LoweredMemoryEndToEndTest {
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  @TempDir Path dir;

  @Test
  void aSavedExposurePastTheLoweredLimitIsPublished() throws Exception {
    try (TestCluster cluster = withUndecided(200_000, 1024);
        Client client = cluster.client()) {
      restartWith(cluster, 512);
      awaitPublished(client);
    }
  }

  @Test
  @Timeout(240)
  void oneThatNoNodeCanCarryWaitsForMoreMemoryAndStopsNone() throws Exception {
    try (TestCluster cluster = withUndecided(460_000, 2048);
        Client client = cluster.client()) {
      restartWith(cluster, 512);
      Await.until(
          "the log to name the cause",
          () -> logs().contains("exposure 1 has 460000 detections, and memory-mib="));
      assertThat(client.get("/v1/status", "*/*", PATIENCE).json().path("backlog").asInt()).isOne();
      for (int node = 0; node < 3; node++) {
        assertThat(cluster.local().node(node).process()).isPresent();
      }

      int roomy = (client.get("/v1/status", "*/*", PATIENCE).json().path("leader").asInt() + 1) % 3;
      cluster.kill(roomy);
      setMemory(roomy, 1024);
      LocalCluster.open(dir, LocalCluster.Lifetime.THIS_PROCESS).startNode(roomy);
      Await.until(
          "the decision",
          () -> client.get("/v1/status", "*/*", PATIENCE).json().path("lastDecided").asInt() >= 1);

      restartWith(cluster, 1024);
      awaitPublished(client);
    }
  }

  private TestCluster withUndecided(int detections, int memoryMib) throws Exception {
    StringBuilder rows = new StringBuilder("ra,dec,flux,fluxErr\n");
    new Random(1).doubles(detections, 0, 360).forEach(ra -> rows.append(ra).append(",0,1,1\n"));
    Upload upload = new Upload(1, 61_000, "r", Upload.CSV, rows.toString().getBytes(UTF_8));
    TestCluster cluster =
        TestCluster.start(dir, 3, Map.of("memory-mib", String.valueOf(memoryMib), "replicas", "1"));
    try (Client client = cluster.client()) {
      cluster.kill(2); // Its tiles keep the exposure undecided.
      assertThat(client.save(upload, PATIENCE)).isInstanceOf(Outcome.Saved.class);
    }
    return cluster;
  }

  private void restartWith(TestCluster cluster, int memoryMib) throws Exception {
    cluster.local().kill();
    for (int node = 0; node < 3; node++) {
      setMemory(node, memoryMib);
    }
    LocalCluster lowered = LocalCluster.open(dir, LocalCluster.Lifetime.THIS_PROCESS);
    for (int node = 0; node < 3; node++) {
      lowered.startNode(node);
    }
  }

  private void setMemory(int node, int memoryMib) throws IOException {
    Path file = dir.resolve("node-" + node).resolve("node.properties");
    Files.writeString(
        file, Files.readString(file).replaceAll("memory-mib=\\d+", "memory-mib=" + memoryMib));
  }

  private void awaitPublished(Client client) throws Exception {
    Await.until(
        "the publication",
        () -> client.get("/v1/status", "*/*", PATIENCE).json().path("lastPublished").asInt() >= 1);
    assertThat(logs()).doesNotContain("OutOfMemoryError");
  }

  private String logs() throws IOException {
    StringBuilder all = new StringBuilder();
    for (int node = 0; node < 3; node++) {
      all.append(Files.readString(dir.resolve("node-" + node).resolve("node.log")));
    }
    return all.toString();
  }
}
