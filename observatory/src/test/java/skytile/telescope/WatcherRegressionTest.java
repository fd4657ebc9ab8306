package skytile.telescope;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static org.assertj.core.api.Assertions.assertThat;
import static skytile.telescope.TestFiles.manifest;
import static skytile.telescope.TestFiles.write;
import static skytile.telescope.TestFiles.writeSealed;
import static skytile.telescope.WatchRig.table;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import skytile.exposure.ContentHash;
import skytile.telescope.IngestSettings.Option;

/** What earlier watchers got wrong, in the form that it would take with manifests. */
class WatcherRegressionTest extends WatchedInbox {
  /** Only their inodes tell the new files from the old. */
  @Test
  void filesThatAreReplacedByOthersOfTheirSizeAndTimeAreReadAgain() throws Exception {
    write(inbox, "next.csv", table(2, 2, 0));
    manifest(inbox, "next", "exposure 2", "next.csv");
    assertThat(rig.settle()).isEmpty();

    write(dir, "next.csv", table(1, 1, 0));
    manifest(dir, "next", "exposure 1", "next.csv");
    for (String name : List.of("next.csv", "next.done")) {
      Path old = inbox.resolve(name);
      Path other = Files.setLastModifiedTime(dir.resolve(name), Files.getLastModifiedTime(old));
      assertThat(other).hasSize(Files.size(old));
      Files.move(other, old, ATOMIC_MOVE);
    }

    assertThat(rig.settle()).as(rig.output()).containsExactly(1);
  }

  @Test
  void anExposureWhoseCoverageComesFirstKeepsItAndItsPlace() throws Exception {
    write(inbox, "e1/coverage.csv", WatchRig.COVERAGE);
    manifest(inbox, "depths", "exposure 1", "e1/coverage.csv");
    writeSealed(inbox, "e2.csv", table(2, 2, 0));
    assertThat(rig.settle()).isEmpty();

    write(inbox, "e1/0.csv", table(1, 1, 0));
    manifest(inbox, "e1", "exposure 1", "e1/0.csv");

    assertThat(rig.settle()).as(rig.output()).containsExactly(1, 2);
    assertThat(rig.saved.get(1L).coverage().size()).isOne();
  }

  @Test
  void aLostExposureWaitsForNoCoverageThatItNeverHad() throws Exception {
    writeSealed(inbox, "e1.csv", table(1, 1, 0));
    assertThat(rig.settle()).containsExactly(1);
    ContentHash before = ContentHash.of(rig.saved.get(1L));

    rig.options = Set.of(Option.COVERAGE);
    rig.restoreTo(0);
    rig.restart();
    writeSealed(inbox, "e2.csv", table(2, 2, 0));

    assertThat(rig.settle()).as(rig.output()).containsExactly(1);
    assertThat(ContentHash.of(rig.saved.get(1L))).isEqualTo(before);
    assertThat(lastHold()).contains("e2", "has no coverage");
  }
}
