package skytile.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skytile.client.AlertStream;
import skytile.client.Client;
import skytile.client.Outcome;
import skytile.client.StreamEvent;
import skytile.client.Subscription;
import skytile.node.SteadyLoad;
import skytile.node.TestCluster;
import skytile.world.Await;

/** A real node loses the rows of a published exposure that its tiles have not synced. */
class LostFilesEndToEndTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  @Test
  void afterGoOnItStartsAgainByItselfAndItsLaterFilesCanBeSentAgain(@TempDir Path dir)
      throws Exception {
    try (TestCluster cluster =
            TestCluster.start(dir, 1, Map.of("flush-seconds", "3600", "shards", "4"));
        Client client = cluster.client()) {
      for (long id = 1; id <= 3; id++) {
        assertThat(client.save(SteadyLoad.exposure(id), PATIENCE))
            .isInstanceOf(Outcome.Saved.class);
      }
      List<byte[]> before = alerts(client);
      cluster.kill(0);
      Files.delete(rows(cluster, 2));
      cluster.restart(0);
      Await.until(
          "the lost file in the status",
          () -> client.status().json().toString().contains("has the file rows-2-"));

      assertThat(CommandRun.of("go-on --accept-loss --wait 60", dir).succeeds())
          .contains("exposure 2 and all later", "the last saved exposure is 1");
      assertThat(cluster.local().node(0).logFile()).content().contains("starting again");

      Path third = rows(cluster, 3);
      Path torn = Files.write(dir.resolve("torn"), new byte[99]);
      CommandRun.of("resend " + third + " " + torn, dir).failsSaying("no intact file of rows");
      CommandRun.of("resend " + third, dir).failsSaying("the last saved is 1");
      CommandRun.of("reopen", dir).succeeds();
      assertThat(client.save(SteadyLoad.exposure(2), PATIENCE)).isInstanceOf(Outcome.Saved.class);
      assertThat(CommandRun.of("resend " + third, dir).succeeds()).contains("exposure 3 is saved");
      assertThat(alerts(client)).hasSize(900).containsExactlyElementsOf(before);
    }
  }

  private static List<byte[]> alerts(Client client) throws InterruptedException {
    try (AlertStream stream = client.alerts(Subscription.range(1, 3).givingUpAfter(PATIENCE))) {
      return stream.nextAlerts().stream().map(StreamEvent.Alert::bytes).toList();
    }
  }

  private static Path rows(TestCluster cluster, long id) throws IOException {
    try (Stream<Path> files = Files.list(cluster.dataDir(0).resolve("exposures"))) {
      return files.filter(it -> it.toString().contains("rows-" + id + "-")).findAny().orElseThrow();
    }
  }
}
