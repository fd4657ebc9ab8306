package skytile.verify;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skytile.client.AlertStream;
import skytile.client.Client;
import skytile.client.StreamEvent;
import skytile.client.Subscription;
import skytile.node.TestCluster;
import skytile.survey.Player;
import skytile.survey.SimulatedSurvey;
import skytile.survey.SurveyPlan;
import skytile.telescope.Uploads;

class SameStreamEndToEndTest {
  private static final SimulatedSurvey SURVEY =
      new SimulatedSurvey(new SurveyPlan(7, 300, 3, 1, 8, 5, true));
  private static final int EXPOSURES = 6 * SURVEY.fieldCount();
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  @TempDir Path dir;

  @Test
  void neitherNodesNorTilesNorRestartsChangeAByteOfTheStream() throws Exception {
    byte[] plain = stream(1, 6, false);
    assertThat(plain).hasSizeGreaterThan(5_000_000);
    assertThat(stream(3, 13, true)).isEqualTo(plain);
    assertThat(stream(5, 10, true)).isEqualTo(plain);
  }

  /** Every stream is also audited, so they cannot all be wrong in the same way. */
  private byte[] stream(int nodes, int tileOrder, boolean killHalfway) throws Exception {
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

      byte[] before = alertBytes(client, 0);
      killAndRestartAll(cluster, nodes);
      for (int node = 0; node < nodes; node++) {
        assertThat(alertBytes(client, node)).as("node %d of %d", node, nodes).isEqualTo(before);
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

  private static byte[] alertBytes(Client client, int node) throws InterruptedException {
    ByteArrayOutputStream all = new ByteArrayOutputStream();
    try (Client one = new Client(client.endpoints().only(node));
        AlertStream stream = one.alerts(Subscription.range(1, EXPOSURES).givingUpAfter(PATIENCE))) {
      for (var event = stream.next(); event.isPresent(); event = stream.next()) {
        if (event.get() instanceof StreamEvent.Alert alert) {
          all.writeBytes(alert.bytes());
        }
      }
    }
    return all.toByteArray();
  }
}
