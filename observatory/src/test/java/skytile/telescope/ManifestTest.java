package skytile.telescope;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static skytile.telescope.TestFiles.HEADER;
import static skytile.telescope.TestFiles.manifest;
import static skytile.telescope.TestFiles.shell;
import static skytile.telescope.TestFiles.write;
import static skytile.telescope.WatchRig.row;
import static skytile.telescope.WatchRig.table;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.exposure.Ids;

/** How a manifest is read, and held against its files, by the watcher and by plain ingest. */
class ManifestTest extends WatchedInbox {
  private void writeChips(int id, int chips) throws Exception {
    for (int chip = 0; chip < chips; chip++) {
      write(inbox, "e" + id + "/" + chip + ".csv", table(id, id, chip));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(echo exposure 1 && sha256sum e1/* && echo end) > e1.done",
        "(echo exposure 1; sha256sum -b ./e1/*; echo previous 0; echo; printf end) > x.done",
        "(echo Exposure 1; sha256sum --tag e1/*; echo end) | sed 's/$/\\r/' > e1.done",
        "(echo exposure 1; sha256sum e1/*; echo end) | iconv -t UTF-16 > e1.done",
        "cd e1; (echo exposure 1; sha256sum *; echo end) > all.done",
        "mv e1 $'a\\\\b\\nc'; (echo exposure 1; sha256sum a*/*; echo end) > e1.done",
        "mv e1 ../elsewhere; ln -s ../elsewhere e1; ln -s . loop;"
            + " (echo exposure 1; sha256sum e1/*; echo end) > e1.done"
      })
  void itIsReadAsPeopleWriteIt(String command) throws Exception {
    writeChips(1, 2);
    assertThat(shell(inbox, command)).isZero();
    assertThat(rig.settle()).as(rig.output()).containsExactly(1);
    assertThat(rig.saved.get(1L).keys()).containsExactly(Ids.key(0, 0), Ids.key(1, 0));
  }

  @Test
  void oneThatIsCutAnywhereIsNone() throws Exception {
    writeChips(1, 2);
    Path file = manifest(inbox, "e1", "exposure 1", "e1/*");
    String text = Files.readString(file).strip();
    for (int end = 0; end < text.length(); end++) {
      Files.writeString(file, text.substring(0, end));
      assertThat(ManifestText.of(file).manifestIfSound()).as("cut at %s", end).isEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ''                      | add the line 'exposure N'
          exposure one            | exposure 'one' is not a number
          exposure 0              | is not within 1 to
          exposure 1\\nprevious 1 | previous must be
          exposure 1\\nexposure 2 | line 2: an earlier line gives another exposure
          exposure 1\\nchips 3    | line 2: it is not a line of sha256sum
          exposure 1\\nend        | it comes after 'end'
          exposure 1\\nmjd 60002  | has the line 'mjd 60002.0', but the table gives 60001.0
          exposure 1\\nband g     | has the line 'band g', but the table gives r
          exposure 1\\nmissing 1  | chip 1 is in missingChips
          exposure 1\\nmissing x  | is not a list of chips
          exposure 7\\nprevious 0 | has the line 'exposure 7', but the table gives 1
          """)
  void aFaultSavesNothingAndIsNamed(String lines, String words) throws Exception {
    writeChips(1, 2);
    manifest(inbox, "e1", lines, "e1/*");
    assertThat(rig.settle()).isEmpty();
    assertThat(rig.output()).containsOnlyOnce(words);
    assertThatThrownBy(() -> rig.ingest(inbox.resolve("e1"))).hasMessageContaining(words);
    assertThat(rig.saved).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"../outside.csv", "$PWD/../outside.csv"})
  void itListsNothingOutsideItsFolder(String path) throws Exception {
    write(dir, "outside.csv", table(1, 1, 0));
    manifest(inbox, "e1", "exposure 1", path);
    assertThat(rig.settle()).isEmpty();
    assertThat(rig.output()).contains("must lead down");
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1, 2027010500001L})
  void itIsOfOneExposure(long id) throws Exception {
    write(inbox, "night.csv", table(id, 1, 0) + row(id == 0 ? 0 : id + 1, 2, 0));
    manifest(inbox, "night", "exposure 1", "night.csv");
    waitsFor("a manifest is of one exposure");
  }

  @Test
  void twoForTheWholeOfOneExposureAreAFault() throws Exception {
    write(inbox, "north.csv", table(1, 1, 0));
    write(inbox, "south.csv", table(1, 1, 1));
    manifest(inbox, "north", "exposure 1", "north.csv");
    manifest(inbox, "south", "exposure 1", "south.csv");
    waitsFor("are both of exposure 1");
  }

  @Test
  void onlyWhatItListsIsSent() throws Exception {
    writeChips(1, 3);
    manifest(inbox, "e1", "exposure 1", "e1/[01].csv");
    assertThatThrownBy(() -> rig.ingest(inbox)).hasMessageContainingAll("2.csv", "is not in");
    assertThat(rig.settle()).containsExactly(1);
    assertThat(rig.saved.get(1L).size()).isEqualTo(2);
  }

  @Test
  void anAbsentHalfRefusesTheOtherWhateverItsName() throws Exception {
    Path north = write(inbox, "n/e1/north/sources.csv", table(1, 1, 0));
    Path south = write(inbox, "n/e1/south/stars.csv", table(1, 1, 1));
    manifest(inbox, "any", "exposure 1", "n/e1/*/*");
    Files.move(south, dir.resolve("away"));
    assertThatThrownBy(() -> rig.ingest(north)).hasMessageContainingAll("stars.csv", "not there");
    waitsFor("stars.csv");
    Files.move(dir.resolve("away"), south);
    rig.ingest(north);
    assertThat(rig.saved.get(1L).size()).isEqualTo(2);
  }

  @Test
  void aSealOfRelease4RefusesItsFilesUnlessAManifestListsThem() throws Exception {
    Path first = write(inbox, "n/cat_00004.csv", table(1, 1, 0));
    Path second = write(inbox, "n/cat_00005.csv", table(2, 2, 0));
    manifest(inbox, "n", "", "n/*");
    assertThatThrownBy(() -> rig.ingest(first)).hasMessageContaining("'exposure N'");
    for (Path file : List.of(first, second)) {
      TestFiles.seal(file);
      rig.ingest(file);
      Files.delete(file);
    }
    assertThat(rig.numbers()).containsExactly(1, 2);
  }

  @Test
  void aTableIsKnownByItsContentAndOtherFilesAreOnlyHashed() throws Exception {
    writeChips(1, 1);
    write(inbox, "e1/1.dat", table(1, 1, 1));
    write(inbox, "e1/0.log", "chip 0 went well\n");
    write(inbox, "e1/_SUCCESS", "");
    write(inbox, "e1/seeing.txt", "time fwhm\n1 0.7\n");
    write(inbox, "e1/other.csv", WatchRig.COVERAGE);
    manifest(inbox, "e1", "exposure 1", "e1/*");
    assertThat(rig.settle()).as(rig.output()).containsExactly(1);
    assertThat(rig.saved.get(1L).keys()).containsExactly(Ids.key(0, 0), Ids.key(1, 0));
    assertThat(rig.saved.get(1L).coverage().size()).isOne();
  }

  @ParameterizedTest
  @CsvSource({
    "2.csv.zst, zzz, only gzip is read",
    "2.h5, zzz, missing 2",
    "south.dat, zzz, south.dat"
  })
  void aFileThatMayHoldRowsThatCannotBeReadIsAFault(String name, String text, String words)
      throws Exception {
    writeChips(1, 2);
    write(inbox, "e1/3.dat", table(1, 1, 3));
    write(inbox, "e1/" + name, text + "\n1,1\n");
    manifest(inbox, "e1", "exposure 1", "e1/*");
    waitsFor(words);
  }

  @Test
  void anExposureWithNoRowsNeedsItsTimeStated() throws Exception {
    write(inbox, "e1.csv", HEADER);
    manifest(inbox, "e1", "exposure 1", "e1.csv");
    waitsFor("add the lines 'mjd' and 'band'");
    manifest(inbox, "e1", "exposure 1\\nmjd 60001\\nband r", "e1.csv");
    assertThat(rig.settle()).as(rig.output()).containsExactly(1);
  }

  @Test
  void aChipThatIsMissingOrHasNoTableGivesNoLimits() throws Exception {
    writeChips(1, 1);
    write(inbox, "e1/1.csv", HEADER);
    StringBuilder coverage = new StringBuilder(WatchRig.COVERAGE);
    for (int chip = 1; chip <= 3; chip++) {
      coverage.append(chip + ",900,0,0,9,0,9,9,0,9\n");
    }
    write(inbox, "e1/coverage.csv", coverage.toString());
    manifest(inbox, "e1", "exposure 1\\nmissing 2", "e1/*");
    assertThat(rig.settle()).containsExactly(1);
    assertThat(rig.saved.get(1L).missingChips()).containsExactly(2);
    assertThat(rig.saved.get(1L).coverage().chips()).map(it -> it.chip()).containsExactly(0, 1);
  }

  @Test
  void aPipeIsNeverOpened() throws Exception {
    writeChips(1, 1);
    manifest(inbox, "e1", "exposure 1", "e1/*");
    assertThat(shell(inbox, "rm e1/0.csv; mkfifo e1/0.csv x.done")).isZero();
    assertThat(rig.settle()).isEmpty();
    assertThat(rig.output()).contains("0.csv, which is in");
  }
}
