package skytile.telescope;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static skytile.telescope.TestFiles.write;
import static skytile.telescope.WatchRig.COVERAGE;
import static skytile.telescope.WatchRig.row;
import static skytile.telescope.WatchRig.table;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.exposure.Chips;
import skytile.world.BadInput;

@EnabledOnOs(OS.LINUX)
class WatcherTest extends WatchedInbox {
  @BeforeEach
  void trustRenames() throws IOException {
    rig.trustsRenames = true;
    rig.restart();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aSubfolderWhoseCoverageComesFirstKeepsItsPlace(boolean isNewFolder) throws Exception {
    deliver("e9.csv", table(0, 1, 0));
    assertThat(rig.settle()).containsExactly(1);
    tidy();
    if (isNewFolder) {
      Files.delete(rig.log);
      rig.restart();
    }
    write(inbox, "e2/coverage.csv", COVERAGE);
    rig.settle();
    deliver("e3.csv", table(0, 3, 0));
    assertThat(rig.settle()).containsExactly(1);
    write(inbox, "e2/0.csv", table(0, 2, 0));
    write(inbox, "e2.done", "");
    assertThat(rig.settle()).containsExactly(1, 2, 3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void afterARestoreALateCoverageIsStillLeftOut(boolean isOldLog) throws Exception {
    deliver("e1.csv", table(1, 1, 0));
    rig.settle();
    deliver("e1-coverage.csv", COVERAGE);
    rig.settle();
    if (isOldLog) {
      Files.writeString(
          rig.log,
          Files.readString(rig.log)
              .replaceAll(".* (content|receipt)\n", "")
              .replaceAll("( \\S+){3} saved", " saved"));
      rig.restart();
    }
    rig.restoreTo(0);
    assertThat(rig.settle()).containsExactly(1);
    assertThat(rig.saved.get(1L).coverage().isEmpty()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"e2.csv, 2", "e3.csv, 3"})
  void afterARestoreNothingElseTakesALostId(String name, int number) throws Exception {
    rig.allowsGaps = true;
    rig.restart();
    deliver("e1.csv", table(0, 1, 0));
    deliver("e2.csv", table(0, 2, 0));
    assertThat(rig.settle()).containsExactly(1, 2);
    Files.delete(inbox.resolve("e2.csv"));
    rig.restoreTo(1);
    rig.restart();
    deliver(name, table(0, number, 1));
    assertThat(rig.settle()).containsExactly(1);
    assertThat(rig.output()).contains("has lost exposure 2, which was sent from e2.csv");
    deliver("e2.csv", table(0, 2, 0));
    assertThat(rig.settle()).startsWith(1, 2);
  }

  @Test
  void afterARestoreNoEntryWaitsForACoverageThatItNeverHad() throws Exception {
    deliver("e1.csv", table(1, 1, 0));
    deliver("e2-coverage.csv", COVERAGE);
    deliver("e2.csv", table(2, 2, 0));
    assertThat(rig.settle()).containsExactly(1, 2);
    rig.coverage = Optional.empty();
    rig.restart();
    rig.settle();
    rig.restoreTo(0);
    assertThat(rig.settle()).containsExactly(1, 2);
  }

  @ParameterizedTest
  @CsvSource({
    "0, 20270105T030030_0001, 20270105T030100_0002, 20270105T030130_0003",
    "0, 20270105T030030_r_f4_0001, 20270105T030100_g_f9_0002, 20270105T030130_i_f5_0003",
    "0, 20270105_0998, 20270105_0999, 20270106_1000",
    "2027010500000, v2027010500001, v2027010500002, v2027010500003"
  })
  void aMissingNumberIsWaitedForOrSkipped(long base, String first, String second, String third)
      throws Exception {
    deliver(first + ".csv", table(base == 0 ? 0 : base + 1, 1, 0));
    assertThat(rig.settle()).containsExactly(1);
    rig.restart();
    deliver(third + ".csv", table(base == 0 ? 0 : base + 3, 3, 0));
    assertThat(rig.settle()).containsExactly(1);
    write(inbox, second + ".csv.skip", "");
    assertThat(rig.settle()).containsExactly(1, 3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"e1.csv", "e3.csv"})
  void anUnfinishedFileIsNotOvertakenWhenNamesStartAgain(String lastNights) throws Exception {
    deliver(lastNights, table(0, 1, 0));
    assertThat(rig.settle()).containsExactly(1);
    tidy();
    Thread.sleep(20); // So that the clock that stamps files has moved.
    Path slow = write(inbox, "e1.csv.part", table(0, 2, 0));
    deliver("e2.csv", table(0, 3, 0));
    assertThat(rig.settle()).containsExactly(1);
    Files.move(slow, inbox.resolve("e1.csv"));
    assertThat(rig.settle()).containsExactly(1, 2, 3);
  }

  @Test
  void aFileThatIsDeletedUnderItsWriterHoldsNothingUp() throws Exception {
    rig.settle();
    try (OutputStream out = Files.newOutputStream(inbox.resolve("e1.csv"))) {
      Files.delete(inbox.resolve("e1.csv"));
      out.write('x');
    }
    deliver("e2.csv", table(2, 2, 0));
    assertThat(rig.settle()).containsExactly(2);
  }

  @Test
  void aFileThatIsExchangedIsStillThere() throws Exception {
    deliver("e1.csv", "faulty\n");
    assertThat(rig.settle()).isEmpty();
    Path mended = write(dir, "mended", table(1, 1, 0));
    String exchange =
        "import ctypes, os, sys; a, b = map(os.fsencode, sys.argv[1:]);"
            + " sys.exit(ctypes.CDLL(None).renameat2(-100, a, -100, b, 2))";
    assertThat(
            new ProcessBuilder("python3", "-c", exchange, "" + mended, inbox + "/e1.csv")
                .start()
                .waitFor())
        .isZero();
    assertThat(rig.settle()).containsExactly(1);
  }

  @Test
  void renamesIntoAFolderThatWasReplacedAreSeen() throws Exception {
    rig.settle();
    Files.move(inbox, dir.resolve("last-night"));
    Files.createDirectory(inbox);
    deliver("e1.csv", table(1, 1, 0));
    assertThat(rig.settle()).containsExactly(1);
  }

  @Test
  void aWriteInsideASubfolderThatWasSentIsReported() throws Exception {
    Path chip = write(inbox, "e1/0.csv", table(1, 1, 0));
    Path notes = write(inbox, "e1/pipeline.log", "");
    write(inbox, "e1.done", "");
    assertThat(rig.settle()).containsExactly(1);
    Files.writeString(notes, "finished", APPEND);
    rig.settle();
    assertThat(rig.output()).doesNotContain("already saved");
    Files.writeString(chip, row(1, 1, 1), APPEND);
    rig.settle();
    assertThat(rig.output()).contains("holding the queue at e1", "409");
  }

  @Test
  @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aPipeThatIsNamedAsATableIsNeverOpened() throws Exception {
    assertThat(TestFiles.shell(inbox, "mkfifo e1.csv")).isZero();
    rig.trustsRenames = false;
    rig.restart();
    waitsFor("e1.csv");
  }

  @ParameterizedTest
  @ValueSource(ints = {400, 413})
  void aRefusalOfTheBodyCallsForAPerson(int status) throws Exception {
    rig.refusesUploads = true;
    rig.refusal = status;
    deliver("e1.csv", table(1, 1, 0));
    waitsFor("holding the queue at e1.csv");
    rig.refusesUploads = false;
    assertThat(rig.settle()).containsExactly(1);
  }

  @Test
  void anEntryThatIsDeletedJustBeforeItIsReadIsOnlyBadInput() {
    assertThatThrownBy(
            () -> new Stager(Parcel.of(List.of()), IngestSettings.DEFAULT, true).guess(List.of()))
        .isInstanceOf(BadInput.class);
  }

  @Test
  void aChecksumFileHoldsNothingUp() throws Exception {
    write(inbox, ".e1.csv.crc", "crc");
    Thread.sleep(20); // So that the clock that stamps files has moved.
    deliver("e1.csv", table(1, 1, 0));
    assertThat(rig.settle()).containsExactly(1);
  }

  @Test
  void aFileThatSaysThatItIsOneChipWaitsForTheOthers() throws Exception {
    rig.chips = Chips.parse("0-1");
    rig.restart();
    deliver(
        "mjd=60001 band=r.vot",
        """
        <VOTABLE version="1.4"><RESOURCE><TABLE><PARAM name="CCDNUM" datatype="int" value="0"/>
        <FIELD name="ra" datatype="double"/><FIELD name="dec" datatype="double"/>
        <FIELD name="flux" datatype="float"/><FIELD name="fluxErr" datatype="float"/>
        <DATA><TABLEDATA><TR><TD>1</TD><TD>1</TD><TD>1</TD><TD>1</TD></TR></TABLEDATA></DATA>
        </TABLE></RESOURCE></VOTABLE>
        """);
    assertThat(rig.settle()).isEmpty();
    assertThat(rig.output()).contains("1 of the --chips");
    write(inbox, "another-chip1.vot.missing", "");
    assertThat(rig.settle()).isEmpty();
    write(inbox, "mjd=60001 band=r-chip1.vot.missing", "");
    assertThat(rig.settle()).hasSize(1);
    assertThat(rig.output()).contains("mjd=60001 band=r-chip1.vot.missing");
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "2, 1"})
  void aChipsFileCountsOnlyIfItHoldsThatChipOfThatExposure(int number, int chip) throws Exception {
    rig.chips.set(0, 3);
    rig.restart();
    String header = "chip," + TestFiles.HEADER;
    write(inbox, "e1/0.csv", header + "0," + row(1, 1, 0));
    write(inbox, "e1/1.csv", header + chip + "," + row(number, number, 1));
    write(inbox, "e1/2.csv", header);
    write(inbox, "e1.done", "");
    assertThat(rig.settle()).isEmpty();
    assertThat(rig.output()).contains("chip 1");
    write(inbox, "e1/1.csv", header + "1," + row(1, 1, 1));
    assertThat(rig.settle()).containsExactly(1);
  }

  @ParameterizedTest
  @CsvSource({"R, 0, 2 3", "R, 0, 3", "part, 0, 2 3"})
  void aRaftsFileCountsThoughTheChipWithItsNumberIsQuiet(String prefix, String one, String other)
      throws Exception {
    rig.chips.set(0, 2);
    rig.restart();
    write(inbox, "e1/" + prefix + "0.csv", onChips(one));
    write(inbox, "e1.done", "");
    assertThat(rig.settle()).isEmpty();
    write(inbox, "e1/" + prefix + "1.csv", onChips(other));
    assertThat(rig.settle()).containsExactly(1);
  }

  @Test
  void aLooseFileOfOneRaftIsNoExposure() throws Exception {
    rig.chips.set(0, 4);
    rig.restart();
    deliver("e1-R0.csv", onChips("0 1"));
    assertThat(rig.settle()).isEmpty();
    assertThat(rig.output()).contains("2 of the --chips", "subfolder");
  }

  @ParameterizedTest
  @CsvSource({"e1.csv, 0 1", "20270105_0007.csv, 0 1", "e1.csv, 1", "e1_dia.csv, 0 1 2 3"})
  void aLooseFileWithQuietChipsIsAnExposureUnlessTheyAreListed(String name, String chips)
      throws Exception {
    rig.chips.set(0, 4);
    rig.restart();
    deliver(name, onChips(chips));
    assertThat(rig.settle()).hasSize(chips.equals("0 1 2 3") ? 1 : 0);
    rig.statesChips = false;
    rig.restart();
    assertThat(rig.settle()).containsExactly(1);
  }

  @ParameterizedTest
  @CsvSource({
    "e1_half1, 0 1",
    "e1_north, 0 1",
    "e1_dia, 0 1",
    "e1_000, 0",
    "dia_1, 1",
    "e1_01, 0 1"
  })
  void aLooseFileThatMayBeAPartWaitsForTheOtherChips(String name, String chips) throws Exception {
    rig.chips.set(0, 4);
    rig.restart();
    deliver(name + ".csv", onChips(chips));
    assertThat(rig.settle()).isEmpty();
    assertThat(rig.output()).contains("may be only a part", "subfolder");
    for (int chip = 0; chip < 4; chip++) {
      if (!chips.contains("" + chip)) {
        write(inbox, name + "-chip" + chip + ".csv.missing", "");
      }
    }
    assertThat(rig.settle()).containsExactly(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"run_20270105T1800", "20270105_1"})
  void theWatchedFolderIsNoExposuresOwn(String name) throws Exception {
    rig.close();
    inbox = Files.createDirectory(dir.resolve(name));
    rig = new WatchRig(inbox);
    rig.trustsRenames = true;
    rig.chips.set(0, 4);
    rig.restart();
    deliver("0001.csv", onChips("0 1 2 3"));
    deliver("0002.csv", onChips("0 1").replace("1,60001", "2,60002"));
    assertThat(rig.settle()).containsExactly(1, 2);
  }

  @Test
  void afterARestoreAFileWhoseTimeAnEarlierReleaseReadOtherwiseIsHeld() throws Exception {
    deliver("e1.csv", table(1, 1, 0));
    rig.settle();
    Files.writeString(
        rig.log,
        Files.readString(rig.log)
            .replaceAll(".* (content|receipt)\n", "")
            .replaceAll("( \\S+){4} saved", " 60000.9998 saved"));
    rig.restoreTo(0);
    rig.restart();
    assertThat(rig.settle()).isEmpty();
    assertThat(rig.output()).contains("has lost exposure 1", "mjd 60000.9998");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void whatMatchesTheLogGoesAgainWithNoSealAndNothingElseDoes(boolean isOldLog) throws Exception {
    deliver("e1.csv", table(1, 1, 0));
    deliver("e2.csv", table(2, 2, 0));
    assertThat(rig.settle()).containsExactly(1, 2);
    if (isOldLog) {
      Files.writeString(
          rig.log,
          Files.readString(rig.log)
              .replaceAll(".* content\n", "")
              .replaceAll("( \\S+){3} saved", " saved"));
    }
    rig.trustsRenames = false;
    rig.restoreTo(0);
    rig.restart();
    deliver("e3.csv", table(3, 3, 0));
    assertThat(rig.settle()).containsExactly(1, 2);
    deliver("e2.csv", table(2, 2, 10));
    rig.restoreTo(0);
    assertThat(rig.settle()).containsExactly(1);
    assertThat(rig.output()).contains("lacks exposures 1 to 2", "has lost exposure 2");
  }

  /** A change that keeps the file's size and time stands for another release's reading of it. */
  @Test
  void afterARestoreAFileWhoseRowsAreNowReadOtherwiseIsHeld() throws Exception {
    deliver("e1.csv", table(1, 1, 0));
    rig.settle();
    Path file = inbox.resolve("e1.csv");
    FileTime written = Files.getLastModifiedTime(file);
    Files.setLastModifiedTime(Files.writeString(file, table(1, 1, 2)), written);
    Sealer.seal(file);
    rig.restoreTo(0);
    rig.restart();
    waitsFor("has lost exposure 1");
  }

  private static String onChips(String chips) {
    return Stream.of(chips.split(" "))
        .map(chip -> chip + "," + row(1, 1, Integer.parseInt(chip)))
        .collect(Collectors.joining("", "chip," + TestFiles.HEADER, ""));
  }

  @ParameterizedTest
  @ValueSource(strings = {"20270105.", "2027-01-05.", "night3."})
  void aCounterAfterADotIsACounter(String prefix) throws Exception {
    deliver(prefix + "10.csv", table(0, 2, 0));
    deliver(prefix + "9.csv", table(0, 1, 0));
    deliver(prefix + "12.csv", table(0, 4, 0));
    assertThat(rig.settle()).containsExactly(1, 2);
    deliver(prefix + "11.csv", table(0, 3, 0));
    assertThat(rig.settle()).containsExactly(1, 2, 3, 4);
  }

  @ParameterizedTest
  @CsvSource({
    "O.2027-01-05T03:15:00.123, O.2027-01-05T03:15:30.456",
    "20270105T031500.123, 20270105T031530.456",
    "20270105.031500, 20270105.031530",
    "HI.20270105.11700, HI.20270105.11730"
  })
  void aTimeAfterADotIsNoCounter(String earlier, String later) {
    assertThat(Counters.rise(earlier + ".csv", later + ".csv")).isEmpty();
  }

  private void deliver(String name, String text) throws IOException {
    Files.move(write(dir, "next", text), inbox.resolve(name), ATOMIC_MOVE);
  }

  private void tidy() throws IOException {
    for (Path entry : Listing.of(inbox).named()) {
      Files.delete(entry);
    }
  }
}
