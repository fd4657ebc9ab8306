package skytile.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import skytile.cli.CommandRun;
import skytile.client.Client;
import skytile.client.Container;
import skytile.client.Endpoints;
import skytile.client.Outcome;
import skytile.client.StreamEvent;
import skytile.client.Upload;
import skytile.deployment.LocalCluster;
import skytile.deployment.LocalSetup;
import skytile.save.ledger.Lineage;
import skytile.store.shard.OldLayouts;
import skytile.store.shard.SegmentStore;
import skytile.store.shard.Store;
import skytile.world.Await;
import skytile.world.Disk;
import skytile.world.FolderDisk;
import skytile.world.Folders;

/**
 * What a release stored must open in every later one, and give the same alerts. Never write the
 * fixture again: add another beside it for each new format.
 *
 * <p>It is the data folder of one node that was killed after 305 simulated exposures. Its log has
 * been trimmed, its shards have merged runs, and its last five exposures are in the log alone.
 */
class StoredFolderTest {
  private static final String CLUSTER_ID = "b50bea03-76c9-47c7-8eed-26d96155aa88";
  private static final String SHA_256_OF_ALERTS =
      "eda8551b118c756f16333a3a5c108d1ae19dba386cd0edf175b06137d1823130";

  @Test
  @Timeout(300)
  void aFolderOfFormatOneGivesTheSameAlertsAndTakesMore(@TempDir Path dir) throws Exception {
    unpack(dir, Map.of());
    Store store = new SegmentStore(new FolderDisk(dir.resolve("node-0/stored/shards")));
    assertThat(store.history().shards()).noneMatch(Lineage::isStamped);

    try (LocalCluster cluster = LocalCluster.open(dir, LocalCluster.Lifetime.THIS_PROCESS);
        Client client = new Client(Endpoints.ofDirectory(dir))) {
      cluster.start();
      assertThat(digest(cluster.urls().getFirst().resolve("/v1/alerts?from=1&until=305")))
          .isEqualTo(SHA_256_OF_ALERTS);

      Upload next =
          new Upload(
              306, 62_300, "r", Upload.CSV, "ra,dec,flux,fluxErr\n1,2,3,4\n".getBytes(UTF_8));
      assertThat(client.save(next, Duration.ofMinutes(1))).isInstanceOf(Outcome.Saved.class);
    }
  }

  /** No replica of the other shards is as far, so they must follow the log before any is proved. */
  @Test
  @Timeout(300)
  void soDoesOneThatWasKilledWithinAFlush(@TempDir Path first, @TempDir Path dir) throws Exception {
    unpack(first, Map.of());
    Path backup = first.resolve("backup");
    try (LocalCluster cluster = LocalCluster.open(first, LocalCluster.Lifetime.THIS_PROCESS)) {
      cluster.start();
      ProcessBuilder command =
          CommandRun.process("backup", backup.toString(), "--dir", first.toString());
      assertThat(command.redirectOutput(Redirect.DISCARD).start().waitFor()).isZero();
    }
    Disk ahead = new FolderDisk(backup);
    OldLayouts.unstamp(ahead);

    unpack(dir, Map.of());
    Disk shards = new FolderDisk(dir.resolve("node-0/stored/shards"));
    ahead.list().stream()
        .filter(name -> name.startsWith("shard-0000"))
        .forEach(name -> shards.write(name, ahead.read(name).orElseThrow()));
    // Release 1.1 kept this file beside its shards. Nothing reads it now.
    shards.write("lineage", HexFormat.of().parseHex("db60993d013101000000000000b18147399415647c"));
    assertThat(new SegmentStore(shards).history().shards())
        .containsOnly(Lineage.unstamped(300), Lineage.unstamped(305));

    try (LocalCluster cluster = LocalCluster.open(dir, LocalCluster.Lifetime.THIS_PROCESS)) {
      cluster.start();
      assertThat(digest(cluster.urls().getFirst().resolve("/v1/alerts?from=1&until=305")))
          .isEqualTo(SHA_256_OF_ALERTS);
    }
  }

  /** Release 1 loaded three exposures into this other fixture, and then ingested two. */
  @Test
  @Timeout(300)
  void soDoesOneWhoseLogStillHasItsFounding(@TempDir Path dir) throws Exception {
    unpack("format-1-young.zip", CLUSTER_ID, dir, Map.of());
    try (LocalCluster cluster = LocalCluster.open(dir, LocalCluster.Lifetime.THIS_PROCESS)) {
      cluster.start();
      assertThat(digest(cluster.urls().getFirst().resolve("/v1/alerts?from=1&until=5")))
          .isEqualTo("04250bfbfa8f32885708cf1f252fc1f18679572c35bef4943afa9e3bc11ad9c2");
    }
  }

  /**
   * Release 5.0 put exposures 9 to 12 into a file that it named for exposure 1, which it refused.
   * Its watermark had passed that name, and no tile had synced them.
   */
  @Test
  @Timeout(300)
  void aMisnamedGroupGoesOnlyOnceACrashCannotLoseIt(@TempDir Path dir) throws Exception {
    unpack("format-7-misnamed-group.zip", "5728e409-4c56-4c56-9b46-9f1e3334f1ad", dir, Map.of());
    Disk files = new FolderDisk(dir.resolve("node-0/stored/exposures"));
    try (LocalCluster cluster = LocalCluster.open(dir, LocalCluster.Lifetime.THIS_PROCESS)) {
      cluster.start();
      Await.until(
          "the file is deleted",
          () -> files.list().stream().noneMatch(name -> name.startsWith("rows-of-group-1-")));
      cluster.kill();
      cluster.start();

      assertThat(digest(cluster.urls().getFirst().resolve("/v1/alerts?from=9&until=12")))
          .isEqualTo("36c88f0644fb6cc10fc3bf9bd5a0bf4fdb312358986972461b414ecda090ee2c");
    }
  }

  /** Makes a cluster of one node, which has the fixture as its data folder. */
  static void unpack(Path dir, Map<String, String> more) throws IOException {
    unpack("format-1.zip", CLUSTER_ID, dir, more);
  }

  private static void unpack(String fixture, String clusterId, Path dir, Map<String, String> more)
      throws IOException {
    Map<String, String> all = new HashMap<>(more);
    all.putAll(Map.of("shards", "4", "warm-up", "false", "marks-dir", "marks"));
    LocalSetup.create(dir, 1, Ports.freeBase(1), all);
    Path settings = dir.resolve("node-0/node.properties");
    Files.writeString(
        settings,
        Files.readString(settings).replaceAll("cluster-id=.*", "cluster-id=" + clusterId)
            + "data-dir=stored\n");
    Folders.unzip(
        StoredFolderTest.class.getResourceAsStream(fixture), dir.resolve("node-0/stored"));
  }

  private static String digest(URI stream) throws Exception {
    MessageDigest digest = MessageDigest.getInstance("SHA-256");
    try (Container alerts = new Container(stream.toURL().openStream())) {
      for (List<StreamEvent> block = alerts.nextBlock();
          !block.isEmpty();
          block = alerts.nextBlock()) {
        block.forEach(alert -> digest.update(((StreamEvent.Alert) alert).bytes()));
      }
    }
    return HexFormat.of().formatHex(digest.digest());
  }
}
