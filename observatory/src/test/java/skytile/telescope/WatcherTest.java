package skytile.telescope;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static skytile.telescope.TestFiles.manifest;
import static skytile.telescope.TestFiles.shell;
import static skytile.telescope.TestFiles.write;
import static skytile.telescope.TestFiles.writeSealed;
import static skytile.telescope.WatchRig.table;

import java.nio.file.Files;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.exposure.Chips;
import skytile.telescope.IngestSettings.Option;

/** What a watcher sends next, and what it says of the rest. */
class WatcherTest extends WatchedInbox {
  /** Its table has no id, so only its manifest numbers it. */
  private void observe(String name, int number, String lines) throws Exception {
    write(inbox, name + ".csv", table(0, number, 0));
    manifest(inbox, name, lines, name + ".csv");
  }

  @ParameterizedTest
  @CsvSource({
    "g_7, g_8, r_9",
    "f123_0007, f123_0008, f124_0009",
    "v0001_2213, v0002_2213, v0003_2214",
    "v0004_f0126, v0005_f0140, v0006_f0141",
    "virgo, orion, aquila"
  })
  void aLateExposureIsNotOvertakenWhateverTheNames(String first, String late, String third)
      throws Exception {
    observe(first, 1, "exposure 1");
    observe(third, 3, "exposure 3");
    assertThat(rig.settle()).containsExactly(1);
    assertThat(lastHold()).contains("waiting at " + third, "follows exposure 2");
    assertThat(rig.watcher().report().heldSeconds()).isPositive();
    observe(late, 2, "exposure 2");
    assertThat(rig.settle()).containsExactly(1, 2, 3);
    assertThat(rig.watcher().report().heldSeconds()).isZero();
  }

  @Test
  void aPreviousGivesUpWhatCannotGo() throws Exception {
    observe("e1", 1, "exposure 1");
    observe("e2", 2, "exposure 2");
    observe("e3", 3, "exposure 3\\nprevious 1");
    Files.delete(inbox.resolve("e2.csv"));
    assertThat(rig.settle()).containsExactly(1, 3);
    write(inbox, "e2.csv", table(0, 2, 0));
    rig.restart();
    observe("e4", 4, "exposure 4");
    assertThat(rig.settle()).containsExactly(1, 3, 4);
    assertThat(rig.output()).contains("not sending e2", "can no longer be saved");
  }

  @Test
  void anIdThatTheOperatorSkippedIsNotWaitedFor() throws Exception {
    observe("e1", 1, "exposure 1");
    observe("e3", 3, "exposure 3");
    assertThat(rig.settle()).containsExactly(1);
    rig.skipped = 2;
    assertThat(rig.settle()).containsExactly(1, 3);
  }

  @Test
  void aSkipFreesTheWatcherOfAManifestThatCannotGo() throws Exception {
    for (int id = 1; id <= 3; id++) {
      observe("e" + id, id, "exposure " + id);
    }
    Files.delete(inbox.resolve("e2.csv"));
    assertThat(rig.settle()).containsExactly(1);
    rig.skipped = 2;
    assertThat(rig.settle()).containsExactly(1, 3);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void plainIngestPassesOverASkippedId(int ownId) throws Exception {
    rig.ingest(writeSealed(dir, "e1.csv", table(1, 1, 0)));
    rig.skipped = 2;
    rig.ingest(write(dir, "next.csv", table(ownId, 3, 0)));
    assertThat(rig.saved).containsOnlyKeys(1L, 3L);
  }

  @Test
  void plainIngestFailsIfItLeavesOutWhatItIsGiven() throws Exception {
    write(inbox, "e1/0.csv", table(0, 1, 0));
    rig.ingest(manifest(inbox, "e1", "exposure 1\\nmissing 1", "e1/*"));
    write(inbox, "e1/1.csv", table(0, 1, 1));
    assertThatThrownBy(() -> rig.ingest(inbox))
        .hasMessageContainingAll("1.csv has the time", "is not in");
    manifest(inbox, "e1", "exposure 1", "e1/*");
    observe("e2", 2, "exposure 2");
    assertThatThrownBy(() -> rig.ingest(inbox)).hasMessageContaining("without chip 1, which");
    assertThat(rig.numbers()).containsExactly(1, 2);
  }

  @Test
  void otherRowsForASavedIdAreReportedAndHoldNothingUp() throws Exception {
    observe("e1", 1, "exposure 1");
    assertThat(rig.settle()).containsExactly(1);
    write(inbox, "late.csv", table(0, 1, 5));
    assertThat(shell(inbox, "rm e1.*")).isZero();
    manifest(inbox, "late", "exposure 1", "late.csv");
    Files.delete(inbox.resolve("late.csv"));
    observe("e2", 2, "exposure 2");
    assertThat(rig.settle()).containsExactly(1, 2);
    write(inbox, "late.csv", table(0, 1, 5));
    rig.settle();
    assertThat(rig.output()).containsOnlyOnce("not sending late");
    assertThat(rig.watcher().report().refused()).isOne();
    Files.delete(inbox.resolve("late.done"));
    rig.settle();
    assertThat(rig.watcher().report().refused()).isZero();
  }

  @Test
  void aSecondIdForOneTimeAndBandIsRefusedUnlessItIsMeant() throws Exception {
    observe("e1", 1, "exposure 1");
    observe("again", 1, "exposure 2");
    assertThat(rig.settle()).containsExactly(1);
    assertThat(lastHold()).contains("holding the queue at again", "exposure 1", "--same-time");
    rig.options = Set.of(Option.JUMP);
    assertThatThrownBy(() -> rig.ingest(inbox.resolve("again.csv")))
        .hasMessageContaining("--same-time");
    rig.options = Set.of(Option.SAME_TIME);
    rig.restart();
    assertThat(rig.settle()).containsExactly(1, 1);
  }

  @Test
  void aCountThatBeginsAgainOvertakesNothing() throws Exception {
    observe("old", 1, "exposure 1");
    assertThat(rig.settle()).containsExactly(1);
    observe("new1", 11, "exposure 1");
    observe("new2", 12, "exposure 2");
    assertThat(rig.settle()).containsExactly(1);
    assertThat(rig.output()).contains("not sending new1", "holding the queue at new2");
    observe("new1", 11, "exposure 2");
    observe("new2", 12, "exposure 3");
    assertThat(rig.settle()).containsExactly(1, 11, 12);
  }

  @Test
  void oneNameMayServeEveryExposure() throws Exception {
    for (int id = 1; id <= 3; id++) {
      observe("latest", id, "exposure " + id);
      assertThat(rig.settle()).hasSize(id);
    }
  }

  @Test
  void whatIsSavedIsNotReadAgainAndMayBeDeletedInAnyOrder() throws Exception {
    for (int id = 1; id <= 3; id++) {
      observe("e" + id, id, "exposure " + id);
    }
    assertThat(rig.settle()).hasSize(3);
    rig.restart();
    rig.settle();
    assertThat(rig.output()).doesNotContain("already saved");
    assertThat(shell(inbox, "rm e1.csv e2.done .skytile-sent")).isZero();
    rig.restart();
    observe("e4", 4, "exposure 4");
    assertThat(rig.settle()).hasSize(4);
    assertThat(rig.output()).containsOnlyOnce("already saved").doesNotContain("not sending");
  }

  @Test
  void aManifestIsFoundAmongThousandsThatStay() throws Exception {
    for (int at = 0; at < 2500; at++) {
      Files.createDirectories(inbox.resolve("old/" + at));
    }
    rig.settle();
    writeSealed(inbox, "old/1234/e1.csv", table(1, 1, 0));
    assertThat(rig.settle()).containsExactly(1);
  }

  @Test
  void aHiddenOrSkippedManifestIsNone() throws Exception {
    writeSealed(inbox, "e1.csv", table(1, 1, 0));
    String hide = "mkdir .tmp x.skip; cp e1.* .tmp; cp e1.* x.skip; mv e1.csv.done e1.done.part";
    assertThat(shell(inbox, hide)).isZero();
    assertThat(rig.settle()).isEmpty();
  }

  @Test
  void theChipsAndTheCoverageThatAreDemandedOutrankAManifest() throws Exception {
    rig.chips = Chips.parse("0-2");
    rig.options = Set.of(Option.COVERAGE);
    rig.restart();
    write(inbox, "e1/0.csv", table(1, 1, 0));
    write(inbox, "e1/1.csv", TestFiles.HEADER);
    manifest(inbox, "e1", "exposure 1", "e1/*");
    waitsFor("no table for chip 2");
    manifest(inbox, "e1", "exposure 1\\nmissing 2", "e1/*");
    waitsFor("has no coverage");
    write(inbox, "depths.csv", WatchRig.COVERAGE);
    manifest(inbox, "depths", "exposure 1", "depths.csv");
    assertThat(rig.settle()).as(rig.output()).containsExactly(1);
    assertThat(rig.saved.get(1L).coverage().size()).isOne();
  }

  @ParameterizedTest
  @ValueSource(ints = {400, 413, 415})
  void aRefusalOfTheBodyCallsForAPerson(int status) throws Exception {
    rig.refusal = status;
    observe("e1", 1, "exposure 1");
    waitsFor("holding the queue at e1");
    rig.refusal = 0;
    assertThat(rig.settle()).containsExactly(1);
  }

  @Test
  void whatRelease4SentIsNotReportedOrSentUnderAnotherId() throws Exception {
    observe("e1", 1, "exposure 1");
    assertThat(rig.settle()).containsExactly(1);
    String digest =
        FileHashes.digestOf(ManifestText.of(manifest(inbox, "e1", "", "e1.csv")).hashes.values());
    Files.writeString(rig.log, "e1 %s false sealed\ne1 7 1 60001.0 saved".formatted(digest));
    observe("e2", 2, "");
    rig.restart();
    assertThat(rig.settle()).containsExactly(1);
    assertThat(rig.output()).containsOnlyOnce("not sending").contains("e2.done is a seal");

    manifest(inbox, "e1", "exposure 2", "e1.csv");
    assertThat(rig.settle()).containsExactly(1);
    assertThat(lastHold()).contains("saved already as exposure 1");
  }
}
