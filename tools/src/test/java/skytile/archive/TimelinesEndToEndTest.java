package skytile.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static skytile.archive.ArchiveEndToEndTest.clientOf;
import static skytile.archive.ArchiveEndToEndTest.fails;
import static skytile.archive.ArchiveEndToEndTest.start;
import static skytile.archive.ArchiveEndToEndTest.stream;
import static skytile.archive.ArchiveEndToEndTest.succeeds;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import skytile.client.AlertStream;
import skytile.client.Client;
import skytile.client.Outcome;
import skytile.client.StreamEvent;
import skytile.client.Subscription;
import skytile.client.Upload;
import skytile.deployment.LocalCluster;
import skytile.deployment.LocalSetup;
import skytile.exposure.Ids;
import skytile.node.Ports;
import skytile.node.TestMirror;
import skytile.world.Await;
import skytile.world.LongRun;

/** Forks as readers see them, on real nodes and mirrors. A backup ends with exposure 1. */
@LongRun
@Timeout(300)
@Execution(ExecutionMode.CONCURRENT)
class TimelinesEndToEndTest {
  private static final Duration PATIENCE = Duration.ofSeconds(90);

  @TempDir Path folder;
  private Path backup;
  private Path home;
  private String first = "";
  private String receiptOfSecond = "";

  @BeforeEach
  void loseTheSecondExposure() throws Exception {
    backup = folder.resolve("backup");
    home = create("home");
    try (LocalCluster _ = start(home);
        Client client = clientOf(home)) {
      save(client, upload(1, 10));
      succeeds("backup", backup, "--dir", home);
      receiptOfSecond = save(client, upload(2, 10));
      first = timeline(client);
    }
  }

  @Test
  void aSecondRestoreOfOneBackupTellsTheReadersOfTheFirst() throws Exception {
    Path once = create("once");
    succeeds("restore", backup, "--reopen", "--dir", once);
    String sibling;
    try (LocalCluster _ = start(once);
        Client client = clientOf(once)) {
      save(client, upload(2, 20));
      sibling = timeline(client);
    }

    Path twice = create("twice");
    succeeds("restore", backup, "--dir", twice);
    try (LocalCluster _ = start(twice);
        Client client = clientOf(twice)) {
      save(client, upload(2, 10).with("receipt", receiptOfSecond));
      String own = timeline(client);

      assertThat(List.of(first, sibling, own)).doesNotHaveDuplicates();
      assertThat(resumes(client, "")).containsExactly(200, 409);
      assertThat(resumes(client, "&timeline=" + first)).containsExactly(200, 409);
      assertThat(resumes(client, "&timeline=" + sibling)).containsExactly(409, 409);
      assertThat(resumes(client, "&timeline=" + own)).containsExactly(200, 200);
      assertThat(resumes(client, "&timeline=" + sibling + "&digest=" + digestOf(client, 2)))
          .containsExactly(200, 200);
      assertThat(status(client, "/v1/alerts?until=2&from=3")).isEqualTo(200);
      assertThat(status(client, "/v1/alerts?until=2&from=3&timeline=" + first)).isEqualTo(409);
      assertThat(status(client, "/v1/alerts?until=2&from=2&timeline=" + first)).isEqualTo(200);

      String stale = "&digest=" + digestOf(client, 1);
      assertThat(status(client, "/v1/alerts?until=2&from=3&timeline=" + first + stale))
          .isEqualTo(409);
      try (AlertStream ahead = client.alerts(Subscription.range(9, 9))) {
        ahead.next();
        assertThat(ahead.position())
            .as("it has read nothing up to there")
            .containsOnlyKeys("from", "digest");
      }

      String after = "--after=" + Ids.alertId(2, 0);
      assertThat(fails("listen", after, "--until=2", "--dir", twice)).contains("forked after");
      succeeds("listen", after, "--timeline", own, "--until=2", "--dir", twice);
      assertThat(succeeds("listen", "--from=1", "--count=1", "--dir", twice))
          .contains("--timeline " + own);
    }
  }

  @Test
  void aChainOfMirrorsFollowsARestoreAndCutsItsStreamsThere() throws Exception {
    try (TestMirror near = new TestMirror(folder.resolve("near"));
        TestMirror far = new TestMirror(folder.resolve("far"));
        AlertStream live = far.client().alerts(Subscription.range(2, 3))) {
      try (LocalCluster cluster = start(home)) {
        near.start(cluster.urls());
        far.start(List.of(near.url()));
        far.awaitReady();
        assertThat(live.next()).isPresent();
      }
      Files.move(home.resolve("node-0/data"), folder.resolve("lost"));
      succeeds("restore", backup, "--dir", home);
      String second;
      try (LocalCluster _ = start(home);
          Client client = clientOf(home)) {
        assertThat(timeline(far.client())).as("while it is ahead").isEqualTo(first);
        save(client, upload(2, 10).with("receipt", receiptOfSecond));
        succeeds("reopen", "--dir", home);
        save(client, upload(3, 30));
        second = timeline(client);

        assertThat(live.nextAlerts()).map(StreamEvent.Alert::exposureId).containsExactly(2L, 3L);
        assertThat(live.position()).containsEntry("timeline", second);
        Await.until("the fork", () -> resumes(far.client(), "").equals(List.of(200, 409)));
        assertThat(resumes(far.client(), "&timeline=" + second)).containsExactly(200, 200);
        assertThat(far.client().json("/v1/status").path("timelines"))
            .isEqualTo(client.json("/v1/status").path("timelines"));
      }

      far.kill();
      Path promoted = folder.resolve("promoted");
      succeeds(PromotionStepsTest.promote(far.dir(), promoted, Ports.freeBase(1)));
      try (LocalCluster _ = start(promoted);
          Client client = clientOf(promoted)) {
        assertThat(client.json("/v1/status").findValuesAsText("cause"))
            .containsExactly("founding", "restore", "promotion");
        assertThat(client.json("/v1/status").path("awaitsReopen").asBoolean()).isTrue();
        assertThat(resumes(client, "&timeline=" + first)).containsExactly(200, 409);
        assertThat(resumes(client, "&timeline=" + second)).containsExactly(200, 200);
      }
    }
  }

  private Path create(String name) throws IOException {
    Path dir = folder.resolve(name);
    LocalSetup.create(dir, 1, Ports.freeBase(1), Map.of("warm-up", "false", "shards", "2"));
    return dir;
  }

  private static Upload upload(long id, int ra) {
    byte[] table = ("ra,dec,flux,fluxErr\n" + ra + ",0,100,10\n").getBytes(UTF_8);
    return new Upload(id, 61_000 + id, "r", Upload.CSV, table);
  }

  /** Gives its receipt, once it is published. */
  private static String save(Client client, Upload upload) throws Exception {
    Outcome outcome = client.save(upload, PATIENCE);
    assertThat(outcome).isInstanceOf(Outcome.Saved.class);
    stream(client, upload.exposureId());
    return ((Outcome.Saved) outcome).receipt().orElseThrow();
  }

  /** Even an answer that no route gave names it. */
  private static String timeline(Client client) throws InterruptedException {
    return client
        .get("/nowhere", "*/*", PATIENCE)
        .headers()
        .firstValue("Skytile-Timeline")
        .orElseThrow();
  }

  private static String digestOf(Client client, long id) throws InterruptedException {
    try (AlertStream stream = client.alerts(Subscription.range(id, id))) {
      stream.nextAlerts();
      return stream.position().get("digest");
    }
  }

  /** The statuses of resumes within the first two exposures. */
  private static List<Integer> resumes(Client client, String proof) throws InterruptedException {
    return List.of(
        status(client, "/v1/alerts?until=2&after=" + Ids.alertId(1, 0) + proof),
        status(client, "/v1/alerts?until=2&after=" + Ids.alertId(2, 0) + proof));
  }

  private static int status(Client client, String target) throws InterruptedException {
    return client.get(target, "*/*", PATIENCE).status();
  }
}
