package skytile.telescope;

import static org.assertj.core.api.Assertions.assertThat;
import static skytile.telescope.TestFiles.write;
import static skytile.telescope.TestFiles.writeSealed;
import static skytile.telescope.WatchRig.table;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The real rsync fills the folder. */
@EnabledOnOs(OS.LINUX)
class RsyncTest extends WatchedInbox {
  private static final List<String> OPTIONS =
      List.of(
          "-a",
          "-aP",
          "-r",
          "-a --inplace",
          "-a --append",
          "-a --size-only",
          "-a --delay-updates",
          "-a --exclude='*.csv'",
          "-a --exclude='*1.csv'",
          "-a --exclude='*.done'");

  /**
   * Up to two run at once, of which one may bring what it read long before. Some are interrupted or
   * killed as they go.
   */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void withSealsNoRunsOfRsyncGetAnExposureSavedShortOrWrong(int seed) throws Exception {
    Random random = new Random(seed);
    SealingPipeline pipeline = new SealingPipeline(dir.resolve("out"), random, rig);
    while (!pipeline.isFinished()) {
      for (int steps = 1 + random.nextInt(3); steps > 0; steps--) {
        pipeline.step();
      }
      String stop =
          random.nextInt(3) > 0
              ? "rsync "
              : "timeout -s %s 0.0%s rsync --bwlimit=8 "
                  .formatted(random.nextBoolean() ? "INT" : "KILL", 1 + random.nextInt(9));
      String first = stop + OPTIONS.get(random.nextInt(OPTIONS.size())) + " out/ inbox/";
      String second =
          List.of("true", "rsync -a out/ earlier/", "rsync -aI earlier/ inbox/")
              .get(random.nextInt(3));
      FutureTask<Integer> copying =
          new FutureTask<>(() -> TestFiles.shell(dir, first + " & " + second + "; wait"));
      Thread.ofVirtual().start(copying);
      while (!copying.isDone()) {
        pipeline.pollAndCheck();
      }
      copying.get();
      pipeline.disturbAndCheck();
    }
    assertThat(TestFiles.shell(dir, "rsync -a --checksum --delay-updates out/ inbox/")).isZero();
    pipeline.checkAllAreSaved();
  }

  @Test
  void aMarkerThatCameWithItsTimeWaitsWhateverRsyncDoesNext() throws Exception {
    rig.markers = true;
    rig.restart();
    writeChips("e1", 1);
    write(dir, "out/e1.done", "");
    rsync("-a", "--exclude=1.csv", "out/", "inbox/");
    writeChips("e2", 2);
    rsync("-a", "out/", "inbox/");
    waitsFor("touch");
    assertThat(run("touch", "inbox/e1.done")).isZero();
    assertThat(rig.settle()).containsExactly(1);
    assertThat(rig.saved.get(1L).size()).isEqualTo(2);
  }

  @Test
  void aNameWithItsOwnTimeHasOvertakenNoShorterName() throws Exception {
    rig.allowsGaps = true;
    rig.restart();
    List<String> names =
        List.of("20270105T030000_f7", "20270105T030100_f412", "20270105T030200_f38", "20270106_12");
    for (int at = 0; at < names.size(); at++) {
      writeSealed(dir, "out/" + names.get(at) + ".csv", table(0, at + 1, 0));
      rsync("-a", "out/", "inbox/");
      rig.settle();
    }
    assertThat(rig.numbers()).containsExactly(1, 2, 3);
    assertThat(rig.output()).contains("20270106_9.skip");
  }

  @Test
  void aSealWithoutItsOldTimeShowsThatTheSenderKeepsTheOrder() throws Exception {
    rig.allowsGaps = true;
    rig.restart();
    writeSealed(dir, "out/e12.csv", table(0, 12, 0));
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
      writeSealed(dir, "out/e5.csv", table(0, 5, 0));
      rsync("-a", "out/", "inbox/");
      assertThat(rig.settle()).containsExactly(5);
    }
    for (int number = 8; number <= 10; number++) {
      writeSealed(dir, "out/e" + number + ".csv", table(0, number, 0));
    }
    rsync("-a", "out/e10.csv", "out/e10.csv.done", "inbox/");
    assertThat(rig.settle()).doesNotContain(10);
    assertThat(rig.output()).contains("e9.skip");
    rsync("-a", "out/", "inbox/");
    assertThat(rig.settle()).endsWith(8, 9, 10);
  }

  @Test
  void withGapsAnyFirstEntryMayHaveOvertakenAShorterName() throws Exception {
    rig.allowsGaps = true;
    rig.restart();
    writeSealed(dir, "out/e12.csv", table(0, 12, 0));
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
    rig.markers = true;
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
