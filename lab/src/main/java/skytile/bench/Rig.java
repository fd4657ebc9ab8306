package skytile.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.commons.io.file.PathUtils;
import skytile.client.Client;
import skytile.client.Endpoints;
import skytile.cluster.transport.DelayedWrites;
import skytile.deployment.LocalCluster;
import skytile.deployment.LocalNode;
import skytile.deployment.LocalSetup;
import skytile.node.Ports;
import skytile.world.BadInput;
import skytile.world.Unavailable;

/**
 * A new cluster, of this build or another, whose nodes may each have cores of their own. It goes
 * with all its data when it is closed, or on Ctrl-C.
 */
public final class Rig implements AutoCloseable {
  private static final int PIN_ATTEMPTS = 20;

  private final Path dir;
  private final Optional<Path> launcher;
  private final int nodes;
  private final int coresEach;
  private final List<Integer> cores;

  /**
   * Prepares one.
   *
   * @param launcher of another build
   * @param coresEach 0 to pin nothing
   */
  public Rig(Path parent, Optional<Path> launcher, int nodes, int coresEach) throws IOException {
    this.launcher = launcher;
    this.nodes = nodes;
    this.coresEach = coresEach;
    cores = coresEach == 0 ? List.of() : allowedCores();
    BadInput.require(
        coresEach == 0 || (long) nodes * coresEach < cores.size(),
        "%s nodes of %s cores leave none of the %s here for the subscribers"
            .formatted(nodes, coresEach, cores.size()));
    dir = Files.createTempDirectory(parent, "skytile-");
    Runtime.getRuntime().addShutdownHook(new Thread(this::close, "scratch-cluster"));
  }

  /** Returns once it accepts exposures. */
  public LocalCluster found(Map<String, String> settings) throws IOException, InterruptedException {
    return found(settings, Duration.ZERO);
  }

  /** The same, with so much more time for a call between two nodes. */
  public LocalCluster found(Map<String, String> settings, Duration roundTrip)
      throws IOException, InterruptedException {
    Map<String, String> all = new HashMap<>(settings);
    if (roundTrip.isPositive()) {
      String delay = "-D%s=%s".formatted(DelayedWrites.MICROSECONDS, roundTrip.toNanos() / 2000);
      all.merge("java-options", delay, (a, b) -> a + " " + b);
    }
    if (coresEach > 0) {
      all.merge("java-options", "-XX:ActiveProcessorCount=" + coresEach, (a, b) -> a + " " + b);
    }
    int basePort = Ports.freeBase(nodes);
    if (launcher.isEmpty()) {
      LocalSetup.create(dir, nodes, basePort, all);
    } else {
      List<String> options =
          new ArrayList<>(List.of("--nodes=" + nodes, "--base-port=" + basePort));
      all.forEach((key, value) -> options.add("--set=" + key + "=" + value));
      up(options);
    }
    LocalCluster cluster = open();
    start(cluster);
    return cluster;
  }

  public Client client() {
    return new Client(Endpoints.ofDirectory(dir));
  }

  /** Starts the nodes that do not run, each as its own build and on its own cores. */
  void start(LocalCluster cluster) throws IOException, InterruptedException {
    if (coresEach > 0) {
      // A node starts with the cores of this process.
      pin(ProcessHandle.current(), cores);
    }
    if (launcher.isEmpty()) {
      cluster.start();
    } else {
      up(List.of());
    }
    if (coresEach > 0) {
      int next = 0;
      for (LocalNode node : cluster.nodes()) {
        pin(node.process().orElseThrow(), cores.subList(next, next + coresEach));
        next += coresEach;
      }
      pin(ProcessHandle.current(), cores.subList(next, cores.size()));
    }
  }

  private LocalCluster open() throws IOException {
    return LocalCluster.open(dir, LocalCluster.Lifetime.THIS_PROCESS);
  }

  private void up(List<String> options) throws IOException, InterruptedException {
    List<String> words =
        new ArrayList<>(
            List.of(launcher.orElseThrow().toString(), "cluster", "up", "--dir=" + dir));
    words.addAll(options);
    Optional<String> failure = failure(words);
    if (failure.isPresent()) {
      throw new Unavailable(launcher.get() + " cannot start its cluster: " + failure.get());
    }
  }

  /** taskset gives up at a thread that ends under it, and leaves the later ones unpinned. */
  private static void pin(ProcessHandle process, List<Integer> some)
      throws IOException, InterruptedException {
    String list = some.stream().map(String::valueOf).collect(joining(","));
    for (int attempt = 1; ; attempt++) {
      Optional<String> failure = failure(List.of("taskset", "-apc", list, "" + process.pid()));
      if (failure.isEmpty()) {
        return;
      }
      if (attempt == PIN_ATTEMPTS) {
        throw new Unavailable("cannot pin a process to cores " + list + ": " + failure.get());
      }
    }
  }

  private static Optional<String> failure(List<String> command)
      throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(command).redirectOutput(ProcessBuilder.Redirect.DISCARD).start();
    String errors = new String(process.getErrorStream().readAllBytes(), UTF_8);
    return process.waitFor() == 0 ? Optional.empty() : Optional.of(errors.strip());
  }

  private static List<Integer> allowedCores() throws IOException {
    return Files.readAllLines(Path.of("/proc/self/status")).stream()
        .filter(line -> line.startsWith("Cpus_allowed_list:"))
        .flatMap(line -> Arrays.stream(line.replaceFirst("\\D+", "").split(",", -1)))
        .map(range -> Arrays.stream(range.split("-", -1)).map(Integer::valueOf).toList())
        .flatMap(ends -> IntStream.rangeClosed(ends.getFirst(), ends.getLast()).boxed())
        .toList();
  }

  @Override
  public synchronized void close() {
    try {
      if (Files.exists(dir.resolve("cluster.json"))) {
        open().kill();
      }
      if (Files.exists(dir)) {
        PathUtils.deleteDirectory(dir);
      }
      if (coresEach > 0) {
        pin(ProcessHandle.current(), cores);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
