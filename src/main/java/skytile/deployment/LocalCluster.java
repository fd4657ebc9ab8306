package skytile.deployment;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import skytile.node.Health;
import skytile.node.NodeMain;
import skytile.node.Ports;
import skytile.node.Wiring;
import skytile.security.Tokens;
import skytile.settings.Address;
import skytile.settings.Setting;
import skytile.settings.Settings;
import skytile.world.BadInput;
import skytile.world.Unavailable;

/** A cluster of real processes on this machine. Closing it stops them, and keeps their data. */
public final class LocalCluster implements AutoCloseable {

  private static final Duration PATIENCE = Duration.ofMinutes(5);
  private static final Duration WAIT_FOR_THE_REST = Duration.ofSeconds(45);
  private static final Duration POLL = Duration.ofMillis(50);

  /** How long the nodes that are started here live, unless they are stopped. */
  public enum Lifetime {
    /** They end a few seconds after this JVM does, however it ends. */
    THIS_PROCESS,
    UNLIMITED
  }

  private final ClusterFolder folder;
  private final List<LocalNode> nodes;
  private final LocalBroker broker;
  private final List<String> javaOptions;

  private LocalCluster(ClusterFolder folder, Lifetime lifetime) throws IOException {
    this.folder = folder;
    this.nodes = folder.nodes().stream().map(LocalNode::new).toList();
    if (!nodes.getFirst().settings().isOnThisMachine()) {
      throw new BadInput(
          "the cluster in "
              + dir()
              + " is planned for several machines: start and stop each node on its own");
    }
    this.broker = new LocalBroker(folder.kafka(), nodes.getFirst().settings());
    this.javaOptions =
        List.of(
            switch (lifetime) {
              case THIS_PROCESS -> "-D" + NodeMain.OWNER + "=" + ProcessHandle.current().pid();
              case UNLIMITED -> "-D" + NodeMain.DETACH + "=true";
            });
  }

  /** Founds a cluster whose nodes end with this JVM, and returns once it accepts exposures. */
  public static LocalCluster up(Path dir, int nodes, int basePort, Map<String, String> settings)
      throws IOException, InterruptedException {
    create(dir, nodes, basePort, settings);
    LocalCluster cluster = open(dir, Lifetime.THIS_PROCESS);
    cluster.start();
    return cluster;
  }

  /** Writes a new cluster's folder, and starts nothing. */
  public static void create(Path dir, int nodes, int basePort, Map<String, String> settings)
      throws IOException {
    if (nodes < 1 || nodes > Setting.MAX_NODES) {
      throw new BadInput("a cluster has 1 to %d nodes, not %d".formatted(Setting.MAX_NODES, nodes));
    }
    int maxBasePort = (1 << 16) - nodes * Address.PORTS_APART;
    if (basePort < 1 || basePort > maxBasePort) {
      throw new BadInput("the base port must be 1 to %d, not %d".formatted(maxBasePort, basePort));
    }
    ClusterFolder folder = new ClusterFolder(dir);
    List<Address> addresses =
        IntStream.range(0, nodes)
            .mapToObj(id -> new Address(Address.LOOPBACK, basePort + id * Address.PORTS_APART))
            .toList();
    List<Settings> draft = folder.draft(addresses, settings);
    draft.forEach(Ports::requireFree);
    folder.create(draft);
    for (Settings node : draft) {
      Wiring.found(node);
    }
    folder.describe();
  }

  /** Changes settings of the stopped cluster in a folder. Giving the same values again is fine. */
  public static void change(Path dir, Map<String, String> settings) throws IOException {
    List<Settings> changed = new ClusterFolder(dir).changed(settings);
    for (Settings node : changed) {
      if (new LocalNode(node).process().isPresent()) {
        throw new BadInput(
            "node %d runs with other settings. First run: skytile cluster down --dir %s"
                .formatted(node.nodeId(), dir));
      }
    }
    for (Settings node : changed) {
      node.write();
    }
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
      if (nodes.getFirst().settings().embedsKafka() && broker.spawnUnlessRunning(javaOptions)) {
        started.add(broker);
      }
      for (LocalNode node : nodes) {
        if (spawnUnlessRunning(node)) {
          started.add(node);
        }
      }
      Map<Integer, String> late = poll(nodes, Health.READY, PATIENCE, left -> left < nodes.size());
      if (late.size() == nodes.size()) {
        throw new Unavailable(
            "no node is ready after %d s: %s. They still run; see: skytile status --dir %s"
                .formatted(PATIENCE.toSeconds(), late, dir()));
      }
      if (nodes.getFirst().settings().embedsKafka()) {
        poll(nodes, Health.KAFKA, WAIT_FOR_THE_REST, left -> left < nodes.size());
      }
      return poll(nodes, Health.READY, WAIT_FOR_THE_REST, left -> left == 0);
    } catch (IOException | InterruptedException | BadInput e) {
      stop(started);
      throw e;
    }
  }

  /** Returns once the node listens: false if it was running already. */
  public boolean startNode(int id) throws IOException, InterruptedException {
    boolean started = spawnUnlessRunning(node(id));
    await(List.of(node(id)), Health.LIVE);
    return started;
  }

  /** Returns once the node has warmed up, been let in and caught up. */
  public void awaitReady(int id) throws IOException, InterruptedException {
    await(List.of(node(id)), Health.READY);
  }

  /** Restarts one node, but only once all the others are ready to carry on without it. */
  public void restartSafely(int id) throws IOException, InterruptedException {
    List<LocalNode> others = nodes.stream().filter(other -> !other.equals(node(id))).toList();
    for (LocalNode other : others) {
      if (other.process().isEmpty()) {
        throw new BadInput(
            "node %d is down, so node %d cannot be spared. First run: skytile cluster up --dir %s"
                .formatted(other.settings().nodeId(), id, dir()));
      }
    }
    await(others, Health.READY);
    node(id).stop();
    startNode(id);
    awaitReady(id);
  }

  public void down() throws IOException, InterruptedException {
    stop(nodes);
    broker.stop();
  }

  /** Ends every process as a crash would. */
  public void kill() throws IOException, InterruptedException {
    for (LocalNode node : nodes) {
      node.kill();
    }
    broker.kill();
  }

  /** It runs only if Kafka is embedded. */
  public LocalBroker broker() {
    return broker;
  }

  /** Why Kafka is not being published to at this moment, if it is on and is not. */
  public Optional<String> kafkaProblem() {
    return nodes.getFirst().probe(Health.KAFKA);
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
    Ports.requireFree(node.settings());
    node.spawn(NodeJvm.command(node.settings(), javaOptions));
    return true;
  }

  private void await(List<LocalNode> some, String route) throws IOException, InterruptedException {
    Map<Integer, String> late = poll(some, route, PATIENCE, left -> left == 0);
    if (!late.isEmpty()) {
      throw new Unavailable(
          "gave up on these nodes after %d s: %s".formatted(PATIENCE.toSeconds(), late));
    }
  }

  /** Asks until few enough nodes fail or time is up, and returns why those fail, by id. */
  private Map<Integer, String> poll(
      List<LocalNode> some, String route, Duration patience, IntPredicate fewEnough)
      throws IOException, InterruptedException {
    long deadline = System.nanoTime() + patience.toNanos();
    Map<Integer, String> late = new TreeMap<>();
    some.forEach(node -> late.put(node.settings().nodeId(), "not asked"));
    while (true) {
      if (route.equals(Health.KAFKA)) {
        broker.requireAlive();
      }
      for (LocalNode node : some) {
        node.requireAlive();
        late.computeIfPresent(node.settings().nodeId(), (_, _) -> node.probe(route).orElse(null));
      }
      if (fewEnough.test(late.size()) || System.nanoTime() - deadline > 0) {
        return late;
      }
      Thread.sleep(POLL);
    }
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
