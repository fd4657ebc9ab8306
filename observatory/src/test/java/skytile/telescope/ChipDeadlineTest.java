package skytile.telescope;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static skytile.telescope.TestFiles.write;
import static skytile.telescope.TestFiles.writeSealed;
import static skytile.telescope.WatchRig.COVERAGE;
import static skytile.telescope.WatchRig.table;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.exposure.Chips;
import skytile.exposure.ContentHash;

/** A camera of 20 chips, of which two may be late. Each look of the watcher takes 3 s. */
class ChipDeadlineTest extends WatchedInbox {
  private static final int CHIPS = 20;

  private String layout = "e%s/%s.csv";
  private boolean hasIds = true;

  @BeforeEach
  void giveADeadline() throws IOException {
    rig.chips = Chips.parse("0-19");
    rig.chipDeadline = Optional.of(Duration.ofSeconds(5));
    rig.restart();
  }

  @Test
  void theDeadlineRunsFromWhatCameLast() throws Exception {
    writeAllBut(1, 3, 4, 5, 6);
    rig.settle();
    for (int chip = 3; chip <= 5; chip++) {
      writeChip(1, chip);
      rig.poll();
      rig.poll();
      assertThat(rig.saved).isEmpty();
    }
    rig.poll();
    assertThat(rig.saved.get(1L).missingChips()).containsExactly(6);
    assertThat(rig.watcher().missingChips()).containsExactly(6);
  }

  @Test
  void theAlarmOutlastsARestartForItsTenMinutes() throws Exception {
    writeAllBut(1, 6);
    assertThat(rig.settle()).containsExactly(1);
    rig.restart();
    assertThat(rig.watcher().missingChips()).containsExactly(6);
    String log = Files.readString(rig.log);
    String earlier = Instant.now().minus(Duration.ofMinutes(11)) + " lacked";
    Files.writeString(rig.log, log.replaceAll("\\S+ lacked", earlier));
    rig.restart();
    rig.settle();
    assertThat(rig.watcher().missingChips()).isEmpty();

    // The watcher died before it heard that the exposure was saved.
    Files.writeString(rig.log, log.substring(0, log.indexOf(" without") + " without".length()));
    rig.restart();
    rig.settle();
    assertThat(rig.watcher().missingChips()).containsExactly(6);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "absent",
        "unsealed",
        "part",
        "cut seal",
        "bare end",
        "written again",
        "dangling link",
        "only seal"
      })
  void aChipIsLateUnlessItHasTheBytesOfAWholeSeal(String state) throws Exception {
    goesWithout(1, state);
    layout = "e%s-chip%s.csv";
    goesWithout(2, state);
  }

  private void goesWithout(int id, String state) throws Exception {
    writeAllBut(id);
    Path file = inbox.resolve(layout.formatted(id, 7));
    Path seal = FileNames.sealOf(file);
    switch (state) {
      case "absent" -> {
        Files.delete(file);
        Files.delete(seal);
      }
      case "unsealed" -> Files.delete(seal);
      case "part" -> {
        Files.move(file, Path.of(file + ".part"));
        Files.delete(seal);
      }
      case "cut seal" -> Files.writeString(seal, Files.readString(seal).replace("end\n", ""));
      case "dangling link" -> {
        Files.delete(file);
        Files.createSymbolicLink(file, dir.resolve("gone"));
      }
      case "bare end" -> Files.writeString(seal, "end\n");
      case "written again" -> Files.writeString(file, "exposureId,mj");
      default -> Files.delete(file);
    }
    assertThat(rig.settle()).as(rig.output()).hasSize(id);
    assertThat(rig.saved.get((long) id).missingChips()).containsExactly(7);
    assertThat(rig.saved.get((long) id).size()).isEqualTo(CHIPS - 1);
  }

  @Test
  void itGivesUpNeitherOverATenthNorTheCoverageNorWhatAnEntrysSealLists() throws Exception {
    rig.coverage = Optional.empty();
    rig.restart();
    writeAllBut(1, 0, 1, 2);
    waitsFor("3 of the --chips");
    write(inbox, "e1/2.csv.missing", "");
    waitsFor("no file of coverage");
    write(inbox, "e1/coverage.csv", COVERAGE);
    waitsFor("coverage.csv has no seal");
    writeChip(1, 0);
    Sealer.seal(inbox.resolve("e1"));
    Files.delete(inbox.resolve("e1/0.csv"));
    waitsFor("0.csv, which is in");
    Files.delete(inbox.resolve("e1.done"));
    Sealer.seal(inbox.resolve("e1/coverage.csv"));
    assertThat(rig.settle()).containsExactly(1);
    assertThat(rig.saved.get(1L).missingChips()).containsExactly(0, 1);
    assertThat(rig.saved.get(1L).coverage().isEmpty()).as("chip 0's limit").isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "e%s/%s.csv, true",
    "e%s/%s.csv, false",
    "e%s-chip%s.csv, true",
    "e%s-chip%s.csv, false"
  })
  void aLateChipIsReportedAndNeverSentWhateverIsLost(String layout, boolean hasIds)
      throws Exception {
    this.layout = layout;
    this.hasIds = hasIds;
    writeAllBut(1, 7);
    for (int id = 2; id <= 6; id++) {
      writeAllBut(id);
    }
    assertThat(rig.settle()).hasSize(6);
    ContentHash first = ContentHash.of(rig.saved.get(1L));

    Path part = write(inbox, layout.formatted(1, 7) + ".part", "exposureId,mj");
    writeAllBut(7);
    assertThat(rig.settle()).as(rig.output()).hasSize(7);
    Files.move(part, inbox.resolve(layout.formatted(1, 7)));
    for (boolean isSealed : List.of(false, true)) {
      if (isSealed) {
        writeChip(1, 7);
      }
      rig.settle();
      assertThat(rig.output()).contains("chip 7 was too late");
      Files.delete(rig.log);
      rig.restart();
      writeAllBut(rig.saved.size() + 1);
      int count = rig.saved.size() + 1;
      assertThat(rig.settle()).as(rig.output()).hasSize(count);
      rig.restoreTo(0);
      rig.restart();
      assertThat(rig.settle()).as(rig.output()).hasSize(count);
      assertThat(ContentHash.of(rig.saved.get(1L))).isEqualTo(first);
    }
    assertThat(rig.output()).doesNotContain("holding the queue");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 7})
  void aLateChipThatCannotBeReadHoldsNothingUpOnceTheLogIsLost(int chip) throws Exception {
    writeAllBut(1, chip);
    assertThat(rig.settle()).containsExactly(1);
    Path late = writeSealed(inbox, layout.formatted(1, chip), "exposureId,mj");
    Files.setLastModifiedTime(FileNames.sealOf(late), FileTime.from(Instant.now().plusSeconds(60)));
    Files.delete(rig.log);
    rig.restart();
    writeAllBut(2);
    assertThat(rig.settle()).as(rig.output()).containsExactly(1, 2);
  }

  @Test
  void aClusterThatCannotGoWithoutAChipTakesItWhenItComes() throws Exception {
    rig.isOfRelease3 = true;
    writeAllBut(1, 7);
    rig.settle();
    waitsFor("once every node has release 4");
    writeChip(1, 7);
    assertThat(rig.settle()).containsExactly(1);
    assertThat(rig.saved.get(1L).size()).isEqualTo(CHIPS);
  }

  @Test
  void theChoiceOutlastsAWatcherThatIsKilledAsItSends() throws Exception {
    writeAllBut(1, 7);
    rig.refusesUploads = true;
    assertThatThrownBy(rig::settle).hasMessageContaining("401");
    writeChip(1, 7);
    Sealer.seal(inbox.resolve("e1"));
    rig.refusesUploads = false;
    rig.chipDeadline = Optional.empty();
    rig.restart();
    assertThat(rig.settle()).containsExactly(1);
    assertThat(rig.saved.get(1L).missingChips()).containsExactly(7);
  }

  @Test
  void neitherALateChipAfterTidyingNorTheNextNightsEntryOfThatNameSuffers() throws Exception {
    writeAllBut(1, 7);
    assertThat(rig.settle()).containsExactly(1);
    assertThat(TestFiles.shell(inbox, "rm -r e1")).isZero();
    writeChip(1, 7);
    writeAllBut(2);
    assertThat(rig.settle()).containsExactly(1, 2);
    assertThat(TestFiles.shell(inbox, "rm -r e1")).isZero();
    layout = "e1/%2$s.csv";
    writeAllBut(3, 5);
    assertThat(rig.settle()).as(rig.output()).containsExactly(1, 2, 3);
    assertThat(rig.saved.get(3L).missingChips()).containsExactly(5);
  }

  /** As a job does that deletes files by their age. */
  @ParameterizedTest
  @CsvSource({"e%s/%s.csv, true, e1/?.csv*", "e%s-chip%s.csv, false, e1-chip0.csv*"})
  void aSavedEntryThatIsHalfTidiedAwayHoldsNothingUp(String layout, boolean hasIds, String oldest)
      throws Exception {
    this.layout = layout;
    this.hasIds = hasIds;
    writeAllBut(1);
    assertThat(rig.settle()).containsExactly(1);
    assertThat(TestFiles.shell(inbox, "rm " + oldest)).isZero();
    writeAllBut(2);
    assertThat(rig.settle()).as(rig.output()).containsExactly(1, 2);
    rig.allowsGaps = true;
    rig.restart();
    writeAllBut(4);
    assertThat(rig.settle()).as(rig.output()).containsExactly(1, 2, 4);

    rig.restoreTo(0);
    waitsFor("has lost exposure 1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "rm e1/0.csv*",
        "rm e1/0.csv*; chmod g+w e1/?.csv",
        "rm e1/?.csv* e1/1[0-8].csv*",
        "rm e1/0.csv* ../linked"
      })
  void whateverIsLeftOfASavedEntryHoldsNothingUp(String tidy) throws Exception {
    writeAllBut(1, 19);
    Path linked = Files.move(inbox.resolve("e1/12.csv"), dir.resolve("linked"));
    Files.createSymbolicLink(inbox.resolve("e1/12.csv"), linked);
    Path quiet = writeSealed(inbox, "e1/19.csv", TestFiles.HEADER);
    Thread.sleep(20); // So that this file is newer than its folder.
    Files.writeString(quiet, TestFiles.HEADER);
    assertThat(rig.settle()).containsExactly(1);
    assertThat(TestFiles.shell(inbox, tidy)).isZero();
    writeAllBut(2);
    assertThat(rig.settle()).as(rig.output()).containsExactly(1, 2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void afterALossPlainIngestLeavesOutALateChipByTheLog(boolean isMarked) throws Exception {
    writeAllBut(1, 7);
    if (isMarked) {
      write(inbox, "e1/7.csv.missing", "");
    }
    assertThat(rig.settle()).containsExactly(1);
    ContentHash first = ContentHash.of(rig.saved.get(1L));
    writeChip(1, 7);
    rig.restoreTo(0);
    rig.ingest();
    assertThat(ContentHash.of(rig.saved.get(1L))).isEqualTo(first);
  }

  @Test
  void aHalfTidiedVisitWithALateChipHoldsNothingUp() throws Exception {
    write(inbox, "e1/19.csv.missing", "");
    for (int chip = 0; chip < CHIPS; chip++) {
      String row = "2027010500100,%s,r,1.%s1,1,1,1\n".formatted(60_001 + chip * 1e-7, chip);
      writeSealed(inbox, layout.formatted(1, chip), TestFiles.HEADER + row);
      if (chip >= 18) {
        assertThat(rig.settle()).containsExactly(1);
      }
    }
    assertThat(TestFiles.shell(inbox, "rm e1/0.csv*")).isZero();
    hasIds = false;
    writeAllBut(2);
    assertThat(rig.settle()).as(rig.output()).containsExactly(1, 2);
  }

  @Test
  void aNewEntryOfOldFilesIsNotTakenForWhatIsLeftOfASavedOne() throws Exception {
    writeAllBut(2);
    assertThat(TestFiles.shell(inbox, "mv e2 ../next")).isZero();
    writeAllBut(1);
    assertThat(rig.settle()).containsExactly(1);
    assertThat(TestFiles.shell(inbox, "rm e1/0.csv*")).isZero();
    rig.settle();
    assertThat(TestFiles.shell(inbox, "rm -r e1 && mv ../next e1")).isZero();
    assertThat(rig.settle()).as(rig.output()).containsExactly(1, 2);
  }

  private void writeAllBut(int number, Integer... late) throws IOException {
    for (int chip = 0; chip < CHIPS; chip++) {
      if (!List.of(late).contains(chip)) {
        writeChip(number, chip);
      }
    }
  }

  private void writeChip(int number, int chip) throws IOException {
    writeSealed(inbox, layout.formatted(number, chip), table(hasIds ? number : 0, number, chip));
  }
}
