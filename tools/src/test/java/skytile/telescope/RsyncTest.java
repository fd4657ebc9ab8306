package skytile.telescope;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static skytile.telescope.IngestRun.write;
import static skytile.telescope.WatchRig.row;
import static skytile.telescope.WatchRig.table;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.exposure.Chips;
import skytile.world.KnownBug;

/** The real rsync fills the folder. A filter stands for an interruption, so that no test races. */
@EnabledOnOs(OS.LINUX)
class RsyncTest extends WatchedInbox {
  @Test
  void aMarkerDoesNotVouchForAChipThatAnEarlierRunCopied() throws Exception {
    rig.chips = Chips.parse("0-1");
    rig.restart();
    writeChips("e1", 1);
    rsync("-a", "out/", "inbox/");
    Files.writeString(dir.resolve("out/e1/1.csv"), row(1, 1, 2), APPEND);
    write(dir, "out/e1.done", "");
    rsync("-a", "--exclude=*.csv", "out/", "inbox/");
    assertThat(rig.settle()).isEmpty();
    assertThat(rig.output()).contains("copied before the marker was made", "touch");
    rsync("-a", "out/", "inbox/");
    // On a busy machine, only the next subfolder may show that rsync has been through.
    writeChips("e2", 2);
    rsync("-a", "out/", "inbox/");
    assertThat(rig.settle()).containsExactly(1);
    assertThat(rig.saved.get(1L).size()).isEqualTo(3);

    write(dir, "out/e2.done", "");
    rsync("-a", "out/", "inbox/");
    assertThat(rig.settle()).containsExactly(1);
    assertThat(run("touch", "inbox/e2.done")).isZero();
    assertThat(rig.settle()).containsExactly(1, 2);
  }

  @Test
  void withNoListOfChipsASubfolderWaitsUntilRsyncHasLeftIt() throws Exception {
    writeChips("e1", 1);
    write(dir, "out/e1.done", "");
    rsync("-a", "--exclude=*.csv", "out/", "inbox/");
    rsync("-a", "out/e1/0.csv", "inbox/e1/");
    assertThat(rig.settle()).isEmpty();
    rsync("-a", "--exclude=*.csv", "out/", "inbox/");
    assertThat(rig.settle()).isEmpty();
    writeChips("e2", 2);
    rsync("-a", "out/", "inbox/");
    assertThat(rig.settle()).containsExactly(1);
    assertThat(rig.saved.get(1L).size()).isEqualTo(2);
  }

  @Test
  void aMarkerThatIsCopiedAfterItsFinishedFolderCountsAtOnce() throws Exception {
    writeChips("e1", 1);
    write(dir, "out/e1.done", "");
    rsync("-a", "out/e1", "inbox/");
    rsync("out/e1.done", "inbox/");
    assertThat(rig.settle()).containsExactly(1);

    writeChips("e2", 2);
    write(dir, "out/e2.done", "");
    Thread.sleep(20);
    assertThat(run("bash", "-c", "cp -a out/e2 inbox/ && sleep .02 && cp -a out/e2.done inbox/"))
        .isZero();
    assertThat(rig.settle()).containsExactly(1, 2);
  }

  /** The half-written copy arrives after the marker was made, as it does over a long link. */
  @Test
  void aMarkerDoesNotVouchForAChipThatWasOnItsWay() throws Exception {
    rig.chips = Chips.parse("0-1");
    rig.restart();
    writeChips("e1", 1);
    rsync("-a", "out/", "link/");
    Files.writeString(dir.resolve("out/e1/1.csv"), row(1, 1, 2), APPEND);
    write(dir, "out/e1.done", "");
    rsync("-a", "link/", "inbox/");
    rsync("-a", "--exclude=*.csv", "out/", "inbox/");
    assertThat(rig.settle()).isEmpty();
    writeChips("e2", 2);
    rsync("-a", "out/", "inbox/");
    assertThat(rig.settle()).containsExactly(1);
    assertThat(rig.saved.get(1L).size()).isEqualTo(3);
  }

  @Test
  @KnownBug(value = "rsync-doubted-e9-waits-for-e90", fails = "following elements: [9]")
  void aDoubtedSubfolderThatSortsLastGoesOnceRsyncHasFinished() throws Exception {
    rig.chips = Chips.parse("0-1");
    rig.restart();
    writeChips("e9", 9);
    rsync("-a", "out/", "inbox/");
    write(dir, "out/e9.done", "");
    for (int number = 10; number <= 13; number++) {
      writeChips("e" + number, number);
      ageSubfolders();
      rsync("-a", "out/", "inbox/");
      rig.settle();
    }
    assertThat(rig.settle()).containsExactly(9);
  }

  /** rsync enters e9 after e10 to e89, so a run that is stopped there has done all else. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 10})
  void runsThatAreStoppedJustBeforeAStaleChipShowNothing(int subfoldersInARun) throws Exception {
    rig.chips = Chips.parse("0-1");
    rig.restart();
    writeChips("e9", 9);
    ageSubfolders();
    rsync("-a", "out/", "inbox/");
    Files.writeString(dir.resolve("out/e9/1.csv"), row(9, 9, 2), APPEND);
    write(dir, "out/e9.done", "");
    for (int run = 1; run <= 4; run++) {
      for (int number = 10 * run; number < 10 * run + subfoldersInARun; number++) {
        writeChips("e" + number, number);
      }
      ageSubfolders();
      rsync("-a", "--exclude=e9/*", "out/", "inbox/");
      assertThat(rig.settle()).isEmpty();
    }
    rsync("-a", "out/", "inbox/");
    assertThat(run("touch", "inbox/e9.done")).isZero();
    assertThat(rig.settle()).containsExactly(9);
    assertThat(rig.saved.get(9L).size()).isEqualTo(3);
  }

  @Test
  void runsThatAreEachStoppedBeforeTheNewestSubfolderShowNothing() throws Exception {
    rig.chips = Chips.parse("0-1");
    rig.restart();
    writeChips("e9", 9);
    rsync("-a", "out/", "inbox/");
    Files.writeString(dir.resolve("out/e9/1.csv"), row(9, 9, 2), APPEND);
    write(dir, "out/e9.done", "");
    writeChips("e10", 10);
    for (int number = 10; number <= 14; number++) {
      writeChips("e" + (number + 1), number + 1);
      ageSubfolders();
      rsync("-a", "--include=e" + number + "/*", "--exclude=*.csv", "out/", "inbox/");
      assertThat(rig.settle()).isEmpty();
    }
  }

  /** One is stopped before a chip that has grown, and the other copies only the next subfolder. */
  @Test
  @KnownBug(value = "second-rsync-vouches-for-the-first", fails = "Expecting empty but was: [1]")
  void aSecondRsyncShowsNothingOfTheFirst() throws Exception {
    rig.chips = Chips.parse("0-1");
    rig.restart();
    writeChips("e1", 1);
    rsync("-a", "out/", "inbox/");
    Files.writeString(dir.resolve("out/e1/1.csv"), row(1, 1, 2), APPEND);
    write(dir, "out/e1.done", "");
    rsync("-a", "--exclude=*.csv", "out/", "inbox/");
    writeChips("e2", 2);
    rsync("-a", "out/e2", "inbox/");
    assertThat(rig.settle()).isEmpty();
  }

  @Test
  void aNameWithItsOwnTimeHasOvertakenNoShorterName() throws Exception {
    rig.allowsGaps = true;
    rig.restart();
    List<String> names =
        List.of("20270105T030000_f7", "20270105T030100_f412", "20270105T030200_f38", "20270106_12");
    for (int at = 0; at < names.size(); at++) {
      write(dir, "out/" + names.get(at) + ".csv", table(0, at + 1, 0));
      rsync("-a", "out/", "inbox/");
      rig.settle();
    }
    assertThat(rig.numbers()).containsExactly(1, 2, 3);
    assertThat(rig.output()).contains("20270106_9.skip");
  }

  @Test
  void aMarkerWithoutItsOldTimeShowsThatTheSenderKeepsTheOrder() throws Exception {
    rig.allowsGaps = true;
    rig.restart();
    write(dir, "out/e12.csv", table(0, 12, 0));
    write(dir, "out/e12.csv.done", "");
    rsync("-a", "out/", "inbox/");
    assertThat(rig.settle()).isEmpty();
    rsync("-I", "out/e12.csv.done", "inbox/");
    assertThat(rig.settle()).containsExactly(12);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anEntryThatNoNumberOrdersWaitsForThoseThatRsyncSendsAfterIt(boolean isAfterAGap)
      throws Exception {
    rig.allowsGaps = isAfterAGap;
    rig.restart();
    if (isAfterAGap) {
      write(dir, "out/e5.csv", table(0, 5, 0));
      rsync("-a", "out/", "inbox/");
      assertThat(rig.settle()).containsExactly(5);
    }
    for (int number = 8; number <= 10; number++) {
      write(dir, "out/e" + number + ".csv", table(0, number, 0));
    }
    rsync("-a", "out/e10.csv", "inbox/");
    assertThat(rig.settle()).doesNotContain(10);
    assertThat(rig.output()).contains("e9.skip");
    rsync("-a", "out/", "inbox/");
    assertThat(rig.settle()).endsWith(8, 9, 10);
  }

  @Test
  void withGapsAnyFirstEntryMayHaveOvertakenAShorterName() throws Exception {
    rig.allowsGaps = true;
    rig.restart();
    write(dir, "out/e12.csv", table(0, 12, 0));
    rsync("-a", "out/", "inbox/");
    assertThat(rig.settle()).isEmpty();
    write(inbox, "e9.skip", "");
    assertThat(rig.settle()).containsExactly(12);
  }

  /** Each call of rsync in turn fails, having copied only one chip. */
  @Test
  void theGuidesWayIsSafeWhereverItIsInterrupted() throws Exception {
    String guide = Files.readString(Path.of("docs/operators/telescope.md"));
    int from = guide.indexOf("for marker in");
    String loop = guide.substring(from, guide.indexOf("```", from)).replace("summit:", "");
    rig.allowsGaps = true;
    rig.restart();
    for (int number = 8; number <= 11; number++) {
      writeChips("e" + number, number);
      if (number < 11) {
        write(dir, "out/e" + number + ".done", "");
      }
    }
    String failing =
        """
        calls=0
        rsync() {
          if ((++calls == FAILURE)); then
            command rsync --exclude=1.csv --exclude='*.done' "$@"
            return 20
          fi
          command rsync "$@"
        }
        """;
    for (int number = 8; number <= 10; number++) {
      for (int failure = 1; failure <= 3; failure++) {
        run("bash", "-c", failing.replace("FAILURE", "" + failure) + loop);
        assertThat(rig.settle())
            .isEqualTo(IntStream.range(8, failure < 3 ? number : number + 1).boxed().toList());
      }
    }
    assertThat(rig.saved.values()).allMatch(each -> each.size() == 2);
  }

  private void writeChips(String name, int number) throws IOException {
    for (int chip = 0; chip < 2; chip++) {
      write(dir, "out/" + name + "/" + chip + ".csv", table(number, number, chip));
    }
  }

  /** rsync gives a folder its time back only if that is in another second than the present. */
  private void ageSubfolders() throws IOException {
    for (Path path : Listing.children(dir.resolve("out"))) {
      if (Listing.isFolder(path)) {
        Files.setLastModifiedTime(path, FileTime.from(Instant.parse("2020-01-01T00:00:00Z")));
      }
    }
  }

  /** With pauses, since the watcher goes by the files' times. */
  private void rsync(String... arguments) throws Exception {
    Thread.sleep(120);
    assertThat(run(Stream.concat(Stream.of("rsync"), Stream.of(arguments)).toArray(String[]::new)))
        .isZero();
    Thread.sleep(20);
  }

  private int run(String... command) throws Exception {
    return new ProcessBuilder(command)
        .directory(dir.toFile())
        .redirectErrorStream(true)
        .redirectOutput(Redirect.DISCARD)
        .start()
        .waitFor();
  }
}
