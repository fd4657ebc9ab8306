package skytile.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import skytile.client.Client;
import skytile.client.Endpoints;
import skytile.client.Outcome;
import skytile.client.Upload;
import skytile.deployment.LocalNode;
import skytile.node.Health;
import skytile.node.Ports;
import skytile.node.SteadyLoad;
import skytile.node.TestCluster;
import skytile.node.Version;
import skytile.world.Await;
import skytile.world.LongRun;

/** What an operator sees of the promise, on real processes. */
@Timeout(300)
@LongRun
class MonitoringEndToEndTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final int ALERTS_EACH = 300;
  private static final int HELD_SECONDS = 3;

  @Test
  void aWaitIsKeptThroughRestartsAndARestoreAndIsCountedOnce(@TempDir Path dir) throws Exception {
    Path backup = dir.resolve("backup");
    JsonNode exposures;
    String metrics;
    try (TestCluster cluster = TestCluster.start(dir.resolve("old"), 3, Map.of("replicas", "1"));
        Client client = cluster.client()) {
      save(client, SteadyLoad.exposure(1));
      Await.until(
          "the alerts to be counted",
          () -> sum(cluster, "skytile_alerts_published_total") == ALERTS_EACH);
      refusesALeapOfOverAYear(client);

      cluster.kill(2); // with the only replica of some shards
      long sentNanos = System.nanoTime();
      save(client, SteadyLoad.exposure(2));
      Await.until(
          "the metrics",
          () ->
              value(cluster.local().node(0), "skytile_oldest_unpublished_seconds") > HELD_SECONDS);
      assertThat(client.json("/v1/exposures/2").get("waitSeconds").isNull()).isTrue();
      cluster.local().kill();
      cluster.local().start();
      Await.until("the publication", () -> client.status().lastPublished() == 2);

      exposures = client.json("/v1/exposures");
      double wait = exposures.at("/exposures/1/waitSeconds").asDouble();
      assertThat(exposures.at("/exposures/0/waitSeconds").asDouble()).isPositive();
      assertThat(exposures.at("/exposures/0/newObjects").asInt()).isEqualTo(ALERTS_EACH);
      assertThat(wait).isBetween((double) HELD_SECONDS, (System.nanoTime() - sentNanos) / 1e9);
      assertThat(client.json("/v1/waits").at("/waits/1/seconds").asDouble()).isEqualTo(wait);
      Await.until(
          "the survey's totals",
          () -> sum(cluster, "skytile_survey_alerts_total") == 3 * 2 * ALERTS_EACH);
      assertThat(sum(cluster, "skytile_alerts_published_total")).isEqualTo(ALERTS_EACH);
      assertThat(client.status().json().findValuesAsText("version"))
          .containsExactly(Version.NUMBER, Version.NUMBER, Version.NUMBER);
      metrics = scrape(cluster.local().node(client.status().json().get("leader").asInt()));
      assertThat(metrics).contains("skytile_build_info{version=\"" + Version.NUMBER + "\"} 1");
      CommandRun.of("backup " + backup, cluster.local().dir()).succeeds();
    }

    try (TestCluster cluster = TestCluster.create(dir.resolve("new"), 1, Map.of());
        Client client = cluster.client()) {
      CommandRun.of("restore " + backup, cluster.local().dir()).succeeds();
      cluster.local().start();
      assertThat(client.json("/v1/exposures")).isEqualTo(exposures);
    }
    promtool(metrics, "check", "metrics");
  }

  @Test
  void aNodeThatCannotWriteLooksUnwellEverywhereUntilItCan(@TempDir Path dir) throws Exception {
    try (TestCluster cluster = TestCluster.start(dir, 1);
        Client client = cluster.client()) {
      LocalNode node = cluster.local().node(0);
      Path exposures = cluster.dataDir(0).resolve("exposures");
      Path away =
          Files.move(exposures, dir.resolve("away")); // bytes are free, and no file can be made
      Await.until("the refusal to be counted", () -> value(node, "skytile_uploads_refused") == 1);
      CommandRun status = CommandRun.of("status", dir);
      assertThat(status.status()).isEqualTo(3);
      assertThat(status.text()).contains("PROBLEM: Uploads are refused", "its disk fails to write");
      assertThat(client.get(Health.READY, "*/*", Duration.ofSeconds(1)).status()).isEqualTo(503);

      Files.move(away, exposures);
      cluster.local().awaitReady(0);
      CommandRun.of("status", dir).succeeds();
      assertThat(client.status().json().get("oldestWaitSeconds").isNumber()).isTrue();
    }
  }

  @Test
  void anExposureThatIsFiveArcsecOffIsNamedAlsoAfterARestart(@TempDir Path dir) throws Exception {
    try (TestCluster cluster = TestCluster.start(dir, 1);
        Client client = cluster.client()) {
      for (int id = 1; id <= 5; id++) {
        StringBuilder rows = new StringBuilder("ra,dec,flux,fluxErr\n");
        for (int star = 0; star < 200 + id; star++) {
          rows.append((10 + star / 100.0) + "," + (id == 5 ? 5 / 3600.0 : 0) + ",900,50\n");
        }
        save(client, new Upload(id, 61_000, "r", Upload.CSV, rows.toString().getBytes(UTF_8)));
      }
      Await.until("the leap", () -> sum(cluster, "skytile_new_objects_leap_exposure") == 5);
      assertThat(client.json("/v1/exposures").findValuesAsText("newObjects"))
          .containsExactly("201", "1", "1", "1", "205");
      cluster.local().kill();
      cluster.local().start();
      Await.until("the leap", () -> sum(cluster, "skytile_new_objects_leap_exposure") == 5);
    }
  }

  @Test
  void theAlarmsAreValidAndFireWhenTheyShould() throws Exception {
    promtool("", "check", "config", "deploy/prometheus.yml"); // and the alarms that it names
    promtool("", "test", "rules", "tools/src/test/resources/skytile/cli/alarms-test.yml");
  }

  @Test
  void everyQueryOfTheDashboardHasAnAnswerInPrometheus(@TempDir Path dir) throws Exception {
    List<String> queries =
        new ObjectMapper().readTree(new File("deploy/grafana.json")).findValuesAsText("expr");
    assertThat(queries).hasSizeGreaterThan(10);
    try (TestCluster cluster = TestCluster.start(dir.resolve("cluster"), 1);
        Client client = cluster.client()) {
      save(client, SteadyLoad.exposure(1));
      Path config =
          Files.writeString(
              dir.resolve("prometheus.yml"),
              "scrape_configs: [{job_name: skytile, scrape_interval: 1s, static_configs: [{targets: ['%s']}]}]"
                  .formatted(cluster.local().node(0).settings().url().getAuthority()));
      String address = "127.0.0.1:" + Ports.freeBase(1);
      Process prometheus =
          new ProcessBuilder(
                  "prometheus",
                  "--config.file=" + config,
                  "--web.listen-address=" + address,
                  "--storage.tsdb.path=" + dir.resolve("series"))
              .redirectErrorStream(true)
              .redirectOutput(dir.resolve("prometheus.log").toFile())
              .start();
      try (Client asker =
          new Client(
              new Endpoints(
                  List.of(URI.create("http://" + address)), Optional.empty(), Optional.empty()))) {
        for (String query : queries) {
          String target =
              "/api/v1/query?query="
                  + URLEncoder.encode(query.replace("$__rate_interval", "1m"), UTF_8);
          Await.until(
              "a number for " + query,
              () -> asker.json(target).at("/data/result/0/value/1").asText().matches("[0-9].*"));
        }
      } finally {
        prometheus.destroyForcibly().waitFor();
      }
    }
  }

  private static void refusesALeapOfOverAYear(Client client) throws InterruptedException {
    Upload typo = new Upload(2, 64_110, "r", Upload.CSV, SteadyLoad.exposure(2).body());
    assertThat(client.save(typo, PATIENCE).toString()).contains("over 366 days after", "jump=true");
  }

  private static void save(Client client, Upload upload) throws InterruptedException {
    assertThat(client.save(upload, PATIENCE)).isInstanceOf(Outcome.Saved.class);
  }

  private static double sum(TestCluster cluster, String metric) throws IOException {
    double sum = 0;
    for (LocalNode node : cluster.local().nodes()) {
      sum += value(node, metric);
    }
    return sum;
  }

  private static double value(LocalNode node, String metric) throws IOException {
    return scrape(node)
        .lines()
        .filter(line -> line.startsWith(metric + " "))
        .mapToDouble(line -> Double.parseDouble(line.substring(metric.length())))
        .sum();
  }

  private static String scrape(LocalNode node) throws IOException {
    try (InputStream page = node.settings().url().resolve("/metrics").toURL().openStream()) {
      return new String(page.readAllBytes(), UTF_8);
    }
  }

  private static void promtool(String input, String... words) throws Exception {
    assertThat(new ProcessBuilder("sh", "-c", "command -v promtool").start().waitFor())
        .withFailMessage("promtool is not on the PATH")
        .isZero();
    List<String> command = Stream.concat(Stream.of("promtool"), Stream.of(words)).toList();
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    try (OutputStream in = process.getOutputStream()) {
      in.write(input.getBytes(UTF_8));
    }
    String said = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(said).isZero();
  }
}
