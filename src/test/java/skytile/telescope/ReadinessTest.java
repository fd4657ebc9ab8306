package skytile.telescope;

import static org.assertj.core.api.Assertions.assertThat;
import static skytile.telescope.IngestRun.HEADER;
import static skytile.telescope.IngestRun.write;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class ReadinessTest {
  private static final String ROW = "1,60000,r,1,1,1,1\n";

  @TempDir Path dir;

  @Test
  void onlyAMarkerOrARenameSparesAFileTheLongWait() throws Exception {
    write(dir, "before.csv", HEADER + ROW);
    try (Renames renames = new Renames(dir)) {
      Readiness readiness = new Readiness(Duration.ofHours(1), new BitSet(), false, renames);
      write(dir, "paused.csv", HEADER + ROW);
      write(dir, "folder/0.csv", HEADER + ROW);
      write(dir, "marked.csv", HEADER + ROW);
      write(dir, "marked.csv.done", "");
      Files.move(write(dir, ".a", HEADER), dir.resolve("extended.csv"));
      Files.writeString(dir.resolve("extended.csv"), ROW, StandardOpenOption.APPEND);
      Files.move(write(dir, ".b", HEADER + ROW), dir.resolve("renamed.csv"));
      long deadlineNanos = System.nanoTime() + Duration.ofMinutes(1).toNanos();
      while (still(readiness).size() < 2 && System.nanoTime() - deadlineNanos < 0) {
        Thread.sleep(20);
      }
      assertThat(still(readiness)).containsExactly("marked.csv", "renamed.csv");
    }
  }

  private List<String> still(Readiness readiness) throws IOException {
    List<String> names = new ArrayList<>();
    for (Arrival arrival : Arrival.list(dir)) {
      if (readiness.isStill(arrival)) {
        names.add(arrival.name());
      }
    }
    return names;
  }
}
