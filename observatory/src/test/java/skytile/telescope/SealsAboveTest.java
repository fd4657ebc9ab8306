package skytile.telescope;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static skytile.telescope.TestFiles.write;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.table.FitsText;
import skytile.world.BadInput;
import skytile.world.KnownBug;

/** Ingest of files that lie deep in a sealed folder, under {@code --chips any}. */
class SealsAboveTest extends WatchedCamera {
  @ParameterizedTest
  @ValueSource(strings = {"e%s/chip%s/sources", "e%s/detector=%s/dia/part-0", "e%s/cat/%s"})
  void aCopyIsRefusedUntilItIsComplete(String name) throws Exception {
    List<Path> files = writeChips(name, 1);
    Sealer.seal(inbox.resolve("e1"));
    Files.writeString(files.getLast(), table(1));
    assertThatThrownBy(() -> rig.ingest(files)).hasMessageContaining("bytes that its seal gives");
    Files.delete(files.getLast());
    assertThatThrownBy(() -> rig.ingest(files.subList(0, 2))).hasMessageContaining("is not there");
    assertThat(rig.numbers()).isEmpty();
    rig.ingest(writeChips(name, 1));
    assertThat(rig.saved.get(1L).size()).isEqualTo(3);
  }

  @Test
  void aSealThatIsCutRefusesThem() throws Exception {
    List<Path> files = writeChips("e%s/chip%s/sources", 1);
    write(inbox, "e1.done", Seal.lineFor(inbox, files.getFirst()));
    assertThatThrownBy(() -> rig.ingest(files)).hasMessageContaining("lacks its last line");
  }

  @ParameterizedTest
  @ValueSource(strings = {"night/e%s/%s", "night/e%s/chip%s/sources"})
  void aSealedNightsExposuresMayBeSentAndDeletedOneByOne(String name) throws Exception {
    List<List<Path>> exposures = List.of(writeChips(name, 1), writeChips(name, 2));
    Sealer.seal(inbox.resolve("night"));
    for (List<Path> files : exposures) {
      rig.ingest(files);
      for (Path file : files) {
        Files.delete(file);
      }
    }
    rig.ingest(writeChips(name, 3));
    assertThat(rig.numbers()).containsExactly(1, 2, 3);
  }

  @Test
  void anExposureThatIsSealedAnewOutranksItsNightsSeal() throws Exception {
    List<Path> files = writeChips("night/e%s/chip%s/sources", 1);
    Sealer.seal(inbox.resolve("night"));
    Files.writeString(files.getFirst(), table(1));
    Files.delete(files.getLast());
    Sealer.seal(inbox.resolve("night/e1"));
    rig.ingest(files.subList(0, 2));
    assertThat(rig.saved.get(1L).size()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 250_000})
  void aNightsManifestIsNotReadForFilesWithANearerSeal(int lines) throws Exception {
    List<Path> files = writeChips("night/e%s/chip%s", 1);
    Sealer.seal(inbox.resolve("night/e1"));
    write(inbox, "night.done", Seal.lineFor(inbox, files.getFirst()).repeat(lines));
    rig.ingest(files);
    assertThat(rig.numbers()).containsExactly(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"e%s/chip%s", "obs%s/%s/sources", "cat/e%s_%s", "chip%2$s/dia_%1$s"})
  void theRestOfATidiedNightMayBeSentAtOnce(String name) throws Exception {
    List<Path> files = new ArrayList<>();
    for (int id = 1; id <= 3; id++) {
      files.addAll(writeChips("night/" + name, id));
    }
    Sealer.seal(inbox.resolve("night"));
    rig.ingest(files.subList(0, 3));
    for (Path file : files.subList(0, 3)) {
      Files.delete(file);
    }
    rig.ingest(files.subList(3, 9));
    assertThat(rig.numbers()).containsExactly(1, 2, 3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"raw/e1.fits.fz", "e1/img/diff.fits", "e1/chip0.fits"})
  void aNightsOtherProductsNeedNotBeKept(String other) throws Exception {
    List<Path> files = writeChips("night/e%s/chip%s", 1);
    sealNightWithAnAbsentFile(files, other);
    rig.ingest(files);
    assertThat(rig.numbers()).containsExactly(1);
  }

  @ParameterizedTest
  @CsvSource({
    "e1/north/sources.csv, e1/south/sources.csv",
    "e1/chip0.csv, e1/chip1.csv",
    "e1/north.csv, e1/south.csv",
    "e1/north.csv, e1/south.CSV.gz",
    "e1/north.csv e1/south.csv, e1/far_west.csv",
    "obs1/north/sources.csv, obs1/south/sources.csv",
    "e1/R0_S0.csv e1/R0_S1.csv, e1/R1_S0.csv",
    "obs1/north.csv obs1/south.csv, obs1/west.csv"
  })
  void anAbsentPartRefusesTheOthers(String there, String absent) throws Exception {
    List<Path> files = new ArrayList<>();
    for (String name : there.split(" ", -1)) {
      files.add(write(inbox, "night/" + name, table(1, files.size())));
    }
    sealNightWithAnAbsentFile(files, absent);
    assertThatThrownBy(() -> rig.ingest(files)).hasMessageContaining("is not there");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "any", "0-2"})
  void onlyTheCamerasChipsClearAnAbsentTableHoweverItIsNamed(String chips) throws Exception {
    rig.ingest(writeChips("past/e%s/chip%s", 1));
    watch(chips);
    Path half = write(inbox, "night/obs2/north.csv", table(2, 0, 1));
    sealNightWithAnAbsentFile(List.of(half), "obs2/south.csv");
    assertThatThrownBy(() -> rig.ingest(List.of(half))).isInstanceOf(BadInput.class);
    assertThat(rig.numbers()).containsExactly(1);

    List<Path> files = writeChips("night/e%s/chip%s", 2);
    sealNightWithAnAbsentFile(files, "e2/stars.csv");
    rig.ingest(files);
    assertThat(rig.numbers()).containsExactly(1, 2);
  }

  @Test
  void anExposureWithAQuietChipGoesOnceItIsSealedAsTheRefusalSays() throws Exception {
    rig.ingest(writeChips("past/e%s/chip%s", 1));
    List<Path> cloudy = List.of(write(inbox, "night/out/dia_2.csv", table(2, 0, 1)));
    sealNightWithAnAbsentFile(cloudy, "out/dia_1.csv");
    assertThatThrownBy(() -> rig.ingest(cloudy)).hasMessageContaining("run 'skytile seal'");
    Sealer.seal(cloudy.getFirst());
    rig.ingest(cloudy);
    assertThat(rig.numbers()).containsExactly(1, 2);
  }

  @Test
  @KnownBug(value = "seal-above-misses-an-absent-half", fails = "to raise a throwable")
  void aHalfIsRefusedThoughItsRowsStateNoChips() throws Exception {
    rig.ingest(List.of(write(inbox, "past/e1.csv", WatchRig.table(1, 1, 0))));
    List<Path> half = List.of(write(inbox, "night/e2/north.csv", WatchRig.table(2, 2, 0)));
    sealNightWithAnAbsentFile(half, "e2/south.csv");
    assertThatThrownBy(() -> rig.ingest(half)).hasMessageContaining("is not there");
  }

  @Test
  @KnownBug(value = "tidied-night-with-serial-names-refused", fails = "is not there")
  void anotherExposuresSerialNamesNeedNotBeKept() throws Exception {
    watch("0-2");
    List<Path> files = new ArrayList<>();
    for (int at = 0; at < 6; at++) {
      files.add(write(inbox, "night/out/cat_0000" + at + ".csv", table(1 + at / 3, at % 3)));
    }
    Sealer.seal(inbox.resolve("night"));
    rig.ingest(files.subList(0, 3));
    for (Path file : files.subList(0, 3)) {
      Files.delete(file);
    }
    assertThatCode(() -> rig.ingest(files.subList(3, 6))).doesNotThrowAnyException();
  }

  @ParameterizedTest
  @ValueSource(strings = {"out/cat_%05d", "obs1/job%d_ccd%d", "exposureId=1/part-%05d"})
  void anAbsentSecondPieceOfEveryChipRefusesTheFirst(String name) throws Exception {
    watch("0-3");
    List<Path> files = new ArrayList<>();
    for (int at = 0; at < 8; at++) {
      files.add(write(inbox, "night/" + name.formatted(at, at % 4) + ".csv", table(1, at % 4)));
    }
    assertTheFirstHalfIsRefused(files);
  }

  @ParameterizedTest
  @CsvSource({"cat/e3_chip%d, ''", "cat/e3_chip%d, any", "obs3/chip%d, ''", "obs3/chip%d, any"})
  void absentChipsRefuseTheOthersThoughTheLastExposuresLackedThem(String name, String chips)
      throws Exception {
    for (int id = 1; id <= 2; id++) {
      rig.ingest(List.of(write(inbox, "past/e" + id + ".csv", table(id, 0, 1))));
    }
    watch(chips);
    List<Path> files = new ArrayList<>();
    for (int chip = 0; chip < 4; chip++) {
      files.add(write(inbox, "night/" + name.formatted(chip) + ".csv", table(3, chip)));
    }
    assertTheFirstHalfIsRefused(files);
  }

  @ParameterizedTest
  @ValueSource(strings = {"img/diff_1.fits", "dia/img/dia_1.fits", "dia/diff.FITS.gz"})
  void imagesInAnotherFolderNeedNotBeKeptBesideFitsTables(String image) throws Exception {
    List<Path> files = List.of(writeFits("night/dia/cat/dia_1.fits"));
    sealNightWithAnAbsentFile(files, image);
    rig.ingest(files);
    assertThat(rig.numbers()).containsExactly(1);
  }

  @ParameterizedTest
  @CsvSource({"e1/north.fits, e1/south.fits", "e1/chip0/cat.fits, e1/chip1/cat.fits"})
  void anAbsentFitsTableRefusesOneBesideItOrNamedLikeIt(String there, String absent)
      throws Exception {
    List<Path> files = List.of(writeFits("night/" + there));
    sealNightWithAnAbsentFile(files, absent);
    assertThatThrownBy(() -> rig.ingest(files)).hasMessageContaining("is not there");
  }

  @Test
  @KnownBug(value = "seal-above-misses-an-absent-half", fails = "to raise a throwable")
  void aHalfIsRefusedThoughTheOtherIsFitsInAnotherFolder() throws Exception {
    List<Path> half = List.of(writeFits("night/e1/north/cat.fits"));
    sealNightWithAnAbsentFile(half, "e1/south/cat.fits");
    assertThatThrownBy(() -> rig.ingest(half)).hasMessageContaining("is not there");
  }

  @Test
  void halfTheRaftsAreRefusedThoughTheirChipsHaveTheListedNumbers() throws Exception {
    watch("0-3");
    List<Path> files = new ArrayList<>();
    for (int raft = 0; raft < 4; raft++) {
      files.add(write(inbox, "night/obs1/R" + raft + ".csv", table(1, 2 * raft, 2 * raft + 1)));
    }
    assertTheFirstHalfIsRefused(files);
  }

  private void assertTheFirstHalfIsRefused(List<Path> files) throws IOException {
    Sealer.seal(inbox.resolve("night"));
    int half = files.size() / 2;
    for (Path file : files.subList(half, files.size())) {
      Files.delete(file);
    }
    assertThatThrownBy(() -> rig.ingest(files.subList(0, half)))
        .hasMessageContaining("is not there");
  }

  private void sealNightWithAnAbsentFile(List<Path> files, String name) throws IOException {
    Path absent = write(inbox, "night/" + name, table(1, 9));
    StringBuilder lines = new StringBuilder(Seal.lineFor(inbox, absent));
    for (Path file : files) {
      lines.append(Seal.lineFor(inbox, file));
    }
    write(inbox, "night.done", lines + Seal.END);
    Files.delete(absent);
  }

  private Path writeFits(String name) throws IOException {
    String cards = "EXPID   = 1|FILTER  = 'r'";
    String table = FitsText.table("mjd,ra,dec,flux,fluxErr", cards, 60_001, 1, 1, 1, 1);
    return Files.writeString(write(inbox, name, ""), FitsText.primary("") + table, ISO_8859_1);
  }

  private List<Path> writeChips(String name, int id) throws IOException {
    List<Path> files = new ArrayList<>();
    for (int chip = 0; chip < 3; chip++) {
      files.add(write(inbox, name.formatted(id, chip) + ".csv", table(id, chip)));
    }
    return files;
  }
}
