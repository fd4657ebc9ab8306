package skytile.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static skytile.archive.ArchiveEndToEndTest.clientOf;
import static skytile.archive.ArchiveEndToEndTest.start;
import static skytile.archive.ArchiveEndToEndTest.stream;
import static skytile.archive.ArchiveEndToEndTest.succeeds;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skytile.alert.Recipe;
import skytile.cli.CommandRun;
import skytile.client.AlertStream;
import skytile.client.Client;
import skytile.client.Endpoints;
import skytile.client.Outcome;
import skytile.client.StreamEvent;
import skytile.client.Subscription;
import skytile.client.Upload;
import skytile.deployment.LocalCluster;
import skytile.deployment.LocalSetup;
import skytile.exposure.Band;
import skytile.exposure.Exposure;
import skytile.exposure.ExposureFile;
import skytile.exposure.Heading;
import skytile.node.Ports;
import skytile.node.TestCluster;
import skytile.table.input.UploadFormat;
import skytile.table.input.UploadReader;
import skytile.world.Folders;
import skytile.world.LongRun;

/**
 * Two histories with the same exposures, and another recipe for the last. The first release wrote
 * both fixtures, before and after it saved the fourth exposure. Never write them again.
 */
@LongRun
class RecipeRestoreEndToEndTest {
  private static final Duration PATIENCE = Duration.ofSeconds(90);
  private static final Duration BRIEFLY = Duration.ofSeconds(10);
  private static final Upload FOURTH =
      new Upload(4, 61_004, "r", Upload.CSV, "ra,dec,flux,fluxErr\n10,0,100,10\n".getBytes(UTF_8));

  private record Ending(StreamEvent.Alert alert, String digest) {}

  @TempDir Path folder;

  @Test
  void anExposureSentAgainAfterARestoreIsRefusedOrElseAnotherHistoryToReadersAndToShards()
      throws Exception {
    Path whole = restore("backup-format-1-later");
    String firstThree;
    Ending old;
    try (LocalCluster _ = start(whole);
        Client client = clientOf(whole)) {
      assertThat(((Outcome.Saved) client.save(FOURTH, PATIENCE)).repeat()).isTrue();
      firstThree = stream(client, 3);
      old = fourth(client);
    }

    Path again = restore("backup-format-1");
    try (LocalCluster _ = start(again);
        Client client = clientOf(again)) {
      assertThat(client.save(FOURTH, BRIEFLY)).asString().contains("skytile reopen");
      succeeds("reopen", "--dir", again);
      assertThat(((Outcome.Saved) client.save(FOURTH, PATIENCE)).repeat()).isFalse();
      assertThat(((Outcome.Saved) client.save(FOURTH, PATIENCE)).repeat()).isTrue();
      assertThat(stream(client, 3)).isEqualTo(firstThree);
      Ending fresh = fourth(client);
      assertThat(fresh.alert.alertId()).isEqualTo(old.alert.alertId());
      assertThat(List.of(old.alert.schema(), fresh.alert.schema()))
          .containsExactly(Recipe.of(1).schema().avro(), Recipe.of(3).schema().avro());
      String resume = "/v1/alerts?until=4&after=" + old.alert.alertId() + "&digest=";
      assertThat(client.get(resume + fresh.digest, "*/*", PATIENCE).status()).isEqualTo(200);
      assertThat(client.get(resume + old.digest, "*/*", PATIENCE).status()).isEqualTo(409);
    }

    Path shards = Path.of("node-0/data/shards");
    PathUtils.deleteDirectory(again.resolve(shards));
    Files.move(whole.resolve(shards), again.resolve(shards));
    assertThatThrownBy(() -> start(again).close())
        .hasMessageContaining("up to 4, that the log has lost");
  }

  @Test
  void aNodeThatHasLostItsShardsSinceTheRestoreRefusesItToo() throws Exception {
    Path dir = restore("backup-format-1", 3);
    start(dir).close();
    PathUtils.deleteDirectory(dir.resolve("node-2/data/shards"));
    try (LocalCluster _ = start(dir);
        Client client = new Client(Endpoints.ofDirectory(dir).only(2))) {
      assertThat(client.save(FOURTH, BRIEFLY)).asString().contains("skytile reopen");
    }
  }

  @Test
  void soItIsAfterAGoOn() throws Exception {
    Path dir = folder.resolve("upgraded");
    try (TestCluster cluster = TestCluster.create(dir, 3, Map.of("shards", "2"));
        Client client = cluster.client()) {
      succeeds("restore", unzip("backup-format-1"), "--reopen", "--dir", dir);
      cluster.local().start();
      cluster.kill(0);
      cluster.reboot(1);
      cluster.restart(1);
      succeeds("go-on", "--accept-loss", "--without", 0, "--wait", 90, "--dir", dir);

      assertThat(client.save(FOURTH, BRIEFLY)).asString().contains("skytile reopen");
      var table = UploadReader.Part.whole(UploadFormat.CSV, ByteBuffer.wrap(FOURTH.body()));
      Exposure rows = UploadReader.read(new Heading(4, 61_004, Band.R), List.of(table)).whole();
      Path file = Files.write(folder.resolve("rows-4"), ExposureFile.encode(rows));
      resendWaitsForReopeningAndThenFails(file, dir);
      Exposure leap = UploadReader.read(new Heading(4, 60_000, Band.R), List.of(table)).whole();
      Path early = Files.write(folder.resolve("rows-4-early"), ExposureFile.encode(leap));
      resendWaitsForReopeningAndThenFails(early, dir);
      assertThat(client.status().lastSaved()).isEqualTo(3);
      Path marker = Files.createFile(folder.resolve("rows-4.unsure"));
      succeeds("reopen", "--dir", dir);
      assertThat(succeeds("resend", file, marker, "--dir", dir)).contains("exposure 4 is saved");
      Upload fifth = new Upload(5, 61_005, "r", Upload.CSV, FOURTH.body());
      assertThat(client.save(fifth, PATIENCE)).isInstanceOf(Outcome.Saved.class);
    }
  }

  private static void resendWaitsForReopeningAndThenFails(Path file, Path dir) {
    CommandRun resend = CommandRun.resend(file, dir, Duration.ofSeconds(5));
    assertThat(resend.status()).as(resend.text()).isOne();
    assertThat(resend.text())
        .containsSubsequence("exposure 4 waits", "skytile reopen", "was refused", "skytile reopen");
  }

  private Path restore(String fixture) throws IOException {
    return restore(fixture, 1);
  }

  private Path restore(String fixture, int nodes) throws IOException {
    Path dir = folder.resolve(fixture + "-cluster");
    LocalSetup.create(dir, nodes, Ports.freeBase(nodes), Map.of("warm-up", "false", "shards", "2"));
    succeeds("restore", unzip(fixture), "--dir", dir);
    return dir;
  }

  private Path unzip(String fixture) throws IOException {
    Path backup = Files.createDirectory(folder.resolve(fixture));
    Folders.unzip(RecipeRestoreEndToEndTest.class.getResourceAsStream(fixture + ".zip"), backup);
    return backup;
  }

  private static Ending fourth(Client client) throws InterruptedException {
    List<StreamEvent.Alert> alerts = new ArrayList<>();
    String digest = "";
    try (AlertStream stream = client.alerts(Subscription.range(4, 4).givingUpAfter(PATIENCE))) {
      for (var event = stream.next(); event.isPresent(); event = stream.next()) {
        switch (event.get()) {
          case StreamEvent.Alert alert -> alerts.add(alert);
          case StreamEvent.Progress progress -> digest = progress.digest();
        }
      }
    }
    assertThat(alerts).hasSize(1);
    return new Ending(alerts.getFirst(), digest);
  }
}
