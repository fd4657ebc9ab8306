package skytile.telescope;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static skytile.telescope.TestFiles.manifest;
import static skytile.telescope.TestFiles.shell;
import static skytile.telescope.TestFiles.write;
import static skytile.telescope.WatchRig.table;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.table.Mapping;

class SealerTest {
  @TempDir Path dir;

  private ExposureManifest seal(Sealer sealer, String name) throws IOException {
    return ManifestText.of(sealer.seal(List.of(dir.resolve(name))).getFirst().file()).manifest();
  }

  private long number(String name) throws IOException {
    return seal(Sealer.DEFAULT, name).id();
  }

  private static Sealer stating(long id, long previous) {
    return new Sealer(
        Mapping.NONE,
        Optional.of(id),
        Optional.of(previous),
        Optional.empty(),
        Optional.empty(),
        List.of(),
        List.of(),
        false,
        Optional.empty());
  }

  @Test
  void itWritesWhatTheShellDoesWithTheCoverageBeside() throws Exception {
    write(dir, "e7/0.csv", table(7, 7, 0));
    write(dir, "e7/a\\b.log", "");
    write(dir, "e7-coverage.csv", WatchRig.COVERAGE);
    assertThat(seal(Sealer.DEFAULT, "e7").hashes()).hasSize(3);
    assertThat(Files.readAllLines(dir.resolve("e7.done")))
        .containsExactlyInAnyOrderElementsOf(
            Files.readAllLines(manifest(dir, "own", "exposure 7\\nprevious 6", "e7/* e7-*")));
  }

  @Test
  void looseFilesAreNotSealedWhileOneOfThemIsBeingWritten() throws Exception {
    write(dir, "e7-chip0.csv", table(7, 7, 0));
    write(dir, "e8-chip1.csv.part", "");
    for (String name :
        List.of("e7-chip1.csv.part", ".e7-chip1.csv.Ab12Cd", "e7-coverage.csv.tmp")) {
      Path unfinished = write(dir, name, "");
      assertThatThrownBy(() -> number("e7"))
          .hasMessageContaining(name + " has the name of an unfinished");
      Files.delete(unfinished);
    }
    assertThat(number("e7")).isEqualTo(7);
  }

  @Test
  void exposuresAreNumberedByTheirTimesAndKeepTheirNumbers() throws Exception {
    Path vela = write(dir, "vela.csv", table(0, 1, 0));
    Path orion = write(dir, "orion.csv", table(2027010500002L, 2, 0));
    assertThat(Sealer.DEFAULT.seal(List.of(orion, vela)))
        .map(it -> it.file().getFileName() + " " + it.id())
        .containsExactly("vela.csv.done 1", "orion.csv.done 2");
    assertThat(shell(dir, "rm *.done; mv orion.csv renamed.csv")).isZero();
    assertThat(number("renamed.csv")).isEqualTo(2);
    write(dir, "vela.csv", table(0, 1, 5));
    assertThat(number("vela.csv")).as("mended").isOne();
    write(dir, "vela.csv", table(0, 3, 0));
    assertThat(number("vela.csv")).as("the name is used again").isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "exposureId,mjd,band,ra,dec,flux[count],fluxErr[count]\n501,60001,r,1,1,1,1\n",
        "exposureId,ra,dec,flux,fluxErr\n501,1,1,1,1\n",
        "exposureId,mjd,band,ra,dec,flux,fluxErr\n501,2460001.5,r,1,1,1,1\n",
        "exposureId,mjd,band,east,north,light,noise\n501,60001,r,1,1,1,1\n"
      })
  void aTableThatOnlyTheSendersOptionsMakeReadableKeepsItsId(String table) throws Exception {
    write(dir, "vela.csv", table);
    assertThat(number("vela.csv")).isEqualTo(501);
  }

  @Test
  void theCountGoesOnFromAStatedIdOrAnotherManifest() throws Exception {
    for (int at = 1; at <= 4; at++) {
      write(dir, "n" + at + ".csv", table(0, at, 0));
    }
    seal(stating(1001, 0), "n1.csv");
    assertThat(seal(Sealer.DEFAULT, "n1.csv").previous()).isZero();
    assertThat(number("n2.csv")).isEqualTo(1002);
    manifest(dir, "by-hand", "exposure 1003", "n3.csv");
    assertThat(number("n4.csv")).isEqualTo(1004);
    assertThat(number("n3.csv")).isEqualTo(1003);
  }

  @Test
  void filesWithNoTimeAreKnownByTheirBytes() throws Exception {
    write(dir, "a.csv", "ra,dec,flux,fluxErr\n1,1,1,1\n");
    write(dir, "b.csv", "ra,dec,flux,fluxErr\n2,1,1,1\n");
    assertThat(List.of(number("a.csv"), number("b.csv"), number("a.csv")))
        .containsExactly(1L, 2L, 1L);
    write(dir, "a.csv", "ra,dec,flux,fluxErr\n3,1,1,1\n");
    assertThatThrownBy(() -> number("a.csv")).hasMessageContaining("--exposure N");
  }

  @Test
  void oneChipsFileIsNeverSealedAsTheWholeUnasked() throws Exception {
    write(dir, "e7-chip3.csv", table(7, 7, 0));
    assertThat(seal(Sealer.DEFAULT, "e7-chip3.csv").chips()).containsExactly(3);
    assertThat(seal(Sealer.DEFAULT, "e7").chips()).isEmpty();
    write(dir, "e7/3.csv", table(7, 7, 0));
    assertThatThrownBy(() -> number("e7/3.csv")).hasMessageContainingAll("--chip 3", "--whole");
    write(dir, "e8/ccd3.csv", table(0, 8, 0));
    assertThatThrownBy(() -> number("e8/ccd3.csv")).hasMessageContaining("--exposure N");
  }

  @Test
  void aTableOfAnyEndingGivesItsId() throws Exception {
    write(dir, "e7/a.log", "all went well\n");
    write(dir, "e7/b.cat", table(7, 7, 0));
    assertThat(number("e7")).isEqualTo(7);
  }

  @Test
  void aStatedIdMustBeTheTables() throws Exception {
    write(dir, "e7.csv", table(7, 7, 0));
    assertThatThrownBy(() -> seal(stating(8, 7), "e7.csv")).hasMessageContaining("exposure 7");
    assertThat(dir.resolve("e7.csv.done")).doesNotExist();
  }
}
