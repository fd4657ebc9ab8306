package skytile.telescope;

import static org.assertj.core.api.Assertions.assertThat;
import static skytile.telescope.IngestRun.ingest;
import static skytile.telescope.TestFiles.write;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Which exposure a table of coverage is of. */
class CoverageFilesTest {
  private static final String ROWS = "exposureId,mjd,band,ra,dec,flux,fluxErr\n";
  private static final String CHIPS = "chip,limitFlux,ra1,dec1,ra2,dec2,ra3,dec3,ra4,dec4\n";

  @TempDir Path dir;

  private static String row(int id) {
    return id + "," + (61_000 + id) + ",r,1,1,1,1\n";
  }

  private static String chip(int chip) {
    return chip + ",900,0,0,2,0,2,2,0,2\n";
  }

  /** How many chips each exposure covers. */
  private List<Integer> covered(String... options) {
    Object[] words = (dir + " --dry-run --whole " + String.join(" ", options)).strip().split(" ");
    return ingest(words).results().stream()
        .filter(line -> line.startsWith("exposure"))
        .map(line -> line.replaceFirst(".*coverage of (\\d+).*|.*", "0$1"))
        .map(Integer::valueOf)
        .toList();
  }

  @Test
  void aTableIsOfTheExposureThatItNamesOrIsNamedFor() throws IOException {
    write(dir, "e1.csv", ROWS + row(1));
    write(dir, "e1-coverage.csv", CHIPS + chip(0));
    write(dir, "e2/0.csv", ROWS + row(2));
    write(dir, "e2/1.csv", ROWS + "2,61002,r,1.5,1,1,1\n");
    write(dir, "e2/coverage.csv", CHIPS + chip(0) + chip(1));
    write(dir, "e3-chip0.csv", ROWS + row(3));
    write(dir, "e3-chip1.csv.missing", "");
    write(dir, "e3.coverage.csv", CHIPS + chip(0) + chip(1) + chip(2) + chip(3));
    write(dir, "night.csv", ROWS + row(4) + row(5) + row(6));
    write(dir, "by-id.csv", "visit," + CHIPS + "4," + chip(0));
    write(dir, "by-time.csv", "mjd," + CHIPS + "61006," + chip(0) + "61006," + chip(1));

    assertThat(covered()).containsExactly(1, 2, 1, 1, 0, 2);
  }

  @Test
  void aTableOfNoOneExposureIsRefused() throws IOException {
    Path coverage = write(dir, "night-coverage.csv", CHIPS + chip(0));
    assertThat(ingest("--dry-run", dir).refusal()).contains("no table of its exposure's");
    write(dir, "night.csv", ROWS + row(1) + row(2));
    assertThat(ingest("--dry-run", dir).refusal()).contains("but 2 exposures", "named as it is");
    Files.writeString(coverage, "exposureId," + CHIPS + "3," + chip(0));
    assertThat(ingest("--dry-run", dir).refusal()).contains("but no exposures", "have the id 3");
    Files.writeString(coverage, "exposureId," + CHIPS + "1," + chip(0).replace("900", "x"));
    assertThat(ingest("--dry-run", dir).refusal())
        .contains("night-coverage.csv: row 1 (line 2), column limitFlux");
  }

  @Test
  void aSkippedRowTakesTheCoverageOfWhateverItMayBeOf() throws IOException {
    write(dir, "a.csv", ROWS + row(1) + row(2) + "2,61002,r,oops,1,1,1\n");
    write(dir, "b.csv", ROWS + row(3) + "x,61003,r,1,1,1,1\n");
    StringBuilder coverage = new StringBuilder("exposureId," + CHIPS);
    for (int id = 1; id <= 3; id++) {
      coverage.append(id + "," + chip(0) + id + "," + chip(1));
    }
    write(dir, "coverage.csv", coverage.toString());

    assertThat(covered("--skip-bad-rows")).containsExactly(2, 0, 0);
  }

  @Test
  void aChipWithoutItsFileGivesNoLimits() throws IOException {
    String three = CHIPS + chip(0) + chip(1) + chip(2);
    write(dir, "e1/0.csv", ROWS + row(1));
    write(dir, "e1/2.csv", ROWS + "1,61001,r,1.5,1,1,1\n");
    write(dir, "e1/coverage.csv", three);
    write(dir, "e2/0.csv", ROWS + row(2));
    write(dir, "e2/1.csv", ROWS);
    write(dir, "e2/coverage.csv", three);
    write(dir, "e3/1.csv", ROWS + row(3));
    write(dir, "e3/coverage.csv", three);
    write(dir, "e4-chip2.csv", ROWS + row(4));
    write(dir, "e4-coverage.csv", three);
    // The empty file of one exposure says nothing for the next.
    for (int id = 5; id <= 6; id++) {
      write(dir, "n/e" + id + "_0.csv", "chip," + ROWS + "0," + row(id));
      write(dir, "n/e" + id + "_1.csv", "chip," + ROWS + "1," + row(id));
      write(
          dir,
          "n/c" + id + ".csv",
          ("\n" + three)
              .replaceAll("\n(?=[0-9])", "\n" + id + ",")
              .replace("\nchip", "visit,chip"));
    }
    write(dir, "n/e5_2.csv", ROWS);
    write(dir, "7.csv", ROWS + row(7));
    write(dir, "7-coverage.csv", three);

    assertThat(covered()).containsExactly(2, 2, 1, 1, 3, 2, 3);
  }

  @Test
  void coverageOfAnotherPlaceIsRefused() throws IOException {
    write(dir, "e1.csv", ROWS + "1,61001,r,30,-10,1,1\n");
    write(dir, "e1-coverage.csv", CHIPS + chip(0));
    assertThat(ingest("--dry-run", dir).refusal()).contains("1 of the 1 detections lie outside");
    assertThat(covered("--partial-coverage")).containsExactly(1);
  }

  @Test
  void coverageMayGiveEachChipsCentre() throws IOException {
    write(dir, "e1.csv", "reliability," + ROWS + "0.9," + row(1));
    write(dir, "e1-coverage.csv", "ra,dec," + CHIPS + "1,1," + chip(0));
    assertThat(covered()).containsExactly(1);
    assertThat(ingest("--dry-run", dir).err())
        .contains("leaving out the columns 'reliability', as", "the columns 'ra', 'dec', as");
  }

  @Test
  void aUnitForTheFluxIsThatOfADepthThatDeclaresNone() throws IOException {
    write(dir, "e1.csv", ROWS + row(1));
    Path coverage = write(dir, "e1-coverage.csv", CHIPS + chip(0));
    assertThat(ingest("--dry-run", dir, "--unit=flux=uJy").err()).contains("limitFlux (x 1000.0)");
    Files.writeString(coverage, CHIPS.replace("Flux", "Flux [nJy]") + chip(0));
    assertThat(ingest("--dry-run", dir, "--unit=flux=uJy").err()).contains("=limitFlux, ra1");
    assertThat(ingest("--dry-run", dir, "--unit=limitFlux=uJy").err())
        .contains("limitFlux (x 1000.0)");
  }
}
