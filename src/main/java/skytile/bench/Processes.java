package skytile.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.commons.io.FileUtils;
import skytile.node.LocalCluster;
import skytile.node.LocalNode;
import skytile.node.Posix;
import skytile.node.Setting;

/** What can only be learnt from, or done to, nodes that run on this machine. */
final class Processes {
  private final LocalCluster cluster;
  private final Map<Long, Duration> cpuByPid = new HashMap<>();
  private long peakAnonymousKib;
  private long peakResidentKib;

  Processes(LocalCluster cluster) {
    this.cluster = cluster;
  }

  /** Of all nodes so far. One that has ended counts as it was last seen. Also samples memory. */
  synchronized double coreSeconds() throws IOException {
    for (ProcessHandle process : running()) {
      process.info().totalCpuDuration().ifPresent(cpu -> cpuByPid.put(process.pid(), cpu));
      Path status = Path.of("/proc/" + process.pid() + "/status");
      for (String line : Files.exists(status) ? Files.readAllLines(status) : List.<String>of()) {
        String[] words = line.split("\\s+", -1);
        if (words[0].equals("RssAnon:")) {
          peakAnonymousKib = Math.max(peakAnonymousKib, Long.parseLong(words[1]));
        } else if (words[0].equals("VmHWM:")) {
          peakResidentKib = Math.max(peakResidentKib, Long.parseLong(words[1]));
        }
      }
    }
    return cpuByPid.values().stream().mapToLong(Duration::toNanos).sum() / 1e9;
  }

  synchronized Optional<String> memory() {
    return Optional.of(
            "%.2f GiB on the largest node, page cache aside; %.2f GiB at its peak, with mapped files"
                .formatted(peakAnonymousKib / 0x1p20, peakResidentKib / 0x1p20))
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

  void fail(int node, boolean kill) throws IOException, InterruptedException {
    coreSeconds();
    if (kill) {
      cluster.node(node).kill();
    } else {
      signal("STOP", node);
    }
  }

  /** Returns once the node plays its full part again. */
  void heal(int node) throws IOException, InterruptedException {
    if (cluster.node(node).process().isPresent()) {
      signal("CONT", node);
    } else {
      cluster.startNode(node);
    }
    cluster.awaitReady(node);
  }

  private void signal(String name, int node) throws IOException, InterruptedException {
    long pid = cluster.node(node).process().orElseThrow().pid();
    if (new ProcessBuilder("sh", "-c", "kill -" + name + " " + pid).start().waitFor() != 0) {
      throw new IOException("cannot send " + name + " to node " + node);
    }
  }

  private List<ProcessHandle> running() throws IOException {
    List<ProcessHandle> running = new ArrayList<>();
    for (LocalNode node : cluster.nodes()) {
      node.process().ifPresent(running::add);
    }
    return running;
  }
}
