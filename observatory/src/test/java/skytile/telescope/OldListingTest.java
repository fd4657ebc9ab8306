package skytile.telescope;

import static org.assertj.core.api.Assertions.assertThat;
import static skytile.telescope.TestFiles.write;
import static skytile.telescope.TestFiles.writeSealed;
import static skytile.telescope.WatchRig.COVERAGE;
import static skytile.telescope.WatchRig.row;
import static skytile.telescope.WatchRig.table;

import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.exposure.Chips;

/** The rest of exposure 2 comes after the folder was listed, while exposure 1 is being sent. */
class OldListingTest extends WatchedInbox {
  @BeforeEach
  void sendTheFirstSlowly() throws IOException {
    Files.createDirectory(dir.resolve("rest"));
    writeSealed(
        inbox, "e1.csv", "chip," + TestFiles.HEADER + "0," + row(1, 1, 0) + "1," + row(1, 1, 1));
    rig.duringAnUpload.set("mv ../rest/* .");
  }

  @ParameterizedTest
  @ValueSource(strings = {"e2-chip1.csv", "e2-coverage.csv"})
  void allThatASealListsIsSent(String last) throws Exception {
    write(inbox, "e2-chip0.csv", table(2, 2, 0));
    write(inbox, "e2-chip1.csv", table(2, 2, 1));
    write(inbox, "e2-coverage.csv", COVERAGE);
    Sealer.seal(inbox.resolve("e2"));
    Files.move(inbox.resolve(last), dir.resolve("rest").resolve(last));
    isSavedWhole(2, 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theUploadsTimeIsNoSilence(boolean hasDeadline) throws Exception {
    Optional<Duration> wait = Optional.of(Duration.ofSeconds(5));
    rig.chipDeadline = wait.filter(_ -> hasDeadline);
    rig.settle = wait.filter(_ -> !hasDeadline);
    rig.chips = Chips.parse(hasDeadline ? "0-1" : "0");
    rig.restart();
    if (hasDeadline) {
      writeSealed(inbox, "e2-chip0.csv", table(2, 2, 0));
    } else {
      write(inbox, "e2-chip0.csv", table(2, 2, 0));
    }
    writeSealed(dir, "rest/e2-chip1.csv", table(2, 2, 1));
    isSavedWhole(2, 0);
  }

  @Test
  void aMarkerSpeaksForTheCoverageThatCameBeforeIt() throws Exception {
    rig.markers = true;
    rig.restart();
    Files.move(inbox.resolve("e1.csv.done"), dir.resolve("e1.csv.done"));
    write(inbox, "e2.csv", table(2, 2, 0));
    assertThat(rig.settle()).isEmpty();
    write(dir, "rest/e2-coverage.csv", COVERAGE);
    rig.duringAnUpload.set("mv ../rest/* . && touch e2-coverage.csv.done e2.csv.done");
    Files.move(dir.resolve("e1.csv.done"), inbox.resolve("e1.csv.done"));
    isSavedWhole(1, 1);
  }

  private void isSavedWhole(int detections, int covered) throws Exception {
    assertThat(rig.settle()).as(rig.output()).containsExactly(1, 2);
    assertThat(rig.saved.get(2L).size()).isEqualTo(detections);
    assertThat(rig.saved.get(2L).coverage().size()).isEqualTo(covered);
  }
}
