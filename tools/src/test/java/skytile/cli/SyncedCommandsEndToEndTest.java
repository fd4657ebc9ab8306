package skytile.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.io.function.Uncheck;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import skytile.node.Ports;
import skytile.node.TestCluster;
import skytile.node.TestMirror;
import skytile.world.Folders;
import skytile.world.LongRun;

/** A command that reports success has synced what it did, so that no power cut can undo it. */
@LongRun
@Timeout(600)
@Execution(ExecutionMode.CONCURRENT)
class SyncedCommandsEndToEndTest {
  /** Locks and logs. */
  private static final Pattern NEED_NOT_LAST = Pattern.compile(".*(lock|pid|\\.log)");

  private static final Pattern OF_A_NODE = Pattern.compile(".*/node-\\d+/(data|run|marks).*");

  @TempDir Path folder;

  @Test
  void theCheckSeesEachKindOfMissingSync() {
    assertThat(
            UnsyncedChanges.after(
                List.of(
                    "7 mkdir(\"/a/made\", 0777) = 0",
                    "7 unlink(\"/b/gone\") = 0",
                    "7 write(3</c/draft>, \"\"..., 9) = 9",
                    "7 rename(\"/c/draft\", \"/c/written\") = 0",
                    "7 fsync(4</c>) = 0",
                    "7 rename(\"/d/from\", \"/e/to\") = 0",
                    "7 fsync(4</e>) = 0")))
        .map(Path::toString)
        .containsExactlyInAnyOrder("/a/made", "/b/gone", "/c/written", "/d/from");
  }

  @Test
  void thoseThatWriteAPlan() throws Exception {
    String plan = "--dir=" + folder.resolve("new/plan");
    assertSynced("cluster", "plan", plan, "sky0.invalid", "sky1.invalid", "sky2.invalid");
    assertSynced("cluster", "replan", plan);
    assertSynced("cluster", "rekey", "leaked", plan);
  }

  @Test
  void aPromotion() throws Exception {
    Folders.unzip(TestMirror.class.getResourceAsStream("format-4.zip"), folder);
    assertSynced(founding("promote", folder.resolve("mirror")));
  }

  @Test
  void aLoadAndARestore() throws Exception {
    Folders.unzip(TestMirror.class.getResourceAsStream("format-4.zip"), folder);
    assertSynced(founding("restore", folder.resolve("backup"), "--nodes=1"));
    assertSynced(founding("load", "survey", "--exposures=2", "--nodes=1"));
  }

  @Test
  void thoseThatReadOrChangeARunningCluster() throws Exception {
    Path dir = folder.resolve("cluster");
    String at = "--dir=" + dir;
    TestCluster cluster = TestCluster.start(dir, 1, Map.of("shards", "4"));
    try {
      for (int id = 1; id <= 2; id++) {
        CommandRun.of("simulate", at, "--from=" + id, "--exposures=" + id).succeeds();
        assertSyncedBesideNodes("backup", folder.resolve("new/backup"), at);
      }
      assertSyncedBesideNodes("export", folder.resolve("plain/catalog"), at);
      assertSyncedBesideNodes("export", "--hats", folder.resolve("hats/catalog"), at);
      assertSyncedBesideNodes("token", "rotate", "ingest", at);
      assertSyncedBesideNodes(
          "cluster", "add-node", "--stream-only", "127.0.0.1:" + Ports.freeBase(1), at);
      assertSyncedBesideNodes("cluster", "remove-node", 1, at);
    } finally {
      CommandRun.of("cluster", "down", at); // the added node is not among the test cluster's own
      cluster.close();
    }
  }

  private static String[] texts(Object... words) {
    return Stream.of(words).map(String::valueOf).toArray(String[]::new);
  }

  private Object[] founding(Object... words) {
    return Stream.concat(
            Stream.of(words),
            Stream.of(
                "--dir=" + folder.resolve(words[0] + "/cluster"),
                "--base-port=" + Ports.freeBase(1),
                "--set=marks-dir=" + folder.resolve("marks")))
        .toArray();
  }

  private void assertSynced(Object... words) throws Exception {
    assertThat(unsyncedAfter(words)).as("after %s", List.of(words)).isEmpty();
  }

  private void assertSyncedBesideNodes(Object... words) throws Exception {
    assertThat(unsyncedAfter(words))
        .as("after %s", List.of(words))
        .allMatch(OF_A_NODE.asMatchPredicate());
  }

  /** A store reads only its newest list of manifests, so an older one may come back. */
  private static boolean isSupersededList(Path path) {
    return path.toString().endsWith(".list") && Files.notExists(path);
  }

  private List<String> unsyncedAfter(Object... words) throws Exception {
    Path trace = Files.createTempFile(folder, "calls", ".log");
    Path said = Files.createTempFile(folder, "said", ".log");
    List<String> command = new ArrayList<>(UnsyncedChanges.STRACE);
    command.add("--output=" + trace);
    command.addAll(CommandRun.process(texts(words)).command());
    Process process =
        new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(said.toFile()).start();
    assertThat(process.waitFor()).as(() -> Uncheck.get(() -> Files.readString(said))).isZero();
    List<String> calls = Files.readAllLines(trace);
    assertThat(calls).anyMatch(call -> call.contains("sync(") && call.contains(folder.toString()));
    return UnsyncedChanges.after(calls).stream()
        .filter(path -> path.startsWith(folder) && !isSupersededList(path))
        .map(Path::toString)
        .filter(NEED_NOT_LAST.asMatchPredicate().negate())
        .toList();
  }
}
