package skytile.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import skytile.client.Client;
import skytile.client.Endpoints;
import skytile.deployment.LocalCluster;
import skytile.node.Ports;
import skytile.node.TestCluster;

/** Commands that meet others' processes in a cluster's folder. */
@Timeout(240)
class FolderTurnsEndToEndTest {
  @TempDir Path dir;

  @Test
  void twoStartsAtOnceGiveOneRunningCluster() throws Exception {
    String words =
        "cluster up --nodes=2 --set=warm-up=false --set=marks-dir=marks --dir=%s --base-port=%s"
            .formatted(dir, Ports.freeBase(2));
    List<Process> both = new ArrayList<>();
    try {
      while (both.size() < 2) {
        both.add(CommandRun.process(words.split(" ")).redirectErrorStream(true).start());
      }
      for (Process up : both) {
        String said = up.inputReader().readAllAsString();
        assertThat(up.waitFor()).as(said).isZero();
      }
      try (Client client = new Client(Endpoints.ofDirectory(dir))) {
        assertThat(client.get("/v1/status", "*/*", Duration.ofMinutes(1)).status()).isEqualTo(200);
      }
    } finally {
      LocalCluster.open(dir, LocalCluster.Lifetime.THIS_PROCESS).kill();
    }
  }

  /** From another namespace, a node's pid is that of no process or of a stranger. */
  @Test
  void aPidThatIsNotTheNodesIsNeitherSignalledNorTakenForAStop() throws Exception {
    Process stranger = new ProcessBuilder("sleep", "600").start();
    try (TestCluster _ = TestCluster.start(dir, 1)) {
      LocalCluster fromOutside = LocalCluster.open(dir, LocalCluster.Lifetime.THIS_PROCESS);
      for (long pid : new long[] {stranger.pid(), Integer.MAX_VALUE}) {
        Files.writeString(dir.resolve("node-0/pid"), pid + "\n");
        assertThatThrownBy(fromOutside::down).hasMessageContaining("node 0 runs, but not as");
      }
      assertThat(stranger.isAlive()).isTrue();
    } finally {
      stranger.destroy();
    }
  }
}
