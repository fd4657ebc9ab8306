package skytile.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static skytile.archive.ArchiveEndToEndTest.clientOf;
import static skytile.archive.ArchiveEndToEndTest.fails;
import static skytile.archive.ArchiveEndToEndTest.start;
import static skytile.archive.ArchiveEndToEndTest.succeeds;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import skytile.client.Client;
import skytile.cluster.Charter;
import skytile.deployment.ClusterFolder;
import skytile.deployment.LocalCluster;
import skytile.deployment.LocalSetup;
import skytile.exposure.Band;
import skytile.exposure.Column;
import skytile.exposure.Edition;
import skytile.exposure.Exposure;
import skytile.exposure.ExposureRecord;
import skytile.exposure.Rider;
import skytile.node.DataFolder;
import skytile.node.Ports;
import skytile.node.settings.Settings;
import skytile.save.ledger.Outlook;
import skytile.serve.backup.BackupContents;
import skytile.serve.backup.BackupRoutes;
import skytile.store.shard.SegmentStore;
import skytile.store.shard.ShardStore;
import skytile.store.shard.Store;
import skytile.world.Await;
import skytile.world.Disk;
import skytile.world.FolderDisk;
import skytile.world.LongRun;

/** Machines whose loads or restores differ in anything but their exposures. */
@LongRun
@Timeout(300)
@Execution(ExecutionMode.CONCURRENT)
class UnlikeLoadsEndToEndTest {
  @TempDir Path root;
  private Path dir;

  @Test
  void theClusterGetsTheOrdersThatItsFounderLacked() throws Exception {
    Path backup = backup("backup", blank(1, Band.R));
    create("restored", 4); // the last is no voter, and so not the founder
    succeeds("restore", backup, "--dir", dir);
    Disk later = new FolderDisk(backup);
    Rider column = new Rider.NewColumn(Column.parse("rel:float"));
    BackupContents.read(later)
        .orElseThrow()
        .with(
            new Outlook(1, Edition.of(3, Stream.of(column)), List.of(), List.of(column), List.of()))
        .write(later);
    succeeds("restore", backup, "--settings", settings(3).file());
    assertThat(fails("restore", shards(0), "--settings", settings(3).file()))
        .contains("the column rel");

    BackupContents now = onceHandedOn();
    assertThat(now.outlook().orElseThrow().waiting()).containsExactly(column);
    assertThat(now.outlook().orElseThrow().timelines().all())
        .as("one fork for all machines")
        .hasSize(2);
  }

  @Test
  void aWithdrawalIsHandedOnOnlyIfItsExposureIsBackOrMayYetBe() throws Exception {
    Path early = backup("early", blank(1, Band.R));
    List<Rider> orders =
        LongStream.rangeClosed(2, 6)
            .mapToObj(id -> ExposureRecord.of(blank(id, Band.R), 3))
            .<Rider>map(lost -> Rider.Withdrawal.of(lost, List.of(), "clouds"))
            .toList();
    Disk disk = new FolderDisk(early);
    BackupContents.read(disk)
        .orElseThrow()
        .with(new Outlook(1, new Edition(3, List.of()), List.of(), orders, List.of()))
        .write(disk);
    // It has replaced 2 and 5, and passed over 3. Its log keeps only the last row.
    Path since =
        backup("since", blank(1, Band.R), blank(2, Band.G), blank(4, Band.R), blank(5, Band.G));
    create("restored", 4);
    succeeds("restore", early, "--settings", settings(3).file());
    for (int node = 0; node < 3; node++) {
      succeeds("restore", since, "--settings", settings(node).file());
    }

    BackupContents now = onceHandedOn();
    assertThat(now.outlook().orElseThrow().waiting()).containsExactly(orders.get(2), orders.get(4));
  }

  @Test
  void aMajorityBeginsWithoutTheRestOnceEachOfItIsLoaded() throws Exception {
    create("majority", 3);
    succeeds("load", "files", table(), "--settings", settings(0).file());
    try (LocalCluster cluster = LocalCluster.open(dir, LocalCluster.Lifetime.THIS_PROCESS)) {
      cluster.startNode(0);
      cluster.startNode(1);
      assertThat(fails("go-on", "--accept-loss", "--without", 2, "--dir", dir))
          .contains("the same input");

      cluster.node(1).kill();
      succeeds("load", "files", table(), "--settings", settings(1).file());
      cluster.startNode(1);
      assertThat(succeeds("go-on", "--accept-loss", "--without", 2, "--dir", dir))
          .contains("the last saved exposure is 1");
    }
  }

  @Test
  void soItDoesBesideANodeThatWasSparedAGridsRegister() throws Exception {
    create("grid", 4);
    try (LocalCluster cluster = LocalCluster.open(dir, LocalCluster.Lifetime.THIS_PROCESS)) {
      for (int node = 1; node < 4; node++) {
        succeeds(
            "load",
            "survey",
            "--grid-objects",
            1_100_000,
            "--exposures",
            1,
            "--detections",
            100,
            "--settings",
            settings(node).file());
        cluster.startNode(node);
      }

      assertThat(succeeds("go-on", "--accept-loss", "--without", 0, "--dir", dir))
          .contains("the last saved exposure is 3");
    }
  }

  @Test
  void aBackupWhoseShardsHaveItsDigestButLackADetectionIsRefused() throws Exception {
    Path backup = backup("backup", blank(1, Band.R), Exposure.blank(2, 61_002, Band.R, 1));
    Disk disk = new FolderDisk(backup);
    Store store = new SegmentStore(disk);
    for (int number : store.shards()) {
      store.delete(number);
      try (ShardStore shard = store.open(number)) {
        shard.append(List.of(), BackupContents.read(disk).orElseThrow().lineage());
        shard.flush();
      }
    }
    create("restored", 1);

    assertThat(fails("restore", backup, "--dir", dir))
        .contains("0 detections of exposure 2, and its register says 1");
  }

  @Test
  void aMachineThatDividedTheShardsAmongOtherNodesStops() throws Exception {
    create("apart", 3);
    Settings planned = settings(1);
    planned.with(Map.of("founders", "2", "replicas", "2")).write();
    for (int node = 0; node < 3; node++) {
      succeeds("load", "files", table(), "--settings", settings(node).file());
    }
    planned.write();

    assertThatThrownBy(() -> start(dir).close()).hasMessageContaining("among the nodes [0, 1]");
  }

  @Test
  void aLoadThatHasLostItsContentsFoundsNothingUntilTheyAreBackAndIsThenLabelled()
      throws Exception {
    create("loaded", 1);
    succeeds("load", "files", table(), "--dir", dir);
    Path contents = shards(0).resolve(BackupContents.FILE);
    Path kept = Files.move(contents, root.resolve("kept"));
    assertThatThrownBy(() -> start(dir).close()).hasMessageContaining("shards/contents is missing");

    Files.move(kept, contents);

    try (var _ = start(dir);
        Client client = clientOf(dir)) {
      assertThat(client.status().lastSaved()).isOne();
      Await.until(
          "the shards to open", () -> Files.exists(shards(0).resolve("tile-order-10-shards-2")));
    }
    Files.move(
        shards(0).resolve("tile-order-10-shards-2"), shards(0).resolve("tile-order-10-shards-4"));
    assertThatThrownBy(() -> start(dir).close())
        .hasMessageContaining("another tile order or number of shards");
  }

  /** What the cluster holds once its fourth node has begun. */
  private BackupContents onceHandedOn() throws Exception {
    try (LocalCluster cluster = start(dir);
        Client client = clientOf(dir);
        Client admin = new Client(client.endpoints().withToken(cluster.adminToken()))) {
      Await.until(
          "the load to be handed on", () -> !Files.exists(shards(3).resolve(BackupContents.FILE)));
      return BackupRoutes.snapshot(new AdminPost(admin)).contents();
    }
  }

  private Path backup(String name, Exposure... exposures) throws IOException {
    Path folder = Files.createDirectory(root.resolve(name));
    LoadedBackup.write(
        new Charter(10, 2, 2, 1), Stream.of(exposures), List.of(), folder, FolderDisk::new);
    return folder;
  }

  private static Exposure blank(long id, Band band) {
    return Exposure.blank(id, 61_000.0 + id, band, 0);
  }

  private void create(String name, int nodes) throws IOException {
    dir = root.resolve(name);
    LocalSetup.create(
        dir,
        nodes,
        Ports.freeBase(nodes),
        Map.of(
            "warm-up",
            "false",
            "shards",
            "2",
            "match-radius-arcsec",
            "2",
            "marks-dir",
            "marks",
            "memory-mib",
            "1024"));
  }

  private Path table() throws IOException {
    return Files.writeString(
        root.resolve("e1.csv"), "exposureId,mjd,band,ra,dec,flux,fluxErr\n1,61001,r,10,10,100,1\n");
  }

  private Settings settings(int node) throws IOException {
    return new ClusterFolder(dir).node(node);
  }

  private Path shards(int node) throws IOException {
    return DataFolder.shardsOf(settings(node));
  }
}
