package skytile.telescope;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static skytile.telescope.TestFiles.write;
import static skytile.telescope.TestFiles.writeSealed;
import static skytile.telescope.WatchRig.row;
import static skytile.telescope.WatchRig.table;

import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.exposure.Chips;

/** What goes without a seal, on the operator's word. */
@EnabledOnOs(OS.LINUX)
class PromisesTest extends WatchedInbox {
  @Test
  void underMarkersTextIsASealAndACopyWaitsForATouch() throws Exception {
    rig.markers = true;
    rig.restart();
    write(inbox, "e1.csv", table(1, 1, 0));
    waitsFor("there is no marker");
    Path marker = write(inbox, "e1.csv.done", "finished\n");
    waitsFor("its last line is not 'end'");
    Files.setLastModifiedTime(
        Files.writeString(marker, ""), FileTime.from(Instant.now().minusSeconds(9)));
    waitsFor("touch");
    assertThat(TestFiles.shell(inbox, "touch e1.csv.done")).isZero();
    assertThat(rig.settle()).containsExactly(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"markers", "renames", "settle"})
  void noPromiseExcusesAWrongHashAChipOrAWriterAtWork(String promise) throws Exception {
    rig.markers = promise.equals("markers");
    rig.trustsRenames = promise.equals("renames");
    rig.settle = Optional.of(Duration.ofSeconds(2)).filter(_ -> promise.equals("settle"));
    rig.chips = Chips.parse("0-1");
    rig.restart();
    Path first = writeSealed(inbox, "e1/0.csv", table(1, 1, 0));
    write(inbox, "e1.done", "");
    waitsFor("1 of the --chips");
    Path second = write(inbox, "e1/1.csv", table(1, 1, 1));
    try (OutputStream _ = Files.newOutputStream(second, APPEND)) {
      waitsFor("open for writing");
    }
    Files.setLastModifiedTime(second, FileTime.fromMillis(400));
    waitsFor("rsync gives to a partial file");
    Files.writeString(second, row(1, 1, 2), APPEND);
    Path third = write(inbox, "e1/2.csv.part", "");
    waitsFor("an unfinished file");
    Files.delete(third);
    Files.writeString(first, table(1, 1, 3));
    waitsFor("does not have the bytes");
    Files.writeString(first, table(1, 1, 0));
    assertThat(rig.settle()).containsExactly(1);
    assertThat(rig.saved.get(1L).size()).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(strings = {".2.csv.Xq3z9A", ".rsync-partial/2.csv"})
  void aMarkedFolderWaitsForAChipThatRsyncHasBegunButNotForLitter(String begun) throws Exception {
    rig.markers = true;
    rig.chips = Chips.parse("0-1");
    rig.restart();
    write(inbox, "e1/0.csv", table(1, 1, 0));
    write(inbox, "e1/.0.csv.Xq3z9A", "an attempt that was made again");
    write(inbox, "e1/1.csv.missing", "");
    write(inbox, "e1/.DS_Store", "x");
    Path third = write(inbox, "e1/" + begun, table(1, 1, 2));
    write(inbox, "e1.done", "");
    waitsFor("an unfinished file");
    Files.move(third, inbox.resolve("e1/2.csv"));
    assertThat(rig.settle()).containsExactly(1);
    assertThat(rig.saved.get(1L).size()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"e1/", "e1-chip"})
  void oneChipsMarkerSpeaksForNoOther(String prefix) throws Exception {
    rig.markers = true;
    rig.chips = Chips.parse("0-1");
    rig.restart();
    write(inbox, prefix + "0.csv", table(1, 1, 0));
    write(inbox, prefix + "0.csv.done", "");
    write(inbox, prefix + "1.csv", table(1, 1, 1));
    waitsFor("there is no marker");
    write(inbox, prefix + "1.csv.done", "");
    assertThat(rig.settle()).containsExactly(1);
    assertThat(rig.saved.get(1L).size()).isEqualTo(2);
  }

  @Test
  void aFileThatIsSeenToGrowInPlaceGetsNoTrustInRenames() throws Exception {
    rig.trustsRenames = true;
    rig.restart();
    rig.settle();
    Path file = write(inbox, "e1.csv", table(1, 1, 0));
    rig.poll();
    Files.writeString(file, row(1, 1, 1), APPEND);
    waitsFor("was written in place");
    Sealer.seal(file);
    assertThat(rig.settle()).containsExactly(1);
  }

  @Test
  void settlingBeginsAnewWithEachChangeAndRunsSideBySide() throws Exception {
    rig.settle = Optional.of(Duration.ofSeconds(20));
    rig.restart();
    Path first = write(inbox, "e1.csv", table(1, 1, 0));
    write(inbox, "e2.csv", table(2, 2, 0));
    write(inbox, "e3.csv", table(3, 3, 0).strip());
    assertThat(rig.settle()).isEmpty();
    Files.writeString(first, row(1, 1, 1), APPEND);
    assertThat(rig.settle()).isEmpty();
    assertThat(rig.settle()).containsExactly(1, 2);
    assertThat(rig.output()).contains("ends within a line");
  }

  /** A link to itself makes every stat fail, as a failing disk does. */
  @ParameterizedTest
  @ValueSource(strings = {"e1", "e2/raft1"})
  void aFolderThatCannotBeExaminedIsNotPassedOver(String name) throws Exception {
    write(inbox, "e2/0.csv", table(2, 2, 0));
    Sealer.seal(inbox.resolve("e2"));
    Path folder = Files.createSymbolicLink(inbox.resolve(name), inbox.resolve(name));
    assertThatThrownBy(rig::settle).hasMessageContaining(folder.toString());
    Files.delete(folder);
    assertThat(rig.settle()).containsExactly(2);
  }
}
