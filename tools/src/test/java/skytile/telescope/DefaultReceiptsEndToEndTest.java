package skytile.telescope;

import static org.assertj.core.api.Assertions.assertThat;
import static skytile.telescope.IngestRun.fails;
import static skytile.telescope.IngestRun.succeeds;
import static skytile.telescope.TestFiles.write;
import static skytile.telescope.WatchRig.table;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import skytile.client.Client;
import skytile.node.TestCluster;
import skytile.world.Folders;

/** Senders that are told of no log keep one, and notice a lone node that boots on an old folder. */
@Timeout(300)
class DefaultReceiptsEndToEndTest {
  @TempDir Path dir;

  private void keepACopy(TestCluster cluster) throws Exception {
    cluster.kill(0);
    Folders.copy(cluster.dataDir(0), dir.resolve("old"));
    cluster.restart(0);
  }

  private void bootOnTheCopy(TestCluster cluster) throws Exception {
    cluster.wipe(0);
    cluster.reboot(0);
    Folders.copy(dir.resolve("old"), cluster.dataDir(0));
    cluster.restart(0);
  }

  @Test
  void ingestGivesALostIdOnlyToWhatHadIt() throws Exception {
    Path home = dir.resolve("cluster");
    try (TestCluster cluster = TestCluster.start(home, 1);
        Client client = cluster.client()) {
      succeeds("ingest", write(dir, "a.csv", table(0, 1, 0)), "--dir", home);
      keepACopy(cluster);
      Path lost = write(dir, "b.csv", table(0, 2, 0));
      succeeds("ingest", lost, "--dir", home);
      Path changed = write(dir, "changed.csv", table(0, 2, 7));
      assertThat(fails("ingest", changed, "--dir", home)).contains("409").doesNotContain("delete");
      bootOnTheCopy(cluster);

      Path next = write(dir, "c.csv", table(0, 3, 0));
      assertThat(fails("ingest", next, "--dir", home)).contains("has lost exposure 2", "b.csv");
      assertThat(fails("ingest", changed, "--dir", home)).contains("has lost exposure 2");
      assertThat(client.status().lastSaved()).isOne();
      assertThat(succeeds("ingest", lost, next, "--dir", home)).contains("ids 2 to 3");
    }
  }

  @Test
  void theyFollowASurveyThroughARestoreAndNotIntoANewOneInItsPlace() throws Exception {
    Path home = dir.resolve("cluster");
    Path lost = write(dir, "b.csv", table(0, 2, 0));
    Path other = write(dir, "c.csv", table(0, 3, 0));
    try (TestCluster _ = TestCluster.start(home, 1)) {
      succeeds("ingest", write(dir, "a.csv", table(0, 1, 0)), "--dir", home);
      succeeds("backup", dir.resolve("backup"), "--dir", home);
      succeeds("ingest", lost, "--dir", home);
    }
    Path restored = dir.resolve("restored");
    try (TestCluster cluster = TestCluster.create(restored, 1, Map.of())) {
      succeeds("restore", dir.resolve("backup"), "--dir", restored);
      cluster.local().start();
      succeeds("ingest", lost, "--dir", restored);
      assertThat(fails("ingest", other, "--patience=1", "--dir", restored))
          .contains("exposure 3 waits", "reopen");
      succeeds("reopen", "--dir", restored);
      succeeds("ingest", other, "--dir", restored);
    }
    Files.move(home, dir.resolve("first"));
    try (TestCluster _ = TestCluster.start(home, 1)) {
      assertThat(succeeds("ingest", other, "--dir", home)).contains("(id 1)");
    }
  }

  @Test
  void simulateGivesALostIdOnlyToWhatHadIt() throws Exception {
    Path home = dir.resolve("cluster");
    Object[] survey = {"--detections=50", "--crowded-fields=0", "--dir", home};
    try (TestCluster cluster = TestCluster.start(home, 1);
        Client client = cluster.client()) {
      succeeds("simulate", "--exposures=1", survey);
      keepACopy(cluster);
      succeeds("simulate", "--exposures=2", survey);
      bootOnTheCopy(cluster);

      assertThat(fails("simulate", "--from=2", "--exposures=1", "--seed=9", survey))
          .contains("receipt", ".skytile-sent");
      assertThat(client.status().lastSaved()).isOne();
      succeeds("simulate", "--exposures=3", survey);
    }
  }
}
