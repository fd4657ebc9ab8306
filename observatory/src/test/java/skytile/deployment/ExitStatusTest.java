package skytile.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import skytile.node.TestCluster;

class ExitStatusTest {
  @Test
  @Timeout(120)
  void aNodeThatIsKilledFromOutsideHasItsStatusInItsLog(@TempDir Path dir) throws Exception {
    try (TestCluster cluster = TestCluster.start(dir, 1, Map.of("shards", "4"))) {
      LocalNode node = cluster.local().node(0);
      node.process().orElseThrow().destroyForcibly();
      while (!Files.readString(node.logFile()).contains("ended with")) {
        Thread.sleep(10);
      }

      String last = Files.readAllLines(node.logFile()).getLast();
      assertThat(new ObjectMapper().readTree(last).get("formattedMessage").asText())
          .isEqualTo("node 0 ended with status 137");
    }
  }
}
