package skytile.telescope;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static skytile.telescope.TestFiles.write;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  private List<Path> writeChips(String name, int id) throws IOException {
    List<Path> files = new ArrayList<>();
    for (int chip = 0; chip < 3; chip++) {
      files.add(write(inbox, name.formatted(id, chip) + ".csv", table(id, chip)));
    }
    return files;
  }
}
