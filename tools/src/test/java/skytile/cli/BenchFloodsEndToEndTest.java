package skytile.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skytile.node.TestCluster;
import skytile.world.LongRun;

@LongRun
class BenchFloodsEndToEndTest {
  @Test
  void everyFloodIsLegalAndTheSubscriberBesideItGetsAllAlerts(@TempDir Path dir) throws Exception {
    try (var _ = TestCluster.start(dir, 1)) {
      String command = "bench-floods --scale 0.002 --clients 2 --exposures 1 --lead 0.2";
      assertThat(CommandRun.of(command, dir).succeeds())
          .contains(
              "live-json", "feed-copy", "live-near", "wide-commits", "{200=", "check: all right");
    }
  }
}
