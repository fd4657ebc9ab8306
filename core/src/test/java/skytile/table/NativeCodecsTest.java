package skytile.table;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalDouble;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skytile.table.input.WatchlistReader;
import skytile.world.Unavailable;

/** A library is loaded once in a process, so each case has a process of its own. */
class NativeCodecsTest {
  static final class Reader {
    public static void main(String[] files) throws IOException {
      for (String file : files) {
        try (InputStream in = Reader.class.getResourceAsStream(file)) {
          WatchlistReader.read(
              in.readAllBytes(), OptionalDouble.of(1), false, 1000, (_, _, _, _) -> {});
          System.out.println("read");
        } catch (Unavailable e) {
          System.out.println(e.getMessage());
        }
      }
      Runtime.getRuntime().halt(0); // as a kill does, this runs no hooks
    }
  }

  @Test
  void anUnusableTemporaryFolderIsNamedAndEndsNothing(@TempDir Path dir) throws Exception {
    assertThat(readWith(dir, "-Dunused="))
        .hasSize(3)
        .allSatisfy(line -> assertThat(line).contains("temporary folder", "-DZstdTempFolder"));
  }

  @Test
  void oneOtherFolderServesBothLibrariesAndAKillLeavesNothingThere(@TempDir Path dir)
      throws Exception {
    assertThat(readWith(dir, "-DZstdTempFolder=" + dir)).containsExactly("read", "read", "read");
    assertThat(dir.toFile().list()).containsExactlyInAnyOrder("no-folder", "errors");
  }

  private static List<String> readWith(Path dir, String option) throws Exception {
    Process reader =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Djava.io.tmpdir=" + Files.createFile(dir.resolve("no-folder")),
                option,
                "-cp",
                System.getProperty("java.class.path"),
                Reader.class.getName(),
                "snappy.parquet",
                "snappy.avro",
                "zstd.parquet")
            .redirectError(dir.resolve("errors").toFile())
            .start();
    String output = new String(reader.getInputStream().readAllBytes(), UTF_8);
    assertThat(reader.waitFor()).as(Files.readString(dir.resolve("errors"))).isZero();
    return output.lines().toList();
  }
}
