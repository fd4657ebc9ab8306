package skytile.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.cli.Main;
import skytile.client.AlertStream;
import skytile.client.Client;
import skytile.client.Endpoints;
import skytile.client.Outcome;
import skytile.client.Reply;
import skytile.client.StreamEvent;
import skytile.client.Subscription;
import skytile.cluster.ClusterMap;
import skytile.deployment.LocalCluster;
import skytile.deployment.LocalNode;
import skytile.deployment.LocalSetup;
import skytile.exposure.Band;
import skytile.exposure.Exposure;
import skytile.limit.MemoryShare;
import skytile.node.Ports;
import skytile.node.TestCluster;
import skytile.node.Wiring;
import skytile.node.settings.Settings;
import skytile.serve.backup.BackupContents;
import skytile.serve.backup.BackupRoutes;
import skytile.survey.SimulatedSurvey;
import skytile.survey.SurveyPlan;
import skytile.telescope.Uploads;
import skytile.world.FolderDisk;
import skytile.world.LongRun;

/** Loading, backing up, restoring and exporting, by their commands and on real node processes. */
@LongRun
class ArchiveEndToEndTest {
  private static final Duration PATIENCE = Duration.ofSeconds(90);
  private static final SimulatedSurvey SURVEY =
      new SimulatedSurvey(new SurveyPlan(1, 600, 2, 1, 7, 3, true));
  private static final Object[] SAME_SURVEY = {
    "--detections", 600, "--fields", 2, "--crowded-fields", 1, "--awkward"
  };

  @TempDir Path folder;

  @Test
  void aClusterLoadedNodeByNodeGoesOnAsIfItHadIngestedAndItsExportLoadsAgain() throws Exception {
    String past;
    String whole;
    String pastAnEmptyVisit;
    try (TestCluster cluster = TestCluster.start(folder.resolve("ingested"), 1, settings(1));
        Client client = cluster.client()) {
      play(client, 1, 21);
      past = stream(client, 14);
      whole = stream(client, 21);
    }

    Path loaded = create("loaded", 3);
    for (int node = 0; node < 3; node++) {
      succeeds(
          "load", "survey", "--exposures", 14, SAME_SURVEY, "--settings", settings(loaded, node));
    }
    try (LocalCluster _ = start(loaded);
        Client client = clientOf(loaded)) {
      assertThat(stream(client, 14)).isEqualTo(past);
      assertThat(client.save(Uploads.avro(SURVEY.observe(3).exposure()), PATIENCE))
          .isInstanceOfSatisfying(
              Outcome.Saved.class, saved -> assertThat(saved.repeat()).isTrue());
      play(client, 15, 21);
      assertThat(stream(client, 21)).isEqualTo(whole);
      Exposure cloudy = SURVEY.observe(22).exposure();
      Exposure empty = Exposure.blank(22, cloudy.mjd(), cloudy.band(), 0).with(cloudy.coverage());
      assertThat(client.save(Uploads.avro(empty), PATIENCE)).isInstanceOf(Outcome.Saved.class);
      succeeds("skip", 23, "--dir", loaded);
      play(client, 24, 28);
      Exposure lacking = SURVEY.observe(29).exposure().withMissing(List.of(254, 255));
      assertThat(client.save(Uploads.avro(lacking), PATIENCE)).isInstanceOf(Outcome.Saved.class);
      pastAnEmptyVisit = stream(client, 29);
      succeeds("export", folder.resolve("export"), "--dir", loaded);
    }

    Path again = create("again", 1);
    succeeds(
        "load",
        "files",
        folder.resolve("export/detections"),
        folder.resolve("export/coverage"),
        folder.resolve("export/empty"),
        "--dir",
        again);
    try (LocalCluster _ = start(again);
        Client client = clientOf(again)) {
      assertThat(stream(client, 21)).isEqualTo(whole);
      assertThat(stream(client, 29)).isEqualTo(pastAnEmptyVisit);
      assertThat(client.json("/v1/exposures/29").get("missingChips")).hasToString("[254,255]");
      assertThat(client.json("/v1/exposures/28").get("missingChips")).isEmpty();
    }
  }

  /** Every row is of chip 0, so each shard's file looks like that chip's own. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void anExportOfTablesWithoutChipsLoadsWithAllItsCoverage(int exposures) throws Exception {
    Path files = Files.createDirectory(folder.resolve("files"));
    StringBuilder rows = new StringBuilder("exposureId,mjd,band,ra,dec,flux,fluxErr\n");
    StringBuilder chips =
        new StringBuilder("exposureId,chip,limitFlux,ra1,dec1,ra2,dec2,ra3,dec3,ra4,dec4\n");
    for (int id = 1; id <= exposures; id++) {
      for (int chip = 0; chip < 4; chip++) {
        chips.append("%s,%s,500,%2$s,0,%3$s,0,%3$s,1,%2$s,1\n".formatted(id, chip, chip + 1));
        for (int star = 1; star < 9; star++) {
          rows.append("%s,6100%1$s,r,%s.%s,0.%1$s,100,1\n".formatted(id, chip, star));
        }
      }
    }
    Files.writeString(files.resolve("all.csv"), rows);
    Files.writeString(files.resolve("all-coverage.csv"), chips);
    Path first = create("first", 1);
    succeeds("load", "files", files, "--dir", first);
    try (LocalCluster _ = start(first)) {
      succeeds("export", folder.resolve("export"), "--dir", first);
    }

    Path again = create("again", 1);
    succeeds(
        "load",
        "files",
        folder.resolve("export/detections"),
        folder.resolve("export/coverage"),
        "--partial-coverage",
        "--dir",
        again);

    try (LocalCluster _ = start(first);
        LocalCluster _ = start(again);
        Client one = clientOf(first);
        Client other = clientOf(again)) {
      succeeds("export", folder.resolve("second"), "--dir", again);
      List<Path> tables = FolderDisk.filesUnder(folder.resolve("export/coverage"));
      assertThat(folder.resolve("second/coverage").resolve(tables.getFirst()))
          .hasSameBinaryContentAs(folder.resolve("export/coverage").resolve(tables.getFirst()));
      assertThat(stream(other, exposures)).isEqualTo(stream(one, exposures));
    }
  }

  @Test
  void aBackupTakenUnderLoadWhileANodeDiesRestoresToTheSameAlerts() throws Exception {
    Path backup = folder.resolve("backup");
    String expected;
    try (TestCluster cluster = TestCluster.start(folder.resolve("old"), 3, settings(3));
        Client client = cluster.client()) {
      play(client, 1, 14);
      Path dir = cluster.local().dir();
      try (Client admin = new Client(cluster.endpoints().withToken(cluster.local().adminToken()))) {
        Meddler meddler = new Meddler(cluster, client, admin);
        BackupWriter.write(BackupRoutes.snapshot(meddler), backup);
        assertThat(meddler.requests).isGreaterThan(8);
      }
      assertThat(client.status().lastSaved()).isEqualTo(21);
      succeeds("backup", folder.resolve("later"), "--dir", dir);
      assertThat(
              BackupContents.read(new FolderDisk(folder.resolve("later"))).orElseThrow().through())
          .isEqualTo(21);
      expected = stream(client, 21);

      assertThat(fails("backup", dir, "--dir", dir)).contains("is not empty");
      String ingestToken = cluster.local().ingestToken();
      assertThat(fails("backup", folder.resolve("no"), "--dir", dir, "--token", ingestToken))
          .contains("token");
      assertThat(fails("restore", backup, "--dir", dir)).containsAnyOf("in use", "has run");
    }

    Path restored = folder.resolve("new");
    succeeds(
        "restore",
        backup,
        "--reopen",
        "--dir",
        restored,
        "--nodes",
        2,
        "--base-port",
        Ports.freeBase(2),
        "--set",
        "warm-up=false");
    try (LocalCluster _ = start(restored);
        Client client = clientOf(restored)) {
      assertThat(client.status().lastPublished()).isEqualTo(14);
      play(client, 15, 21);
      assertThat(stream(client, 21)).isEqualTo(expected);
    }
    assertThat(fails("restore", backup, "--dir", restored)).contains("a node that has run");
    assertThat(
            fails(
                "restore",
                backup,
                "--dir",
                folder.resolve("other"),
                "--base-port",
                Ports.freeBase(3),
                "--set",
                "match-radius-arcsec=1"))
        .contains("needs a new cluster with match-radius-arcsec=2.0");
    Path resharded = folder.resolve("resharded");
    LocalSetup.create(
        resharded,
        2,
        Ports.freeBase(2),
        Map.of("warm-up", "false", "shards", "5", "tile-order", "7", "replicas", "1"));
    for (int node = 0; node < 2; node++) {
      assertThat(succeeds("restore", backup, "--reopen", "--settings", settings(resharded, node)))
          .contains("5 shards at tile order 7");
    }
    try (LocalCluster _ = start(resharded);
        Client client = clientOf(resharded)) {
      play(client, 15, 21);
      assertThat(stream(client, 21)).isEqualTo(expected);
    }
    checkDamageIsRefused(backup);
  }

  /** With one replica, each backup needs every node. */
  @Test
  void noNodeEndsThroughRepeatedBackupsBesideItsLargestUploads() throws Exception {
    int memoryMib = 512;
    int backups = 4;
    int rows = MemoryShare.maxDetections(memoryMib);
    Map<String, String> settings =
        Map.of("shards", "4", "replicas", "1", "memory-mib", Integer.toString(memoryMib));
    try (TestCluster cluster = TestCluster.start(folder.resolve("busy"), 2, settings);
        Client client = cluster.client();
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      Path dir = cluster.local().dir();
      saveGrid(client, 1, rows);
      for (int id = 1; id <= backups; id++) {
        long saved = id;
        stream(client, saved);
        Path backup = folder.resolve("backup-" + id);
        Future<?> replay = threads.submit(() -> stream(client, saved));
        Future<?> copy = threads.submit(() -> succeeds("backup", backup, "--dir", dir));
        saveGrid(client, saved + 1, rows);
        copy.get();
        replay.get();

        assertThat(BackupContents.read(new FolderDisk(backup)).orElseThrow().through())
            .isBetween(saved, saved + 1);
        for (LocalNode node : cluster.local().nodes()) {
          assertThat(node.process()).as(Files.readString(node.logFile())).isPresent();
        }
      }
    }
  }

  private static void saveGrid(Client client, long id, int rows) throws InterruptedException {
    Exposure exposure = Exposure.blank(id, 61_000.0 + id, Band.R, rows);
    Arrays.setAll(exposure.keys(), row -> row);
    Arrays.setAll(exposure.ra(), row -> 150 + 0.005 * (row % 500));
    Arrays.setAll(exposure.dec(), row -> 0.005 * Math.floorDiv(row, 500));
    Arrays.fill(exposure.fluxErr(), 1f);
    assertThat(client.save(Uploads.avro(exposure), PATIENCE)).isInstanceOf(Outcome.Saved.class);
  }

  /** Between a backup's requests, saves seven more exposures and kills the node that answers. */
  private static final class Meddler implements Function<String, byte[]> {
    private final TestCluster cluster;
    private final Client telescope;
    private final Client admin;
    private int requests;

    Meddler(TestCluster cluster, Client telescope, Client admin) {
      this.cluster = cluster;
      this.telescope = telescope;
      this.admin = admin;
    }

    @Override
    public synchronized byte[] apply(String target) {
      try {
        Reply reply = admin.post(target, PATIENCE);
        if (++requests <= 7) {
          play(telescope, 14 + requests, 14 + requests);
        } else if (requests == 8) {
          cluster.kill(cluster.local().urls().indexOf(reply.node()));
        }
        return reply.status() == 200 ? reply.body() : new AdminPost(admin).apply(target);
      } catch (IOException | InterruptedException e) {
        throw new AssertionError(e);
      }
    }
  }

  private void checkDamageIsRefused(Path backup) throws IOException {
    Path target = create("damaged", 1);
    FolderDisk disk = new FolderDisk(backup);
    String run =
        disk.list().stream().filter(name -> name.endsWith(".runs")).findFirst().orElseThrow();
    byte[] bytes = disk.read(run).orElseThrow();
    bytes[bytes.length / 3] ^= 4;
    disk.write(run, bytes);
    assertThat(fails("restore", backup, "--dir", target)).contains(run, "checksum");
    disk.list().stream().filter(name -> name.startsWith("flush-")).forEach(disk::delete);
    assertThat(fails("restore", backup, "--dir", target)).containsPattern("shard \\d+ is missing");
    assertThatThrownBy(() -> start(target)).hasMessageContaining("did not finish");
    disk.delete(BackupContents.FILE);
    assertThat(fails("restore", backup, "--dir", target)).contains("never ended");
  }

  @Test
  void aNodeThatWasLoadedWithOtherExposuresStopsAndOnceEmptiedCopiesFromItsPeers()
      throws Exception {
    // Of four nodes, the last is no voter, so it cannot be the one that founds the cluster.
    Path dir = create("mixed", 4);
    succeeds("load", "survey", "--exposures", 7, SAME_SURVEY, "--dir", dir);
    PathUtils.deleteDirectory(dir.resolve("node-3/data/shards"));
    succeeds(
        "load",
        "survey",
        "--exposures",
        7,
        SAME_SURVEY,
        "--seed",
        2,
        "--settings",
        settings(dir, 3));
    assertThatThrownBy(() -> start(dir)).hasMessageContaining("loaded with other exposures");

    PathUtils.deleteDirectory(dir.resolve("node-3/data/shards"));
    try (LocalCluster _ = start(dir);
        Client client = clientOf(dir)) {
      play(client, 8, 8);
      assertThat(stream(client, 8)).isNotEmpty();
      assertThat(new FolderDisk(dir.resolve("node-3/data/shards")).list())
          .anyMatch(name -> name.endsWith(".runs"));
    }
  }

  @Test
  void aLoadOutlivesARaiseOfTheReplicasBeforeItsFirstStart() throws Exception {
    Path dir = folder.resolve("raised");
    LocalSetup.create(dir, 3, Ports.freeBase(3), settings(1));
    succeeds("load", "survey", "--exposures", 7, SAME_SURVEY, "--dir", dir);
    ClusterMap loaded = Wiring.firstMap(Settings.read(settings(dir, 0)));
    LocalSetup.change(dir, Map.of("replicas", "2"));
    ClusterMap raised = Wiring.firstMap(Settings.read(settings(dir, 0)));
    assertThat(loaded.allShards())
        .anyMatch(shard -> !raised.replicas().get(shard).contains(loaded.firstReplica(shard)));

    try (LocalCluster _ = start(dir);
        Client client = clientOf(dir)) {
      play(client, 8, 8);
      assertThat(stream(client, 8)).isNotEmpty();
    }
  }

  private Path create(String name, int nodes) throws IOException {
    Path dir = folder.resolve(name);
    LocalSetup.create(dir, nodes, Ports.freeBase(nodes), settings(nodes));
    return dir;
  }

  /** With fewer replicas than nodes, so that no node holds every shard. */
  private static Map<String, String> settings(int nodes) {
    return Map.of(
        "warm-up", "false", "shards", "8", "tile-order", "12", "replicas", nodes > 1 ? "2" : "1");
  }

  private static Path settings(Path dir, int node) {
    return dir.resolve("node-" + node).resolve("node.properties");
  }

  static LocalCluster start(Path dir) throws IOException, InterruptedException {
    LocalCluster cluster = LocalCluster.open(dir, LocalCluster.Lifetime.THIS_PROCESS);
    cluster.start();
    return cluster;
  }

  static Client clientOf(Path dir) {
    return new Client(Endpoints.ofDirectory(dir));
  }

  static void play(Client client, long first, long last) throws InterruptedException {
    for (long id = first; id <= last; id++) {
      assertThat(client.save(Uploads.avro(SURVEY.observe(id).exposure()), PATIENCE))
          .isInstanceOf(Outcome.Saved.class);
    }
  }

  /** A hash of the alerts from the first exposure on, which are as many as were detected. */
  static String stream(Client client, long until) throws Exception {
    MessageDigest digest = MessageDigest.getInstance("SHA-256");
    long alerts = 0;
    try (AlertStream stream = client.alerts(Subscription.range(1, until).givingUpAfter(PATIENCE))) {
      for (var event = stream.next(); event.isPresent(); event = stream.next()) {
        if (event.get() instanceof StreamEvent.Alert alert) {
          digest.update(alert.bytes());
          alerts++;
        }
      }
    }
    assertThat(alerts)
        .isPositive()
        .isEqualTo(
            client.exposures(1).stream()
                .limit(until)
                .mapToLong(Client.SavedExposure::alerts)
                .sum());
    return HexFormat.of().formatHex(digest.digest());
  }

  static String succeeds(Object... arguments) {
    return run(0, arguments);
  }

  static String fails(Object... arguments) {
    return run(1, arguments);
  }

  private static String run(int exitCode, Object... arguments) {
    String[] words =
        Arrays.stream(arguments)
            .flatMap(each -> each instanceof Object[] many ? Arrays.stream(many) : Stream.of(each))
            .map(String::valueOf)
            .toArray(String[]::new);
    StringWriter said = new StringWriter();
    PrintWriter out = new PrintWriter(said, true);
    int code = Main.commandLine().setOut(out).setErr(out).execute(words);
    assertThat(code).as(said.toString()).isEqualTo(exitCode);
    assertThat(said.toString()).doesNotContain("Exception");
    return said.toString();
  }
}
