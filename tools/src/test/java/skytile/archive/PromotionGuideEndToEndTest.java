package skytile.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static skytile.archive.ArchiveEndToEndTest.clientOf;
import static skytile.archive.ArchiveEndToEndTest.stream;
import static skytile.archive.ArchiveEndToEndTest.succeeds;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import skytile.cli.CommandRun;
import skytile.cli.Main;
import skytile.client.AlertStream;
import skytile.client.Client;
import skytile.client.Endpoints;
import skytile.client.Outcome;
import skytile.client.StreamEvent;
import skytile.client.Subscription;
import skytile.client.Upload;
import skytile.deployment.LocalCluster;
import skytile.exposure.Ids;
import skytile.node.Ports;
import skytile.node.TestCluster;
import skytile.node.TestMirror;
import skytile.world.Await;
import skytile.world.LongRun;

/**
 * Promotes a mirror by the commands in the operators' guide. The lost site had four exposures, the
 * promoted mirror two, and the other mirrors have one and all four.
 */
@LongRun
@Timeout(600)
class PromotionGuideEndToEndTest {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final int STARS = 50;

  @TempDir Path folder;
  private final List<Process> watchers = new ArrayList<>();
  private TestCluster old;
  private TestMirror mirror;
  private TestMirror behind;
  private TestMirror ahead;
  private int port;
  private String alerts;

  /** Where a subscriber stopped, within the last exposure. */
  private String position;

  @BeforeEach
  void loseTheSite() throws Exception {
    mirror = new TestMirror(folder.resolve("mirror"));
    behind = new TestMirror(folder.resolve("behind"));
    ahead = new TestMirror(folder.resolve("ahead"));
    old = TestCluster.start(folder.resolve("condor"), 1, Map.of("shards", "8"));
    for (TestMirror each : List.of(mirror, behind, ahead)) {
      each.start(old.endpoints().nodes());
    }
    Path inbox = Files.createDirectory(folder.resolve("inbox"));
    watch("ingest", "--watch", inbox.toString(), "--no-coverage", "--dir=" + old.local().dir());
    observe(1);
    stream(behind.client(), 1);
    behind.kill();
    observe(2);
    stream(mirror.client(), 2);
    mirror.kill();
    observe(3);
    observe(4);
    alerts = stream(ahead.client(), 4);
    position = "&after=" + Ids.alertId(4, 0) + "&digest=" + digestOf(ahead.client(), 4);
    old.kill(0);
    watchers.getFirst().destroyForcibly().waitFor();

    port = Ports.freeBase(3);
    assertThat(succeeds(command("promote"), "--set=warm-up=false", "--set=marks-dir=marks"))
        .contains("through exposure 2");
    succeeds((Object) command("cluster up"));
  }

  @AfterEach
  void stop() throws Exception {
    watchers.forEach(Process::destroyForcibly);
    List.of(mirror, behind, ahead).forEach(TestMirror::close);
    old.close();
    succeeds("cluster", "down", "--dir", phoenix());
  }

  @Test
  void everyoneGoesOnWithTheSameBytesAndTheClusterGrows() throws Exception {
    List<URI> urls = Endpoints.ofDirectory(phoenix()).nodes();
    behind.start(urls);
    ahead.start(urls);
    String all;
    try (Client client = clientOf(phoenix())) {
      assertThat(client.get("/v1/alerts?until=4" + position, "*/*", Duration.ofSeconds(8)).status())
          .isEqualTo(503);
      watch(command("ingest"));
      assertThat(stream(client, 4)).isEqualTo(alerts);
      observe(5);
      succeeds((Object) command("reopen"));
      all = stream(client, 5);
      assertThat(stream(behind.client(), 5)).isEqualTo(all);
      assertThat(stream(ahead.client(), 5)).isEqualTo(all);
      assertThat(resume(client, position)).isEqualTo(200);
      assertThat(resume(client, "&after=" + Ids.alertId(4, 0))).isEqualTo(409);
    }
    behind.kill();
    ahead.kill();

    succeeds((Object) command("cluster add-node"));
    succeeds((Object) command("cluster add-node"));
    PrintWriter unread = new PrintWriter(Writer.nullWriter());
    Await.until(
        "a status of all well",
        () -> Main.commandLine().setOut(unread).execute("status", "--dir=" + phoenix()) == 0);
    LocalCluster.open(phoenix(), LocalCluster.Lifetime.THIS_PROCESS).node(0).kill();
    try (Client client = clientOf(phoenix())) {
      save(client, 6, 100);
      assertThat(stream(client, 5)).isEqualTo(all);
    }
  }

  @Test
  void anotherHistoryIsToldAndNeverMixesWithTheOldSiteThatReturns() throws Exception {
    old.local().start();
    Endpoints promoted = Endpoints.ofDirectory(phoenix());
    try (Client client = new Client(promoted);
        Client returned = old.client();
        Client oldToken = new Client(promoted.withToken(old.endpoints().token().orElseThrow()))) {
      succeeds((Object) command("reopen"));
      save(client, 3, 101);
      save(client, 4, 100);
      assertThat(stream(client, 4)).isNotEqualTo(alerts);
      assertThat(resume(client, position)).isEqualTo(409);
      assertThat(resume(client, "&after=" + Ids.alertId(4, 0))).isEqualTo(409);
      assertThat(resume(client, "&after=" + Ids.alertId(2, 0))).isEqualTo(200);

      assertThat(stream(returned, 4)).isEqualTo(alerts);
      assertThat(resume(returned, "&after=" + Ids.alertId(4, 0) + "&digest=" + digestOf(client, 4)))
          .isEqualTo(409);
      assertThat(oldToken.save(upload(5, 100), PATIENCE))
          .isInstanceOfSatisfying(
              Outcome.Refused.class, it -> assertThat(it.status()).isEqualTo(401));
    }
    ahead.start(promoted.nodes());
    assertThat(ahead.awaitExit()).isEqualTo(78);
    assertThat(ahead.log()).contains("history differs");
    mirror.start(old.endpoints().nodes());
    assertThat(mirror.awaitExit()).isEqualTo(78);
    assertThat(mirror.log()).contains("has been promoted");
  }

  private Path phoenix() {
    return folder.resolve("phoenix");
  }

  /** The guide's such command, with this test's folders and ports. */
  private String[] command(String name) throws IOException {
    return BackupGuideEndToEndTest.words("docs/operators/sites.md", name)
        .map(
            word ->
                word.matches("mirror|phoenix|inbox")
                    ? folder.resolve(word).toString()
                    : word.replace("7600", String.valueOf(port)))
        .toArray(String[]::new);
  }

  private void watch(String... words) throws IOException {
    watchers.add(
        CommandRun.process(words)
            .redirectErrorStream(true)
            .redirectOutput(folder.resolve("watcher-" + watchers.size() + ".log").toFile())
            .start());
  }

  private void observe(int id) throws IOException {
    succeeds("seal", Files.write(folder.resolve("inbox/e" + id + ".csv"), upload(id, 100).body()));
  }

  private static Upload upload(int id, int flux) {
    String table =
        IntStream.range(0, STARS)
            .mapToObj(
                star ->
                    "%s,%s,r,0,%s,%s,0,%s,10\n".formatted(id, 61_000 + id, star, 7 * star, flux))
            .collect(
                Collectors.joining("", "exposureId,mjd,band,chip,seq,ra,dec,flux,fluxErr\n", ""));
    return new Upload(id, 61_000 + id, "r", Upload.CSV, table.getBytes(StandardCharsets.UTF_8));
  }

  private static void save(Client client, int id, int flux) throws InterruptedException {
    assertThat(client.save(upload(id, flux), PATIENCE)).isInstanceOf(Outcome.Saved.class);
  }

  private static String digestOf(Client client, long id) throws InterruptedException {
    try (AlertStream stream = client.alerts(Subscription.range(id, id))) {
      while (true) {
        if (stream.next().orElseThrow() instanceof StreamEvent.Progress mark && mark.isLast()) {
          return mark.digest();
        }
      }
    }
  }

  private static int resume(Client client, String from) throws InterruptedException {
    return client.get("/v1/alerts?until=4" + from, "*/*", PATIENCE).status();
  }
}
