package skytile.telescope;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static skytile.telescope.TestFiles.shell;
import static skytile.telescope.TestFiles.write;
import static skytile.telescope.TestFiles.writeSealed;
import static skytile.telescope.WatchRig.COVERAGE;
import static skytile.telescope.WatchRig.row;
import static skytile.telescope.WatchRig.table;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.RandomAccessFile;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.exposure.Chips;

/** With no promise, only a seal lets an entry go. */
@EnabledOnOs(OS.LINUX)
class SealTest extends WatchedInbox {
  private static final String ODD_NAMES =
      "mv e1/0.csv 'e1/a \\ b+%20 0.csv'; mv e1/1.csv e1/$'x\\ny\\xf1\\xc3\\xb1'.log;";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "sha256sum e1/* && echo end",
        "rm e1/*.log; (sha256sum e1/* && echo end) | iconv -t UTF-16",
        "sha256sum -b e1/* && printf end",
        "sha256sum --tag ./e1/* && echo end && echo",
        "find ./e1/ -type f -exec sha256sum {} + && echo end",
        "sha256sum e1//* e1.done && echo end",
        "printf '\\xef\\xbb\\xbf'; (sha256sum e1/* && echo end) | sed 's/[0-9a-f]\\{64\\}/\\U&/;"
            + " s/$/\\r"
            + "/'"
      })
  void aSealIsReadAsSha256sumWritesIt(String command) throws Exception {
    writeChips(1, 3);
    assertThat(shell(inbox, ODD_NAMES + "(" + command + ") > e1.done")).isZero();
    assertThat(rig.settle()).as(rig.output()).containsExactly(1);
    assertThat(rig.saved.get(1L).size()).isEqualTo(2);
  }

  @Test
  void theCommandWritesWhatSha256sumDoes() throws Exception {
    writeChips(1, 3);
    write(inbox, "e1-coverage.csv", COVERAGE);
    assertThat(shell(inbox, ODD_NAMES)).isZero();
    Sealer.seal(inbox.resolve("e1"));
    String same = "cmp <(sort e1.done) <((sha256sum e1/* e1-coverage.csv; echo end) | sort)";
    assertThat(shell(inbox, same)).isZero();
    write(inbox, "e1/3.csv.part", "");
    assertThatThrownBy(() -> Sealer.seal(inbox.resolve("e1"))).hasMessageContaining("unfinished");
  }

  @Test
  void aSealThatIsCutAnywhereIsNone() throws Exception {
    writeChips(1, 2);
    Path seal = Sealer.seal(inbox.resolve("e1"));
    byte[] whole = Files.readAllBytes(seal);
    for (int size = 0; size < whole.length - 1; size++) {
      assertThat(Seal.read(Files.write(seal, Arrays.copyOf(whole, size)))).isEmpty();
    }
    assertThat(rig.settle()).isEmpty();
    assertThat(rig.output()).contains("its last line is not 'end'");
  }

  @Test
  void anEntryGoesOnceJustItsFilesAreThereWithTheirBytes() throws Exception {
    rig.chips = Chips.parse("0-1");
    rig.restart();
    writeChips(1, 2);
    write(inbox, "e1/notes.txt", "clear");
    Sealer.seal(inbox.resolve("e1"));
    Files.delete(inbox.resolve("e1/1.csv"));
    write(inbox, "e1/1.csv.missing", "");
    waitsFor("1.csv, which is in");
    write(inbox, "e1/1.csv", table(1, 1, 7));
    waitsFor("1.csv does not have the bytes");
    write(inbox, "e1/1.csv", table(1, 1, 1));
    write(inbox, "e1/notes.txt", "cloud");
    waitsFor("notes.txt does not have the bytes");
    write(inbox, "e1/notes.txt", "clear");
    write(inbox, "e1/2.csv", table(1, 1, 2));
    waitsFor("2.csv is not in");
    Files.delete(inbox.resolve("e1/2.csv"));
    write(inbox, "e1/.1.csv.Xq3z9A", "what a killed rsync left");
    assertThat(rig.settle()).containsExactly(1);
    assertThat(rig.saved.get(1L).size()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(sha256sum e1.csv ../out.csv; echo end) > e1.csv.done",
        "(sha256sum e1.csv x/../../out.csv; echo end) > e1.csv.done",
        "(sha256sum $PWD/e1.csv; echo end) > e1.csv.done",
        "cp e1.csv e2.csv; (sha256sum e1.csv e2.csv; echo end) > e1.csv.done",
        "(md5sum e1.csv; echo end) > e1.csv.done",
        "echo end > e1.csv.done"
      })
  void aSealThatLeadsElsewhereOrIsNoListHoldsTheQueue(String command) throws Exception {
    write(dir, "out.csv", table(1, 1, 1));
    write(inbox, "e1.csv", table(1, 1, 0));
    Files.createDirectory(inbox.resolve("x"));
    assertThat(shell(inbox, command)).isZero();
    waitsFor("holding the queue at e1.csv");
  }

  /** Each of these has the bytes of a sound table, so no reader could tell. */
  @Test
  void aTableThatIsCutAnywhereWaits() throws Exception {
    String whole = table(1, 1, 0) + row(1, 1, 1).replace("1\n", "1.75\n");
    Path file = writeSealed(inbox, "e1.csv", whole);
    for (int size = TestFiles.HEADER.length(); size < whole.length(); size++) {
      Files.writeString(file, whole.substring(0, size));
      waitsFor("does not have the bytes");
    }
  }

  @Test
  void noRenameMarkerOrFormatIsASeal() throws Exception {
    rig.settle();
    Path parquet = Path.of("core/src/test/resources/skytile/table/snappy.parquet");
    Files.move(Files.copy(parquet, dir.resolve("next")), inbox.resolve("e1.parquet"));
    waitsFor("e1.parquet has no seal");
    write(inbox, "e1.parquet.done", "");
    waitsFor("is empty, so it is no seal");
  }

  @Test
  void aSecondCopyThatHasStalledHoldsNothingUp() throws Exception {
    writeChips(1, 2);
    Sealer.seal(inbox.resolve("e1"));
    writeSealed(inbox, "e2.csv", table(2, 2, 0));
    try (var _ = Files.newOutputStream(inbox.resolve("e1/.0.csv.Xq3z9A"));
        var _ = Files.newOutputStream(inbox.resolve(".e1.done.Xq3z9A"));
        var _ = Files.newOutputStream(inbox.resolve(".e2.csv.Xq3z9A"))) {
      assertThat(rig.settle()).as(rig.output()).containsExactly(1, 2);
    }
  }

  @Test
  void aSubfolderThatIsFilledAgainInPlaceLongAfterItWasSentIsSentByItsNewSeal() throws Exception {
    for (int id = 1; id <= 5; id++) {
      writeChips(id, 2);
      Sealer.seal(inbox.resolve("e" + id));
    }
    assertThat(rig.settle()).hasSize(5);
    write(inbox, "e1/0.csv", table(6, 6, 0));
    write(inbox, "e1/1.csv", table(6, 6, 1));
    assertThat(shell(inbox, "(sha256sum e1/* && echo end) > e1.done")).isZero();
    assertThat(rig.settle()).as(rig.output()).hasSize(6);
  }

  @Test
  void looseChipsNeedAListOrASealOfThemAll() throws Exception {
    writeSealed(inbox, "e1-chip0.csv", table(1, 1, 0));
    waitsFor("nothing shows that all its chips have come");
    write(inbox, "e1-chip1.csv", table(1, 1, 1));
    Sealer.seal(inbox.resolve("e1"));
    assertThat(rig.settle()).containsExactly(1);
    assertThat(rig.saved.get(1L).size()).isEqualTo(2);
  }

  @Test
  void chipsWithSealsOfTheirOwnGoOnceAllAreSealedOrMissing() throws Exception {
    rig.chips = Chips.parse("0-2");
    rig.coverage = Optional.of(true);
    rig.restart();
    writeChips(1, 3);
    Sealer.seal(inbox.resolve("e1/0.csv"));
    Sealer.seal(inbox.resolve("e1/1.csv"));
    waitsFor("2.csv has no seal");
    write(inbox, "e1/2.csv.missing", "");
    waitsFor("no file of coverage");
    write(inbox, "e1/coverage.csv", COVERAGE);
    waitsFor("coverage.csv has no seal");
    Sealer.seal(inbox.resolve("e1/coverage.csv"));
    assertThat(rig.settle()).containsExactly(1);
    assertThat(rig.saved.get(1L).size()).isEqualTo(2);

    Sealer.seal(inbox.resolve("e1/2.csv"));
    rig.restoreTo(0);
    assertThat(rig.settle()).containsExactly(1);
    assertThat(rig.saved.get(1L).size()).isEqualTo(2);
  }

  @Test
  void aCoverageBesideItsEntryNeedsASealOrALine() throws Exception {
    rig.coverage = Optional.empty();
    rig.restart();
    writeSealed(inbox, "e1.csv", table(1, 1, 0));
    Path coverage = write(inbox, "e1-coverage.csv", COVERAGE);
    waitsFor("e1-coverage.csv has no seal");
    Sealer.seal(coverage);
    Files.delete(coverage);
    waitsFor("has not come, though its seal has");
    Files.writeString(coverage, COVERAGE);
    writeSealed(inbox, "e2.csv", table(2, 2, 0));
    assertThat(rig.settle()).containsExactly(1);
    write(inbox, "e2-coverage.csv", COVERAGE);
    Sealer.seal(inbox.resolve("e2.csv"));
    writeSealed(inbox, "e3.csv", table(3, 3, 0));
    assertThat(rig.settle()).as("its coverage may have a seal of its own").containsExactly(1, 2);
    write(inbox, "e3-coverage.csv.missing", "");
    assertThat(rig.settle()).containsExactly(1, 2, 3);
    assertThat(rig.saved.values()).map(each -> each.coverage().size()).containsExactly(1, 1, 0);
  }

  @Test
  void aSealThatComesFirstKeepsItsPlaceAndOneThatIsLeftHoldsNothing() throws Exception {
    rig.allowsGaps = true;
    rig.restart();
    Path first = writeSealed(inbox, "e1.csv", table(0, 1, 0));
    Files.delete(first);
    writeSealed(inbox, "e2.csv", table(0, 2, 0));
    waitsFor("e1.csv: its detections have not come");
    Files.writeString(first, table(0, 1, 0));
    assertThat(rig.settle()).containsExactly(1, 2);
    Files.delete(first);
    write(inbox, "e2.csv", "a stale copy");
    writeSealed(inbox, "e4.csv", table(0, 4, 0));
    assertThat(rig.settle()).containsExactly(1, 2, 4);
    assertThat(rig.output()).contains("e2.csv is saved as it was sealed, and has changed since");
  }

  @Test
  void theBytesThatAreParsedAreThoseThatWereHashed() throws Exception {
    String good = table(1, 1, 0) + "#\n".repeat(20_000) + row(1, 1, 1);
    Path file = writeSealed(inbox, "e1.csv", good);
    Parcel parcel =
        new Parcel(
            List.of(file), Seal.read(FileNames.sealOf(file)).orElseThrow().hashes(), List.of());
    AtomicBoolean isOver = new AtomicBoolean();
    FutureTask<Void> writer =
        new FutureTask<>(
            () -> {
              try (RandomAccessFile out = new RandomAccessFile(file.toFile(), "rw")) {
                for (int turn = 0; !isOver.get(); turn++) {
                  out.seek(good.length() - "1,1\n".length());
                  out.write((turn % 2 == 0 ? "7" : "1").getBytes(UTF_8));
                }
              }
              return null;
            });
    Thread.ofPlatform().start(writer);
    PrintWriter nowhere = new PrintWriter(Writer.nullWriter());
    try {
      for (int read = 0, refused = 0; read < 20 || refused < 20; ) {
        try (Staged staged =
            Staged.read(parcel, IngestSettings.DEFAULT, new IngestOutput(nowhere, nowhere))) {
          assertThat(staged.exposure(staged.groups().getFirst(), 1).flux()).containsExactly(1, 1);
          read++;
        } catch (Seal.Mismatch _) {
          refused++;
        }
      }
    } finally {
      isOver.set(true);
      writer.get();
    }
  }

  @Test
  void aSealedTableThatWouldNotBeReadHoldsItsEntry() throws Exception {
    write(inbox, "e1-chip0.csv", table(1, 1, 0));
    write(inbox, "e1-chip1.tsv", table(1, 1, 1).replace(',', '\t'));
    Sealer.seal(inbox.resolve("e1"));
    waitsFor("e1-chip1.tsv, which is in");
    assertThat(shell(inbox, "rm e1*")).isZero();
    writeChips(1, 2);
    Files.move(inbox.resolve("e1/1.csv"), inbox.resolve("e1/1.csv.bz2"));
    Sealer.seal(inbox.resolve("e1"));
    waitsFor("1.csv.bz2");
    writeChips(1, 2);
    Sealer.seal(inbox.resolve("e1"));
    assertThat(rig.settle()).containsExactly(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"1.dat", "1.fits.fz", "1.h5.gz"})
  void aSealedChipInAFormatThatIsNotReadHoldsItsEntry(String name) throws Exception {
    writeChips(1, 2);
    Files.move(inbox.resolve("e1/1.csv"), inbox.resolve("e1/" + name));
    Sealer.seal(inbox.resolve("e1"));
    waitsFor(name);
  }

  @Test
  void sealedLogsAndPicturesHoldNothingUp() throws Exception {
    writeChips(1, 2);
    for (String name : List.of("1.png", "2.log", "10023.png", "notes.dat", "stamps/7.png")) {
      Files.createDirectories(inbox.resolve("e1/" + name).getParent());
      Files.writeString(inbox.resolve("e1/" + name), "no table");
    }
    Sealer.seal(inbox.resolve("e1"));
    assertThat(rig.settle()).as(rig.output()).containsExactly(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"1.csv", "coverage.csv"})
  void aSealSpeaksOnlyForWhatItLists(String name) throws Exception {
    rig.chips = Chips.parse("0-1");
    rig.restart();
    writeSealed(inbox, "e1/0.csv", table(1, 1, 0));
    writeSealed(inbox, "e1/1.csv", table(1, 1, 1));
    writeSealed(inbox, "e1/coverage.csv", COVERAGE);
    assertThat(shell(inbox, "cp e1/0.csv.done e1/" + name + ".done")).isZero();
    waitsFor("does not list " + name);
  }

  @Test
  void theLogVouchesForATableOfWhichOnlyTheLastExposureIsLost() throws Exception {
    Path file = writeSealed(inbox, "night.csv", table(1, 1, 0) + row(2, 2, 0));
    assertThat(rig.settle()).containsExactly(1, 2);
    Files.delete(FileNames.sealOf(file));
    rig.restoreTo(1);
    assertThat(rig.settle()).as(rig.output()).containsExactly(1, 2);
  }

  @Test
  void aCoverageInASealedFolderIsAwaitedOnceItsOwnSealHasCome() throws Exception {
    writeChips(1, 2);
    Sealer.seal(inbox.resolve("e1"));
    Files.delete(writeSealed(inbox, "e1/coverage.csv", COVERAGE));
    waitsFor("has not come, though its seal has");
    write(inbox, "e1/coverage.csv", COVERAGE);
    assertThat(rig.settle()).containsExactly(1);
    assertThat(rig.saved.get(1L).coverage().size()).isEqualTo(1);
  }

  @Test
  void aLostExposureThatWasLetInWithAJumpIsSentAgainWithNone() throws Exception {
    rig.allowsJumps = true;
    rig.restart();
    writeSealed(inbox, "e1.csv", table(1, 5, 0));
    writeSealed(inbox, "e2.csv", table(2, 4, 0));
    assertThat(rig.settle()).containsExactly(5, 4);
    rig.allowsJumps = false;
    rig.restart();
    rig.restoreTo(1);
    writeSealed(inbox, "e3.csv", table(3, 3, 0));
    assertThat(rig.settle()).as(rig.output()).containsExactly(5, 4);
  }

  @ParameterizedTest
  @ValueSource(strings = {"e1", "e1/1.csv", "e1.done"})
  void aLinkOutOfTheFolderGoesOnceItLeadsToTheSealedBytes(String link) throws Exception {
    writeChips(1, 2);
    Sealer.seal(inbox.resolve("e1"));
    Path held = Files.move(inbox.resolve(link), dir.resolve("held"));
    Files.createSymbolicLink(inbox.resolve(link), dir.resolve("target"));
    assertThat(rig.settle()).isEmpty();
    Files.move(held, dir.resolve("target"));
    assertThat(rig.settle()).as(rig.output()).containsExactly(1);
    assertThat(rig.saved.get(1L).size()).isEqualTo(2);
  }

  @Test
  void aLinkToOtherBytesWaits() throws Exception {
    Path file = writeSealed(inbox, "e1.csv", table(1, 1, 0));
    Files.delete(file);
    Files.createSymbolicLink(file, write(dir, "out.csv", table(1, 1, 1)));
    waitsFor("does not have the bytes");
  }

  @ParameterizedTest
  @ValueSource(strings = {".rsync-partial/1.csv", ".raw/1.csv"})
  void aSealedTableInAHiddenFolderHoldsItsEntry(String name) throws Exception {
    writeChips(1, 1);
    write(inbox, "e1/" + name, table(1, 1, 1));
    assertThat(shell(inbox, "(find e1 -type f -exec sha256sum {} + && echo end) > e1.done"))
        .isZero();
    waitsFor(name + " has the name of an unfinished file");
  }

  @Test
  void aSealThatOmitsOneOfTheListedChipsGoesOnlyByTheDeadline() throws Exception {
    rig.chips = Chips.parse("0-4");
    rig.restart();
    writeChips(1, 2);
    write(inbox, "e1/2.csv", TestFiles.HEADER);
    write(inbox, "e1/3.csv.missing", "");
    Sealer.seal(inbox.resolve("e1"));
    waitsFor("1 of the --chips have no file yet, such as chip 4");
    rig.chipDeadline = Optional.of(Duration.ofSeconds(5));
    rig.restart();
    assertThat(rig.settle()).containsExactly(1);
    assertThat(rig.saved.get(1L).missingChips()).containsExactly(4);
    assertThat(rig.watcher().missingChips()).containsExactly(4);
    rig.restart();
    assertThat(rig.watcher().missingChips()).containsExactly(4);
  }

  @ParameterizedTest
  @ValueSource(strings = {"e1/cat.csv", "e1.csv"})
  void aSealedEntryThatIsNotDividedByChipRaisesNoAlarm(String name) throws Exception {
    rig.chips = Chips.parse("0-4");
    rig.restart();
    for (int id = 1; id <= 2; id++) {
      StringBuilder text = new StringBuilder("chip," + TestFiles.HEADER);
      for (int chip = 0; chip < (id == 1 ? 5 : 2); chip++) {
        text.append(chip + "," + row(id, id, chip));
      }
      String own = name.replace("e1", "e" + id);
      write(inbox, own, text.toString());
      Sealer.seal(inbox.resolve(Path.of(own).getName(0)));
    }
    assertThat(rig.settle()).as(rig.output()).containsExactly(1, 2);
    assertThat(rig.watcher().missingChips()).isEmpty();
  }

  /** Such a log vouches for a subfolder by its time, whichever of its files are read. */
  @Test
  void aLogWithNoHashesNeverLetsOneChipGoForALostExposure() throws Exception {
    writeSealed(inbox, "e1/0.csv", table(1, 1, 0));
    Path other = writeSealed(inbox, "e1/1.csv", table(1, 1, 1));
    long fingerprint = Arrival.fingerprint(List.of(inbox.resolve("e1")));
    Files.writeString(rig.log, "e1 " + fingerprint + " 1 60001.0 saved");
    Files.writeString(other, "exposureId,mj");
    rig.restart();
    waitsFor("the cluster has lost exposure 1");
    Files.writeString(other, table(1, 1, 1));
    assertThat(rig.settle()).containsExactly(1);
    assertThat(rig.saved.get(1L).size()).isEqualTo(2);
  }

  @Test
  void theSealOfALogHoldsNothingUpButThatOfAPackedTableDoes() throws Exception {
    rig.allowsGaps = true;
    rig.restart();
    for (String name : List.of("e1.log", "e3.csv.bz2")) {
      write(inbox, name, "no table");
      assertThat(shell(inbox, "(sha256sum %s && echo end) > %1$s.done".formatted(name))).isZero();
    }
    for (int id : List.of(1, 2, 4)) {
      writeSealed(inbox, "e" + id + ".csv", table(id, id, 0));
    }
    assertThat(rig.settle()).as(rig.output()).containsExactly(1, 2);
  }

  @Test
  void theOnlyChipThatIsLeftGivesNoLimitsForTheOthers() throws Exception {
    write(inbox, "e1-chip0.csv", "chip," + TestFiles.HEADER + "0," + row(1, 1, 0));
    write(inbox, "e1-coverage.csv", COVERAGE + "1,900,10,0,19,0,19,9,10,9\n");
    Sealer.seal(inbox.resolve("e1"));
    assertThat(rig.settle()).as(rig.output()).containsExactly(1);
    assertThat(rig.saved.get(1L).coverage().size()).isEqualTo(1);
  }

  private void writeChips(int id, int chips) throws IOException {
    for (int chip = 0; chip < chips; chip++) {
      write(inbox, "e" + id + "/" + chip + ".csv", table(id, id, chip));
    }
  }
}
