package skytile.deployment;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import skytile.cluster.Protocol;
import skytile.cluster.security.Tokens;
import skytile.node.Health;
import skytile.node.KafkaHandover;
import skytile.node.NodeMain;
import skytile.node.Ports;
import skytile.world.BadInput;
import skytile.world.Unavailable;

/** A cluster of real processes on this machine. Closing it stops them, and keeps their data. */
public final class LocalCluster implements AutoCloseable {

  private static final Duration WAIT_FOR_THE_REST = Duration.ofSeconds(45);

  /** How long the nodes that are started here live, unless they are stopped. */
  public enum Lifetime {
    /** They end a few seconds after this JVM does, however it ends. */
    THIS_PROCESS,
    UNLIMITED;

    String javaOption() {
      return switch (this) {
        case THIS_PROCESS -> "-D" + NodeMain.OWNER + "=" + ProcessHandle.current().pid();
        case UNLIMITED -> "-D" + NodeMain.DETACH + "=true";
      };
    }
  }

  private final ClusterFolder folder;
  private final List<LocalNode> nodes;

  private final Lifetime lifetime;

  private LocalCluster(ClusterFolder folder, Lifetime lifetime) throws IOException {
    this.folder = folder;
    this.nodes = folder.nodes().stream().map(LocalNode::new).toList();
    if (!nodes.getFirst().settings().isOnThisMachine()) {
      throw new BadInput(
          "the cluster in "
              + dir()
              + " is planned for several machines: start and stop each node on its own");
    }

    this.lifetime = lifetime;
  }

  /** The cluster in this folder, whether or not it runs. */
  public static LocalCluster open(Path dir, Lifetime lifetime) throws IOException {
    return new LocalCluster(new ClusterFolder(dir), lifetime);
  }

  /**
   * Starts the nodes that do not run, and returns once the cluster accepts exposures. If one cannot
   * start, those that were started are stopped again.
   *
   * @return for each node that is still not ready after a fair wait, the reason
   */
  public Map<Integer, String> start() throws IOException, InterruptedException {
    folder.describe();
    List<LocalProcess> started = new ArrayList<>();
    try {

      for (LocalNode node : nodes) {
        if (spawnUnlessRunning(node)) {
          started.add(node);
        }
      }
      Map<Integer, String> late =
          Polling.poll(nodes, Health.READY, Polling.PATIENCE, left -> left.size() < nodes.size());
      if (late.size() == nodes.size()) {
        throw new Unavailable(
            "no node is ready after %s s: %s. They still run; see: skytile status --dir %s"
                .formatted(Polling.PATIENCE.toSeconds(), late, dir()));
      }
      return Polling.poll(nodes, Health.READY, WAIT_FOR_THE_REST, Map::isEmpty);
    } catch (IOException | InterruptedException | BadInput e) {
      stop(started.stream().filter(LocalProcess::runsFromHere).toList());
      throw e;
    }
  }

  /** Returns once the node listens: false if it was running already. */
  public boolean startNode(int id) throws IOException, InterruptedException {
    boolean started = spawnUnlessRunning(node(id));
    Polling.await(List.of(node(id)), Health.LIVE);
    return started;
  }

  /** Returns once the node has warmed up, been let in and caught up. */
  public void awaitReady(int id) throws IOException, InterruptedException {
    Polling.await(List.of(node(id)), Health.READY);
  }

  /** Restarts one node, but only once all the others are ready to carry on without it. */
  public void restartSafely(int id) throws IOException, InterruptedException {
    KafkaHandover.require(node(id).settings());
    List<LocalNode> others = nodes.stream().filter(other -> !other.equals(node(id))).toList();
    for (LocalNode other : others) {
      if (other.process().isEmpty()) {
        throw new BadInput(
            "node %s is down, so node %s cannot be spared. First run: skytile cluster up --dir %s"
                .formatted(other.settings().nodeId(), id, dir()));
      }
    }
    Polling.await(others, Health.READY);
    for (LocalNode other : others) {
      Runtime.Version release = other.release();
      BadInput.require(
          release.compareTo(Runtime.Version.parse("4.1")) >= 0,
          "node %s runs release %s, which cannot share a cluster with this one. %s: run 'cluster down' and 'cluster up'"
              .formatted(other.settings().nodeId(), release, Protocol.REMEDY));
    }
    node(id).stop();
    startNode(id);
    awaitReady(id);
  }

  public void down() throws IOException, InterruptedException {
    stop(nodes);
  }

  /** Ends every process as a crash would. */
  public void kill() throws IOException, InterruptedException {
    for (LocalNode node : nodes) {
      node.kill();
    }
  }

  @Override
  public void close() throws IOException {
    try {
      down();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  public Path dir() {
    return folder.dir();
  }

  public List<LocalNode> nodes() {
    return nodes;
  }

  public LocalNode node(int id) {
    return nodes.stream()
        .filter(node -> node.settings().nodeId() == id)
        .findAny()
        .orElseThrow(() -> new BadInput("the cluster in " + dir() + " has no node " + id));
  }

  public List<URI> urls() {
    return nodes.stream().map(node -> node.settings().url()).toList();
  }

  public String ingestToken() {
    return folder.tokens().current(Tokens.Role.INGEST);
  }

  public String adminToken() {
    return folder.tokens().current(Tokens.Role.ADMIN);
  }

  private boolean spawnUnlessRunning(LocalNode node) throws IOException, InterruptedException {
    if (node.isSettled()) {
      return false;
    }
    KafkaHandover.require(node.settings());
    Ports.requireFree(node.settings());
    node.spawn(NodeJvm.command(node.settings(), List.of(lifetime.javaOption())), lifetime);
    return true;
  }

  private static void stop(List<? extends LocalProcess> some)
      throws IOException, InterruptedException {
    for (LocalProcess process : some) {
      process.signalStop();
    }
    for (LocalProcess process : some) {
      process.stop();
    }
  }
}
