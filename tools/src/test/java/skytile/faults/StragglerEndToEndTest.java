package skytile.faults;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skytile.client.AlertStream;
import skytile.client.Client;
import skytile.client.Reply;
import skytile.client.Subscription;
import skytile.node.TestCluster;
import skytile.survey.Player;
import skytile.survey.SimulatedSurvey;
import skytile.survey.SurveyPlan;
import skytile.telescope.Uploads;
import skytile.world.LongRun;

@LongRun
class StragglerEndToEndTest {
  private static final SimulatedSurvey SURVEY =
      new SimulatedSurvey(new SurveyPlan(9, 20_000, 1, 0, 20, 1, false));
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final String REPLAY = "/v1/alerts?from=1&until=1";

  /**
   * Here it falls behind because its disk takes no writes, and its memory for slices is full. A
   * client may leave a busy node before that, so it is a plain reader that shows the node's cut.
   */
  @Test
  void aNodeThatFallsBehindSendsItsSubscribersAwayUntilItHasCaughtUp(@TempDir Path dir)
      throws Exception {
    try (TestCluster cluster = TestCluster.start(dir, 3, Map.of("flush-mib", "1"));
        Client client = cluster.client();
        HttpClient http = HttpClient.newHttpClient()) {
      int node = (client.status().json().required("leader").asInt() + 1) % 3;
      Player player = new Player(id -> Uploads.avro(SURVEY.observe(id).exposure()), client::save);
      URI live = cluster.endpoints().nodes().get(node).resolve("/v1/alerts");
      try (InputStream plain =
              http.send(HttpRequest.newBuilder(live).build(), BodyHandlers.ofInputStream()).body();
          Client alone = new Client(cluster.endpoints().only(node));
          AlertStream stream = client.alerts(Subscription.live().startingOn(node))) {
        assertThat(stream.next()).isPresent();
        FutureTask<Long> reading =
            new FutureTask<>(() -> plain.transferTo(OutputStream.nullOutputStream()));
        Thread.ofVirtual().start(reading);
        cluster.limitFiles(node, "0");
        player.play(1, 10);
        long deadlineNanos = System.nanoTime() + PATIENCE.toNanos();
        while (stream.failures() == 0) {
          assertThat(deadlineNanos - System.nanoTime()).as("time left for the cut").isPositive();
          assertThat(stream.next()).isPresent();
        }
        assertThatThrownBy(() -> reading.get(deadlineNanos - System.nanoTime(), NANOSECONDS))
            .hasCauseInstanceOf(IOException.class);
        Reply refusal = alone.get(REPLAY, "application/avro", Duration.ofSeconds(3));
        assertThat(refusal.status()).isEqualTo(503);
        assertThat(refusal.message()).contains("fallen behind");

        cluster.limitFiles(node, "unlimited");
        assertThat(alone.get(REPLAY, "application/avro", PATIENCE).status()).isEqualTo(200);
        assertThat(stream.failures()).as("the next node keeps it").isOne();
      }
    }
  }
}
