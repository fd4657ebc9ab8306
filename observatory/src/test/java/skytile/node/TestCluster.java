package skytile.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import skytile.client.Client;
import skytile.client.Endpoints;
import skytile.deployment.ClusterFolder;
import skytile.deployment.LocalCluster;
import skytile.deployment.LocalProcess;
import skytile.deployment.LocalSetup;
import skytile.node.settings.Setting;
import skytile.node.settings.Settings;
import skytile.world.Await;

/** Real node processes on free ports, and the faults that a test can deal them. */
public final class TestCluster implements AutoCloseable {
  private final LocalCluster cluster;

  private TestCluster(LocalCluster cluster) {
    this.cluster = cluster;
  }

  public static TestCluster start(Path dir, int nodes) throws IOException, InterruptedException {
    return start(dir, nodes, Map.of());
  }

  /** Returns once exposures are accepted. Nodes skip their warm-up, unless the settings ask. */
  public static TestCluster start(Path dir, int nodes, Map<String, String> settings)
      throws IOException, InterruptedException {
    TestCluster created = create(dir, nodes, settings);
    created.local().start();
    return created;
  }

  /** Five nodes in the zones a, b, c, c and c, as release 4.0 would lay them out. */
  public static TestCluster startInUnevenZones(Path dir, Map<String, String> settings)
      throws IOException, InterruptedException {
    create(dir, 5, settings).close();
    for (Settings node : new ClusterFolder(dir).nodes()) {
      node.with(Map.of(Setting.ZONES.key(), "a,b,c,c,c")).write();
    }
    TestCluster uneven = open(dir);
    uneven.local().start();
    return uneven;
  }

  /** Founds a cluster, and starts nothing. */
  public static TestCluster create(Path dir, int nodes, Map<String, String> settings)
      throws IOException {
    Map<String, String> all =
        new HashMap<>(Map.of(Setting.WARM_UP.key(), "false", Setting.MARKS_DIR.key(), "marks"));
    all.putAll(settings);
    LocalSetup.create(dir, nodes, Ports.freeBase(nodes), all);
    return open(dir);
  }

  /** The cluster that a folder holds. It starts nothing. */
  public static TestCluster open(Path dir) throws IOException {
    return new TestCluster(LocalCluster.open(dir, LocalCluster.Lifetime.THIS_PROCESS));
  }

  /** Puts the nodes that start from now on under faults that the result steers. Call it once. */
  public DiskFaults injectDiskFaults() throws IOException, InterruptedException {
    DiskFaults faults = new DiskFaults(cluster.dir());
    cluster.nodes().forEach(node -> node.setEnvironment(faults.environment()));
    return faults;
  }

  /** For URLs, tokens, {@code start()} of all that are down, and {@code awaitReady(id)}. */
  public LocalCluster local() {
    return cluster;
  }

  public Endpoints endpoints() {
    return Endpoints.ofDirectory(cluster.dir());
  }

  /** A new client of all the nodes, for the caller to close. */
  public Client client() {
    return new Client(endpoints());
  }

  public Path dataDir(int id) {
    return cluster.node(id).settings().path(Setting.DATA_DIR);
  }

  public void kill(int id) throws IOException, InterruptedException {
    cluster.node(id).kill();
  }

  public void pause(int id) throws IOException, InterruptedException {
    pause(cluster.node(id));
  }

  public void resume(int id) throws IOException, InterruptedException {
    resume(cluster.node(id));
  }

  /** Returns once every thread has stopped: one that is in a system call finishes it first. */
  public static void pause(LocalProcess process) throws IOException, InterruptedException {
    signal("STOP", process);
    Path threads = Path.of("/proc/" + process.process().orElseThrow().pid() + "/task");
    Await.until("every thread to stop", () -> allStopped(threads));
  }

  private static boolean allStopped(Path threads) throws IOException {
    try (Stream<Path> each = Files.list(threads)) {
      return each.allMatch(TestCluster::isStoppedOrGone);
    }
  }

  private static boolean isStoppedOrGone(Path thread) {
    try {
      return Files.readString(thread.resolve("status")).contains("State:\tT");
    } catch (IOException gone) {
      return true;
    }
  }

  public static void resume(LocalProcess process) throws IOException, InterruptedException {
    signal("CONT", process);
  }

  /** Kills the node if it runs, and returns once it listens again. */
  public void restart(int id) throws IOException, InterruptedException {
    kill(id);
    cluster.startNode(id);
  }

  /** Kills the node if it runs, and deletes its data. */
  public void wipe(int id) throws IOException, InterruptedException {
    kill(id);
    delete(dataDir(id));
  }

  /** Kills the node if it runs, and makes it take its next start for one after a reboot. */
  public void reboot(int id) throws IOException, InterruptedException {
    kill(id);
    delete(cluster.node(id).settings().path(Setting.MARKS_DIR));
  }

  /** With "0", every write to a file fails, as on a full disk; "unlimited" ends that. */
  public void limitFiles(int id, String bytes) throws IOException, InterruptedException {
    String pid = Long.toString(cluster.node(id).process().orElseThrow().pid());
    Process prlimit = new ProcessBuilder("prlimit", "--pid", pid, "--fsize=" + bytes + ":").start();
    assertThat(prlimit.waitFor()).isZero();
  }

  @Override
  public void close() throws IOException {
    try {
      cluster.kill();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private static void delete(Path folder) throws IOException {
    if (Files.exists(folder)) {
      PathUtils.deleteDirectory(folder);
    }
  }

  private static void signal(String name, LocalProcess target)
      throws IOException, InterruptedException {
    long pid = target.process().orElseThrow().pid();
    assertThat(new ProcessBuilder("sh", "-c", "kill -" + name + " " + pid).start().waitFor())
        .isZero();
  }
}
