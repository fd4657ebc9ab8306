package skytile.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skytile.client.Client;
import skytile.client.Reply;
import skytile.client.Upload;
import skytile.node.SteadyLoad;
import skytile.node.TestCluster;
import skytile.node.settings.Setting;
import skytile.node.settings.Settings;
import skytile.world.Await;
import skytile.world.LongRun;

/**
 * Voters that come back, as real processes. A telescope sends all the while, and a subscriber
 * checks every alert of every acknowledged exposure.
 */
@LongRun
class RejoinEndToEndTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  @TempDir Path dir;
  @TempDir Path aside;
  private TestCluster cluster;
  private SteadyLoad load;

  private void start(int nodes) throws Exception {
    cluster = TestCluster.start(dir, nodes);
    load = new SteadyLoad(cluster.endpoints());
    awaitProgress(0);
  }

  @AfterEach
  void stop() throws Exception {
    load.close();
    cluster.close();
  }

  private void assertEveryAlertFrom(int node) throws Exception {
    load.finish();
    load.checkReplay(cluster.endpoints().only(node));
  }

  @Test
  void whatTwoVotersAcknowledgedSurvivesOneDyingAndTheOtherForgetting() throws Exception {
    start(3);
    Path older = aside.resolve("older");
    cluster.pause(1);
    run("cp", "-a", cluster.dataDir(1).toString(), older.toString());
    cluster.resume(1);
    for (boolean empty : new boolean[] {true, false}) {
      cluster.kill(2);
      awaitProgress(0);
      load.beginOutage();
      cluster.kill(0);
      cluster.wipe(1);
      if (!empty) {
        Files.move(older, cluster.dataDir(1));
      }
      cluster.reboot(1);
      cluster.restart(2);
      cluster.restart(1);
      assertWaitsFor(0, 1);
      cluster.restart(0);
      load.endOutage();
      awaitProgress(1);
      cluster.local().awaitReady(1);
    }
    cluster.kill(0);
    assertEveryAlertFrom(1);
  }

  @Test
  void threeVotersNeedAnOperatorOnlyWithOneDeadAndOneRebooted() throws Exception {
    start(3);
    for (int id = 0; id < 3; id++) {
      cluster.reboot(id);
    }
    cluster.local().start();
    awaitProgress(0);

    cluster.kill(0);
    cluster.kill(1);
    cluster.restart(1);
    awaitProgress(1);

    CommandRun.of("go-on --accept-loss", dir).failsSaying("has a leader");
    awaitProgress(1);
    load.beginOutage();
    cluster.reboot(1);
    cluster.restart(1);
    assertWaitsFor(0, 1);
    CommandRun.of("status", dir).failsSaying("node 0 (");
    CommandRun.of("go-on", dir).failsSaying("--accept-loss");
    CommandRun.of("go-on --accept-loss", dir).failsSaying("add --without 0");
    CommandRun.of("go-on --accept-loss --without 2", dir).failsSaying("add --without 0");
    load.endOutage();
    assertThat(CommandRun.of("go-on --accept-loss --without 0 --reopen", dir).succeeds())
        .contains("goes on from entry", "gives up node 0");
    awaitProgress(1);
    cluster.restart(0);
    assertEveryAlertFrom(0);
  }

  @Test
  void fiveVotersGoOnWithTheLeaderDeadAndAnotherRebooted() throws Exception {
    start(5);
    int dead = leader();
    int rebooted = (dead + 1) % 5;
    cluster.kill(dead);
    cluster.reboot(rebooted);
    cluster.restart(rebooted);
    cluster.local().awaitReady(rebooted);
    cluster.kill((dead + 2) % 5); // the majority now needs the rebooted one
    awaitProgress(rebooted);
    assertEveryAlertFrom(rebooted);
  }

  @Test
  void aPausedLeaderIsReplacedAndDisksThatTakeNoWritesHeal() throws Exception {
    start(3);
    int paused = leader();
    cluster.pause(paused);
    awaitProgress((paused + 1) % 3);
    cluster.resume(paused);
    cluster.local().awaitReady(paused);

    int first = leader();
    int second = (first + 1) % 3;
    cluster.limitFiles(first, "0");
    cluster.limitFiles(second, "0");
    Await.until("the disk's fault", PATIENCE, () -> waitingFor(first).contains("disk"));
    Await.until("the disk's fault", PATIENCE, () -> waitingFor(second).contains("disk"));
    assertNoNodeSaves();
    offerAnEntry((first + 2) % 3);
    Await.until(
        "the log's fault", PATIENCE, () -> waitingFor(first).contains("the log's disk fails"));
    Await.until(
        "the log's fault", PATIENCE, () -> waitingFor(second).contains("the log's disk fails"));
    assertThat(status((first + 2) % 3).status()).isEqualTo(503);
    cluster.limitFiles(first, "unlimited");
    cluster.limitFiles(second, "unlimited");
    awaitProgress(first);

    int deposed = leader();
    int stuck = (deposed + 1) % 3;
    cluster.local().awaitReady(stuck);
    Path obstacle = termFile(stuck).resolveSibling("raft-meta.tmp").resolve("undeletable");
    Files.createDirectories(obstacle);
    cluster.restart(deposed);
    Await.until("the report", PATIENCE, () -> waitingFor(stuck).contains("raft-meta.tmp"));
    assertThat(get(stuck, "/readyz").status()).isEqualTo(503);
    Files.delete(obstacle);
    cluster.local().awaitReady(stuck);
    assertEveryAlertFrom(first);
  }

  @Test
  void aSingleVoterRestartsAndReboots() throws Exception {
    start(1);
    cluster.restart(0);
    awaitProgress(0);
    cluster.reboot(0);
    cluster.restart(0);
    assertEveryAlertFrom(0);
  }

  /**
   * The telescope's own exposure may have been saved just before the fault, so the next is tried
   * too.
   */
  private void assertNoNodeSaves() throws Exception {
    long sending = load.sendingId();
    List<CompletableFuture<HttpResponse<Void>>> replies = new ArrayList<>();
    try (HttpClient http = HttpClient.newHttpClient()) {
      for (URI node : cluster.local().urls()) {
        for (long id = sending; id <= sending + 1; id++) {
          Upload upload = SteadyLoad.exposure(id);
          HttpRequest.Builder put =
              HttpRequest.newBuilder(
                      node.resolve("/v1/exposures/%s?mjd=%s&band=r".formatted(id, upload.mjd())))
                  .timeout(PATIENCE)
                  .header("Content-Type", upload.contentType())
                  .PUT(BodyPublishers.ofByteArray(upload.body()));
          cluster.endpoints().token().ifPresent(it -> put.header("Authorization", "Bearer " + it));
          replies.add(http.sendAsync(put.build(), BodyHandlers.discarding()));
        }
      }
    }
    assertThat(replies).map(it -> it.join().statusCode()).contains(503).isSubsetOf(200, 425, 503);
  }

  /**
   * Joins a member again, which the leader logs. An upload would fail at its file and leave the log
   * idle, and an idle log rightly keeps its majority on any disk.
   */
  private void offerAnEntry(int node) throws Exception {
    Settings settings = cluster.local().node(node).settings();
    String token = cluster.local().adminToken();
    try (Client admin = new Client(cluster.endpoints().withToken(token))) {
      String join =
          "/v1/admin/nodes/%s/join?host=%s&port=%s"
              .formatted(node, settings.self().host(), settings.self().port());
      Reply reply = admin.post(join, Duration.ofSeconds(3));
      assertThat(reply.isFinal()).as(reply.toString()).isFalse();
    }
  }

  private static void run(String... command) throws Exception {
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = process.inputReader().readAllAsString();
    assertThat(process.waitFor()).as(output).isZero();
  }

  /** It says so, and several elections' time later there is still no majority. */
  private void assertWaitsFor(int missing, int waiting) throws Exception {
    Await.until(
        "the wait",
        PATIENCE,
        () -> waitingFor(waiting).startsWith("waiting for node " + missing + " (127.0.0.1),"));
    Thread.sleep(2000);
    assertThat(status(waiting).status()).isEqualTo(503);
  }

  private void awaitProgress(int node) throws Exception {
    Await.until("a majority", PATIENCE, () -> status(node).status() == 200);
    long saved = status(node).json().path("lastSaved").asLong();
    Await.until(
        "new alerts",
        PATIENCE,
        () -> {
          load.requireRunning();
          return status(node).json().path("lastPublished").asLong() > saved + 1;
        });
  }

  private int leader() throws Exception {
    try (Client client = cluster.client()) {
      return client.json("/v1/status").path("leader").asInt();
    }
  }

  private String waitingFor(int node) throws Exception {
    JsonNode nodes = status(node).json().path("nodes");
    return nodes.path(node).path("waitingFor").asText();
  }

  private Path termFile(int node) {
    String id = cluster.local().node(node).settings().get(Setting.CLUSTER_ID).toString();
    return cluster.dataDir(node).resolve("log", "ratis", id, "current", "raft-meta");
  }

  private Reply status(int node) throws Exception {
    return get(node, "/v1/status");
  }

  private Reply get(int node, String path) throws Exception {
    URI url = cluster.local().urls().get(node).resolve(path);
    try (HttpClient http = HttpClient.newHttpClient()) {
      var reply =
          http.send(
              HttpRequest.newBuilder(url).timeout(PATIENCE).build(), BodyHandlers.ofByteArray());
      return new Reply(url, reply.statusCode(), reply.headers(), reply.body());
    }
  }
}
