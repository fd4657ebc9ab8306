package skytile.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static skytile.archive.ArchiveEndToEndTest.fails;
import static skytile.archive.ArchiveEndToEndTest.succeeds;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.cli.CommandRun;
import skytile.deployment.ClusterFolder;
import skytile.deployment.LocalSetup;
import skytile.exposure.Visit;
import skytile.node.DataFolder;
import skytile.node.DiskFaults;
import skytile.node.LockedFile;
import skytile.node.Ports;
import skytile.node.TestMirror;
import skytile.save.ledger.Lineage;
import skytile.save.register.RegisterStore;
import skytile.serve.backup.SurveySnapshot;
import skytile.store.replica.ShardCopy;
import skytile.store.shard.SegmentStore;
import skytile.store.shard.ShardStore;
import skytile.wire.Wire;
import skytile.world.Disk;
import skytile.world.FolderDisk;
import skytile.world.Folders;
import skytile.world.LongRun;

/**
 * Promotes a mirror of release 3.1 that was killed with three exposures in its files alone, and has
 * lost the second of them. {@code -Dskytile.killStride=1} kills at every step.
 */
@LongRun
class PromotionStepsTest {
  private static final long HELD = 1052;
  private static final int KILLED = 128 + 9;

  @TempDir Path folder;
  private final int port = Ports.freeBase(1);
  private Path mirror;
  private Path cluster;

  static Object[] promote(Path mirror, Path dir, int port, String... more) {
    return Stream.concat(
            Stream.of(
                "promote",
                mirror.toString(),
                "--dir=" + dir,
                "--base-port=" + port,
                "--set=warm-up=false",
                "--set=marks-dir=marks"),
            Stream.of(more))
        .toArray();
  }

  @BeforeEach
  void unpack() throws IOException {
    Path site = Files.createTempDirectory(folder, "site");
    Folders.unzip(TestMirror.class.getResourceAsStream("format-4.zip"), site);
    mirror = site.resolve("mirror");
    cluster = site.resolve("cluster");
    deleteFilesOf(HELD + 1);
  }

  @Test
  void killedAtAnyStepItIsAMirrorOrAClusterButNeverBothAndCanBeFinished() throws Exception {
    succeeds(promote(mirror, cluster, port));
    List<Object> expected = survey();
    DiskFaults faults = new DiskFaults(folder);
    SplittableRandom random = new SplittableRandom(Long.getLong("skytile.seed", 1));
    int stride = Integer.getInteger("skytile.killStride", 10);
    Set<Boolean> wasMirror = new HashSet<>();
    for (int step = 1; isKilledAt(step, faults); step += 1 + random.nextInt(stride)) {
      boolean isMirror =
          new FolderDisk(mirror).list().stream().anyMatch(it -> it.startsWith("skytile-mirror"));
      wasMirror.add(isMirror);
      if (isMirror) {
        assertThat(
                RegisterStore.open(new FolderDisk(mirror.resolve("register"))).end().exposureId())
            .isEqualTo(HELD + 2);
        assertThat(shards()).doesNotExist();
      } else {
        assertThatThrownBy(() -> DataFolder.ofMirror(mirror))
            .hasMessageContaining("has been promoted");
      }
      if (new ClusterFolder(cluster).exists()
          && Files.notExists(shards().resolveSibling("loading"))) {
        assertThat(survey())
            .as("what could start after step " + step)
            .usingRecursiveComparison()
            .isEqualTo(expected);
      }
      assertThat(succeeds(promote(mirror, cluster, port))).contains("through exposure " + HELD);
      assertThat(survey()).as("after step " + step).usingRecursiveComparison().isEqualTo(expected);
      assertThat(shards().resolveSibling("loading")).doesNotExist();
      assertThat(shards().resolve("register")).isDirectoryContaining("glob:**/tail.aside-?");
    }
    assertThat(wasMirror).hasSize(2);
  }

  private boolean isKilledAt(int step, DiskFaults faults) throws Exception {
    unpack();
    faults.killAt(
        "site*", step, DiskFaults.Call.SYNC, DiskFaults.Call.RENAME, DiskFaults.Call.DELETE);
    ProcessBuilder command =
        CommandRun.process(
            Stream.of(promote(mirror, cluster, port)).map(String::valueOf).toArray(String[]::new));
    command.environment().putAll(faults.environment());
    Process process = command.redirectErrorStream(true).start();
    String said = process.inputReader().readAllAsString();
    assertThat(process.waitFor()).as(said).isIn(0, KILLED);
    return process.exitValue() == KILLED;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itTakesTheOldBrokersPortOnlyWithAHandover(boolean isMirrorUpgraded) throws IOException {
    if (isMirrorUpgraded) {
      DataFolder.ofMirror(mirror).close();
    }
    String embedded = "--set=kafka=embedded";
    assertThat(fails(promote(mirror, cluster, port, embedded))).contains("kafka-handover");
    succeeds(promote(mirror, cluster, port, embedded, "--set=kafka-handover=1"));
  }

  @Test
  void aSecondRunChangesNothingAndGoesNowhereElse() throws Exception {
    Path twin = folder.resolve("twin");
    PathUtils.copyDirectory(mirror, twin);
    String said = succeeds(promote(mirror, cluster, port));
    Map<Path, FileTime> before = files();

    assertThat(succeeds(promote(mirror, cluster, port))).isEqualTo(said).contains("skytile reopen");
    assertThat(fails(promote(mirror, folder.resolve("other"), port))).contains("promoted already");
    assertThat(fails(promote(mirror, cluster, port + 1))).contains("began with the address");
    assertThat(fails(promote(mirror, cluster, port, "--reopen")))
        .contains("began without --reopen");
    assertThat(fails(promote(twin, cluster, port))).contains("already holds a cluster");
    assertThat(files()).isEqualTo(before);
  }

  @Test
  void whatIsRefusedLeavesTheMirrorToItsRelease() throws Exception {
    Path used = folder.resolve("used");
    LocalSetup.create(used, 1, port, Map.of());
    Map<Path, FileTime> before = files();
    Path elsewhere = Path.of("/dev/shm", "skytile-test-" + UUID.randomUUID());

    assertThat(fails(promote(mirror, elsewhere, port))).contains("another file system");
    assertThat(fails(promote(mirror, used, port))).contains("already holds a cluster");
    assertThat(fails(promote(used, cluster, port))).contains("not a mirror's folder");
    assertThat(fails(promote(mirror, mirror, port))).contains("mirror's own folders");
    assertThat(fails(promote(mirror, mirror.resolve("shards/new"), port)))
        .contains("mirror's own folders");
    assertThat(fails(promote(mirror, cluster, 70_000))).contains("base port");
    assertThat(fails(promote(mirror, cluster, port, "--set=shards=4"))).contains("shards=2");
    assertThat(fails(promote(mirror, cluster, port, "--set=data-dir=x"))).contains("data-dir");
    try (var _ = LockedFile.holdPid(mirror.resolve("pid"), "")) {
      assertThat(fails(promote(mirror, cluster, port))).contains("Stop it first");
    }
    assertThat(files()).isEqualTo(before);
    assertThat(List.of(cluster, elsewhere)).allMatch(Files::notExists);

    PathUtils.cleanDirectory(mirror.resolve("shards"));
    deleteFilesOf(1);
    before = files();
    assertThat(fails(promote(mirror, cluster, port))).contains("not finished its first copy");
    assertThat(files()).isEqualTo(before);
  }

  @Test
  void aMirrorThatHasLostARunOrAPageStaysAMirror() throws Exception {
    for (String ending : List.of("run", "page")) {
      unpack();
      for (Path file : FolderDisk.filesUnder(mirror)) {
        if (file.toString().contains("." + ending)) {
          Files.delete(mirror.resolve(file));
        }
      }
      Map<Path, FileTime> before = files();
      assertThat(fails(promote(mirror, cluster, port))).contains("missing", "Nothing was promoted");
      assertThat(files()).isEqualTo(before);
      assertThat(cluster).doesNotExist();
      DataFolder.ofMirror(mirror).close();
    }
  }

  @Test
  void aFlippedBitAnywhereInAPageIsNamedAndAWholeCopyOfThatFileMendsIt() throws Exception {
    Disk register = new FolderDisk(mirror.resolve("register"));
    String name =
        register.list().stream().filter(it -> it.endsWith(".page")).findAny().orElseThrow();
    byte[] whole = register.read(name).orElseThrow();
    for (int eighth = 8; eighth >= 0; eighth--) {
      byte[] damaged = whole.clone();
      damaged[(whole.length - 1) * eighth / 8] ^= 4;
      register.write(name, damaged);
      Map<Path, FileTime> before = files();
      assertThat(fails(promote(mirror, cluster, port))).contains(name, "Nothing was promoted");
      assertThat(files()).isEqualTo(before);
    }
    register.write(name, whole);
    succeeds(promote(mirror, cluster, port));
  }

  @Test
  void aFlippedBitAnywhereInATileIsGivenUpOnlyAtTheOperatorsWord() throws Exception {
    Disk shards = new FolderDisk(mirror.resolve("shards"));
    String name = shards.list().stream().filter(it -> it.contains(".run")).findAny().orElseThrow();
    byte[] whole = shards.read(name).orElseThrow();
    for (int eighth = 1; eighth < 8; eighth++) {
      byte[] damaged = whole.clone();
      damaged[whole.length * eighth / 8] ^= 4;
      shards.write(name, damaged);
      Map<Path, FileTime> before = files();
      assertThat(fails(promote(mirror, cluster, port))).contains(name, "Nothing was promoted");
      assertThat(files()).isEqualTo(before);
    }
    byte[] damaged = whole.clone();
    damaged[whole.length / 4] ^= 4;
    shards.write(name, damaged);
    succeeds(promote(mirror, cluster, port, "--despite-damage"));
  }

  @Test
  void aLostTailIsGivenUpOnlyAtTheOperatorsWord() throws Exception {
    for (boolean isMissing : List.of(true, false)) {
      unpack();
      Path tail = Files.write(mirror.resolve("register/tail"), new byte[100]);
      if (isMissing) {
        Files.delete(tail);
      }

      assertThat(fails(promote(mirror, cluster, port)))
          .contains("register/tail", "Nothing was promoted");
      succeeds(promote(mirror, cluster, port, "--despite-damage"));
    }
  }

  @Test
  void theSurveyDoesNotWaitForARehearsal() throws Exception {
    succeeds("promote", mirror, "--dir=" + cluster, "--base-port=" + port, "--set=marks-dir=marks");
    try {
      assertThat(succeeds("cluster", "up", "--dir=" + cluster)).contains("is ready");
      assertThat(cluster.resolve("node-0/node.log"))
          .content()
          .contains("listens")
          .doesNotContain("warm");
    } finally {
      succeeds("cluster", "down", "--dir=" + cluster);
    }
  }

  @Test
  void aShardThatIsAheadIsKeptAsItWasBeforeItIsCutBack() throws Exception {
    Lineage end = RegisterStore.open(new FolderDisk(mirror.resolve("register"))).end();
    try (ShardStore shard = new SegmentStore(new FolderDisk(mirror.resolve("shards"))).open(0)) {
      shard.append(List.of(), end);
      shard.flush();
    }
    succeeds(promote(mirror, cluster, port));

    assertThat(new SegmentStore(new FolderDisk(shards())).history().furthest()).isEqualTo(HELD);
    String aside =
        new FolderDisk(mirror)
            .list().stream().filter(it -> it.startsWith("shards.aside")).findAny().orElseThrow();
    assertThat(new SegmentStore(new FolderDisk(mirror.resolve(aside))).history().shards())
        .contains(end);
  }

  private void deleteFilesOf(long id) {
    Disk files = new FolderDisk(mirror.resolve("exposures"));
    files.list().stream().filter(it -> it.matches("0*" + id + "-.*")).forEach(files::delete);
  }

  private Path shards() {
    return cluster.resolve("node-0/data/shards");
  }

  /** Until its first start, a node's folder of shards reads as a backup. */
  private List<Object> survey() {
    try (Backup stored = new Backup(shards())) {
      SurveySnapshot snapshot = stored.snapshot(folder);
      List<Object> all =
          new ArrayList<>(List.of(snapshot.contents().base(), snapshot.contents().fork()));
      snapshot.forEachRow(row -> all.add(row.head().digest() + " " + row.isPublished()));
      for (int shard : snapshot.allShards()) {
        ShardCopy.visits(
                snapshot.pages(),
                Runnable::run,
                shard,
                HELD,
                visit -> all.add(Arrays.hashCode(Wire.encode(Visit.class, visit))))
            .join();
      }
      return all;
    }
  }

  private Map<Path, FileTime> files() throws IOException {
    Map<Path, FileTime> times = BackupGuideEndToEndTest.times(folder);
    times.keySet().removeIf(file -> file.endsWith("pid") || file.endsWith("lock"));
    return times;
  }
}
