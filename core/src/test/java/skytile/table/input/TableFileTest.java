package skytile.table.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.apache.commons.io.function.Uncheck;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import skytile.table.Mapping;

@EnabledOnOs(OS.LINUX)
class TableFileTest {
  private static final Path MAPPED_FILES = Path.of("/proc/self/maps");

  @Test
  void copiesHaveNoNameWhileTheyAreReadSoAKillLeavesNone(@TempDir Path dir) throws IOException {
    Path file = dir.resolve("rows.csv.gz");
    try (var out = new GZIPOutputStream(Files.newOutputStream(file))) {
      out.write("ra,dec,flux,fluxErr\n1,2,3,4\n".getBytes(UTF_8));
    }
    List<String> mapped = new ArrayList<>();
    TableFile.readCopy(
        out -> Files.copy(file, out),
        "rows",
        Mapping.NONE,
        (_, _) -> mapped.addAll(Uncheck.get(() -> Files.readAllLines(MAPPED_FILES))));
    assertThat(mapped)
        .filteredOn(line -> line.matches(".*/skytile-\\d+\\.table.*"))
        .allMatch(line -> line.endsWith("(deleted)"))
        .hasSize(2);
  }
}
