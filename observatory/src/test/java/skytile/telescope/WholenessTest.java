package skytile.telescope;

import static org.assertj.core.api.Assertions.assertThat;
import static skytile.telescope.TestFiles.shell;
import static skytile.telescope.TestFiles.write;
import static skytile.telescope.TestFiles.writeSealed;
import static skytile.telescope.WatchRig.COVERAGE;
import static skytile.telescope.WatchRig.row;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.exposure.Coverage;
import skytile.exposure.Exposure;

/** A camera of four chips, and what tells one of them from a cloudy exposure. */
class WholenessTest extends WatchedCamera {
  @ParameterizedTest
  @CsvSource({
    "any, e%s, false",
    "any, 20270105_000%s, false",
    "any, 20270105T03000%s_r, false",
    "0-3, dia_%s_v2, true",
    "0-3, e%s, true",
    "0-3, 20270105_000%s, true",
    "'', ztf_20270105_00000%s, false",
    "any, dia_%s, false",
    "'', dia_%s_v7, false",
    "'', dia_%s, true",
    "'', e%s, false"
  })
  void wholeFilesGoUnattendedThroughClouds(String chips, String name, boolean hasCoverage)
      throws Exception {
    watch(chips);
    int[][] withRows = {{1}, {}, {0, 2}, {0}};
    for (int id = 1; id <= withRows.length; id++) {
      if (hasCoverage) {
        write(inbox, name.formatted(id) + "-coverage.csv", ALL_COVERED);
      }
      writeSealed(inbox, name.formatted(id) + ".ecsv", stamped(id, withRows[id - 1]));
    }
    assertThat(rig.settle()).as(rig.output()).containsExactly(1, 2, 3, 4);
    assertThat(rig.saved.values()).map(Exposure::size).containsExactly(1, 0, 2, 1);
    assertThat(rig.saved.values())
        .map(it -> it.coverage().size())
        .containsOnly(hasCoverage ? 4 : 0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"x%s_v9.csv", "run%s/cat_9.csv"})
  void oneClearExposureShowsForGoodThatFilesOfItsFormAreWhole(String name) throws Exception {
    watch("0-3");
    sealEntry(name.formatted(1), table(1, 0, 1, 2, 3));
    assertThat(rig.settle()).containsExactly(1);
    rig.restart();
    sealEntry(name.formatted(2), table(2, 2));
    assertThat(rig.settle()).as(rig.output()).containsExactly(1, 2);
    sealEntry(name.formatted(3).replace(".csv", "_a.csv"), table(3, 0));
    assertThat(rig.settle()).containsExactly(1, 2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "e1_north.csv",
        "north1.csv",
        "alpha_1.csv",
        "e1.csv",
        "e1/alpha.csv",
        "20270105_0001_01.csv",
        "e1_a/cat.csv",
        "e1/half0.csv",
        "e1/north.csv",
        "e1/part-0.csv",
        "e1/1.csv"
      })
  void aSealedHalfOfTheCameraWaits(String name) throws Exception {
    watch("0-3");
    sealEntry(name, table(1, 0, 1));
    waitsFor("may be only a part");
  }

  @Test
  void aSealedFolderWithAsManyRaftsAsAClearOneMayHaveQuietChips() throws Exception {
    watch("0-6");
    write(inbox, "e1/R0.csv", table(1, 0, 1, 2));
    write(inbox, "e1/R1.csv", table(1, 3, 4, 5));
    sealEntry("e1/R2.csv", table(1, 6));
    assertThat(rig.settle()).containsExactly(1);
    for (int id = 2; id <= 4; id++) {
      // With its own log, with one of 4.0, and with none, as a standby has.
      String log = Files.readString(rig.log);
      Files.writeString(rig.log, id == 2 ? log : id == 3 ? log.replaceAll(".* held", "") : "");
      rig.restart();
      write(inbox, "e%s/R0.csv".formatted(id), id < 4 ? table(id, 0, 1, 2) : table(id, 1));
      write(inbox, "e%s/R1.csv".formatted(id), id == 2 ? table(id, 3, 4, 5) : table(id, 3, 5));
      sealEntry("e%s/R2.csv".formatted(id), id == 2 ? table(id, 6) : table(id));
      assertThat(rig.settle()).as(rig.output()).hasSize(id);
    }
    write(inbox, "e5/R0.csv", table(5, 0, 1, 2));
    sealEntry("e5/R1.csv", table(5, 3, 4, 5));
    assertThat(rig.settle()).hasSize(4);
    assertThat(rig.output()).contains("a raft's file may be missing");
  }

  @ParameterizedTest
  @CsvSource({"'', true", "0-3, true", "any, false"})
  void aSealedFolderWithOneTableGoesThroughClouds(String chips, boolean beginsClear)
      throws Exception {
    watch(chips);
    for (int id = 1; id <= 2; id++) {
      write(inbox, "e" + id + "/coverage.csv", ALL_COVERED);
      sealEntry(
          "e" + id + "/sources.csv", id == 1 && beginsClear ? table(1, 0, 1, 2, 3) : table(id, 2));
    }
    assertThat(rig.settle()).as(rig.output()).containsExactly(1, 2);
    assertThat(rig.saved.get(2L).coverage().size()).isEqualTo(4);
  }

  @ParameterizedTest
  @ValueSource(strings = {"north1.csv", "dia_0001.csv", "e1.csv", "e1/sources.csv"})
  void aFileThatStatesNoChipIsHeldToTheList(String name) throws Exception {
    watch("0-3");
    sealEntry(name, WatchRig.table(1, 1, 0));
    waitsFor("it states no chip");
  }

  @Test
  void aFirstChunkWaitsThoughAnEarlierExposureFittedIntoOne() throws Exception {
    watch("0-3");
    sealEntry("dia_1_chunk0.csv", table(1, 0, 1, 2, 3));
    sealEntry("dia_2_chunk0.csv", table(2, 0, 1));
    assertThat(rig.settle()).as("the chunk was saved").doesNotContain(2);
  }

  @Test
  void aPartWithNineTenthsOfTheCameraWaitsUnlessItsCoverageHasNoMore() throws Exception {
    watch("0-9");
    sealEntry("e1/science.csv", table(1, IntStream.range(0, 9).toArray()));
    waitsFor("such as chip 9");
    sealEntry(
        "e1/coverage.csv",
        IntStream.range(1, 9)
            .mapToObj(chip -> chip + ",900,0,0,9,0,9,9,0,9\n")
            .collect(Collectors.joining("", COVERAGE, "")));
    assertThat(rig.settle()).as(rig.output()).containsExactly(1);
  }

  @Test
  void aTableOfSeveralExposuresNeedsEachChipInEachOfThem() throws Exception {
    watch("0-3");
    sealEntry("night1.csv", table(1, 0, 1, 2, 3) + "2," + row(2, 2, 2));
    waitsFor("may be only a part");
    sealEntry("night1.csv", table(1, 0, 1, 2, 3) + table(2, 0, 1, 2, 3).replace(table(2), ""));
    assertThat(rig.settle()).as(rig.output()).containsExactly(1, 2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aClearExposureIsFoundFarBackWithALogOfRelease4OrNone(boolean hasLog) throws Exception {
    watch("any");
    int last = 8;
    for (int id = 1; id <= last; id++) {
      sealEntry("dia_" + id + ".csv", id == 2 ? table(id, 0, 1, 2, 3) : table(id, 0, 1));
    }
    assertThat(rig.settle()).hasSize(last);
    Files.writeString(rig.log, hasLog ? Files.readString(rig.log).replaceAll(".* held", "") : "");
    watch("0-3");
    sealEntry("dia_9.csv", table(9, 3));
    for (int look = 0; look < last; look++) {
      rig.poll();
    }
    assertThat(rig.settle()).as(rig.output()).hasSize(last + 1);
  }

  @Test
  void aDeadChipThatIsMarkedNeedsNoRowsInAPrecedent() throws Exception {
    watch("0-3");
    for (int id = 1; id <= 3; id++) {
      if (id < 3) {
        write(inbox, "e" + id + "/chip3.missing", "");
      }
      sealEntry("e" + id + "/sources.csv", id == 2 ? table(id, 0) : table(id, 0, 1, 2));
    }
    assertThat(rig.settle()).as(rig.output()).containsExactly(1, 2);
  }

  @ParameterizedTest
  @CsvSource({
    "20270105T030001_f812, 20270105T030002_f37, 1",
    "20270105T090001_0812, 20270105T230002_0001, 2",
    "20270105T090001_0812, 20270106T010002_0031, 2",
    "exp_00001230, exp_00001231, 2",
    "exp_00001230, exp_00001232, 1"
  })
  void onlyANumberThatRisesOrStartsAgainIsACounter(String first, String second, int saved)
      throws Exception {
    watch("any");
    sealEntry(first + ".csv", WatchRig.table(0, 1, 0));
    sealEntry(second + ".csv", WatchRig.table(0, 2, 0));
    assertThat(rig.settle()).as(rig.output()).hasSize(saved);
  }

  @Test
  void aChipOfSeveralFilesNeedsOneSealOfThem() throws Exception {
    watch("0-1");
    writeSealed(inbox, "e1/detector=0/part-0.csv", table(1, 0));
    writeSealed(inbox, "e1/detector=0/part-1.csv", table(1) + "0," + row(1, 1, 5));
    writeSealed(inbox, "e1/detector=1/part-0.csv", table(1, 1));
    waitsFor("sealed apart");
    writeSealed(inbox, "e1/detector=1/part-1.csv", table(1) + "1," + row(1, 1, 6));
    Sealer.seal(inbox.resolve("e1/detector=0"));
    waitsFor("sealed apart");
    Sealer.seal(inbox.resolve("e1/detector=1"));
    assertThat(rig.settle()).as(rig.output()).containsExactly(1);
    assertThat(rig.saved.get(1L).size()).isEqualTo(4);
  }

  @ParameterizedTest
  @ValueSource(strings = {"e1/raft0/sources.csv", "e1/raft0", "e1"})
  void aRaftInAFolderOfItsOwnIsAwaitedUntilItIsMarked(String sealed) throws Exception {
    watch("0-1");
    write(inbox, "e1/raft0/sources.csv", table(1, 0, 1, 2));
    Sealer.seal(inbox.resolve(sealed));
    waitsFor("of the --chips");
    write(inbox, "e1/raft1/sources.csv.missing", "");
    assertThat(rig.settle()).as(rig.output()).containsExactly(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"raft%s/cat_v2", "raft%s/dia_%s", "raft=%s/part-0", "R%s/dia/cat", "raft%s_e%s"})
  void aRaftsOtherNumbersDoNotMakeItTheExposure(String name) throws Exception {
    watch("0-2");
    for (int id = 1; id <= 2; id++) {
      for (int raft = 0; raft < 3; raft++) {
        assertThat(rig.settle()).as(rig.output()).hasSize(id - 1);
        String file = "e" + id + "/" + name.formatted(raft, id) + ".csv";
        String rows = table(id, 3 * raft, 3 * raft + 1, 3 * raft + 2, 9 + raft);
        if (id == 1) {
          writeSealed(inbox, file, rows);
        } else {
          sealEntry(file, rows);
        }
      }
    }
    assertThat(rig.settle()).as(rig.output()).containsExactly(1, 2);
  }

  @Test
  void whatRelease4SavedWithNoLimitsOnAQuietChipStaysAsItWas() throws Exception {
    watch("any");
    write(inbox, "e1/coverage.csv", ALL_COVERED);
    write(inbox, "e1/chip0/cat.csv", table(1, 0));
    sealEntry("e1/chip1/cat.csv", table(1, 1));
    assertThat(rig.settle()).containsExactly(1);
    sealEntry("e1/chip2/cat.csv", table(1));
    rig.restoreTo(0);
    assertThat(rig.settle()).as(rig.output()).containsExactly(1);
    assertThat(rig.saved.get(1L).coverage().size()).isEqualTo(2);
    Files.delete(rig.log);
    rig.restart();
    sealEntry("e2.csv", table(2, 0));
    assertThat(rig.settle()).as(rig.output()).containsExactly(1, 2);
  }

  @ParameterizedTest
  @CsvSource({"20270105T03000%s.csv, 0", "20270105T03000%s_v2.csv, 1"})
  void anEntryThatNoNumberOrdersGoesOnlyWhereGapsAreAllowed(String name, int saved)
      throws Exception {
    watch("any");
    sealEntry(name.formatted(1), WatchRig.table(0, 1, 0));
    sealEntry(name.formatted(3), WatchRig.table(0, 3, 0));
    assertThat(rig.settle()).hasSize(saved);
    assertThat(rig.output()).contains("its name no counter", "--gaps");
    sealEntry(name.formatted(2), WatchRig.table(0, 2, 0));
    rig.allowsGaps = true;
    rig.restart();
    assertThat(rig.settle()).as(rig.output()).containsExactly(1, 2, 3);
  }

  @Test
  void aSealsTablesAreCountedWhereTheirNamesGiveNoChips() throws Exception {
    watch("0-3");
    write(inbox, "e1/a.csv", table(1, 0));
    write(inbox, "e1/b.csv", table(1));
    sealEntry("e1/c.csv", table(1, 2));
    waitsFor("of the --chips");
    sealEntry("e1/d.csv", table(1, 3));
    assertThat(rig.settle()).as(rig.output()).containsExactly(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "0-3"})
  void aTableThatHadASiblingBeforeIsNoWholeExposure(String chips) throws Exception {
    watch(chips);
    write(inbox, "e1/top.csv", table(1, 0, 1));
    sealEntry("e1/bottom.csv", table(1, 2, 3));
    sealEntry("e2/top.csv", table(2, 0, 1));
    assertThat(rig.settle()).containsExactly(1);
    assertThat(rig.output()).contains("top.csv may be only a part");
  }

  @Test
  void aLongCounterAfterATimeOfDayMayBeAChip() throws Exception {
    watch("0-3");
    sealEntry("dia_20270105T031500_0000.csv", table(1, 0));
    waitsFor("may be only a part");
  }

  @Test
  void aMissingRaftGivesNoFalseLimitsWhereOnlyOneHasRows() throws Exception {
    watch("0-1");
    writeSealed(inbox, "e1/R0.csv", table(1, 0, 1));
    writeSealed(inbox, "e1/coverage.csv", ALL_COVERED);
    write(inbox, "e1/R1.csv.missing", "");
    waitsFor("false upper limits");
  }

  @Test
  void aSealedChipThatItsFoldersSealOmitsIsNotGivenUp() throws Exception {
    rig.chipDeadline = Optional.of(Duration.ofSeconds(1));
    watch("0-1");
    sealEntry("e1/0.csv", table(1, 0));
    writeSealed(inbox, "e1/1.csv", table(1, 1));
    waitsFor("1.csv is not in");
  }

  @Test
  void anotherTakeWithFewerRowsIsNoRemnant() throws Exception {
    watch("any");
    sealEntry("e1/cat.csv", table(1, 0, 1, 2));
    assertThat(rig.settle()).containsExactly(1);
    Thread.sleep(20); // So that the clock that stamps files has moved.
    sealEntry("e1/cat.csv", table(1, 0, 3));
    rig.settle();
    assertThat(rig.output()).contains("holding the queue at e1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "any"})
  void withNoListAFileStillWaitsIfTheNextHoldsMoreOfItsExposure(String chips) throws Exception {
    watch(chips);
    writeSealed(inbox, "e1_a.csv", table(1, 0));
    writeSealed(inbox, "e1_b.csv", table(1, 1));
    waitsFor("e1_b.csv holds other chips of exposure 1");
  }

  @ParameterizedTest
  @CsvSource({"'', cat_0", "'', a", "0, cat_0"})
  void theOnlyChipThatIsLeftGivesNoFalseLimits(String chips, String name) throws Exception {
    watch(chips);
    write(inbox, "e1/coverage.csv", ALL_COVERED);
    sealEntry("e1/" + name + ".csv", table(1, 0));
    waitsFor("false upper limits");
    sealEntry("e1/coverage.csv", COVERAGE);
    assertThat(rig.settle()).as(rig.output()).containsExactly(1);
  }

  @Test
  void aChipThatIsMarkedBesideAFileOfSeveralGivesNoFalseLimits() throws Exception {
    watch("0-3");
    write(inbox, "e1-coverage.csv", ALL_COVERED);
    write(inbox, "e1-chip3.csv.missing", "");
    writeSealed(inbox, "e1.csv", table(1, 0, 1, 2));
    waitsFor("chip 3 is marked .missing");
  }

  @ParameterizedTest
  @CsvSource({
    "0-3, chip%s/cat.csv, chip3/cat.csv.missing",
    "0-3, %s/cat.csv, 3/cat.csv.missing",
    "0-3, chip%s/cat.csv, chip3.missing",
    "0-3, %s.csv, chip3.missing",
    "any, %s/cat.csv, 3/cat.csv.missing",
    "any, sources.csv, chip3.missing"
  })
  void aMarkedChipGivesNoLimitsWhateverItsWriterLeft(String chips, String name, String mark)
      throws Exception {
    watch(chips);
    write(inbox, "e1/" + name.formatted(3), table(1));
    for (int chip = 0; chip < 3; chip++) {
      write(
          inbox,
          "e1/" + name.formatted(chip),
          name.contains("%") ? table(1, chip) : table(1, 0, 1, 2));
    }
    write(inbox, "e1/" + mark, "");
    sealEntry("e1/coverage.csv", ALL_COVERED);
    assertThat(rig.settle()).as(rig.output()).containsExactly(1);
    assertThat(rig.saved.get(1L).coverage().chips())
        .map(Coverage.Chip::chip)
        .containsExactly(0, 1, 2);
  }

  @ParameterizedTest
  @CsvSource({
    "%s, 4, false",
    "%s, streaks, false",
    "S1%s, streaks, false",
    "S1%s, S14, false",
    "S1%s, S14, true",
    "%s, 4, true"
  })
  void anotherEmptyTableStandsForNoListedChip(String name, String other, boolean hasAPast)
      throws Exception {
    watch("0-3");
    int last = hasAPast ? 2 : 1;
    for (int id = 1; id <= last; id++) {
      for (int chip = 0; chip < (id == last ? 3 : 4); chip++) {
        write(inbox, "e%s/%s.csv".formatted(id, name.formatted(chip)), table(id, chip));
      }
      sealEntry("e%s/%s.csv".formatted(id, other), table(id));
    }
    assertThat(rig.settle()).hasSize(last - 1);
    assertThat(lastHold()).contains("such as chip 3");
  }

  @ParameterizedTest
  @CsvSource({
    "'0-2,4-6', a b c d? e g, false",
    "'0-2,4-6', a b c e f? g, true",
    "'0-2,4-6', a b c e g streaks?, false",
    "'0-2,4-6', S00 S01 S02 S10? S11 S20, false",
    "'0-2,4-6', S00 S01 S02 S11 S12? S20, true",
    "'0-2,4-6', kq zu ab mm? ty cd, true",
    "'0-2,4,6-7', S00 S01 S02 S11 S20 S21?, true"
  })
  void aFirstExposuresEmptyTableMustFitTheChipThatLacksRows(
      String chips, String names, boolean goes) throws Exception {
    watch(chips);
    var withRows = List.of(0, 1, 2, 4, 6).iterator();
    for (String name : names.split(" ", -1)) {
      sealEntry(
          "e1/" + name.replace("?", "") + ".csv",
          name.endsWith("?") ? table(1) : table(1, withRows.next()));
    }
    assertThat(rig.settle()).as(rig.output()).hasSize(goes ? 1 : 0);
    assertThat(lastHold()).contains(goes ? "saved 1" : "such as chip 5");
  }

  @ParameterizedTest
  @ValueSource(strings = {"raft%s/%s", "R0%s/S0%3$s", "raft%s/%4$c"})
  void chipsThatSealThemselvesMayLieInTheirRaftsFolders(String name) throws Exception {
    watch("0-3");
    for (int chip : List.of(0, 2, 1, 3)) {
      assertThat(rig.settle()).isEmpty();
      writeSealed(
          inbox,
          "e1/" + name.formatted(chip / 2, chip, chip % 2, 'a' + chip) + ".csv",
          table(1, chip));
    }
    assertThat(rig.settle()).as(rig.output()).containsExactly(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"tmpkqw2bzaf.csv", "e1-header.xml"})
  void aDigitInAStrayNameGivesUpNoSealedChip(String name) throws Exception {
    rig.chipDeadline = Optional.of(Duration.ofSeconds(1));
    watch("0-3");
    Path stray = write(inbox, "e1/" + name, "exposureId,mj");
    for (int chip = 0; chip < 4; chip++) {
      writeSealed(inbox, "e1/" + chip + ".csv", table(1, chip));
    }
    waitsFor(name + " has no seal");
    Files.delete(stray);
    assertThat(rig.settle()).containsExactly(1);
    assertThat(rig.saved.get(1L).size()).isEqualTo(4);
  }

  @ParameterizedTest
  @ValueSource(strings = {"1.csv", "1.csv.missing", "coverage.csv"})
  void whatNamesNoExposureDoesNotCountForTheNextOneOfItsFolder(String left) throws Exception {
    watch("0-1");
    writeSealed(inbox, "e1/0.csv", table(1, 0));
    if (left.equals("coverage.csv")) {
      writeSealed(inbox, "e1/1.csv", table(1, 1));
    }
    writeSealed(inbox, "e1/" + left, left.equals("coverage.csv") ? COVERAGE : table(1));
    assertThat(rig.settle()).containsExactly(1);
    Thread.sleep(20); // So that the clock that stamps files has moved.
    writeSealed(inbox, "e1/0.csv", table(2, 0));
    if (left.equals("coverage.csv")) {
      writeSealed(inbox, "e1/1.csv", table(2, 1));
    }
    assertThat(rig.settle()).containsExactly(1);
    assertThat(rig.output()).contains(left + " has not changed since");
    assertThat(shell(inbox, "touch e1/" + left)).isZero();
    assertThat(rig.settle()).as(rig.output()).containsExactly(1, 2);
  }

  @Test
  void aSurveysFirstSealedEntryWaitsForALateCoverage() throws Exception {
    rig.coverage = Optional.empty();
    watch("");
    writeSealed(inbox, "e1.csv", table(1, 0, 1, 2, 3));
    waitsFor("30 s to come");
    writeSealed(inbox, "e1-coverage.csv", ALL_COVERED);
    assertThat(rig.settle()).containsExactly(1);
    assertThat(rig.saved.get(1L).coverage().size()).isEqualTo(4);
  }

  /** Its header says which exposure it is, so it needs no rows. */
  private static String stamped(int id, int... chips) {
    String header =
        """
        # %%ECSV 1.0
        # datatype: [{name: chip}, {name: ra}, {name: dec}, {name: flux}, {name: fluxErr}]
        # meta: {exposureId: %s, mjd: 6000%1$s, band: r}
        chip ra dec flux fluxErr
        """
            .formatted(id);
    return IntStream.of(chips)
        .mapToObj(chip -> "%s 1.%1$s 1 1 1\n".formatted(chip))
        .collect(Collectors.joining("", header, ""));
  }
}
