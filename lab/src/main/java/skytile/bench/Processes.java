package skytile.bench;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.commons.io.FileUtils;
import skytile.deployment.LocalCluster;
import skytile.node.Posix;
import skytile.node.settings.Setting;
import skytile.world.BadInput;

/** What can only be learnt from, or done to, nodes that run on this machine. */
final class Processes {
  /**
   * @param byNode each node's core-seconds
   * @param ownCoreSeconds of this process, which holds the subscribers
   * @param diskReads 0 unless the nodes are throttled
   */
  record Usage(
      List<Double> byNode,
      double mirrorCoreSeconds,
      double ownCoreSeconds,
      long diskBytesRead,
      long diskReads,
      long diskBytesWritten) {
    Usage since(Usage before) {
      return new Usage(
          IntStream.range(0, byNode.size())
              .mapToObj(node -> byNode.get(node) - before.byNode.get(node))
              .toList(),
          mirrorCoreSeconds - before.mirrorCoreSeconds,
          ownCoreSeconds - before.ownCoreSeconds,
          diskBytesRead - before.diskBytesRead,
          diskReads - before.diskReads,
          diskBytesWritten - before.diskBytesWritten);
    }

    /** Of all nodes together. */
    double coreSeconds() {
      return byNode.stream().mapToDouble(Double::doubleValue).sum();
    }

    String shares() {
      return String.format(
          Locale.ROOT,
          "shares %s, the busiest %.2f times the mean",
          byNode.stream()
              .map(each -> Math.round(100 * each / coreSeconds()) + "%")
              .collect(joining(" ")),
          Collections.max(byNode) * byNode.size() / coreSeconds());
    }
  }

  /** A node that uses less of a core than this is idle. */
  private static final double IDLE_CORES = 0.5;

  /** Nodes that write no more in a second are not merging. */
  private static final long IDLE_BYTES = 1 << 20;

  private record Reading(double coreSeconds, long bytesRead, long bytesWritten) {}

  /** The latest of each node, which outlasts its death. */
  private final List<Reading> readings;

  private Optional<Rig> rig = Optional.empty();
  private final LocalCluster cluster;
  private Optional<ProcessHandle> mirror = Optional.empty();
  private final Set<Path> cgroups = new HashSet<>();
  private long peakAnonymousKib;
  private long peakResidentKib;

  Processes(LocalCluster cluster) {
    this.cluster = cluster;
    readings = new ArrayList<>(Collections.nCopies(cluster.nodes().size(), new Reading(0, 0, 0)));
  }

  /** From now on, nodes are started again as they were at first. */
  void restartBy(Rig own) {
    rig = Optional.of(own);
  }

  /** From now on the usage counts this mirror too. */
  void watch(ProcessHandle mirrorProcess) {
    mirror = Optional.of(mirrorProcess);
  }

  String adminToken() {
    return cluster.adminToken();
  }

  Path folder() {
    return cluster.dir();
  }

  /** What has been used so far. The nodes' memory is sampled too. */
  synchronized Usage usage() throws IOException {
    for (int node = 0; node < readings.size(); node++) {
      Optional<ProcessHandle> running = cluster.nodes().get(node).process();
      if (running.isPresent()) {
        ProcessHandle process = running.get();
        readings.set(
            node,
            new Reading(
                coreSeconds(process),
                counter(process, "io", "read_bytes:"),
                counter(process, "io", "write_bytes:")));
        peakAnonymousKib = Math.max(peakAnonymousKib, counter(process, "status", "RssAnon:"));
        peakResidentKib = Math.max(peakResidentKib, counter(process, "status", "VmHWM:"));
      }
    }
    return new Usage(
        readings.stream().map(Reading::coreSeconds).toList(),
        mirror.map(Processes::coreSeconds).orElse(0.0),
        coreSeconds(ProcessHandle.current()),
        readings.stream().mapToLong(Reading::bytesRead).sum(),
        diskReads(),
        readings.stream().mapToLong(Reading::bytesWritten).sum());
  }

  private static double coreSeconds(ProcessHandle process) {
    return process.info().totalCpuDuration().orElse(Duration.ZERO).toNanos() / 1e9;
  }

  /** From Linux's /proc, or 0 on another system. */
  private static long counter(ProcessHandle process, String file, String name) throws IOException {
    Path path = Path.of("/proc/" + process.pid(), file);
    List<String> lines = Files.exists(path) ? Files.readAllLines(path) : List.of();
    return lines.stream()
        .filter(line -> line.startsWith(name))
        .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
        .sum();
  }

  /** Waits until the nodes have done what a load has left them, such as heads and merges. */
  void awaitIdle(long deadlineNanos) throws IOException, InterruptedException {
    double cores = Double.POSITIVE_INFINITY;
    while (cores > IDLE_CORES * readings.size() && System.nanoTime() - deadlineNanos < 0) {
      Usage before = usage();
      Thread.sleep(Duration.ofMillis(500));
      cores = 2 * usage().since(before).coreSeconds();
    }
  }

  /** Nodes merge by day once they have had no exposure for {@code flush-seconds}. */
  void awaitMerges() throws IOException, InterruptedException {
    int flushSeconds = cluster.node(0).settings().get(Setting.FLUSH_SECONDS);
    BadInput.require(flushSeconds <= 10, "to age a store, give its cluster --set flush-seconds=2");
    Thread.sleep(Duration.ofSeconds(flushSeconds));
    for (long written = Long.MAX_VALUE; written > IDLE_BYTES; ) {
      Usage before = usage();
      Thread.sleep(Duration.ofSeconds(1));
      written = usage().since(before).diskBytesWritten();
    }
  }

  /** Gives each node a child of a cgroup, in which it has a disk of this speed to itself. */
  synchronized void throttle(Path cgroup, int mbPerSecond) throws IOException {
    long device = (Long) Files.getAttribute(cluster.dir(), "unix:dev");
    String limit =
        "%s:%s %s"
            .formatted(
                device >> 8 & 0xfff,
                (device & 0xff) | (device >> 12 & 0xfff00),
                mbPerSecond * 1_000_000L);
    for (int node = 0; node < readings.size(); node++) {
      Path own = Files.createDirectories(cgroup.resolve("node-" + node));
      Files.writeString(own.resolve("blkio.throttle.read_bps_device"), limit);
      Files.writeString(
          own.resolve("cgroup.procs"), "" + cluster.node(node).process().orElseThrow().pid());
      cgroups.add(own);
    }
  }

  private long diskReads() throws IOException {
    long reads = 0;
    for (Path cgroup : cgroups) {
      for (String line : Files.readAllLines(cgroup.resolve("blkio.throttle.io_serviced"))) {
        reads += line.contains(" Read ") ? Long.parseLong(line.replaceFirst(".* ", "")) : 0;
      }
    }
    return reads;
  }

  /** Empties the nodes' own caches. */
  void restartAll() throws IOException, InterruptedException {
    cluster.down();
    startTheDead();
  }

  private void startTheDead() throws IOException, InterruptedException {
    if (rig.isPresent()) {
      rig.get().start(cluster);
    } else {
      cluster.start();
    }
  }

  Optional<String> memory() {
    return Optional.of(
            String.format(
                Locale.ROOT,
                "%.2f GiB on the largest node, page cache aside; %.2f GiB at its peak, with mapped"
                    + " files",
                peakAnonymousKib / 0x1p20,
                peakResidentKib / 0x1p20))
        .filter(_ -> peakResidentKib > 0);
  }

  double matchRadiusArcsec() {
    return cluster.node(0).settings().charter().matchRadiusArcsec();
  }

  /** Only this cluster's files go: nobody else's cache is touched. */
  void dropFilesFromCache() {
    cluster.nodes().parallelStream()
        .map(node -> node.settings().path(Setting.DATA_DIR).toFile())
        .flatMap(folder -> FileUtils.listFiles(folder, null, true).stream())
        .forEach(file -> Posix.dropFromCache(file.toPath()));
  }

  /** A signal prepared in advance, since the worst moment to send it lasts only milliseconds. */
  final class Trap {
    private final int node;
    private final boolean kills;
    private final Process shell;

    Trap(int node, boolean kills) throws IOException {
      this.node = node;
      this.kills = kills;
      this.shell = shell("read go && kill -" + (kills ? "KILL" : "STOP"));
    }

    void spring() throws IOException {
      shell.getOutputStream().write('\n');
      shell.getOutputStream().flush();
    }

    /** Returns once the node plays its full part again. */
    void undo() throws IOException, InterruptedException {
      shell.getOutputStream().close();
      boolean sprung = shell.waitFor() == 0;
      if (sprung && kills) {
        cluster.node(node).kill();
        startTheDead();
      } else if (sprung) {
        shell("kill -CONT").waitFor();
      }
      cluster.awaitReady(node);
    }

    private Process shell(String signalling) throws IOException {
      long pid = cluster.node(node).process().orElseThrow().pid();
      return new ProcessBuilder("sh", "-c", signalling + " " + pid).start();
    }
  }
}
