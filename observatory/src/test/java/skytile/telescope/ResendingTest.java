package skytile.telescope;

import static org.assertj.core.api.Assertions.assertThat;
import static skytile.telescope.TestFiles.write;
import static skytile.telescope.TestFiles.writeSealed;
import static skytile.telescope.WatchRig.row;
import static skytile.telescope.WatchRig.table;

import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.exposure.Chips;
import skytile.exposure.ContentHash;

/** After a loss, files that are as they were go again with no help from a person. */
class ResendingTest extends WatchedInbox {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aTableThatTheLossInterruptedGoesOnUnderItsSeal(boolean hasIds) throws Exception {
    int id = hasIds ? 1 : 0;
    writeSealed(inbox, "night1.csv", table(id, 1, 0) + row(2L * id, 2, 0) + row(3L * id, 3, 0));
    assertThat(rig.settle()).containsExactly(1, 2, 3);
    String log = Files.readString(rig.log);
    Files.writeString(rig.log, log.substring(0, log.indexOf("\nnight1.csv 3 ")));
    rig.restoreTo(1);
    rig.restart();

    Files.delete(inbox.resolve("night1.csv.done"));
    assertThat(rig.settle()).as("the log does not vouch for the last").containsExactly(1);
    Sealer.seal(inbox.resolve("night1.csv"));
    assertThat(rig.settle()).as(rig.output()).containsExactly(1, 2, 3);
    assertThat(rig.output()).doesNotContain("holding the queue");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theyGoInTheOrderThatTheyWereSavedIn(boolean hasIds) throws Exception {
    rig.allowsGaps = !hasIds;
    rig.restart();
    int number = 0;
    for (String field : List.of("virgo", "orion", "vela", "carina")) {
      number++;
      writeSealed(inbox, field + ".csv", table(hasIds ? number : 0, number, 0));
      assertThat(rig.settle()).as(rig.output()).hasSize(number);
    }
    rig.restoreTo(0);
    writeSealed(inbox, "aquila.csv", table(hasIds ? 5 : 0, 5, 0));
    assertThat(rig.settle()).as(rig.output()).containsExactly(1, 2, 3, 4, 5);
  }

  @ParameterizedTest
  @ValueSource(strings = {"# ZP = 25\n%s", "%s# ZP = 25\n"})
  void aRemarkThatAnEarlierReleasePassedOverHoldsOnlyNewExposures(String form) throws Exception {
    writeSealed(inbox, "e1.csv", table(1, 1, 0));
    assertThat(rig.settle()).containsExactly(1);
    writeSealed(inbox, "e1.csv", form.formatted(table(1, 1, 0)));
    writeSealed(inbox, "e2.csv", form.formatted(table(2, 2, 0)));
    rig.restoreTo(0);
    rig.restart();
    assertThat(rig.settle()).as(rig.output()).containsExactly(1);
    assertThat(lastHold()).contains("e2.csv", "state the true unit");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRemarkInASavedEntryHoldsNothingWhenThatIsComparedAgain(boolean keepsItsLog)
      throws Exception {
    rig.chips.set(0);
    rig.restart();
    writeSealed(inbox, "e1/0.csv", table(1, 1, 0));
    assertThat(rig.settle()).containsExactly(1);
    writeSealed(inbox, "e1/0.csv", "# MAGZP = 26.3\n" + table(1, 1, 0));
    writeSealed(inbox, "e2/0.csv", table(2, 2, 0));
    writeSealed(inbox, "e3/0.csv", "# MAGZP = 26.3\n" + table(3, 3, 0));
    if (!keepsItsLog) {
      Files.delete(rig.log);
    }
    rig.restart();
    assertThat(rig.settle()).as(rig.output()).containsExactly(1, 2);
    assertThat(lastHold()).contains("e3", "state the true unit");
  }

  @Test
  void neitherALinkToTheLatestNorARenameUpsetsThatOrder() throws Exception {
    for (int id = 1; id <= 4; id++) {
      writeSealed(inbox, "e" + id + ".csv", table(id, id, 0));
      assertThat(TestFiles.shell(inbox, "ln -sf e" + id + ".csv latest.csv")).isZero();
      Sealer.seal(inbox.resolve("latest.csv"));
      rig.settle();
    }
    assertThat(rig.numbers()).as(rig.output()).hasSize(4);
    rig.restoreTo(0);
    assertThat(TestFiles.shell(inbox, "rm e3.*")).isZero();
    writeSealed(inbox, "e03.csv", table(3, 3, 0));
    assertThat(rig.settle()).as(rig.output()).containsExactly(1, 2, 3, 4);
    assertThat(rig.output()).doesNotContain("holding the queue");
  }

  @Test
  void aGapInTheNamesNeedNotBeSkippedAgain() throws Exception {
    writeSealed(inbox, "e1.csv", table(0, 1, 0));
    write(inbox, "e2.skip", "");
    writeSealed(inbox, "e3.csv", table(0, 3, 0));
    assertThat(rig.settle()).containsExactly(1, 3);
    Files.delete(inbox.resolve("e2.skip"));
    rig.restoreTo(1);
    assertThat(rig.settle()).as(rig.output()).containsExactly(1, 3);
  }

  @Test
  void aLostIdThatAnotherSenderHadIsNotOvertaken() throws Exception {
    for (int id = 1; id <= 3; id++) {
      writeSealed(inbox, "e" + id + ".csv", table(id, id, 0));
    }
    assertThat(rig.settle()).hasSize(3);
    assertThat(TestFiles.shell(inbox, "rm e2.*")).isZero();
    Files.writeString(rig.log, Files.readString(rig.log).replaceAll("(?m)^e2.*", ""));
    rig.restoreTo(1);
    rig.restart();
    assertThat(rig.settle()).containsExactly(1);
    assertThat(rig.output()).contains("would overtake exposure 2");
    writeSealed(inbox, "e2.csv", table(2, 2, 0));
    assertThat(rig.settle()).as(rig.output()).containsExactly(1, 2, 3);
  }

  @Test
  void anAttemptThatWasAbandonedLongAgoHoldsNothingUp() throws Exception {
    writeSealed(inbox, "e1.csv", table(1, 1, 0));
    assertThat(rig.settle()).hasSize(1);
    write(inbox, "e1-coverage.csv.part", "chip,lim");
    writeSealed(inbox, "e2.csv", table(2, 2, 0));
    assertThat(rig.settle()).hasSize(2);
    rig.restoreTo(0);
    assertThat(rig.settle()).as(rig.output()).containsExactly(1, 2);
  }

  @Test
  void eachNightsEntryOfOneNameKeepsItsOwnMissingChips() throws Exception {
    giveADeadline();
    writeChips("e1", 1, 0, 1);
    assertThat(rig.settle()).hasSize(1);
    assertThat(TestFiles.shell(inbox, "mv e1 ../first")).isZero();
    writeChips("e1", 2, 0, 1, 2);
    assertThat(rig.settle()).hasSize(2);
    assertThat(TestFiles.shell(inbox, "mv e1 ../second")).isZero();
    List<ContentHash> before = hashes();

    rig.restoreTo(0);
    rig.restart();
    assertThat(TestFiles.shell(inbox, "mv ../first e1")).isZero();
    assertThat(rig.settle()).as(rig.output()).hasSize(1);
    assertThat(TestFiles.shell(inbox, "rm -r e1 && mv ../second e1")).isZero();
    rig.settle();
    assertThat(hashes()).as(rig.output()).isEqualTo(before);
  }

  /** A kill leaves some first part of the log, whose last line may be torn. */
  @Test
  void aKillAtAnyWordOfTheLogAndThenALossChangeNothing() throws Exception {
    giveADeadline();
    writeChips("e1", 1, 0, 1);
    StringBuilder rows = new StringBuilder();
    for (int chip = 0; chip < 3; chip++) {
      rows.append(chip + "," + row(2, 2, chip) + chip + "," + row(3, 3, chip));
    }
    writeSealed(inbox, "e2.csv", "chip," + TestFiles.HEADER + rows);
    assertThat(rig.settle()).hasSize(3);
    writeChips("e1", 1, 2);
    List<ContentHash> before = hashes();
    String log = Files.readString(rig.log);

    // Until the choice is in the log, nothing has been sent.
    for (int end = log.indexOf("without") + "without".length(); end < log.length(); end++) {
      if (Character.isWhitespace(log.charAt(end))) {
        Files.writeString(rig.log, log.substring(0, end));
        rig.restoreTo(end % 4);
        rig.restart();
        rig.settle();
        assertThat(hashes()).as("after %s", log.substring(0, end)).isEqualTo(before);
      }
    }
  }

  private void giveADeadline() throws IOException {
    rig.chips = Chips.parse("0-2");
    rig.chipDeadline = Optional.of(Duration.ofSeconds(5));
    rig.restart();
  }

  private void writeChips(String folder, int id, int... chips) throws IOException {
    for (int chip : chips) {
      writeSealed(inbox, folder + "/" + chip + ".csv", table(id, id, chip));
    }
  }

  private List<ContentHash> hashes() {
    return rig.saved.values().stream().map(ContentHash::of).toList();
  }
}
