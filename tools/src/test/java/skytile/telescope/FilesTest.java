package skytile.telescope;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static skytile.telescope.TestFiles.HEADER;
import static skytile.telescope.TestFiles.write;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import java.util.Base64;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.client.Client.SavedExposure;
import skytile.exposure.Exposure;
import skytile.exposure.Ids;
import skytile.table.Field;
import skytile.table.Fuzz;
import skytile.table.Mapping;
import skytile.world.BadInput;

/** What ingest makes of files, before any cluster is involved. */
class FilesTest {
  private static final String ROWS = "ra,dec,flux,fluxErr\n";

  @TempDir Path dir;

  @Test
  @EnabledOnOs(OS.LINUX)
  void aFileThatCannotBeOpenedIsNotTakenToHaveNoWriter() {
    assertThat(Writers.hasWriter(dir.resolve("gone"))).isFalse();
    assertThat(Writers.hasWriter(dir)).isFalse();
    assertThatThrownBy(() -> Writers.hasWriter(dir.resolve("x".repeat(300))))
        .hasMessageContaining("cannot tell whether");
  }

  @ParameterizedTest
  @MethodSource("skytile.telescope.IngestRun#formats")
  void everyFormatGivesTheSameValues(Path file) throws IOException {
    Exposure read = only(file);
    assertThat(List.of(read.id(), read.mjd(), read.band().letter()))
        .isEqualTo(List.of(1L, 61409.25, "r"));
    assertThat(read.keys()).containsExactly(0, 5, Ids.key(7, 1), Ids.key(199, Ids.MAX_SOURCE));
    assertThat(read.ra()).containsExactly(150.125, 359.9999999, 0.000001, 12.345678901234567);
    assertThat(read.dec()).containsExactly(2.25, -89.5, 0, 45.1);
    assertThat(read.flux()).containsExactly(1234.5f, -87.25f, Float.NaN, 98765.5f);
    assertThat(read.fluxErr()).containsExactly(10.5f, 8f, Float.NaN, 250.25f);
    assertThat(read.flags()).containsExactly(0, -1, 2, Integer.MIN_VALUE);
  }

  @ParameterizedTest
  @MethodSource("skytile.telescope.IngestRun#formats")
  void aDamagedFileIsReadOrRefusedButNeverCrashes(Path file) throws IOException {
    Path copy = dir.resolve("copy");
    Fuzz.run(
        Files.readAllBytes(file),
        100,
        bytes ->
            Staged.read(Parcel.of(List.of(Files.write(copy, bytes))), IngestSettings.DEFAULT)
                .close());
  }

  @ParameterizedTest
  @MethodSource("skytile.telescope.IngestRun#formats")
  void aFileThatIsCutIsRefused(Path file) throws IOException {
    byte[] whole = Files.readAllBytes(file);
    Path cut = Files.write(dir.resolve("cut"), Arrays.copyOf(whole, whole.length - 15));
    assertThatThrownBy(() -> only(cut))
        .isInstanceOf(BadInput.class)
        .hasMessageStartingWith("" + cut);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          plain.ecsv    | -87.25         | faint | row 2 (line 17), column flux
          tabledata.vot | -87.25         | faint | row 2 (line 31), column flux
          tabledata.vot | >199<          | >65537< | row 4 (line 55), column chip
          tabledata.vot | <TD>2.25</TD>  | ''    | row 1
          tabledata.vot | <VOTABLE       | <!DOCTYPE x []><VOTABLE | DOCTYPE
          binary2.vot   | <STREAM        | <STREAM href="rows.bin" | another document
          binary2.vot   | <TABLE>        | <TABLE nrows="5"> | declares 5 rows, and has 4
          tabledata.vot | <TABLE>        | <TABLE nrows="5"> | declares 5 rows, and has 4
          plain.ecsv    | unit: nJy      | unit: mag | is in 'mag'
          """)
  void aBadCellIsNeverTakenForAnEmptyOne(String name, String good, String bad, String message)
      throws Exception {
    Path file = IngestRun.formats().getFirst().resolveSibling(name);
    Path changed = write(dir, name, Files.readString(file, ISO_8859_1).replace(good, bad));
    assertThat(IngestRun.ingest("--dry-run", changed).refusal()).contains("" + changed, message);
  }

  @ParameterizedTest
  @CsvSource({"BINARY, 0", "BINARY2, 1"})
  void aBinaryVoTableThatEndsWithinARowIsRefused(String encoding, int flagBytes)
      throws IOException {
    int rowBytes = flagBytes + 31;
    ByteBuffer rows = ByteBuffer.allocate(2 * rowBytes);
    for (int row = 1; row <= 2; row++) {
      rows.put(new byte[flagBytes])
          .putDouble(row)
          .putDouble(row)
          .putInt(3)
          .put("abc".getBytes(ISO_8859_1));
      rows.putFloat(row).putFloat(row);
    }
    String table =
        """
        <VOTABLE version="1.4"><RESOURCE><TABLE>
        <FIELD name="ra" datatype="double"/><FIELD name="dec" datatype="double"/>
        <FIELD name="name" datatype="char" arraysize="*"/>
        <FIELD name="flux" datatype="float"/><FIELD name="fluxErr" datatype="float"/>
        <DATA><%1$s><STREAM encoding="base64">ROWS</STREAM></%1$s></DATA>
        </TABLE></RESOURCE></VOTABLE>
        """
            .formatted(encoding);
    for (int size = rowBytes; size <= 2 * rowBytes; size++) {
      String text = Base64.getMimeEncoder().encodeToString(Arrays.copyOf(rows.array(), size));
      Path file = write(dir, "band=g/mjd=60000/rows.vot", table.replace("ROWS", text));
      if (size % rowBytes == 0) {
        assertThat(only(file).size()).isEqualTo(size / rowBytes);
      } else {
        assertThatThrownBy(() -> only(file)).hasMessageContaining("cut short within row 2");
      }
    }
  }

  @Test
  void aFolderWithAFileForEachChipIsOneExposure() throws IOException {
    write(dir, "band=g/mjd=60000.5/007.csv", ROWS + "1,1,1,1\n2,2,2,2\n");
    write(dir, "band=g/mjd=60000.5/8.csv", ROWS);
    assertThat(only(dir).keys()).containsExactly(Ids.key(7, 0), Ids.key(7, 1));
    write(dir, "band=g/mjd=60000.5/ccd12_v2.csv", ROWS + "3,3,3,3\n");
    write(dir, "band=g/mjd=60000.5/other.csv", "chip," + ROWS + "3,4,4,4,4\n");
    Exposure read = only(dir);
    assertThat(read.keys())
        .containsExactly(Ids.key(3, 0), Ids.key(7, 0), Ids.key(7, 1), Ids.key(12, 0));
    assertThat(read.mjd()).isEqualTo(60000.5);
  }

  @Test
  void theNumberInTheNameOfAWholeExposureIsNoChip() throws IOException {
    assertThat(only(write(dir, "17.csv", HEADER + "17,60000,r,1,1,1,1\n")).keys())
        .containsExactly(0);
  }

  @Test
  void aTableAndItsCopyAreNotBothSaved() throws IOException {
    write(dir, "a.csv", HEADER + "1,60000,r,1,1,1,1\n");
    write(dir, "a copy.csv", HEADER + "1,60000,r,1,1,1,1\n");
    assertThat(IngestRun.ingest("--dry-run", dir).refusal())
        .contains("a.csv", "a copy.csv", "the same detection");
  }

  @Test
  void rubinsNamesAreKnownAndItsVisitsRenumbered() throws IOException {
    String table =
        """
        visit,detector,midpointMjdTai,band,ra,dec,psfFlux,psfFluxErr
        2026010500124,3,61045.2,i,1,1,1,1
        2026010500123,3,61045.1,r,1,1,1,1
        2026010500124,9,61045.2,i,2,2,1,1
        """;
    assertThat(IngestRun.ingest("--dry-run", write(dir, "dia.csv", table)).results())
        .satisfiesExactly(
            line ->
                assertThat(line)
                    .startsWith("exposure 1 (was 2026010500123): mjd 61045.1, band r, 1 detection"),
            line ->
                assertThat(line)
                    .startsWith("exposure 2 (was 2026010500124)")
                    .contains("2 detections on 2 chips"),
            line ->
                assertThat(line)
                    .isEqualTo("would save 2 exposures (ids 1 to 2) with 3 detections"));
  }

  @Test
  void optionsGiveWhatAFileDoesNotSay() throws IOException {
    Path odd = write(dir, "odd.txt", "My stars\nx y f\n2 3 0.5\n");
    assertThat(
            IngestRun.ingest(
                    "--dry-run",
                    odd,
                    "--column=ra=x",
                    "--column=dec=y",
                    "--column=flux=f",
                    "--column=fluxErr=",
                    "--unit=flux=uJy",
                    "--id=4",
                    "--mjd=60000",
                    "--band=z")
                .results())
        .isEqualTo(
            IngestRun.ingest("--dry-run", write(dir, "plain.csv", HEADER + "4,60000,z,2,3,500,\n"))
                .results());
    assertThat(IngestRun.ingest("--dry-run", dir.resolve("plain.csv"), "--band=g").refusal())
        .contains("the column 'band' holds it");
    assertThat(IngestRun.ingest("--dry-run", write(dir, "bare.csv", ROWS + "1,1,1,1")).refusal())
        .contains("--mjd");
    assertThat(
            IngestRun.ingest("--dry-run", write(dir, "empty.csv", ROWS), "--mjd=60000", "--band=r")
                .results())
        .last()
        .isEqualTo("would save 1 exposure (id 1) with 0 detections");
  }

  @Test
  void badRowsStopAllUnlessTheyAreToBeSkipped() throws IOException {
    Path file =
        write(dir, "a.csv", HEADER + "1,60000,r,1,99,1,1\n1,60000,x,1,1,1,1\n1,60000,r,1,1,1,1\n");
    assertThat(IngestRun.ingest("--dry-run", file).refusal())
        .contains(file + ": row 1 (line 2), column dec: 99");
    IngestRun skipping = IngestRun.ingest("--dry-run", "--skip-bad-rows", file);
    assertThat(skipping.results().getLast()).endsWith("with 1 detection");
    assertThat(skipping.err())
        .contains("row 1 (line 2), column dec", "row 2 (line 3), column band");
  }

  @Test
  void rowsOfOneIdMustAgreeOnTimeAndBand() throws IOException {
    Path file = write(dir, "a.csv", HEADER + "1,60000,r,1,1,1,1\n1,60001,r,1,1,1,1\n");
    assertThat(IngestRun.ingest("--dry-run", file).refusal())
        .contains("row 2 (line 3)", "60000.0", "60001.0");
  }

  @Test
  void chipsWhoseTimesDifferByMillisecondsAreOneExposureIfAnIdSaysSo() throws IOException {
    for (int chip = 0; chip < 4; chip++) {
      String time = "60000.5000000" + (chip + 2) % 4;
      write(dir, "e/" + chip + ".csv", "mjd,band," + ROWS + time + ",r," + chip + ",1,1,1\n");
    }
    assertThat(IngestRun.ingest("--dry-run", "--jump", dir).refusal())
        .contains("under a second", "exposureId");
    assertThat(IngestRun.ingest("--dry-run", "--id=7", "--whole", dir).results().getFirst())
        .startsWith("exposure 7: mjd 60000.5, band r, 4 detections on 4 chips");
  }

  @Test
  void aNumberThatTablesShareIsNoChip() throws IOException {
    String table =
        """
        <TABLE><FIELD name="ra" datatype="double"/><FIELD name="dec" datatype="double"/>
        <FIELD name="flux" datatype="float"/><FIELD name="fluxErr" datatype="float"/>
        <DATA><TABLEDATA>%s</TABLEDATA></DATA></TABLE>
        """;
    String row = "<TR><TD>%s</TD><TD>1</TD><TD>1</TD><TD>1</TD></TR>";
    String tables =
        table.formatted(row.formatted(1)) + table.formatted(row.formatted(2)) + table.formatted("");
    Path both =
        write(
            dir,
            "band=g/mjd=60000/visit17.vot",
            "<VOTABLE version='1.4'><RESOURCE>" + tables + "</RESOURCE></VOTABLE>");
    assertThat(only(both).keys()).containsExactly(Ids.key(0, 0), Ids.key(0, 1));

    write(dir, "band=g/mjd=60000/visit17b.csv", ROWS + "3,3,3,3\n");
    assertThat(only(dir).keys()).containsExactly(0, 1, 2);
    write(dir, "band=g/mjd=60000/visit18.csv", ROWS + "4,3,3,3\n");
    assertThat(IngestRun.ingest("--dry-run", dir).refusal()).contains("would both be chip 17");
  }

  @Test
  void chipFilesAreHeldToTheChipsThatAreGivenAndSoIsOneTable() throws IOException {
    Path whole = write(dir, "exp1.csv", onChips(1, "1 5"));
    assertThat(IngestRun.ingest("--dry-run", "--chips=0-3", whole).refusal())
        .contains("chip 0,2-3 of the --chips");
    Path folder = write(dir, "e1/0.csv", HEADER + "1,60000,r,1,1,1,1\n").getParent();
    write(folder, "1.csv", HEADER);
    write(folder, "3.csv", HEADER + "1,60000,r,2,1,1,1\n");
    Object[] words = {"--dry-run", "--whole", "--chips=0-3", folder};
    assertThat(IngestRun.ingest(words).refusal()).contains("chip 2 of the --chips");
    write(folder, "2.csv.missing", "");
    assertThat(IngestRun.ingest(words).results()).hasSize(2);
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aFileThatIsStillBeingWrittenIsRefused() throws Exception {
    Path file = write(dir, "e1.csv", HEADER + "1,60000,r,1,1,1,1\n");
    try (var _ = Files.newOutputStream(file, StandardOpenOption.APPEND)) {
      assertThat(IngestRun.ingest("--dry-run", file).refusal()).contains("open for writing");
    }
    for (String name : List.of("e2.csv.part", ".e2.csv", ".e2.csv.Xq3z9A", "e2.tmp/0.csv")) {
      Path unfinished = write(dir, name, HEADER);
      assertThat(IngestRun.ingest("--dry-run", dir).refusal()).contains("an unfinished file");
      Files.delete(unfinished);
    }
    write(dir, ".notes", "not a table");
    write(dir, "e3.skip/0.csv", "given up");
    assertThat(IngestRun.ingest("--dry-run", dir).results()).hasSize(2);

    Inputs listed = Inputs.of(List.of(dir), _ -> {});
    Files.writeString(file, "1,60000,r,2,1,1,1\n", StandardOpenOption.APPEND);
    assertThatThrownBy(listed::awaitStillness).hasMessageContaining("still being written");
    Files.setLastModifiedTime(file, FileTime.fromMillis(400));
    assertThat(IngestRun.ingest("--dry-run", file).refusal()).contains("rsync");
  }

  @ParameterizedTest
  @ValueSource(strings = {"e1.csv.part", ".e1.csv.Xq3z9A", "e1.csv._COPYING_", "e1.part/0.csv"})
  void anUnfinishedNameIsRefusedThoughItIsTheOnlyPath(String name) throws IOException {
    write(dir, name, HEADER + "1,60000,r,1,1,1,1\n");
    assertThat(IngestRun.ingest("--dry-run", dir.resolve(Path.of(name).getName(0))).refusal())
        .contains("an unfinished file");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"_temporary/0/try_1/b.csv", "_temporary/0/x", ".spark-staging-1/x/y/b.csv"})
  void whatAJobHasNotCommittedRefusesItsFolder(String name) throws IOException {
    write(dir, "a.csv", HEADER + "1,60000,r,1,1,1,1\n");
    write(dir, ".a.csv.crc", "crc");
    write(dir, "_SUCCESS", "");
    assertThat(IngestRun.ingest("--dry-run", dir).results()).hasSize(2);
    write(dir, name, HEADER + "1,60000,r,2,1,1,1\n");
    assertThat(IngestRun.ingest("--dry-run", dir).refusal()).contains("an unfinished file");
  }

  @ParameterizedTest
  @CsvSource({
    "e7/2.csv, note, 2",
    "e7/0.csv, chip, 0",
    "e7-chip0.csv, note, 0",
    "e7/detector=2/part-0.csv, note, 2",
    "sensor.csv, chip, 2"
  })
  void oneChipsFileNeedsAManifestOrTheUsersWord(String name, String column, String chip)
      throws Exception {
    Path file = write(dir, name, onChips(7, chip).replace("chip", column));
    assertThat(IngestRun.ingest("--dry-run", file).refusal()).contains("one chip", "--whole");
    assertThat(IngestRun.ingest("--dry-run", "--whole", file).results()).hasSize(2);
    TestFiles.manifest(dir, "any", "exposure 7", name);
    assertThat(IngestRun.ingest("--dry-run", file).results()).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource({
    "e1/north.csv, e1/south.csv",
    "dia_1_chunk0.csv, dia_1_chunk1.csv",
    "a/sources.csv, b/stars.csv"
  })
  void soDoesAnExposureInSeveralFiles(String one, String other) throws Exception {
    write(dir, one, onChips(1, "0 1"));
    write(dir, other, onChips(1, "2 3"));
    assertThat(IngestRun.ingest("--dry-run", dir).refusal()).contains("several files", "--whole");
    assertThat(IngestRun.ingest("--dry-run", "--whole", dir).results()).hasSize(2);
    TestFiles.manifest(dir, "any", "exposure 1", one + " " + other);
    assertThat(IngestRun.ingest("--dry-run", dir).results().getLast()).endsWith("4 detections");
  }

  @ParameterizedTest
  @CsvSource({"e2.csv, 0", "2.csv, 0 1", "north.csv, 0 1", "e2/R0.csv, 2 3", "e2_a.csv, 0 5"})
  void anyOtherFileHoldsWholeExposuresWhateverItsName(String name, String chips)
      throws IOException {
    assertThat(IngestRun.ingest("--dry-run", write(dir, name, onChips(2, chips))).results())
        .hasSize(2);
  }

  @Test
  void manifestsMustFollowEachOther() throws Exception {
    for (int id : List.of(1, 3)) {
      TestFiles.writeSealed(dir, "e" + id + ".csv", onChips(id, "0 1"));
    }
    assertThat(IngestRun.ingest("--dry-run", "--gaps", dir).refusal())
        .contains("follows exposure 2");
    TestFiles.manifest(dir, "e3.csv", "exposure 3\\nprevious 1", "e3.csv");
    assertThat(IngestRun.ingest("--dry-run", dir).results()).hasSize(3);
  }

  @Test
  void twoFilesOfOneTimeAndBandAreTakenForOneExposure() throws IOException {
    Path both = write(dir, "both.csv", HEADER + "1,60000,r,1,1,1,1\n2,60000,r,2,1,1,1\n");
    assertThat(IngestRun.ingest("--dry-run", both).results()).hasSize(3);
    write(dir, "e3.csv", HEADER + "3,60000,r,1,1,1,1\n");
    assertThat(IngestRun.ingest("--dry-run", dir).refusal()).contains("--same-time");
    assertThat(IngestRun.ingest("--dry-run", "--same-time", dir).results()).hasSize(4);
  }

  @ParameterizedTest
  @ValueSource(strings = {"detector=ITL", "detector=E2V", "ccd=1"})
  void aFolderThatDescribesTheCameraGivesNoChip(String folder) throws IOException {
    write(dir, folder + "/e2/0.csv", HEADER + "2,60000,r,1,1,1,1\n");
    write(dir, folder + "/e2/3.csv", HEADER + "2,60000,r,2,1,1,1\n");
    assertThat(only(dir).keys()).containsExactly(Ids.key(0, 0), Ids.key(3, 0));
  }

  private static String onChips(int id, String chips) {
    StringBuilder table = new StringBuilder("chip," + HEADER);
    for (String chip : chips.split(" ", -1)) {
      table.append("%s,%s,6000%2$s,r,1%1$s,1,1,1\n".formatted(chip, id));
    }
    return table.toString();
  }

  @Test
  void aFileWithATableForEachChipIsHeldToTheChips() throws IOException {
    String table =
        """
        <TABLE><PARAM name="CCDNUM" datatype="int" value="CHIP"/>
        <FIELD name="ra" datatype="double"/><FIELD name="dec" datatype="double"/>
        <FIELD name="flux" datatype="float"/><FIELD name="fluxErr" datatype="float"/>
        <DATA><TABLEDATA>ROWS</TABLEDATA></DATA></TABLE>
        """;
    String row = "<TR><TD>1</TD><TD>1</TD><TD>1</TD><TD>1</TD></TR>";
    String tables = "";
    for (int chip = 0; chip < 3; chip++) {
      tables +=
          table
              .replace("CHIP", "" + chip)
              .replace("ROWS", chip == 2 ? "" : row.replaceFirst("1", "" + chip));
      Path file =
          write(
              dir,
              "band=g/mjd=60000/all.vot",
              "<VOTABLE version='1.4'><RESOURCE>" + tables + "</RESOURCE></VOTABLE>");
      IngestRun run = IngestRun.ingest("--dry-run", "--chips=0-2", file);
      if (chip < 2) {
        assertThat(run.refusal()).contains(chip == 0 ? "holds one chip" : "chip 2 of the --chips");
      } else {
        assertThat(run.results()).hasSize(2);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"e5/6.csv.part.skip", "e5/6.csv.skip", "e6.csv.part.skip", "e6-chip0.csv.skip"})
  void aChipOrAnAttemptThatIsSetAsideGivesUpNoExposure(String skip) throws IOException {
    for (int chip = 0; chip < 2; chip++) {
      for (int id : List.of(5, 7)) {
        write(
            dir,
            "e" + id + "/" + chip + ".csv",
            HEADER + id + ",6000" + id + ",r," + chip + ",1,1,1\n");
      }
    }
    write(dir, skip, "");
    assertThat(IngestRun.ingest("--dry-run", "--whole", dir).refusal())
        .contains("overtake exposure 6");
    write(dir, "e6.csv.skip", "");
    assertThat(IngestRun.ingest("--dry-run", "--whole", dir).results()).hasSize(3);
  }

  @Test
  void aPartitionedDataSetsFoldersGiveItsColumns() throws IOException {
    String folder = "visit=7/mjd=60000.5/filter=g/detector=";
    write(dir, folder + "17/part-0.csv", ROWS + "1,1,1,1\n");
    write(dir, folder + "17/part-1.csv", ROWS + "2,1,1,1\n");
    write(dir, folder + "3/part-0.csv", ROWS + "3,1,1,1\n");
    Exposure read = only(dir);
    assertThat(List.of(read.id(), read.band().letter())).isEqualTo(List.of(7L, "g"));
    assertThat(read.keys()).containsExactly(Ids.key(3, 0), Ids.key(17, 0), Ids.key(17, 1));
    assertThat(IngestRun.ingest("--dry-run", "--whole", "--chips=3,4,17", dir).refusal())
        .contains("chip 4");
  }

  @Test
  void aFileThatWasSavedWithItsTimeUnconvertedIsNoNewExposure() throws IOException {
    Path file = write(dir, "e.csv", "obs_mjd_utc,band," + ROWS + "61000.25,r,1,1,1,1\n");
    Mapping mapping = new Mapping(Map.of(Field.MJD, "obs_mjd_utc"), Map.of(), Map.of());
    assertThatThrownBy(() -> planAfter(file, mapping, 61000.25))
        .hasMessageContainingAll("exposure 1", "--unit mjd=TAI");
    assertThat(planAfter(file, mapping, 61000.2501).fresh()).hasSize(1);
  }

  @Test
  void aFileThatWasSavedWithoutItsHeadersIdOrScaleIsNoNewExposure() throws IOException {
    String table =
        """
        # %%ECSV 1.0
        # datatype: [{name: ra}, {name: dec}, {name: flux}, {name: fluxErr}]
        # meta: {mjd: 61000.25, band: r, %s}
        ra dec flux fluxErr
        1 1 1 1
        """;
    Path withId = write(dir, "a.ecsv", table.formatted("exposureId: 501"));
    assertThatThrownBy(() -> planAfter(withId, 61000.25))
        .hasMessageContaining("saved already as exposure 1");
    assertThat(planAfter(withId, 61000.24).fresh()).hasSize(1);
    Path inTai = write(dir, "b.ecsv", table.formatted("timesys: TAI"));
    assertThatThrownBy(() -> planAfter(inTai, 61000.25 + 37 / 86_400.0))
        .hasMessageContainingAll("exposure 1", "--unit mjd=UTC");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          e.ecsv              | mjd: 61000.25, midpointMjdTai: 61000.2502 | --mjd 61000.25
          e.ecsv              | mjd: 61000.25, mjd_mid: 61000.26          | --mjd 61000.25
          mjd=61000.25/e.ecsv | midpointMjdTai: 61000.2502                | --mjd 61000.25
          e.ecsv              | mjd: 61000.25, exposureId: 2              | --same-time
          e.ecsv              | mjd: 61000.25, mjd_mid: 61000.26, visit: 2 | --same-time
          e.ecsv              | mjd: 61000.25, mjd_mid: 61000.26, visit: 9 | --same-time
          visit=2/e.ecsv      | mjd: 61000.25                             | --same-time
          """)
  void aFileThatWasSavedByAnotherOfItsTimesOrWithoutItsIdIsNoNewExposure(
      String name, String meta, String remedy) throws IOException {
    String table =
        """
        # %%ECSV 1.0
        # datatype: [{name: ra}, {name: dec}, {name: flux}, {name: fluxErr}]
        # meta: {band: r, %s}
        ra dec flux fluxErr
        1 1 1 1
        """
            .formatted(meta);
    Path file = write(dir, name, table);
    assertThatThrownBy(() -> planAfter(file, 61000.25))
        .hasMessageContainingAll("saved already as exposure 1", remedy);
    assertThat(planAfter(file, 61000.2499).fresh()).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({
    "night/e2.csv, night/e3.csv, 0",
    "night/2.csv, night/notes.csv, 0",
    "night/5.csv, night/6.csv, 5",
    "night/e2_5.csv, night/e2_6.csv, 5"
  })
  void anEmptyFileMakesAChipOnlyOfAFileThatIsNamedLikeIt(String full, String empty, int chip)
      throws IOException {
    write(dir, full, TestFiles.HEADER + "2,61000.25,r,1,1,1,1\n");
    write(dir, empty, TestFiles.HEADER);
    assertThat(only(dir).keys()).containsExactly(Ids.key(chip, 0));
  }

  private static Numbering planAfter(Path file, double savedMjd) throws IOException {
    return planAfter(file, Mapping.NONE, savedMjd);
  }

  private static Numbering planAfter(Path file, Mapping mapping, double savedMjd)
      throws IOException {
    IngestSettings settings = new IngestSettings(mapping, Set.of(), new BitSet());
    try (Staged staged = Staged.read(Parcel.of(List.of(file)), settings)) {
      var saved = new TreeMap<>(Map.of(1L, new SavedExposure(1, savedMjd, "r", 1)));
      Numbering plan = Numbering.of(staged.groups(), saved, SurveySkips.NONE);
      SameTimes.check(plan, plan.fresh(), saved);
      return plan;
    }
  }

  @Test
  void numbersInNamesSortByValue() {
    List<String> names =
        List.of("e9.csv", "e10.csv", "t_61409.125.csv", "t_61409.25.csv", "t_61409.5.csv");
    assertThat(FileNames.inOrder(names.reversed())).isEqualTo(names);
  }

  private static Exposure only(Path path) throws IOException {
    List<Path> files = Listing.below(path).named();
    IngestSettings whole =
        new IngestSettings(Mapping.NONE, Set.of(IngestSettings.Option.WHOLE), new BitSet());
    try (Staged staged = Staged.read(Parcel.of(files), whole)) {
      assertThat(staged.groups()).hasSize(1);
      SpooledExposure spooled = staged.groups().getFirst();
      return staged.exposure(spooled, Math.max(1, spooled.stamp.id()));
    }
  }
}
