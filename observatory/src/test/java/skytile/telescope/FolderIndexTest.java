package skytile.telescope;

import static org.assertj.core.api.Assertions.assertThat;
import static skytile.telescope.TestFiles.write;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FolderIndexTest {
  @TempDir Path dir;

  @Test
  void whatIsRetiredIsLeftOutUntilItsExposureGainsAFile() throws IOException {
    for (String name : List.of("e1-chip0.csv", "e1-chip1.csv", "e2.csv")) {
      write(dir, name, "");
    }
    FolderIndex index = new FolderIndex(dir);
    index.retire(index.listing().named());
    write(dir, "e3.csv", "");
    write(dir, "e2.csv.part", "an attempt that was given up");
    Files.delete(dir.resolve("e1-chip1.csv"));
    assertThat(names(index)).containsExactly("e3.csv");
    assertThat(index.listing().temporary()).isEmpty();

    write(dir, "e1-coverage.csv", "");
    assertThat(names(index)).containsExactly("e1-chip0.csv", "e1-coverage.csv", "e3.csv");
    index.reopenAll();
    assertThat(names(index)).hasSize(4);
  }

  @Test
  void itFollowsAnyChangesAndAFolderThatIsReplaced() throws IOException {
    Path inbox = Files.createDirectory(dir.resolve("inbox"));
    Random random = new Random(1);
    FolderIndex index = new FolderIndex(inbox);
    for (int step = 0; step < 400; step++) {
      Path file =
          inbox.resolve("e" + random.nextInt(12) + (random.nextBoolean() ? ".csv" : ".csv.part"));
      if (step % 100 == 99) {
        Files.move(inbox, dir.resolve("night" + step));
        Files.createDirectory(inbox);
      } else if (!Files.deleteIfExists(file)) {
        Files.move(write(random.nextBoolean() ? dir : inbox, ".next", ""), file);
      }
      if (random.nextBoolean()) {
        Listing whole = Listing.of(inbox);
        assertThat(index.listing().named()).hasSameElementsAs(whole.named());
        assertThat(index.listing().temporary()).hasSameElementsAs(whole.temporary());
      }
    }
  }

  @Test
  void aRetiredFileThatIsWrittenAgainComesBackInItsTurn() throws IOException {
    for (int id = 0; id < 1000; id++) {
      write(dir, "e" + id + ".csv", "");
    }
    FolderIndex index = new FolderIndex(dir);
    index.retire(index.listing().named());
    write(dir, "e777.csv", "the next night's");
    for (int look = 0; look < 4; look++) {
      index.listing();
    }
    assertThat(names(index)).containsExactly("e777.csv");
  }

  private static List<String> names(FolderIndex index) throws IOException {
    return index.listing().named().stream().map(FileNames::nameOf).sorted().toList();
  }
}
