package skytile.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.avro.generic.GenericRecord;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skytile.client.AlertStream;
import skytile.client.Client;
import skytile.client.Outcome;
import skytile.client.StreamEvent;
import skytile.client.Subscription;
import skytile.client.Upload;
import skytile.exposure.Ids;
import skytile.node.TestCluster;
import skytile.save.access.LedgerClient;
import skytile.store.shard.SegmentStore;
import skytile.world.Await;
import skytile.world.BadInput;
import skytile.world.Disk;
import skytile.world.FolderDisk;
import skytile.world.Folders;
import skytile.world.LongRun;

/** Tiles that hold exposures which the log has lost, as real processes. */
@LongRun
class LostHistoryEndToEndTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final Map<String, String> SETTINGS = Map.of("flush-seconds", "1", "shards", "4");

  @TempDir Path dir;
  @TempDir Path aside;

  @Test
  void aSingleNodeWhoseLogIsOlderThanItsTilesStopsUntilTheNewerIsBack() throws Exception {
    try (TestCluster cluster = TestCluster.start(dir, 1, SETTINGS)) {
      Path log = cluster.dataDir(0).resolve("log");
      save(cluster, 0, 1, 10);
      cluster.kill(0);
      Folders.copy(log, aside.resolve("older"));
      cluster.restart(0);
      save(cluster, 0, 2, 20);
      awaitFlushOf(2, cluster, 0);

      cluster.reboot(0);
      Files.move(log, aside.resolve("newer"));
      Files.move(aside.resolve("older"), log);
      startAndAwaitRefusal(cluster, 0);

      PathUtils.deleteDirectory(log);
      Files.move(aside.resolve("newer"), log);
      cluster.reboot(0);
      cluster.restart(0);
      assertThat(positions(cluster, 0, 2)).containsExactly(20.0);
    }
  }

  /**
   * Nothing on its machine differs from a reboot at the time of the copy. Only the sender knows.
   */
  @Test
  void aSingleNodeThatRebootsOnAnOldCopyTakesNothingFromASenderThatRemembersMore()
      throws Exception {
    try (TestCluster cluster = TestCluster.start(dir, 1, SETTINGS);
        Client client = cluster.client()) {
      save(cluster, 0, 1, 10);
      cluster.kill(0);
      Folders.copy(cluster.dataDir(0), aside.resolve("older"));
      cluster.restart(0);
      String receipt = save(cluster, 0, 2, 20);
      String read = timeline(client);
      cluster.reboot(0);
      PathUtils.deleteDirectory(cluster.dataDir(0));
      Files.move(aside.resolve("older"), cluster.dataDir(0));
      cluster.restart(0);
      assertThat(positions(cluster, 0, 1)).containsExactly(10.0);

      Upload next = upload(3, 30).with("previousReceipt", receipt);
      assertThat(client.save(next, PATIENCE)).isEqualTo(new Outcome.TooEarly(1));
      assertThat(client.save(upload(2, 21).with("receipt", receipt), PATIENCE))
          .isInstanceOf(Outcome.Refused.class);
      assertThat(client.save(upload(2, 20).with("receipt", receipt), PATIENCE))
          .isInstanceOf(Outcome.Saved.class);
      assertThat(client.save(next, PATIENCE)).isInstanceOf(Outcome.Saved.class);
      assertThat(positions(cluster, 0, 2)).containsExactly(20.0);
      assertThat(resume(client, 1, "&timeline=" + read)).isEqualTo(200);
      assertThat(resume(client, 2, "&timeline=" + read)).isEqualTo(409);
    }
  }

  @Test
  void aSingleNodesRebootOnItsOwnFolderStopsNoSenderAndRefusesNoReader() throws Exception {
    try (TestCluster cluster = TestCluster.start(dir, 1, SETTINGS);
        Client client = cluster.client()) {
      save(cluster, 0, 1, 10);
      String first = timeline(client);
      cluster.kill(0);
      cluster.restart(0);
      save(cluster, 0, 2, 20);
      assertThat(timeline(client)).as("only the process restarted").isEqualTo(first);

      cluster.reboot(0);
      cluster.restart(0);
      save(cluster, 0, 3, 30);

      assertThat(timeline(client)).isNotEqualTo(first);
      assertThat(resume(client, 2, "&timeline=" + first)).isEqualTo(200);
      assertThat(resume(client, 3, "")).isEqualTo(200);
    }
  }

  @Test
  void afterGoingOnWithALossAnIdThatIsUsedAgainNeverGivesItsOldAlerts() throws Exception {
    try (TestCluster cluster = TestCluster.start(dir, 3, SETTINGS)) {
      save(cluster, 2, 1, 10);
      awaitFlushOf(1, cluster, 2);
      cluster.kill(2);
      save(cluster, 0, 2, 20);
      awaitFlushOf(2, cluster, 0);
      cluster.pause(0);
      cluster.wipe(1);
      cluster.reboot(1);
      cluster.restart(1);
      cluster.restart(2);
      try (Client admin =
          new Client(cluster.endpoints().only(2).withToken(cluster.local().adminToken()))) {
        long beganNanos = System.nanoTime();
        Await.until(
            "an order that outlasts its caller's patience",
            PATIENCE,
            () -> admin.post("/v1/admin/go-on?without=0", Duration.ofSeconds(8)).status() == 0);
        assertThat(admin.post("/v1/admin/go-on?without=0", PATIENCE).status()).isEqualTo(200);
        assertThat(Duration.ofNanos(System.nanoTime() - beganNanos))
            .as("the time in which a silent node's streams end")
            .isGreaterThan(LedgerClient.IN_TOUCH);
        admin.post("/v1/admin/reopen", PATIENCE).succeeded();
      }
      save(cluster, 2, 2, 30);
      assertThat(positions(cluster, 2, 2)).containsExactly(30.0);

      cluster.resume(0);
      Await.until(
          "the running node to stop", PATIENCE, () -> cluster.local().node(0).process().isEmpty());
      startAndAwaitRefusal(cluster, 0);
      assertThat(positions(cluster, 2, 2)).containsExactly(30.0);

      Files.move(cluster.dataDir(0).resolve("shards"), aside.resolve("shards"));
      cluster.restart(0);
      cluster.local().awaitReady(0);
      assertThat(positions(cluster, 0, 2)).containsExactly(30.0);
    }
  }

  @Test
  void aNodeThatOnlyStreamsDoesNotHoldUpGoingOnAndForgetsWhatWasGivenUp() throws Exception {
    try (TestCluster cluster =
        TestCluster.start(dir, 4, Map.of("shards", "4", "stream-only-nodes", "3"))) {
      save(cluster, 2, 1, 10);
      cluster.kill(2);
      save(cluster, 3, 2, 20);
      cluster.kill(0);
      cluster.wipe(1);
      cluster.reboot(1);
      cluster.restart(1);
      cluster.restart(2);
      CommandRun.of("go-on --accept-loss --without 0 --reopen", dir).succeeds();

      save(cluster, 2, 2, 30);
      Await.until(
          "its restart",
          PATIENCE,
          () -> Files.readString(cluster.local().node(3).logFile()).contains("starting again"));
      assertThat(positions(cluster, 3, 2)).containsExactly(30.0);
    }
  }

  @Test
  void aReaderOfWhatWasGivenUpIsToldSoThoughItSendsNoDigest() throws Exception {
    try (TestCluster cluster = TestCluster.start(dir, 3, SETTINGS)) {
      save(cluster, 2, 1, 10);
      cluster.kill(2);
      save(cluster, 0, 2, 20);
      cluster.kill(0);
      cluster.wipe(1);
      cluster.reboot(1);
      cluster.restart(1);
      cluster.restart(2);
      assertThat(CommandRun.of("go-on --accept-loss --without 0", dir).succeeds())
          .contains("skytile reopen");
      try (Client client = new Client(cluster.endpoints().only(2))) {
        String lost = client.json("/v1/status").at("/timelines/0/id").asText();
        assertThat(client.save(upload(2, 30).with("jump", true), Duration.ofSeconds(5)))
            .asString()
            .contains("skytile reopen");
        assertThat(client.json("/v1/status").path("problems").toString())
            .contains("skytile reopen");
        assertThat(CommandRun.of("reopen", dir).succeeds())
            .contains("open again", timeline(client));
        save(cluster, 2, 2, 30);

        assertThat(resume(client, 1, "")).isEqualTo(200);
        assertThat(resume(client, 1, "&timeline=" + lost)).isEqualTo(200);
        assertThat(resume(client, 2, "")).isEqualTo(409);
        assertThat(resume(client, 2, "&timeline=" + lost)).isEqualTo(409);
        assertThat(resume(client, 2, "&timeline=" + timeline(client))).isEqualTo(200);
      }
    }
  }

  /** The caller is gone once the order is given, as when the command's wait runs out. */
  @Test
  void theOrderAloneForksTheSurvey() throws Exception {
    try (TestCluster cluster = TestCluster.start(dir, 3, SETTINGS)) {
      save(cluster, 2, 1, 10);
      cluster.kill(0);
      cluster.reboot(1);
      cluster.restart(1);
      try (Client admin =
          new Client(cluster.endpoints().only(2).withToken(cluster.local().adminToken()))) {
        assertThat(admin.postToOne("/v1/admin/go-on?without=0", PATIENCE, PATIENCE).status())
            .isEqualTo(200);
        Await.until(
            "the fork",
            PATIENCE,
            () -> admin.get("/v1/status", "*/*", PATIENCE).json().path("awaitsReopen").asBoolean());
      }
    }
  }

  @Test
  void anEmptyReplacementWaitsAndTilesThatAreAheadAreNamedBeforehand() throws Exception {
    try (TestCluster cluster = TestCluster.start(dir, 3, SETTINGS)) {
      save(cluster, 2, 1, 10);
      cluster.kill(2);
      cluster.pause(1);
      Path log = cluster.dataDir(1).resolve("log");
      Folders.copy(log, aside.resolve("older"));
      cluster.resume(1);
      save(cluster, 1, 2, 20);
      awaitFlushOf(2, cluster, 1);
      cluster.wipe(0);
      cluster.reboot(0);
      cluster.reboot(1);
      Folders.copy(aside.resolve("older"), log);
      for (int node = 0; node < 3; node++) {
        cluster.restart(node);
      }
      Await.until(
          "the wait",
          PATIENCE,
          () -> Files.readString(cluster.local().node(1).logFile()).contains("without a log"));

      CommandRun.of("go-on --accept-loss", dir).failsSaying("node 1 holds exposures up to 2");
      assertThat(cluster.local().node(1).process()).isPresent();
      cluster.kill(1);
      Files.move(cluster.dataDir(1).resolve("shards"), aside.resolve("shards"));
      cluster.restart(1);
      assertThat(CommandRun.of("go-on --accept-loss --reopen", dir).succeeds())
          .contains("the last saved exposure is 1");
      save(cluster, 1, 2, 30);
    }
  }

  private static String timeline(Client client) throws InterruptedException {
    return client
        .get("/healthz", "*/*", PATIENCE)
        .headers()
        .firstValue("Skytile-Timeline")
        .orElseThrow();
  }

  /** The status of a resume within an exposure. */
  private static int resume(Client client, long id, String proof) throws InterruptedException {
    return client
        .get("/v1/alerts?until=" + id + "&after=" + Ids.alertId(id, 0) + proof, "*/*", PATIENCE)
        .status();
  }

  private static Upload upload(long id, double ra) {
    byte[] table = ("ra,dec,flux,fluxErr\n" + ra + ",0,100,10\n").getBytes(UTF_8);
    return new Upload(id, 61_000 + id, "r", Upload.CSV, table);
  }

  /** Saves an exposure of one star, waits for its alert, and gives its receipt. */
  private static String save(TestCluster cluster, int node, long id, double ra) throws Exception {
    try (Client client = new Client(cluster.endpoints().only(node))) {
      Outcome outcome = client.save(upload(id, ra), PATIENCE);
      assertThat(outcome).isInstanceOf(Outcome.Saved.class);
      assertThat(positions(cluster, node, id)).containsExactly(ra);
      return ((Outcome.Saved) outcome).answer().get("receipt").textValue();
    }
  }

  private static List<Object> positions(TestCluster cluster, int node, long id) throws Exception {
    List<Object> found = new ArrayList<>();
    try (Client client = new Client(cluster.endpoints().only(node));
        AlertStream stream = client.alerts(Subscription.range(id, id).givingUpAfter(PATIENCE))) {
      for (Optional<StreamEvent> next = stream.next(); next.isPresent(); next = stream.next()) {
        if (next.get() instanceof StreamEvent.Alert alert) {
          found.add(((GenericRecord) alert.decode().get("detection")).get("ra"));
        }
      }
    }
    return found;
  }

  private static void awaitFlushOf(long id, TestCluster cluster, int node) throws Exception {
    Disk shards = new FolderDisk(cluster.dataDir(node).resolve("shards"));
    Await.until("a flush", PATIENCE, () -> new SegmentStore(shards).history().furthest() == id);
  }

  private static void startAndAwaitRefusal(TestCluster cluster, int id) throws Exception {
    var node = cluster.local().node(id);
    Files.write(node.logFile(), new byte[0]);
    try {
      cluster.restart(id);
    } catch (BadInput _) {
      // It may stop before it is seen to listen.
    }
    Await.until("the node to stop", PATIENCE, () -> node.process().isEmpty());
    assertThat(node.logFile()).content().contains("up to 2, that the log has lost");
  }
}
