package skytile.telescope;

import static org.assertj.core.api.Assertions.assertThat;
import static skytile.telescope.IngestRun.write;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FolderIndexTest {
  @TempDir Path dir;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void whatIsRetiredIsLeftOutUntilItsExposureGainsAFile(boolean mayUseEvents) throws IOException {
    for (String name : List.of("e1-chip0.csv", "e1-chip1.csv", "e2.csv")) {
      write(dir, name, "");
    }
    try (FolderIndex index = new FolderIndex(dir, mayUseEvents)) {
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
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void itFollowsAnyChangesAndAFolderThatIsReplaced(boolean mayUseEvents) throws IOException {
    Path inbox = Files.createDirectory(dir.resolve("inbox"));
    Random random = new Random(1);
    try (FolderIndex index = new FolderIndex(inbox, mayUseEvents)) {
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
  }

  @Test
  void moreChangesThanTheKernelQueuesLoseNone() throws IOException {
    try (FolderIndex index = new FolderIndex(dir, true)) {
      assertThat(names(index)).isEmpty();
      Path file = write(dir, "e0.csv", "");
      for (int step = 1; step <= 10_000; step++) {
        file = Files.move(file, dir.resolve("e" + step + ".csv"));
      }
      assertThat(names(index)).containsExactly("e10000.csv");
    }
  }

  private static List<String> names(FolderIndex index) throws IOException {
    return index.listing().named().stream().map(FileNames::nameOf).sorted().toList();
  }
}
