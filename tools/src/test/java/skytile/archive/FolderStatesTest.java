package skytile.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static skytile.archive.ArchiveEndToEndTest.clientOf;
import static skytile.archive.ArchiveEndToEndTest.fails;
import static skytile.archive.ArchiveEndToEndTest.start;
import static skytile.archive.ArchiveEndToEndTest.stream;
import static skytile.archive.ArchiveEndToEndTest.succeeds;

import java.io.IOException;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.cli.CommandRun;
import skytile.client.Client;
import skytile.client.Endpoints;
import skytile.cluster.Member;
import skytile.cluster.security.Tokens;
import skytile.deployment.ClusterFolder;
import skytile.deployment.FolderLock;
import skytile.deployment.LocalCluster;
import skytile.deployment.LocalSetup;
import skytile.deployment.Refounding;
import skytile.node.DataFolder;
import skytile.node.DiskFaults;
import skytile.node.Ports;
import skytile.node.TestCluster;
import skytile.node.Wiring;
import skytile.node.settings.Address;
import skytile.node.settings.Setting;
import skytile.node.settings.Settings;
import skytile.save.raft.LogState;
import skytile.serve.backup.BackupContents;
import skytile.store.shard.SegmentStore;
import skytile.world.FolderDisk;
import skytile.world.Folders;

/** Loads and restores that are cut short, run twice, or given a folder in the wrong state. */
@Timeout(300)
@Execution(ExecutionMode.CONCURRENT)
class FolderStatesTest {
  private static final Map<String, String> SMALL =
      Map.of("warm-up", "false", "shards", "2", "marks-dir", "marks", "memory-mib", "1024");

  @TempDir Path root;
  private Path dir;
  private Path backup;

  @BeforeEach
  void unpack() throws IOException {
    dir = root.resolve("cluster");
    backup = Files.createDirectory(root.resolve("backup"));
    Folders.unzip(getClass().getResourceAsStream("backup-format-1.zip"), backup);
  }

  @Test
  void aLoadThatHasFinishedGivesWayOnlyToTheSameExposures() throws IOException {
    create(2);
    succeeds("load", "files", table(1), "--dir", dir);
    Set<Path> before = files();

    assertThat(fails("load", "files", table(2), "--dir", dir))
        .contains("other exposures, through 1");
    assertThat(fails("restore", backup, "--dir", dir)).contains("other exposures, through 1");
    assertThat(files()).isEqualTo(before);
    assertThat(dir.resolve("node-0/data/loading")).doesNotExist();

    succeeds("load", "files", table(1), "--dir", dir);
    assertThat(loadedThrough(1)).isOne();
  }

  /** A promotion founds the log in the plan, and a copy of that folder is what runs. */
  @Test
  void aPlanForOtherMachinesIsReplannedThoughItHoldsALogThatNeverRan() throws IOException {
    succeeds("cluster", "plan", "sky0.example.org", "--dir", dir);
    ClusterFolder plan = new ClusterFolder(dir);
    Settings old = plan.node(0);
    Wiring.found(old);
    Set<Path> before = files();

    succeeds("cluster", "replan", "--dir", dir);

    assertThat(plan.node(0).get(Setting.CLUSTER_ID)).isNotEqualTo(old.get(Setting.CLUSTER_ID));
    assertThat(files()).containsAll(before);
  }

  @Test
  void aClusterThatCouldStartHereIsNotReplanned() throws IOException {
    create(1);

    assertThat(fails("cluster", "replan", "--dir", dir)).contains("still has its log", "move");
  }

  @Test
  void nodesThatAreLoadedWithUnlikeReplicasHaveEveryShardBetweenThem() throws IOException {
    LocalSetup.create(dir, 3, Ports.freeBase(3), Map.of("shards", "12", "replicas", "1"));
    ClusterFolder plan = new ClusterFolder(dir);
    plan.node(0).with(Map.of("replicas", "2")).write();
    Set<Integer> loaded = new TreeSet<>();
    for (Settings node : plan.nodes()) {
      succeeds("load", "files", table(1), "--settings", node.file());
      loaded.addAll(new SegmentStore(new FolderDisk(DataFolder.shardsOf(node))).shards());
    }

    assertThat(loaded).hasSize(12);
  }

  /** Such as squashfs, whose folders refuse a sync. */
  @Test
  void aBackupIsRestoredFromAReadOnlyImage() throws Exception {
    create(1);
    DiskFaults faults = new DiskFaults(root);
    faults.fail("backup*", DiskFaults.Errno.EIO, 1, DiskFaults.Call.SYNC, DiskFaults.Call.WRITE);
    ProcessBuilder command =
        CommandRun.process("restore", backup.toString(), "--dir", dir.toString());
    command.environment().putAll(faults.environment());

    Process restore = command.redirectErrorStream(true).start();

    String output = restore.inputReader().readAllAsString();
    assertThat(restore.waitFor()).as(output).isZero();
    assertThat(loadedThrough(0)).isPositive();
  }

  @Test
  void noNodeStartsAfterAnInputThatCouldNotBeRead() throws Exception {
    create(1);
    Path settings = dir.resolve("node-0/node.properties");
    Path broken = Files.writeString(root.resolve("broken.csv"), "ra,dec\n1,x\n");
    for (Object[] command :
        List.of(
            new Object[] {"restore", root.resolve("no-backup"), "--settings", settings},
            new Object[] {"load", "files", broken, "--dir", dir})) {
      fails(command);
      assertThatThrownBy(() -> start(dir).close()).hasMessageContaining("did not finish");
      PathUtils.deleteDirectory(dir.resolve("node-0/data/loading"));
    }
  }

  @Test
  void aClusterThatHasRunIsRefusedBeforeItsFirstFlushAndAfterAWipeAndAReboot() throws Exception {
    create(1);
    start(dir).close();
    Path label = relabelledAsFormat2();
    Set<Path> before = files();

    assertThat(fails("restore", backup, "--dir", dir)).contains("a node that has run");
    assertThat(fails("load", "files", table(1), "--dir", dir)).contains("a node that has run");
    succeeds("cluster", "found", "--settings", dir.resolve("node-0/node.properties"));
    assertThat(files()).isEqualTo(before).contains(dir.relativize(label));

    PathUtils.deleteDirectory(dir.resolve("node-0/data"));
    PathUtils.deleteDirectory(dir.resolve("node-0/marks"));
    assertThat(fails("restore", backup, "--settings", dir.resolve("node-0/node.properties")))
        .contains("cluster replan");
  }

  /** Its lock went with its data folder. The pause keeps it from noticing. */
  @Test
  void aWipedNodeThatStillRunsIsNotRestored() throws Exception {
    try (TestCluster cluster = TestCluster.start(dir, 1, SMALL)) {
      cluster.pause(0);
      PathUtils.deleteDirectory(cluster.dataDir(0));

      assertThat(fails("restore", backup, "--dir", dir)).contains("node 0 runs", "cluster down");
      succeeds("cluster", "replan", "--dir", dir);
      assertThat(fails("restore", backup, "--settings", dir.resolve("node-0/node.properties")))
          .contains("node 0 runs");
      assertThat(cluster.dataDir(0)).doesNotExist();
      cluster.kill(0);
      succeeds("restore", backup, "--dir", dir);
    }
  }

  @Test
  void aRestoreThatWasCutShortWhileItFoundedTheClusterIsFinishedByTheNext() throws Exception {
    create(3);
    PathUtils.deleteDirectory(dir.resolve("node-1/data/log"));
    Files.delete(dir.resolve("node-2/data/log/voter"));

    succeeds("restore", backup, "--dir", dir);

    for (int node = 0; node < 3; node++) {
      assertThat(LogState.of(dir.resolve("node-" + node + "/data/log")))
          .isEqualTo(LogState.FOUNDED);
      assertThat(loadedThrough(node)).isEqualTo(3);
    }
  }

  @Test
  void aNewFolderThatWasCutShortStartsNothingAndIsWrittenAnew() throws IOException {
    ClusterFolder folder = new ClusterFolder(dir);
    int port = Ports.freeBase(1);
    folder.create(folder.draft(List.of(new Address(Address.LOOPBACK, port)), SMALL));

    assertThat(fails("cluster", "start-node", 0, "--dir", dir)).contains("did not finish");
    succeeds("restore", backup, "--dir", dir, "--nodes", 1, "--base-port", port);
    assertThat(loadedThrough(0)).isEqualTo(3);
  }

  @Test
  void aRestoreKeepsTheMembersAsAddingAndRemovingLeftThem() throws Exception {
    LocalSetup.create(dir, 1, Ports.freeBase(3), SMALL);
    ClusterFolder folder = new ClusterFolder(dir);
    add(folder, Optional.of("c"), false);
    add(folder, Optional.empty(), true);
    folder.remove(folder.node(0));
    List<Member> members = folder.nodes().stream().map(Settings::self).toList();
    String token = folder.tokens().current(Tokens.Role.INGEST);

    succeeds("cluster", "replan", "--dir", dir);
    for (Settings node : folder.nodes()) {
      succeeds("restore", backup, "--settings", node.file());
      succeeds("cluster", "found", "--settings", node.file());
    }

    assertThat(members).extracting(Member::id).containsExactly(1, 2);
    assertThat(members).extracting(Member::zone).containsExactly("c", "");
    assertThat(members).extracting(Member::holdsTiles).containsExactly(true, false);
    assertThat(Wiring.firstMap(folder.node(2)).members()).isEqualTo(members);
    try (LocalCluster cluster = start(dir);
        Client client = clientOf(dir)) {
      assertThat(cluster.ingestToken()).isEqualTo(token);
      assertThat(stream(client, 3)).isEqualTo(RestoreEndToEndTest.SHA_256_OF_ALERTS);
    }
  }

  @Test
  void aRestoreKeepsThePortOfEmbeddedKafka() throws IOException {
    LocalSetup.create(dir, 1, Ports.freeBase(2), Map.of("kafka", "embedded", "shards", "2"));
    ClusterFolder folder = new ClusterFolder(dir);
    Address embedded = folder.node(0).brokerAddress();
    add(folder, Optional.empty(), false);
    PathUtils.deleteDirectory(dir.resolve("node-0/data"));

    succeeds("restore", backup, "--dir", dir, "--set", "kafka-handover=1");

    assertThat(folder.node(1).get(Setting.FOUNDERS)).isEqualTo(2);
    assertThat(folder.nodes()).allMatch(node -> node.brokerAddress().equals(embedded));
  }

  /** Without one, the topic would give out the old broker's offsets again, for other alerts. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anEarlierReleasesBackupIsRestoredBehindEmbeddedKafkaOnlyWithAHandover(boolean hasItsLabel)
      throws IOException {
    LocalSetup.create(dir, 1, Ports.freeBase(1), Map.of("kafka", "embedded", "shards", "2"));
    Path data = Files.createDirectories(dir.resolve("node-0/data"));
    if (hasItsLabel) {
      Object cluster = new ClusterFolder(dir).node(0).get(Setting.CLUSTER_ID);
      Files.createFile(data.resolve("skytile-format-6-cluster-" + cluster + "-node-0"));
    }
    List<String> before = new FolderDisk(data).list();

    assertThat(fails("restore", backup, "--dir", dir)).contains("kafka-handover");
    assertThat(new FolderDisk(data).list()).isEqualTo(before);
    succeeds("restore", backup, "--dir", dir, "--set", "kafka-handover=1");

    assertThat(new ClusterFolder(dir).node(0).topics().handover()).contains(1L);
  }

  /** Another process would wait for the lock, which its own holder cannot. */
  @Test
  void theMembersChangeOnlyUnderTheFoldersLock() throws IOException {
    create(2);
    ClusterFolder plan = new ClusterFolder(dir);
    try (var _ = new FolderLock(dir)) {
      assertThatThrownBy(() -> plan.add(plan.node(1)))
          .isInstanceOf(OverlappingFileLockException.class);
      assertThatThrownBy(() -> plan.remove(plan.node(1)))
          .isInstanceOf(OverlappingFileLockException.class);
    }
    assertThat(plan.nodes()).hasSize(2);
  }

  @Test
  void aCopyOfAPlanUsesItsOwnAuthority() throws IOException {
    succeeds("cluster", "plan", "sky0.example.org", "--dir", dir);
    Path copy = Files.move(dir, root.resolve("copy"));

    assertThat(Endpoints.ofDirectory(copy).ca()).contains(copy.resolve("secrets/ca.pem"));
  }

  private static void add(ClusterFolder folder, Optional<String> zone, boolean isStreamOnly)
      throws IOException {
    folder.add(folder.draftNode(Optional.empty(), zone, isStreamOnly));
    folder.finishAdd();
  }

  @Test
  void aRestoreDropsTheOneReplicaThatAnEarlierReleaseWroteDownForOneNode() throws IOException {
    create(3);
    ClusterFolder plan = new ClusterFolder(dir);
    for (Settings node : plan.nodes()) {
      PathUtils.deleteDirectory(node.path(Setting.DATA_DIR));
      node.with(Map.of("founders", "1", "replicas", "1")).write();
    }

    assertThat(Refounding.replan(plan)).allMatch(node -> node.charter().replicas() == 3);
  }

  @Test
  void anAddressThatWasRemovedBeforeARestoreIsAddedAsANewNode() throws IOException {
    create(4);
    ClusterFolder plan = new ClusterFolder(dir);
    for (Settings node : plan.nodes()) {
      PathUtils.deleteDirectory(node.path(Setting.DATA_DIR));
    }
    Address repaired = plan.node(1).get(Setting.NODES).get(1);
    plan.remove(plan.node(1));
    Refounding.replan(plan);

    for (int time = 0; time < 2; time++) {
      Settings node = plan.draftNode(Optional.of(repaired), Optional.empty(), false);
      plan.add(node);
      assertThat(node.self().port()).isEqualTo(repaired.port());
      assertThat(plan.node(0).members()).extracting(Member::id).containsExactly(0, 2, 3, 4);
    }
  }

  @Test
  void anAddressThatIsAddedAgainTakesTheRoleThatTheCommandGives() throws IOException {
    succeeds("cluster", "plan", "sky0.example.org", "--dir", dir);
    ClusterFolder plan = new ClusterFolder(dir);
    Optional<Address> address = Optional.of(Address.parse("sky1.example.org:7400"));
    for (boolean isStreamOnly : List.of(true, false, true)) {
      plan.add(plan.draftNode(address, Optional.empty(), isStreamOnly));
      assertThat(plan.nodes()).allMatch(node -> node.member(1).holdsTiles() != isStreamOnly);
      assertThat(plan.draftNode(address, Optional.empty(), false).self())
          .as("a member keeps its role")
          .isEqualTo(plan.node(1).self());
      plan.remove(plan.node(1));
    }
  }

  @ParameterizedTest
  @CsvSource({"1, ''", "2, ''", "3, ''", "2, 0", "3, 0"})
  void aFounderThatChangesItsRoleChangesNeitherTheFirstMapNorTheFewestReplicas(
      int founders, String streamOnly) throws IOException {
    Object[] hosts = IntStream.range(0, founders).mapToObj(id -> "sky" + id + ".example").toArray();
    succeeds("cluster", "plan", hosts, "--dir", dir, "--set", "stream-only-nodes=" + streamOnly);
    ClusterFolder plan = new ClusterFolder(dir);
    Settings founded = plan.node(0);
    plan.add(
        plan.draftNode(Optional.of(Address.parse("new.example:7400")), Optional.empty(), false));
    plan.remove(founded);

    Address address = founded.get(Setting.NODES).getFirst();
    plan.add(plan.draftNode(Optional.of(address), Optional.empty(), founded.self().holdsTiles()));

    for (Settings node : plan.nodes()) {
      assertThat(node.member(0).holdsTiles()).isNotEqualTo(founded.self().holdsTiles());
      assertThat(node.replication()).isEqualTo(founded.replication());
      assertThat(Wiring.firstMap(node)).isEqualTo(Wiring.firstMap(founded));
    }
    List<Member> members = plan.node(0).members();
    assertThat(Refounding.replan(plan)).allMatch(node -> node.founders().equals(members));
  }

  @Test
  void aPlanThatMixesLoopbackWithOtherAddressesIsRefused() {
    assertThat(fails("cluster", "plan", "sky0.example.org", "localhost:7410", "--dir", dir))
        .contains("all on loopback or none", "localhost:7410");
    assertThat(dir.resolve("node-0")).doesNotExist();
  }

  @Test
  void aNodeWithoutAnAddressIsNewThoughTheLastToJoinHasLowPorts() throws IOException {
    int base = Ports.freeBase(3);
    String high = "127.0.0.1:" + (base + Address.PORTS_APART);
    succeeds("cluster", "plan", high, "127.0.0.1:" + base, "--dir", dir);

    Settings node = new ClusterFolder(dir).draftNode(Optional.empty(), Optional.empty(), false);

    assertThat(node.nodeId()).isEqualTo(2);
  }

  private void create(int nodes) throws IOException {
    LocalSetup.create(dir, nodes, Ports.freeBase(nodes), SMALL);
  }

  private Path table(int id) throws IOException {
    return Files.writeString(
        root.resolve("e" + id + ".csv"),
        "exposureId,mjd,band,ra,dec,flux,fluxErr\n%s,6100%s,r,10,10,100,1\n".formatted(id, id));
  }

  private Path relabelledAsFormat2() throws IOException {
    Path data = dir.resolve("node-0/data");
    String label =
        new FolderDisk(data)
            .list().stream().filter(it -> it.startsWith("skytile-")).findAny().orElseThrow();
    return Files.move(
        data.resolve(label), data.resolve(label.replaceFirst("format-\\d+", "format-2")));
  }

  private long loadedThrough(int node) {
    return BackupContents.read(new FolderDisk(dir.resolve("node-" + node + "/data/shards")))
        .orElseThrow()
        .through();
  }

  private Set<Path> files() throws IOException {
    return new TreeSet<>(FolderDisk.filesUnder(dir));
  }
}
