package skytile.telescope;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static skytile.telescope.IngestRun.HEADER;
import static skytile.telescope.IngestRun.write;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import skytile.exposure.Chips;

@EnabledOnOs(OS.LINUX)
class ReadinessTest {
  private static final String ROW = "1,60000,r,1,1,1,1\n";
  private static final Duration YEAR = Duration.ofDays(365);

  @TempDir Path dir;
  @TempDir Path elsewhere;
  private Renames renames;
  private Optional<Duration> settle = Optional.empty();
  private Readiness.Trust trust = Readiness.Trust.SEEN_RENAMES;
  private BitSet chips = new BitSet();
  private long nanos;

  @BeforeEach
  void start() throws IOException {
    renames = new Renames(dir, dir.resolve(".seen"));
  }

  /** As a watcher that has had a last look. */
  @AfterEach
  void stop() throws IOException {
    renames.of(dir.resolve("none.csv"));
    renames.close();
  }

  @Test
  void onlyAMarkerOrARenameSparesAFileTheLongWait() throws Exception {
    stop();
    write(dir, "before.csv", HEADER + ROW);
    start();
    write(dir, "paused.csv", HEADER + ROW);
    write(dir, "folder/0.csv", HEADER + ROW);
    write(dir, "marked.csv", HEADER + ROW);
    write(dir, "marked.csv.done", "");
    Files.writeString(renameIn("extended.csv"), ROW, APPEND);
    Files.createLink(dir.resolve("linked.csv"), write(elsewhere, "a.csv", HEADER + ROW));
    renameIn("renamed.csv");
    assertThat(readyAfter(Duration.ofSeconds(1))).containsExactly("marked.csv", "renamed.csv");
    assertThat(readyAfter(YEAR)).containsExactly("marked.csv", "renamed.csv");

    settle = Optional.of(Duration.ofHours(1));
    assertThat(readyAfter(Duration.ofMinutes(59))).containsExactly("marked.csv", "renamed.csv");
    assertThat(readyAfter(Duration.ofHours(1))).hasSize(7);
  }

  @Test
  void everyChipNeedsItsOwnEvidence() throws IOException {
    renameIn("e1-chip0.csv");
    write(dir, "e1-chip1.csv", HEADER + ROW);
    write(dir, "e2/0.csv", HEADER + ROW);
    write(dir, "e2/0.csv.done", "");
    write(dir, "e2/1.csv", HEADER + ROW);
    write(dir, "e3.part/0.csv", HEADER + ROW);
    Files.move(dir.resolve("e3.part"), dir.resolve("e3"));
    assertThat(readyAfter(YEAR)).containsExactly("e3");

    write(dir, "e1-chip1.csv.done", "");
    write(dir, "e2.done", "");
    Files.writeString(dir.resolve("e3/0.csv"), ROW, APPEND);
    assertThat(readyAfter(YEAR)).containsExactly("e1-chip*.csv", "e2");
  }

  @Test
  void onlyParquetAndVoTableShowTheirOwnEnd() throws Exception {
    for (Path sample : IngestRun.formats()) {
      Files.copy(sample, dir.resolve(FileNames.nameOf(sample)));
    }
    try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(dir.resolve("a.vot.gz")))) {
      Files.copy(dir.resolve("tabledata.vot"), out);
    }
    write(dir, "misnamed.xml", HEADER + ROW);
    assertThat(readyAfter(YEAR))
        .contains("a.vot.gz", "tabledata.vot", "binary2.vot", "snappy.parquet")
        .allMatch(name -> name.matches(".*\\.(parquet|vot|vot\\.gz)"));
  }

  @Test
  void aFileThatShowsItsOwnEndIsRefusedWhereverItIsCut() throws IOException {
    for (String name : List.of("tabledata.vot", "binary2.vot", "millijansky.parquet")) {
      byte[] whole = Files.readAllBytes(Path.of("core/src/test/resources/skytile/table", name));
      for (int length = whole.length - 2; length > 8; length -= 61) {
        Path cut = Files.write(elsewhere.resolve(name), Arrays.copyOf(whole, length));
        assertThat(IngestRun.ingest(cut, "--dry-run", "--skip-bad-rows").refusal()).contains(name);
      }
    }
  }

  @Test
  void whatWasSeenIsRememberedAcrossARestart() throws IOException {
    renameIn("e1.csv");
    write(dir, "e2.csv", HEADER + ROW);
    renameIn("e3.csv");
    renameIn("e4.csv");
    stop();
    Files.writeString(dir.resolve("e4.csv"), ROW, APPEND);
    start();
    assertThat(readyAfter(YEAR)).containsExactly("e1.csv", "e3.csv");
  }

  @Test
  void withoutTheOperatorsWordOnlyARenameThatWasSeenCounts() throws IOException {
    renameIn("e1.csv");
    stop();
    changeMode(write(dir, "e2.csv", HEADER + ROW));
    renameIn("e3.csv");
    start();
    renameIn("e4.csv");
    assertThat(readyAfter(YEAR)).containsExactly("e1.csv", "e4.csv");
  }

  @Test
  void onTheOperatorsWordAFinalNameIsEnoughUnlessItWasSeenWrittenInPlace() throws IOException {
    trust = Readiness.Trust.FINAL_NAMES;
    write(dir, "e1.csv", HEADER + ROW);
    renameIn("e2.csv");
    stop();
    Files.writeString(dir.resolve("e2.csv"), ROW, APPEND);
    renameIn("e3.csv");
    start();
    renameIn("e4/0.csv");
    write(dir, "e5.csv", HEADER + ROW);
    assertThat(readyAfter(YEAR)).containsExactly("e3.csv", "e4");
  }

  @Test
  void aMarkerExcusesNoChipAndNoUnfinishedFile() throws IOException {
    chips = Chips.parse("0-1");
    for (int id = 1; id <= 8; id++) {
      write(dir, "e" + id + "/0.csv", HEADER + ROW);
      write(dir, "e" + id + ".done", "");
    }
    for (int id = 3; id <= 8; id++) {
      write(dir, "e" + id + "/1.csv", HEADER + ROW);
    }
    write(dir, "e2/1.csv.missing", "");
    write(dir, "e3/.2.csv.Xq3z9A", HEADER);
    write(dir, "e4/2.csv.part", HEADER);
    write(dir, "e5/.rsync-partial/2.csv", HEADER);
    Files.setLastModifiedTime(dir.resolve("e6/1.csv"), FileTime.fromMillis(400));
    write(dir, "e7/.DS_Store", "x");
    write(dir, "e8/.1.csv.Xq3z9A", "an attempt that was made again");
    renameIn("e9-chip0.csv");
    write(dir, "e9-chip1.csv.missing", "");
    assertThat(readyAfter(YEAR)).containsExactly("e2", "e7", "e8", "e9-chip*.csv");
  }

  /** A link to itself makes every stat fail, as a failing disk does. */
  @Test
  void aFolderThatCannotBeExaminedIsNotPassedOver() throws IOException {
    write(dir, "e2/0.csv", HEADER + ROW);
    write(dir, "e2.done", "");
    for (Path folder : List.of(dir.resolve("e1"), dir.resolve("e2/raft1"))) {
      Files.createSymbolicLink(folder, folder);
      assertThatThrownBy(() -> readyAfter(YEAR)).hasMessageContaining(folder.toString());
      Files.delete(folder);
    }
    assertThat(readyAfter(YEAR)).containsExactly("e2");
  }

  @Test
  void theNotesOfTheReleasedWatcherStillCount() throws IOException {
    stop();
    StringBuilder notes = new StringBuilder("habit 0 1798772100000000000 true\n");
    for (String way : List.of("RENAMED", "TRACED", "UNTRACED")) {
      Path file = write(dir, way + ".csv", HEADER + ROW);
      notes.append("entry %s.csv %s %1$s\n".formatted(way, Arrival.fingerprint(List.of(file))));
    }
    write(dir, ".seen", notes.toString());
    start();
    assertThat(readyAfter(YEAR)).containsExactly("RENAMED.csv");
  }

  @Test
  void theNotesDoNotGrowWithFilesThatAreGoneAndKeepTheRest() throws IOException {
    renameIn("kept.csv");
    for (int id = 1; id <= Renames.MAX_OUTDATED_LINES + 2000; id++) {
      Files.delete(Files.createFile(dir.resolve("e" + id + ".csv")));
      if (id % 1000 == 0) {
        renames.of(dir.resolve("kept.csv"));
      }
    }
    stop();
    assertThat(Files.readAllLines(dir.resolve(".seen")))
        .hasSizeLessThan(Renames.MAX_OUTDATED_LINES);
    start();
    assertThat(readyAfter(YEAR)).containsExactly("kept.csv");
  }

  private Path renameIn(String name) throws IOException {
    Path finished = write(dir, name + ".part", HEADER + ROW);
    awaitNextTick();
    return Files.move(finished, dir.resolve(name));
  }

  private void changeMode(Path file) throws IOException {
    awaitNextTick();
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r-----"));
  }

  /** Returns once the clock that stamps files has moved. */
  private void awaitNextTick() throws IOException {
    FileTime before = Files.getLastModifiedTime(write(elsewhere, "clock", "tick"));
    while (Files.getLastModifiedTime(write(elsewhere, "clock", "tock")).equals(before)) {
      Thread.onSpinWait();
    }
  }

  private List<String> readyAfter(Duration quiet) throws IOException {
    Readiness readiness = new Readiness(settle, chips, trust, renames, () -> nanos);
    List<String> names = new ArrayList<>();
    List<Arrival> all = Arrival.among(Listing.of(dir).named());
    for (Arrival arrival : all) {
      readiness.hasChanged(arrival);
      nanos += quiet.toNanos();
      if (readiness.isStill(arrival) && readiness.lacks(arrival, all).isEmpty()) {
        names.add(arrival.name());
      }
    }
    return names;
  }
}
