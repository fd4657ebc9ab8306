package skytile.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import skytile.node.TestCluster;
import skytile.world.Await;

class ExitStatusTest {
  @Test
  @Timeout(120)
  void aNodeThatIsKilledFromOutsideHasItsStatusInItsLog(@TempDir Path dir) throws Exception {
    try (TestCluster cluster = TestCluster.start(dir, 1, Map.of("shards", "4"))) {
      LocalNode node = cluster.local().node(0);
      node.process().orElseThrow().destroyForcibly();
      Await.until(
          "the status in the log", () -> Files.readString(node.logFile()).contains("ended with"));

      String last = Files.readAllLines(node.logFile()).getLast();
      assertThat(new ObjectMapper().readTree(last).get("formattedMessage").asText())
          .isEqualTo("node 0 ended with status 137");
    }
  }

  /**
   * The shell turns into a parent that never reaps, so that an older kernel keeps the status too.
   */
  @ParameterizedTest
  @CsvSource({"kill -KILL $$, 137", "exit 70, 70"})
  @Timeout(120)
  void soHasOneThatOutlivesItsLauncher(String ending, int status, @TempDir Path dir)
      throws Exception {
    Path log = Files.createFile(dir.resolve("node.log"));
    String node = "until [ -e end ]; do sleep 0.05; done; " + ending;
    Process parent =
        new ProcessBuilder("sh", "-c", "sh -c \"$0\" & echo $!; exec sleep 120", node)
            .directory(dir.toFile())
            .start();
    try {
      ExitWatch.leaveBehind(Long.parseLong(parent.inputReader().readLine()), "node 0", log);
      Await.until("the parent's exec", () -> parent.info().command().orElse("").endsWith("sleep"));
      assertThat(log).isEmptyFile();
      Files.createFile(dir.resolve("end"));
      Await.until("the status in the log", () -> Files.size(log) != 0);

      assertThat(log).content().contains("node 0 ended with status " + status);
    } finally {
      parent.descendants().forEach(ProcessHandle::destroyForcibly);
      parent.destroyForcibly();
    }
  }
}
