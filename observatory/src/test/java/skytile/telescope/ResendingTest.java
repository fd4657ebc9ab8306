package skytile.telescope;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static skytile.telescope.TestFiles.manifest;
import static skytile.telescope.TestFiles.shell;
import static skytile.telescope.TestFiles.write;
import static skytile.telescope.TestFiles.writeSealed;
import static skytile.telescope.WatchRig.table;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.exposure.ContentHash;
import skytile.table.SurveyUnits;
import skytile.table.UnitsHistory;
import skytile.world.Await;

/** After a loss, files that are as they were go again by themselves, and nothing else does. */
class ResendingTest extends WatchedInbox {
  private void observe(int... ids) throws Exception {
    for (int id : ids) {
      writeSealed(inbox, "e" + id + ".csv", table(id, id, 0));
    }
  }

  private List<ContentHash> hashes() {
    return rig.saved.values().stream().map(ContentHash::of).toList();
  }

  @Test
  void inAFolderOnlyTheNewExposuresGetTheChecksOfNewOnes() throws Exception {
    rig.ingest(write(dir, "night/e1.csv", table(1, 1, 0)));
    write(dir, "night/e1.csv", "# ZP = 25\n" + table(1, 1, 0));
    write(dir, "night/e2.csv", "# ZP = 25\n" + table(2, 2, 0));
    assertThatThrownBy(() -> rig.ingest(dir.resolve("night"))).hasMessageContaining("e2.csv");
    write(dir, "night/e2.csv", table(2, 2, 0));
    rig.ingest(dir.resolve("night"));
    assertThat(rig.numbers()).containsExactly(1, 2);
  }

  @Test
  void aFolderComesBackThoughOneFileCannotBeReadUnderAnothersUnits() throws Exception {
    rig.ingest(write(dir, "night/e1.csv", TestFiles.HEADER + "1,60001,r,150,1,1,1\n"));
    rig.units = UnitsHistory.NONE.then(SurveyUnits.parse("ra=rad dec=rad"));
    rig.ingest(write(dir, "night/e2.csv", table(2, 2, 0)));
    List<ContentHash> before = hashes();
    rig.ingest(dir.resolve("night"));
    rig.restoreTo(0);
    rig.ingest(dir.resolve("night"));
    assertThat(hashes()).isEqualTo(before);
  }

  @Test
  void sendersWithASpareEachKeepEveryBatchOfTheirSharedLogOnce() throws Exception {
    Path shared = dir.resolve("shared");
    List<LogFile> logs =
        Stream.of("a", "b")
            .map(it -> new LogFile(shared, Optional.of(new SpareLog(dir.resolve(it), shared))))
            .toList();
    Random random = new Random(1);
    for (int batch = 100; batch < 120; batch++) {
      logs.get(random.nextInt(2)).append("s t timeline\nbatch" + batch + "x".repeat(batch));
      if (batch % 7 == 0) {
        Files.delete(shared);
      }
    }
    logs.getFirst().open();
    assertThat(logs.getLast().open())
        .filteredOn(it -> it.startsWith("batch"))
        .hasSize(20)
        .doesNotHaveDuplicates();
  }

  @Test
  void aKillAtAnyWordOfTheLogAndThenALossChangeNothing() throws Exception {
    write(inbox, "e1/0.csv", table(1, 1, 0));
    manifest(inbox, "e1", "exposure 1\\nmissing 1", "e1/*");
    observe(2);
    assertThat(rig.settle()).hasSize(2);
    List<ContentHash> before = hashes();
    String log = Files.readString(rig.log);
    for (int end = 0; end < log.length(); end++) {
      if (Character.isWhitespace(log.charAt(end))) {
        Files.writeString(rig.log, log.substring(0, end));
        rig.restoreTo(end % 3);
        rig.restart();
        rig.settle();
        assertThat(hashes()).as("after %s", log.substring(0, end)).isEqualTo(before);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void changedFilesDoNotTakeALostId(boolean clusterKnows) throws Exception {
    observe(1, 2);
    assertThat(rig.settle()).hasSize(2);
    Path changed = writeSealed(inbox, "e2.csv", table(2, 2, 7));
    rig.restoreTo(1);
    if (clusterKnows) {
      rig.fork();
      rig.awaitsReopen = false;
    }
    assertThat(rig.settle()).containsExactly(1);
    assertThat(lastHold()).contains("has lost exposure 2", "e2.csv", ".skytile-sent");
    assertThatThrownBy(() -> rig.ingest(changed)).hasMessageContaining("has lost exposure 2");
    observe(2);
    assertThat(rig.settle()).containsExactly(1, 2);
  }

  @Test
  void anExposureThatIsLostUnawaresIsNeitherReplacedNorOvertaken() throws Exception {
    observe(1, 2);
    assertThat(rig.settle()).hasSize(2);
    assertThat(shell(inbox, "rm e2.*")).isZero();
    rig.restoreTo(1);
    observe(3);
    assertThat(rig.settle()).containsExactly(1);
    assertThat(lastHold()).contains("has lost exposure 2");
    rig.options = Set.of(IngestSettings.Option.GAPS);
    for (long id : List.of(0L, 2L, 9L)) {
      Path other = write(dir, "other.csv", table(id, 9, 0));
      assertThatThrownBy(() -> rig.ingest(other)).hasMessageContaining("has lost exposure 2");
    }
  }

  @Test
  void afterAForkWhatWasLostGoesAndWhatIsNewWaitsForTheOperator() throws Exception {
    observe(1, 2);
    assertThat(rig.settle()).hasSize(2);
    rig.restoreTo(1);
    rig.fork();
    observe(3);
    assertThat(rig.settle()).containsExactly(1, 2);
    assertThat(lastHold()).contains("waiting at e3.csv", "reopen");
    rig.awaitsReopen = false;
    assertThat(rig.settle()).containsExactly(1, 2, 3);
  }

  @Test
  void plainIngestWaitsTooAndThenANewExposureMayTakeALostId() throws Exception {
    observe(1, 2);
    rig.ingest(inbox);
    rig.restoreTo(1);
    rig.fork();
    Path other = write(dir, "other.csv", table(0, 9, 0));
    FutureTask<Boolean> running =
        new FutureTask<>(
            () -> {
              rig.ingest(other);
              return true;
            });
    Thread.startVirtualThread(running);
    Await.until("its note", () -> rig.output().contains("exposure 2 waits"));
    assertThat(rig.numbers()).containsExactly(1);
    rig.awaitsReopen = false;
    running.get();
    assertThat(rig.numbers()).containsExactly(1, 9);
  }

  @Test
  void aSkipThatWasLostTooIsAskedFor() throws Exception {
    observe(1, 3);
    rig.skipped = 2;
    assertThat(rig.settle()).containsExactly(1, 3);
    assertThat(rig.output()).doesNotContain("waiting at");
    rig.restoreTo(1);
    rig.skipped = -1;
    assertThat(rig.settle()).containsExactly(1);
    assertThat(lastHold()).contains("skytile skip 2").doesNotContain("delete");
    rig.skipped = 2;
    assertThat(rig.settle()).containsExactly(1, 3);
  }

  @Test
  void anotherSurveysReceiptsAreNotHeldAgainstANewOne() throws Exception {
    observe(1, 2);
    assertThat(rig.settle()).hasSize(2);
    assertThat(shell(inbox, "rm e*")).isZero();
    rig.foundAnew();
    writeSealed(inbox, "e1.csv", table(1, 1, 5));
    assertThat(rig.settle()).as(rig.output()).containsExactly(1);
    rig.ingest(write(dir, "other.csv", table(2, 7, 0)));
    assertThat(rig.numbers()).containsExactly(1, 7);
  }

  @Test
  void whatATrialRestoreGotIsNotHeldAgainstTheSurvey() throws Exception {
    observe(1);
    rig.ingest(inbox);
    rig.fork();
    rig.awaitsReopen = false;
    rig.ingest(write(dir, "trial.csv", table(2, 2, 5)));
    rig.timelines.removeLast();
    rig.restoreTo(1);
    observe(2);
    rig.ingest(inbox);
    assertThat(rig.numbers()).containsExactly(1, 2);
  }

  @Test
  void norDoesItDisplaceWhatTheSurveyLost() throws Exception {
    observe(1, 2);
    rig.ingest(inbox);
    rig.restoreTo(1);
    rig.fork();
    rig.awaitsReopen = false;
    rig.ingest(write(dir, "trial.csv", table(2, 9, 0)));
    rig.timelines.removeLast();
    rig.restoreTo(1);
    rig.fork();
    assertThat(rig.settle()).as(rig.output()).containsExactly(1, 2);
  }

  @Test
  void aSecondRestoreGetsWhatReplacedAnExposureThatWasGivenUp() throws Exception {
    observe(1, 2);
    assertThat(rig.settle()).hasSize(2);
    assertThat(shell(inbox, "rm e2.*")).isZero();
    rig.restoreTo(1);
    rig.fork();
    rig.awaitsReopen = false;
    writeSealed(inbox, "other.csv", table(2, 9, 0));
    assertThat(rig.settle()).as(rig.output()).containsExactly(1, 9);
    rig.timelines.removeLast();
    rig.restoreTo(1);
    rig.fork();
    assertThat(rig.settle()).as("before any reopening").containsExactly(1, 9);
  }

  @Test
  void aSecondRestoreOfOneBackupGetsWhatTheFirstHad() throws Exception {
    observe(1);
    rig.settle();
    rig.fork();
    rig.awaitsReopen = false;
    observe(2);
    assertThat(rig.settle()).hasSize(2);
    rig.timelines.removeLast();
    rig.restoreTo(1);
    rig.fork();
    assertThat(rig.settle()).as(rig.output()).hasSize(2);
  }

  @Test
  void aChipOrACoverageThatCameLateIsStillLeftOut() throws Exception {
    write(inbox, "e1/0.csv", table(1, 1, 0));
    manifest(inbox, "e1", "exposure 1\\nmissing 1", "e1/*");
    assertThat(rig.settle()).hasSize(1);
    List<ContentHash> before = hashes();
    write(inbox, "e1/1.csv", table(1, 1, 1));
    write(inbox, "e1/coverage.csv", WatchRig.COVERAGE);
    manifest(inbox, "e1", "exposure 1", "e1/*");
    rig.restoreTo(0);
    rig.restart();
    rig.settle();
    assertThat(hashes()).as(rig.output()).isEqualTo(before);
    assertThat(rig.output()).contains("without chip 1, whose rows", "without its coverage");
  }

  @Test
  void aLostExposureThatWasLetInWithAJumpIsSentAgainWithNone() throws Exception {
    observe(1);
    writeSealed(inbox, "e2.csv", table(2, -5, 0));
    rig.options = Set.of(IngestSettings.Option.JUMP);
    rig.ingest(inbox);
    rig.options = Set.of();
    rig.restoreTo(1);
    rig.restart();
    assertThat(rig.settle()).as(rig.output()).containsExactly(1, -5);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anExposureThatWasGivenUpDoesNotShutOutTheLostOnes(boolean clusterKnows) throws Exception {
    observe(1, 4);
    write(inbox, "e3.csv", table(3, 3, 0));
    manifest(inbox, "e3", "exposure 3\\nprevious 1", "e3.csv");
    assertThat(rig.settle()).containsExactly(1, 3, 4);
    observe(2);
    rig.restoreTo(1);
    if (clusterKnows) {
      rig.fork();
      rig.awaitsReopen = false;
    }
    assertThatThrownBy(() -> rig.ingest(inbox.resolve("e2.csv")))
        .hasMessageContaining("exposure 2 was given up");
    assertThat(rig.settle()).as(rig.output()).containsExactly(1, 3, 4);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLostExposureIsKnownInAnotherTimeScale(boolean wasSavedInUtc) throws Exception {
    UnitsHistory utc = UnitsHistory.NONE.then(SurveyUnits.parse("mjd=UTC"));
    rig.units = wasSavedInUtc ? utc : UnitsHistory.NONE;
    observe(1, 2);
    assertThat(rig.settle()).hasSize(2);
    List<ContentHash> before = hashes();
    rig.units = wasSavedInUtc ? UnitsHistory.NONE : utc;
    rig.restoreTo(1);
    rig.fork();
    rig.awaitsReopen = false;
    if (wasSavedInUtc) {
      assertThat(rig.settle()).hasSize(1);
      assertThat(lastHold()).contains("has lost exposure 2", "skytile units");
      rig.units = utc;
    }
    rig.settle();
    assertThat(hashes()).as(rig.output()).isEqualTo(before);
  }

  @Test
  void filesWithoutIdsKeepTheirNumbersThoughASkipIsLostAndTheScaleHasChanged() throws Exception {
    rig.ingest(write(dir, "night/a.csv", table(0, 1, 0)));
    rig.ingest(write(dir, "night/b.csv", table(0, 2, 0)));
    rig.skipped = 3;
    rig.ingest(write(dir, "night/c.csv", table(0, 3, 0)));
    assertThat(rig.saved).containsOnlyKeys(1L, 2L, 4L);
    List<ContentHash> before = hashes();
    rig.skipped = -1;
    rig.units = UnitsHistory.NONE.then(SurveyUnits.parse("mjd=UTC"));
    rig.restoreTo(1);
    rig.fork();
    rig.awaitsReopen = false;

    for (int run = 0; run < 2; run++) {
      rig.ingest(dir.resolve("night"));
      assertThat(rig.saved).containsOnlyKeys(1L, 2L, 4L);
      assertThat(hashes()).isEqualTo(before);
    }
  }

  @Test
  void inASurveyInUtcAnExposureThatIsSealedAgainHoldsNothingUp() throws Exception {
    rig.units = UnitsHistory.NONE.then(SurveyUnits.parse("mjd=UTC"));
    observe(1);
    assertThat(rig.settle()).hasSize(1);
    writeSealed(inbox, "e1.csv", table(1, 1, 7));
    observe(2);
    assertThat(rig.settle()).as(rig.output()).containsExactly(1, 2);
  }

  @Test
  void aNewExposureUnderALostIdGetsEveryCheck() throws Exception {
    observe(1, 2);
    assertThat(rig.settle()).hasSize(2);
    rig.restoreTo(1);
    rig.fork();
    rig.awaitsReopen = false;
    writeSealed(inbox, "e2.csv", "# fluxes are in uJy\n" + table(2, 9, 0));
    assertThat(rig.settle()).containsExactly(1);
    assertThat(lastHold()).contains("holding the queue at e2.csv", "uJy");
  }

  @Test
  void receiptsOutliveAPromotionThatLostTheSurveysId() throws Exception {
    rig.foundAnew();
    observe(1, 2);
    assertThat(rig.settle()).hasSize(2);
    String founding = rig.timelines.getFirst().id();
    rig.restoreTo(1);
    rig.timelines.set(0, new ClusterHistory.Timeline(ClusterHistory.UNNAMED, 0));
    rig.causeOfForks = "promotion";
    rig.fork();
    assertThat(rig.settle()).as("before any reopening").containsExactly(1, 2);

    Path another = write(dir, "another", "ff ff timeline\n");
    rig.timelines.add(1, new ClusterHistory.Timeline(founding, 0));
    assertThat(Receipts.formerLogAmong(List.of(another, rig.log), rig.status())).contains(rig.log);
  }

  @Test
  void receiptsOutliveWhateverClearsTheFolder() throws Exception {
    rig.spareLog = Optional.of(dir.resolve("spare"));
    for (int id = 1; id <= 3; id++) {
      rig.restart();
      observe(id);
      assertThat(rig.settle()).hasSize(id);
      Files.delete(rig.log);
      if (id == 2) {
        Files.writeString(rig.log, "\nanother sender's line");
      }
    }
    rig.restoreTo(0);
    rig.fork();
    rig.restart();
    assertThat(rig.settle()).as("before any reopening").containsExactly(1, 2, 3);
    assertThat(rig.log).content().containsOnlyOnce("another sender's line");
    assertThat(rig.log).hasSameBinaryContentAs(dir.resolve("spare"));
  }

  @Test
  void aSpareThatCannotBeWrittenStopsNothing() throws Exception {
    rig.spareLog = Optional.of(dir.resolve("absent/spare"));
    rig.restart();
    observe(1, 2);
    assertThat(rig.settle()).containsExactly(1, 2);
  }

  @Test
  void aRemarkThatAnEarlierReleasePassedOverHoldsOnlyNewExposures() throws Exception {
    observe(1);
    assertThat(rig.settle()).containsExactly(1);
    writeSealed(inbox, "e1.csv", "# ZP = 25\n" + table(1, 1, 0));
    writeSealed(inbox, "e2.csv", "# ZP = 25\n" + table(2, 2, 0));
    rig.restoreTo(0);
    rig.restart();
    assertThat(rig.settle()).as(rig.output()).containsExactly(1);
    assertThat(lastHold()).contains("holding the queue at e2.csv");
  }
}
