package skytile.telescope;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static skytile.telescope.TestFiles.write;
import static skytile.telescope.TestFiles.writeSealed;
import static skytile.telescope.WatchRig.row;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.exposure.Exposure;

/** Pipelines that seal the pieces of an exposure, or of a chip, one by one. */
class CutFilesTest extends WatchedCamera {
  private static final String LATE = "the exposure was saved without";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "dia_1_chunk0.csv",
        "part-00000.csv",
        "dia_1.000.csv",
        "dia_1_aa.csv",
        "20270105_0001_0.csv",
        "e1_2of3.csv",
        "e1_batch1.csv",
        "e1_part1/cat.csv"
      })
  void whatIsNamedAsAPieceWaitsThoughItHasEveryChip(String name) throws Exception {
    sealEntry(name, table(1, 0, 1, 2, 3));
    for (String chips : List.of("", "0-3")) {
      watch(chips);
      waitsFor("named like one of several pieces");
    }
    rig.chips.clear();
    watch("any");
    assertThat(rig.settle()).containsExactly(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "dia_%s_v1.csv",
        "dia_%s_cam0.csv",
        "field%s_0001.csv",
        "cam%s_0000.csv",
        "2027-01-05_03-0%s-00.csv",
        "dia1_%s.csv",
        "batch%s.csv",
        "counterpart%s.csv",
        "dia_%s_1of1.csv",
        "e%s/part-0.csv"
      })
  void otherNumbersInANameHoldNothing(String name) throws Exception {
    watch("0-3");
    sealEntry(name.formatted(1), table(1, 0, 1, 2, 3));
    assertThat(rig.settle()).as(rig.output()).containsExactly(1);
    sealEntry(name.formatted(2), table(2, 1, 2));
    assertThat(rig.settle()).as(rig.output()).containsExactly(1, 2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "e7_a",
        "dia_7.000",
        "dia_7_r.000",
        "e7_aa_r",
        "dia_20270105_7_a",
        "f12_7.00",
        "v7.00",
        "20270105T031507_7.000",
        "20270105T031507_007.00",
        "20270105T031507_7_a"
      })
  void aFirstPieceWaitsWhateverItsIdAndChips(String name) throws Exception {
    rig.allowsGaps = true;
    for (int id : List.of(0, 7, 1007)) {
      Files.deleteIfExists(inbox.resolve(name + ".csv.done"));
      sealEntry(name + ".csv", WatchRig.table(id, 7, 0));
      watch("0-0");
      waitsFor("named like one of several pieces");
      assertThatThrownBy(() -> rig.ingest(List.of(inbox))).hasMessageContaining("several pieces");
    }
    rig.chips.clear();
    watch("any");
    assertThat(rig.settle()).containsExactly(7);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "20270105_0000",
        "20270105.000",
        "20270105_a",
        "20270105_file0001",
        "obs5_0000",
        "obs1_r_0000",
        "night3.000",
        "field12_a",
        "dia_7_r",
        "dia_7_r_01",
        "dia_7_000",
        "dia_7_v1.0",
        "dia_7_exp30.00",
        "dia_60007.000",
        "20270105T031507_v2.0",
        "dia_2027010500007_v1.00",
        "dia_20270105_v1.000",
        "dia_20270105T031507_r_30.00",
        "2027-01-05T03:15:07_7.00",
        "20270105T031507.000",
        "2027-01-05_031507.000",
        "2027-01-05T03:15:07.000"
      })
  void aTimeAVersionOrAFirstFrameIsNoPiece(String name) throws Exception {
    rig.allowsGaps = true;
    watch("0-0");
    sealEntry(name + ".csv", WatchRig.table(0, 7, 0));
    assertThat(rig.settle()).as(rig.output()).containsExactly(7);
  }

  @Test
  void ingestReadsAPiecesFolderAboveTheFilesThatItIsGiven() throws Exception {
    watch("0-1");
    rig.ingest(List.of(writeSealed(inbox, "archive_part1/dia_1.csv", table(1, 0, 1))));
    rig.ingest(sealChips("shard0/e2", 2));
    List<Path> piece = sealChips("e3/chunk0", 3);
    assertThatThrownBy(() -> rig.ingest(piece)).hasMessageContaining("one of several pieces");
    assertThat(rig.numbers()).containsExactly(1, 2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"%s_part0", "chip%s/chunk-1", "chip%s/1of2"})
  void theChipsFirstFilesWaitForASealOfAll(String name) throws Exception {
    watch("0-1");
    Path first = writeSealed(inbox, "e1/" + name.formatted(0) + ".csv", table(1, 0));
    Path second = writeSealed(inbox, "e1/" + name.formatted(1) + ".csv", table(1, 1));
    waitsFor("its chip may have further files");
    Sealer.seal(first.getParent());
    Sealer.seal(second.getParent());
    assertThat(rig.settle()).as(rig.output()).containsExactly(1);
  }

  @ParameterizedTest
  @CsvSource({
    "chunk0/%s.csv, true",
    "chunk0/%s.csv, false",
    "chip%s/chunk0/cat.csv, true",
    "chunk0/chip%s/cat.csv, false",
    "chip%s.000.csv, false",
    "chip%s_a.csv, false"
  })
  void aCounterInAFolderOrAfterTheChipWaitsToo(String name, boolean sealsFolders) throws Exception {
    watch("0-1");
    for (int chip = 0; chip < 2; chip++) {
      Path file = write(inbox, "e1/" + name.formatted(chip), table(1, chip));
      Sealer.seal(sealsFolders ? file.getParent() : file);
    }
    waitsFor("named like one of several pieces");
    Sealer.seal(inbox.resolve("e1"));
    assertThat(rig.settle()).as(rig.output()).containsExactly(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"shard%2$s/%1$s.csv", "chip%s_01.csv", "chip%s_v0.csv"})
  void workersFoldersAndVersionsOfChipsHoldNothing(String name) throws Exception {
    watch("0-3");
    for (int chip = 0; chip < 4; chip++) {
      writeSealed(inbox, "e1/" + name.formatted(chip, chip / 2), table(1, chip));
    }
    assertThat(rig.settle()).as(rig.output()).containsExactly(1);
  }

  @Test
  void aSealedFoldersVersionAndATargetsFrameAreNoPieces() throws Exception {
    rig.allowsGaps = true;
    watch("0-1");
    sealEntry("M2_0001.csv", table(2, 0, 1));
    assertThat(rig.settle()).as(rig.output()).containsExactly(2);
    for (int chip = 0; chip < 2; chip++) {
      sealEntry("visit3_01/" + chip + ".csv", table(3, chip));
      sealEntry("visit4.000/" + chip + ".csv", table(4, chip));
    }
    assertThat(rig.settle()).as(rig.output()).containsExactly(2, 3);
    assertThat(lastHold()).contains("visit4.000", "one of several pieces");
  }

  @Test
  void ingestRefusesAPiecesFolderAndTakesAPartOfAnArchive() throws Exception {
    sealEntry("archive_part1/dia_1.csv", table(1, 0, 1));
    sealEntry("archive_part1/dia_2.csv", table(2, 0, 1));
    rig.ingest();
    sealEntry("e3_part1/cat.csv", table(3, 0, 1));
    assertThatThrownBy(rig::ingest).hasMessageContaining("one of several pieces");
    assertThat(rig.numbers()).containsExactly(1, 2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"%s.csv", "R%s_v2.csv"})
  void aRaftsNameOnTheEntryItselfLeavesItsFilesTheirNumbers(String name) throws Exception {
    watch("0-2");
    for (int raft = 0; raft < 3; raft++) {
      assertThat(rig.settle()).isEmpty();
      writeSealed(inbox, "e1_R1/" + name.formatted(raft), table(1, 2 * raft, 2 * raft + 1));
      writeSealed(inbox, "e2/R1/" + raft + ".csv", table(2, 2 * raft, 2 * raft + 1));
    }
    assertThat(rig.settle()).as(rig.output()).containsExactly(1);
    assertThat(lastHold()).contains("e2", "2 of the --chips have no file yet");
  }

  @Test
  void aChipWaitsForAFurtherPieceThatIsUnfinished() throws Exception {
    watch("0-1");
    sealPartitions(1);
    write(inbox, "e1/detector=1/part-1.csv.tmp", table(1));
    waitsFor("part-1.csv.tmp has the name of an unfinished file");
  }

  @Test
  void ingestRefusesASealedPieceAndTakesAPartitionsFile() throws Exception {
    Path piece = writeSealed(inbox, "dia_1_chunk0.csv", table(1, 0, 1));
    assertThatThrownBy(rig::ingest).hasMessageContaining("one of several pieces");
    Files.delete(piece);
    Files.delete(FileNames.sealOf(piece));
    writeSealed(inbox, "exposureId=1/part-0.csv", table(1, 0, 1));
    rig.ingest();
    assertThat(rig.numbers()).containsExactly(1);
  }

  /** Its first files are just those of a pipeline with one for each chip. */
  @ParameterizedTest
  @CsvSource({"1, false", "6, false", "6, true"})
  void aChipsLateFileHoldsTheQueueAndLaterChipsNeedASealOfAll(int saved, boolean restarts)
      throws Exception {
    watch("0-1");
    for (int id = 1; id <= saved; id++) {
      sealPartitions(id);
    }
    assertThat(rig.settle()).hasSize(saved);
    Thread.sleep(20); // So that the clock that stamps files has moved.
    Path late = writeSealed(inbox, "e1/detector=0/part-1.csv", table(1) + "0," + row(1, 1, 5));
    if (restarts) {
      rig.restart();
      rig.settle();
    }
    rig.settle();
    assertThat(lastHold()).contains("holding the queue at e1", LATE);

    giveUp(late);
    sealPartitions(saved + 1);
    assertThat(rig.settle()).hasSize(saved);
    assertThat(lastHold()).contains("a chip has had several such files");
    Sealer.seal(inbox.resolve("e" + (saved + 1)));
    assertThat(rig.settle()).as(rig.output()).hasSize(saved + 1);
  }

  /** The first half is just the whole file of a smaller camera, or of a cloudy night. */
  @ParameterizedTest
  @ValueSource(strings = {"", "0-3"})
  void aLateHalfHoldsTheQueueAndNoLaterHalfGoesAlone(String chips) throws Exception {
    watch(chips);
    writeSealed(inbox, "alpha_1-coverage.csv", ALL_COVERED);
    sealEntry("alpha_1.csv", table(1, 0, 1));
    assertThat(rig.settle()).containsExactly(1);
    Path late = writeSealed(inbox, "beta_1.csv", table(1, 2, 3));
    writeSealed(inbox, "alpha_2-coverage.csv", ALL_COVERED);
    sealEntry("alpha_2.csv", table(2, 0, 1));
    assertThat(rig.settle()).containsExactly(1);
    assertThat(lastHold()).contains("holding the queue at beta_1.csv", LATE);
    assertThat(rig.watcher().heldSeconds()).isPositive();

    giveUp(late);
    assertThat(rig.settle()).containsExactly(1);
    assertThat(lastHold()).contains("alpha_2.csv may be only a part");
  }

  @Test
  void aLateCopyOrASecondTakeStopsNoPipelineOfWholeFiles() throws Exception {
    watch("0-3");
    sealEntry("dia_1.csv", table(1, 0, 1, 2, 3));
    sealEntry("dia_1_copy.csv", table(1, 0, 1, 2, 3));
    assertThat(rig.settle()).containsExactly(1);
    sealEntry("spare_1.csv", table(1, 0, 1, 2, 3));
    sealEntry("dia_2.csv", table(2, 0, 1));
    assertThat(rig.settle()).as(rig.output()).containsExactly(1, 2);
    Path again = writeSealed(inbox, "dia_2_again.csv", table(2, 0, 1, 2));
    rig.settle();
    assertThat(lastHold()).contains("holding the queue at dia_2_again.csv");
    giveUp(again);
    sealEntry("dia_3.csv", table(3, 3));
    assertThat(rig.settle()).as(rig.output()).containsExactly(1, 2, 3);
  }

  @Test
  void aTableThatComesAfterItsFoldersSealIsNamedAndKept() throws Exception {
    watch("");
    sealEntry("e1/alpha.csv", table(1, 0, 1));
    assertThat(rig.settle()).containsExactly(1);
    Path late = write(inbox, "e1/beta.csv", table(1, 2, 3));
    rig.settle();
    assertThat(rig.output()).containsOnlyOnce("beta.csv came after the seal, so " + LATE);
    assertThat(late).exists();
  }

  static IntStream seeds() {
    return IntStream.range(0, 24);
  }

  /** The names say nothing, and a piece may have rows on every chip. */
  @ParameterizedTest
  @MethodSource("seeds")
  void nothingIsSavedShortOnceTheFolderShowsASecondPiece(int seed) throws Exception {
    SplittableRandom random = new SplittableRandom(seed);
    watch(List.of("", "0-3", "any").get(seed % 3));
    String name = List.of("x%s_%s.csv", "%2$s_%1$s.csv", "%2$s%1$s/cat.csv").get(random.nextInt(3));
    boolean isLate = random.nextBoolean();
    List<Exposure> before = List.of();
    for (int id = 1; id <= 2; id++) {
      List<String> rows = new ArrayList<>();
      for (int at = 0; at < 16; at++) {
        rows.add(at / 4 + "," + row(id, id, at));
      }
      if (random.nextBoolean()) {
        Collections.shuffle(rows, random);
      }
      int cut = random.nextInt(8, 16);
      sealEntry(name.formatted(id, "kq"), table(id) + String.join("", rows.subList(0, cut)));
      if (isLate && id == 1) {
        rig.settle();
        before = List.copyOf(rig.saved.values());
      }
      String rest = table(id) + String.join("", rows.subList(cut, 16));
      if (isLate || random.nextBoolean()) {
        sealEntry(name.formatted(id, "wz"), rest);
      } else {
        write(inbox, name.formatted(id, "wz"), rest + "3,");
      }
    }
    if (random.nextBoolean()) {
      rig.restart();
    }
    assertThat(rig.settle()).as(rig.output()).hasSameSizeAs(before);
    assertThat(lastHold())
        .containsPattern(before.isEmpty() ? "only a part|holds other (rows|chips)" : LATE);
    assertThat(inbox.resolve(name.formatted(1, "wz"))).exists();
  }

  @Test
  void aRunsFolderThatIsNamedByItsStartIsNoExposures() throws Exception {
    watch("0-1");
    rig.ingest(List.of(writeSealed(inbox, "20270105_221500/part1/dia_1.csv", table(1, 0, 1))));
    rig.ingest(sealChips("20270105_031500/part1/e2", 2));
    List<Path> piece = sealChips("20270105_000003/chunk0", 3);
    assertThatThrownBy(() -> rig.ingest(piece)).hasMessageContaining("one of several pieces");
    assertThat(rig.numbers()).containsExactly(1, 2);
  }

  @Test
  void anEntryThatMayBeOneRaftWaitsForASealAndAListOfChips() throws Exception {
    watch("0-2");
    for (int file = 0; file < 3; file++) {
      writeSealed(inbox, "e1_R1/cat_" + file + ".csv", table(1, 2 * file, 2 * file + 1));
    }
    waitsFor("run 'skytile seal' on their folder, and list the camera's chips");
    Sealer.seal(inbox.resolve("e1_R1"));
    assertThat(rig.settle()).isEmpty();
    watch("0-17");
    assertThat(rig.settle()).isEmpty();
    watch("0-5");
    assertThat(rig.settle()).as(rig.output()).containsExactly(1);
    assertThat(rig.saved.get(1L).size()).isEqualTo(6);
  }

  private List<Path> sealChips(String folder, int id) throws Exception {
    return List.of(
        writeSealed(inbox, folder + "/0.csv", table(id, 0)),
        writeSealed(inbox, folder + "/1.csv", table(id, 1)));
  }

  private void sealPartitions(int id) throws Exception {
    for (int chip = 0; chip < 2; chip++) {
      writeSealed(inbox, "e%s/detector=%s/part-0.csv".formatted(id, chip), table(id, chip));
    }
  }

  /** As the message says, and with a restart. */
  private void giveUp(Path file) throws Exception {
    Files.move(file, file.resolveSibling(file.getFileName() + FileNames.SKIP));
    rig.restart();
  }
}
