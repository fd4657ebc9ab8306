package skytile.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skytile.node.TestCluster;
import skytile.world.LongRun;

/** The runbook's own loop. Its hosts are the first three nodes, and its ssh only names them. */
@LongRun
class RollingRestartEndToEndTest {
  private static final String STAND_INS =
      """
      urls=("$@")
      ssh() { echo "$1"; }
      curl() { [[ $* =~ ::sky([0-9]) ]] && command curl -sf "${urls[BASH_REMATCH[1]]%/}/readyz" >/dev/null; }
      """;

  @TempDir Path dir;

  @Test
  void itWaitsForANodeThatIsDownButNotForAdvice() throws Exception {
    String section =
        Files.readString(Path.of("docs/operators/runbook.md")).split("## Rolling restart", -1)[1];
    try (TestCluster cluster = TestCluster.startInUnevenZones(dir, Map.of("memory-mib", "1024"))) {
      cluster.kill(2);
      ProcessBuilder shell =
          new ProcessBuilder("bash", "-c", STAND_INS + section.split("```", -1)[1], "loop");
      cluster.local().urls().forEach(url -> shell.command().add(url.toString()));
      Process loop = shell.directory(dir.toFile()).redirectErrorStream(true).start();
      try {
        assertThat(loop.waitFor(3, SECONDS)).isFalse();
        assertThat(loop.getInputStream().available()).as("restarts beside a dead node").isZero();

        cluster.restart(2);
        assertThat(loop.waitFor(90, SECONDS)).isTrue();
        assertThat(new String(loop.getInputStream().readAllBytes(), UTF_8))
            .isEqualTo("sky0\nsky1\nsky2\n");
        assertThat(CommandRun.of("status", dir).status()).isEqualTo(3);
      } finally {
        loop.destroy();
      }
    }
  }
}
