package skytile.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static skytile.archive.ArchiveEndToEndTest.clientOf;
import static skytile.archive.ArchiveEndToEndTest.play;
import static skytile.archive.ArchiveEndToEndTest.stream;
import static skytile.archive.ArchiveEndToEndTest.succeeds;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skytile.client.Client;
import skytile.node.Ports;
import skytile.node.TestCluster;
import skytile.serve.backup.BackupContents;
import skytile.world.FolderDisk;

/** Takes daily backups and tries a restore, by the commands in the operators' guide. */
class BackupGuideEndToEndTest {
  @TempDir Path folder;

  @Test
  void eachMorningAddsOnlyItsNightAndTheTrialHasTheSameAlerts() throws Exception {
    Path backup = folder.resolve("backups/2027");
    String expected;
    try (TestCluster cluster =
            TestCluster.start(
                folder.resolve("condor"), 1, Map.of("warm-up", "false", "shards", "8"));
        Client client = cluster.client()) {
      for (int night = 0; night < 3; night++) {
        play(client, 7L * night + 1, 7L * night + 7);
        Map<Path, FileTime> before = times(backup);
        succeeds(command("backup"));
        before.remove(backup.resolve(BackupContents.FILE));
        assertThat(times(backup).entrySet()).containsAll(before.entrySet());
      }
      succeeds("backup", folder.resolve("whole"), "--dir", folder.resolve("condor"));
      assertThat(PathUtils.sizeOf(backup))
          .isLessThan(2 * PathUtils.sizeOf(folder.resolve("whole")));
      expected = stream(client, 21);
    }

    succeeds(command("restore"));
    try {
      succeeds(command("cluster up"));
      succeeds(command("status"));
      try (Client client = clientOf(folder.resolve("trial"))) {
        assertThat(stream(client, 21)).isEqualTo(expected);
      }
    } finally {
      succeeds(command("cluster down"));
    }
  }

  /** The guide's first such command, with this test's folders and ports. */
  private Object[] command(String name) throws IOException {
    String ports = String.valueOf(Ports.freeBase(3));
    return words("docs/operators/backup.md", name)
        .map(
            word ->
                word.matches("/backups/.*|condor|trial")
                    ? Path.of(folder.toString(), word).toString()
                    : word.replace("7600", ports))
        .toArray();
  }

  /** The words of a page's first such command. */
  static Stream<String> words(String page, String name) throws IOException {
    Matcher line =
        Pattern.compile("(?m)^ *\\./skytile (" + name + " [^#\\n]*)")
            .matcher(Files.readString(Path.of(page)));
    assertThat(line.find()).isTrue();
    return Stream.of(line.group(1).strip().split(" +"));
  }

  static Map<Path, FileTime> times(Path folder) throws IOException {
    Map<Path, FileTime> times = new HashMap<>();
    for (Path file : FolderDisk.filesUnder(folder)) {
      times.put(folder.resolve(file), Files.getLastModifiedTime(folder.resolve(file)));
    }
    return times;
  }
}
