package skytile.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static skytile.archive.ArchiveEndToEndTest.clientOf;
import static skytile.archive.ArchiveEndToEndTest.fails;
import static skytile.archive.ArchiveEndToEndTest.start;
import static skytile.archive.ArchiveEndToEndTest.stream;
import static skytile.archive.ArchiveEndToEndTest.succeeds;

import blue.strategic.parquet.ParquetReader;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skytile.client.AlertStream;
import skytile.client.Client;
import skytile.client.Endpoints;
import skytile.client.Outcome;
import skytile.client.StreamEvent;
import skytile.client.Subscription;
import skytile.client.Upload;
import skytile.deployment.ClusterFolder;
import skytile.deployment.LocalCluster;
import skytile.deployment.LocalSetup;
import skytile.exposure.Band;
import skytile.exposure.Exposure;
import skytile.exposure.ExposureRecord;
import skytile.exposure.Ids;
import skytile.node.DataFolder;
import skytile.node.Ports;
import skytile.node.Wiring;
import skytile.node.settings.Settings;
import skytile.serve.backup.BackupContents;
import skytile.serve.backup.BackupRoutes;
import skytile.serve.backup.SurveySnapshot;
import skytile.world.Await;
import skytile.world.Disk;
import skytile.world.FolderDisk;
import skytile.world.Folders;
import skytile.world.LongRun;

/**
 * Backups and the histories that they hold. The fixture is a backup in format 1, of three exposures
 * of three rows each, one of them unmeasured. Never write it again.
 */
@LongRun
class RestoreEndToEndTest {
  private static final Duration PATIENCE = Duration.ofSeconds(90);
  static final String SHA_256_OF_ALERTS =
      "615550a907644c69c03f38b58449892304aae0c67adf03321a97b10ef5ea5286";

  @TempDir Path folder;
  @TempDir Path released;

  @BeforeEach
  void unzip() throws IOException {
    Folders.unzip(RestoreEndToEndTest.class.getResourceAsStream("backup-format-1.zip"), released);
  }

  @Test
  void aWipedClusterIsRestoredInItsOwnFolderAndABackupThatSpansThatFails() throws Exception {
    Path dir = folder.resolve("cluster");
    LocalSetup.create(dir, 3, Ports.freeBase(3), Map.of("warm-up", "false", "shards", "2"));
    assertThat(succeeds("restore", released, "--reopen", "--dir", dir))
        .contains("only if they are sent with their receipts");
    String token = LocalCluster.open(dir, LocalCluster.Lifetime.THIS_PROCESS).adminToken();
    try (Client client = clientOf(dir);
        Client admin = new Client(Endpoints.ofDirectory(dir).withToken(token))) {
      SurveySnapshot paused;
      try (LocalCluster _ = start(dir)) {
        assertThat(stream(client, 3)).isEqualTo(SHA_256_OF_ALERTS);
        saveFourth(client, 10);
        paused = BackupRoutes.snapshot(target -> post(admin, target));
        succeeds("backup", folder.resolve("first"), "--dir", dir);
      }

      PathUtils.deleteDirectory(dir.resolve("node-0/data"));
      PathUtils.cleanDirectory(dir.resolve("node-1/data"));
      PathUtils.deleteDirectory(dir.resolve("node-2/data/log"));
      PathUtils.deleteDirectory(dir.resolve("node-2/data/shards"));
      succeeds("restore", released, "--reopen", "--dir", dir);
      try (LocalCluster _ = start(dir)) {
        assertThat(stream(client, 3)).isEqualTo(SHA_256_OF_ALERTS);
        saveFourth(client, 20);
        assertThatThrownBy(() -> BackupWriter.write(paused, folder.resolve("mixed")))
            .hasMessageContaining("gave up part of its history");
        succeeds("backup", folder.resolve("second"), "--dir", dir);
      }
    }
    Path unused = folder.resolve("unused");
    assertThat(fails("restore", folder.resolve("mixed"), "--dir", unused)).contains("never ended");

    Disk first = new FolderDisk(folder.resolve("first"));
    BackupContents.read(new FolderDisk(folder.resolve("second"))).orElseThrow().write(first);
    assertThat(fails("restore", folder.resolve("first"), "--dir", unused))
        .contains("another backup");
  }

  @Test
  void aSubscriberThatHadReadPastTheBackupWaitsUntilTheExposuresAreSentAgain() throws Exception {
    Path dir = folder.resolve("cluster");
    LocalSetup.create(dir, 1, Ports.freeBase(1), Map.of("warm-up", "false", "shards", "2"));
    succeeds("restore", released, "--reopen", "--dir", dir);
    try (Client client = clientOf(dir);
        AlertStream stream = client.alerts(Subscription.range(4, 5).givingUpAfter(PATIENCE))) {
      try (LocalCluster _ = start(dir)) {
        saveFourth(client, 10);
        while (!(stream.next().orElseThrow() instanceof StreamEvent.Alert)) {}
      }
      PathUtils.deleteDirectory(dir.resolve("node-0/data"));
      succeeds("restore", released, "--reopen", "--dir", dir);
      try (LocalCluster _ = start(dir)) {
        FutureTask<List<StreamEvent.Alert>> rest = new FutureTask<>(stream::nextAlerts);
        Thread.ofVirtual().start(rest);
        Await.until("three refusals", () -> stream.failures() >= 3 || rest.isDone());
        saveFourth(client, 10);
        byte[] table = "ra,dec,flux,fluxErr\n10,0,200,10\n".getBytes(UTF_8);
        client.save(new Upload(5, 61_005, "r", Upload.CSV, table), PATIENCE);

        assertThat(rest.get()).extracting(it -> Ids.exposureOf(it.alertId())).containsExactly(5L);
      }
    }
  }

  @Test
  void alertsOfTheFirstRecipeKeepTheirBytesInOtherShards() throws Exception {
    Path dir = folder.resolve("cluster");
    LocalSetup.create(
        dir, 1, Ports.freeBase(1), Map.of("warm-up", "false", "shards", "7", "tile-order", "13"));
    succeeds("restore", released, "--reopen", "--dir", dir);
    try (LocalCluster _ = start(dir);
        Client client = clientOf(dir)) {
      assertThat(stream(client, 3)).isEqualTo(SHA_256_OF_ALERTS);
    }
  }

  /** A node that release 1 filled has the files of a backup, for the shards that it was given. */
  @Test
  void aLoadOfRelease1IsServedThoughTheMapNamesNoNodeThatHasIt() throws Exception {
    Path dir = folder.resolve("cluster");
    LocalSetup.create(
        dir, 3, Ports.freeBase(3), Map.of("warm-up", "false", "shards", "2", "replicas", "2"));
    Disk from = new FolderDisk(released);
    for (Settings node : new ClusterFolder(dir).nodes()) {
      List<Integer> assigned = Wiring.firstMap(node).shardsOf(node.nodeId());
      Disk to = new FolderDisk(DataFolder.shardsOf(node));
      from.list().stream()
          .filter(name -> assigned.stream().noneMatch(it -> name.startsWith("shard-000" + it)))
          .forEach(name -> to.write(name, from.read(name).orElseThrow()));
    }

    try (LocalCluster _ = start(dir);
        Client client = clientOf(dir)) {
      assertThat(stream(client, 3)).isEqualTo(SHA_256_OF_ALERTS);
    }
  }

  @Test
  void aLoadMovesFromANodeThatHasNoShardAndNoVoteInTheFirstMap() throws Exception {
    Path dir = loadWithAShardOnlyOnAStreamOnlyNode();
    try (LocalCluster _ = start(dir);
        Client client = clientOf(dir)) {
      assertThat(stream(client, 3)).isEqualTo(SHA_256_OF_ALERTS);
    }
  }

  @Test
  void suchANodeIsNotRemovedBeforeItHasRun() throws Exception {
    Path dir = loadWithAShardOnlyOnAStreamOnlyNode();
    try (LocalCluster cluster = LocalCluster.open(dir, LocalCluster.Lifetime.THIS_PROCESS)) {
      for (int node = 0; node < 3; node++) {
        cluster.startNode(node);
      }
      assertThat(fails("cluster", "remove-node", 3, "--dir", dir))
          .contains("node 3 may hold the only copy");

      cluster.startNode(3);
      succeeds("cluster", "remove-node", 3, "--dir", dir);
      try (Client client = clientOf(dir)) {
        assertThat(stream(client, 3)).isEqualTo(SHA_256_OF_ALERTS);
      }
    }
  }

  private Path loadWithAShardOnlyOnAStreamOnlyNode() throws IOException {
    Path dir = folder.resolve("cluster");
    LocalSetup.create(
        dir,
        4,
        Ports.freeBase(4),
        Map.of("warm-up", "false", "shards", "2", "stream-only-nodes", "3"));
    Disk from = new FolderDisk(released);
    for (Settings node : new ClusterFolder(dir).nodes()) {
      Disk to = new FolderDisk(DataFolder.shardsOf(node));
      from.list().stream()
          .filter(name -> node.nodeId() == 3 || !name.startsWith("shard-0001"))
          .forEach(name -> to.write(name, from.read(name).orElseThrow()));
    }
    return dir;
  }

  @Test
  void anUnstampedBackupOfTwoHistoriesIsRefused() {
    Disk disk = new FolderDisk(released);
    BackupContents whole = BackupContents.read(disk).orElseThrow();
    List<ExposureRecord> rows = whole.register();
    ExposureRecord other = ExposureRecord.of(Exposure.blank(2, 61_002, Band.R, 5), 1);
    whole.sparing(0, List.of(rows.get(0), other, rows.get(2))).write(disk);

    assertThat(fails("restore", released, "--dir", folder.resolve("cluster")))
        .contains("exposure 2 has other detections in the shards than in the register");
    assertThat(fails("export", folder.resolve("export"), "--backup", released))
        .contains("mixes two histories");
    assertThat(folder).isEmptyDirectory();
  }

  @Test
  void anExportHasNullsForUnmeasuredValues() throws IOException {
    succeeds("export", folder.resolve("export"), "--backup", released);

    Path file = folder.resolve("export/detections/shard-0001.parquet");
    assertThat(ParquetReader.readMetadata(file.toFile()).getBlocks().getFirst().getColumns())
        .filteredOn(column -> column.getStatistics().getNumNulls() == 3)
        .extracting(column -> column.getPath().toDotString())
        .containsExactly("flux", "fluxErr");
  }

  private static void saveFourth(Client client, double ra) throws Exception {
    byte[] table = ("ra,dec,flux,fluxErr\n" + ra + ",0,100,10\n").getBytes(UTF_8);
    assertThat(
            client.save(
                new Upload(4, 61_004, "r", Upload.CSV, table, Map.of("jump", "true")), PATIENCE))
        .isInstanceOf(Outcome.Saved.class);
  }

  private static byte[] post(Client admin, String target) {
    try {
      return admin.post(target, PATIENCE).succeeded().body();
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
  }
}
