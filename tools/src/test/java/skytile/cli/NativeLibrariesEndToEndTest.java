package skytile.cli;

import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.commons.lang3.ArrayUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import skytile.client.Client;
import skytile.client.Outcome;
import skytile.exposure.Band;
import skytile.exposure.Exposure;
import skytile.node.TestCluster;
import skytile.telescope.Uploads;

/** The real launcher, in a folder like a release's. */
@Timeout(300)
class NativeLibrariesEndToEndTest {
  private static final String TABLES = "core/src/test/resources/skytile/table/";

  @TempDir Path dir;
  @TempDir Path cluster;
  @TempDir Path temporary;
  private Path release;

  @BeforeEach
  void layOutARelease() throws Exception {
    release = dir.resolve("with space");
    Files.createDirectories(release.resolve("scripts"));
    for (String script : new String[] {"skytile", "scripts/find-jdk.sh"}) {
      Files.copy(Path.of(script), release.resolve(script), COPY_ATTRIBUTES);
    }
    Path lib = Files.createDirectory(release.resolve("lib"));
    int folders = 0;
    for (String name : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
      Path entry = Path.of(name).toAbsolutePath();
      String jar = Files.isRegularFile(entry) ? entry.getFileName().toString() : folders++ + ".jar";
      Files.createSymbolicLink(lib.resolve(jar), entry);
    }
  }

  /** JUnit would warn of each link. */
  @AfterEach
  void unlinkTheJars() throws Exception {
    for (File link : release.resolve("lib").toFile().listFiles((_, it) -> it.endsWith(".jar"))) {
      Files.delete(link.toPath());
    }
  }

  @Test
  void aKillAtAnyMomentLeavesNothingInTheTemporaryFolder() throws Exception {
    run("scripts/unpack-natives", release + "/lib");
    List<Path> unpacked = natives();

    assertThat(workWritesATemporaryFile()).as("a file that a kill could have left").isFalse();
    assertThat(natives()).as("what the next process finds").isEqualTo(unpacked);
  }

  /** As on another platform, or once a running node's build has been removed. */
  @Test
  void withoutTheUnpackedLibrariesThoseInTheJarsServe() throws Exception {
    assertThat(workWritesATemporaryFile()).isTrue();
  }

  private boolean workWritesATemporaryFile() throws Exception {
    Files.setLastModifiedTime(temporary, FileTime.fromMillis(0));
    try (TestCluster node = TestCluster.create(cluster, 1, Map.of("https", "true"))) {
      skytile("cluster", "up");
      readCompressedTables(node);
    }
    return Files.getLastModifiedTime(temporary).toMillis() != 0;
  }

  /** The node reads each as a watchlist, and must find a star that all of them have. */
  private void readCompressedTables(TestCluster node) throws Exception {
    Exposure star = Exposure.blank(1, 61_000, Band.R, 1);
    star.ra()[0] = 150.125;
    star.dec()[0] = 2.25;
    try (Client client = node.client()) {
      assertThat(client.save(Uploads.avro(star), Duration.ofMinutes(1)))
          .isInstanceOf(Outcome.Saved.class);
    }
    for (String table : List.of("snappy.parquet", "snappy.avro", "zstd.parquet")) {
      assertThat(
              skytile(
                  "listen", "--watchlist", TABLES + table, "--radius=1", "--from=1", "--until=1"))
          .as(table)
          .contains("150.125");
    }
  }

  private String skytile(String... words) throws Exception {
    return run(
        ArrayUtils.insert(1, new String[] {release + "/skytile", "--dir=" + cluster}, words));
  }

  private List<Path> natives() throws Exception {
    try (Stream<Path> all = Files.walk(release.resolve("lib/native"))) {
      return all.sorted().toList();
    }
  }

  private String run(String... words) throws Exception {
    Path output = dir.resolve("output");
    ProcessBuilder command =
        new ProcessBuilder(words).redirectErrorStream(true).redirectOutput(output.toFile());
    command.environment().put("JAVA_HOME", System.getProperty("java.home"));
    command
        .environment()
        .merge(
            "JAVA_TOOL_OPTIONS",
            " -Djava.io.tmpdir=%s -DZstdTempFolder=%s".formatted(temporary, temporary),
            String::concat);
    int status = command.start().waitFor();
    assertThat(status).as(Files.readString(output)).isZero();
    return Files.readString(output);
  }
}
