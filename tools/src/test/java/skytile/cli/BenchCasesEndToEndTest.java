package skytile.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skytile.client.Client;
import skytile.node.TestCluster;
import skytile.world.LongRun;

@LongRun
class BenchCasesEndToEndTest {
  /** It has a cluster to itself, since the case backlog visits the same fields. */
  @Test
  void scatteredReadersAllComeBackAndAreChecked(@TempDir Path dir) throws Exception {
    String small = "--detections 200 --fields 2 --mean-history 3 --filtered 4 --exposures 19";
    try (TestCluster _ = TestCluster.start(dir, 1)) {
      assertThat(CommandRun.of("bench scattered --cold --interval 0.1 " + small, dir).succeeds())
          .contains("11 subscribers", "rate while behind: ", "0 mistakes", "check: all right");
    }
  }

  @Test
  void filtersOverStoredNightsPassJustWhatTheWholeAlertsShow(@TempDir Path dir) throws Exception {
    try (TestCluster _ = TestCluster.start(dir, 1)) {
      assertThat(CommandRun.of("bench scan --scale 0.02 --fields 3 --exposures 1", dir).succeeds())
          .contains("flux - prevFlux: 4 pass", "check: all right")
          .doesNotContain("refused");
    }
  }

  @Test
  void theCasesWithUnusualReadersRunAndCheckWhatTheyGot(@TempDir Path dir) throws Exception {
    String[][] runs = {
      {"returning --scale 0.002 --away 0 --spread --meanwhile 1", "caught up: "},
      {"json --scale 0.002", "wait: median"},
      {"slow-readers --scale 0.001 --filtered 1 --exposures 1 --warm-ups 0", "slowest reader"},
      {"crowded --scale 0.001 --backlog 5", "backlog: 5 exposures were saved in"},
      {"backlog --scale 0.002 --fields 3 --past-visits 2", "total: "},
      {"ordinary --scale 0.002 --age 0.1", "timeline: first alert at "},
      {"rate --detections 200 --fields 2 --light", "the busiest 1.00 times the mean"},
      {"object-replay --scale 0.01 --visits 300", "wait: median"},
      {"rate --detections 200 --columns 4 --history-columns 3", "4 columns, 3 in histories"}
    };
    try (TestCluster cluster = TestCluster.start(dir, 1);
        Client client = cluster.client()) {
      for (String[] run : runs) {
        String usual =
            run[0].contains("--filtered") ? "" : " --filtered 4 --exposures 2 --warm-ups 1";
        String after = " --interval 0 --after-exposure " + client.status().lastSaved();
        assertThat(CommandRun.of("bench " + run[0] + usual + after, dir).succeeds())
            .contains(run[1], "check: all right")
            .doesNotContain("mirror 0.000")
            .doesNotContainPattern("(?s)s old.*timeline: decided");
      }
    }
  }
}
