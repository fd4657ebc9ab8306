package skytile.verify;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.security.MessageDigest;
import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skytile.client.Client;
import skytile.client.Subscription;
import skytile.node.TestCluster;
import skytile.survey.Player;
import skytile.survey.SimulatedSurvey;
import skytile.survey.SurveyPlan;
import skytile.telescope.Uploads;
import skytile.world.LongRun;

@LongRun
class SameStreamEndToEndTest {
  private static final SimulatedSurvey SURVEY =
      new SimulatedSurvey(new SurveyPlan(7, 300, 3, 1, 8, 5, true));
  private static final int EXPOSURES = 6 * SURVEY.fieldCount();
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  /** Not progress marks: a heartbeat falls where the clock puts it. */
  private static final List<String> VARIANTS =
      List.of("", "&codec=zstandard&part=1/2", "&where=flux%3E0&codec=deflate", "&history=false");

  @TempDir Path dir;

  @Test
  void neitherNodesNorTilesNorRestartsChangeAByteOfTheStream() throws Exception {
    Map<String, String> plain = stream(1, 6, false);
    assertThat(stream(3, 13, true)).isEqualTo(plain);
    assertThat(stream(5, 10, true)).isEqualTo(plain);
  }

  /** Every stream is also audited, so they cannot all be wrong in the same way. */
  private Map<String, String> stream(int nodes, int tileOrder, boolean killHalfway)
      throws Exception {
    Path record = dir.resolve("record-" + nodes);
    try (TestCluster cluster =
            TestCluster.start(
                dir.resolve("cluster-" + nodes), nodes, Map.of("tile-order", "" + tileOrder));
        Client client = cluster.client();
        Recorder recorder = new Recorder(record)) {
      recorder.listen(client, "live", Subscription.range(1, EXPOSURES));
      Player player =
          new Player(
              id -> Uploads.avro(SURVEY.observe(id).exposure()),
              (upload, patience) -> recorder.save(client, upload, patience));
      player.play(1, EXPOSURES / 2);
      if (killHalfway) {
        Instant down = Instant.now();
        killAndRestartAll(cluster, nodes);
        recorder.outage(down, Instant.now());
      }
      player.play(EXPOSURES / 2 + 1, EXPOSURES);
      recorder.finish(client, PATIENCE);
      Audit audit = Audit.of(record, 2);
      assertThat(audit.findings().broken()).as("%s", audit).isEmpty();

      Map<String, String> before = bodies(client, 0);
      killAndRestartAll(cluster, nodes);
      for (int node = 0; node < nodes; node++) {
        assertThat(bodies(client, node)).as("node %d of %d", node, nodes).isEqualTo(before);
      }
      return before;
    }
  }

  private static void killAndRestartAll(TestCluster cluster, int nodes) throws Exception {
    for (int node = 0; node < nodes; node++) {
      cluster.kill(node);
    }
    cluster.local().start();
  }

  /** A digest of each whole response, with its header and the bounds of its blocks. */
  private static Map<String, String> bodies(Client client, int node) throws Exception {
    Map<String, String> digests = new TreeMap<>();
    try (Client one = new Client(client.endpoints().only(node))) {
      for (String variant : VARIANTS) {
        String target = "/v1/alerts?from=1&until=" + EXPOSURES + variant;
        String type = variant.contains("history") ? "application/x-ndjson" : "application/avro";
        byte[] body = one.get(target, type, PATIENCE).succeeded().body();
        assertThat(body.length).as(variant).isGreaterThan(variant.isEmpty() ? 5_000_000 : 100_000);
        digests.put(
            variant, HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(body)));
      }
    }
    return digests;
  }
}
