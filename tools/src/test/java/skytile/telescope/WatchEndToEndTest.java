package skytile.telescope;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static skytile.telescope.TestFiles.HEADER;
import static skytile.telescope.TestFiles.write;
import static skytile.telescope.TestFiles.writeSealed;

import java.io.IOException;
import java.io.InputStream;
import java.lang.ProcessBuilder.Redirect;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import skytile.cli.Main;
import skytile.client.Client;
import skytile.client.Client.SavedExposure;
import skytile.node.Ports;
import skytile.node.TestCluster;
import skytile.world.Await;
import skytile.world.Folders;
import skytile.world.LongRun;

/** A real watcher process, beside a real node. */
@Timeout(300)
@LongRun
class WatchEndToEndTest {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final String HELD = "skytile_watcher_held_seconds";

  @TempDir Path dir;
  private Path inbox;
  private Path output;
  private Process watcher;
  private TestCluster cluster;
  private Client client;

  @BeforeEach
  void start() throws Exception {
    inbox = Files.createDirectory(dir.resolve("inbox"));
    cluster = TestCluster.start(dir.resolve("cluster"), 1);
    client = cluster.client();
  }

  @AfterEach
  void stop() throws Exception {
    watcher.destroyForcibly().waitFor();
    client.close();
    cluster.close();
  }

  @Test
  void nothingHalfWrittenIsTakenAndNothingIsOvertakenAndTheMetricSaysSo() throws Exception {
    int port = Ports.freeBase(1);
    startWatcher("--metrics=" + port);
    awaitOutput("watching");
    assertThat(heldSeconds(port)).isZero();
    assertThat(Path.of("deploy/alarms.yml")).content().contains("expr: " + HELD + " >");
    Path paused = writeSealed(inbox, "e2.csv", HEADER + row(2, 1) + row(2, 2));
    Files.writeString(paused, HEADER + row(2, 1));
    writeSealed(inbox, "e1.csv", HEADER + row(1, 1));
    writeSealed(inbox, "e4.csv", HEADER + row(4, 1));
    awaitOutput("e2.csv does not have the bytes");
    assertThat(heldSeconds(port)).isPositive();

    watcher.destroyForcibly().waitFor();
    startWatcher("--metrics=" + port);
    awaitOutput("e2.csv does not have the bytes");
    Files.writeString(paused, row(2, 2), StandardOpenOption.APPEND);
    awaitOutput("waiting at e4.csv: it follows exposure 3");
    writeSealed(inbox, "e3.csv", HEADER + "3,60003,r,1,100,1,1\n");
    awaitOutput("e3.csv: row 1 (line 2), column dec");
    assertThat(client.status().lastSaved()).isEqualTo(2);
    writeSealed(inbox, "e3.csv", HEADER + row(3, 1));
    awaitOutput("e4.csv: saved");
    assertThat(client.exposures(1))
        .containsExactly(saved(1, 1), saved(2, 2), saved(3, 1), saved(4, 1));
    Await.until("an empty queue", () -> heldSeconds(port) == 0);
  }

  @Test
  void theWatcherSurvivesItsRestartAndAnOutageOfTheCluster() throws Exception {
    startWatcher();
    writeWithoutIds(1, 5);
    awaitOutput("n5.csv: saved 1 exposure (id 5)");
    cluster.kill(0);
    writeWithoutIds(6, 45);
    watcher.destroyForcibly().waitFor();
    startWatcher();
    cluster.restart(0);
    awaitOutput("n10.csv: saved");
    cluster.restart(0);
    writeWithoutIds(46, 50);
    awaitOutput("n50.csv: saved 1 exposure (id 50)");
    assertThat(Files.readString(output)).doesNotContain("n4.csv");

    watcher.destroyForcibly().waitFor();
    Files.delete(inbox.resolve(".skytile-sent"));
    writeWithoutIds(51, 51);
    startWatcher(withNoSpare());
    awaitOutput("n51.csv: saved 1 exposure (id 51)");
    List<SavedExposure> all = client.exposures(1);
    assertThat(all)
        .hasSize(51)
        .allSatisfy(each -> assertThat(each).isEqualTo(saved(each.exposureId(), 1)));
  }

  @Test
  void whatARestoredClusterLacksIsSentAgainBeforeAnythingNew() throws Exception {
    startWatcher();
    writeWithoutIds(1, 1);
    awaitOutput("n1.csv: saved 1 exposure (id 1)");
    cluster.kill(0);
    Folders.copy(cluster.dataDir(0), dir.resolve("backup"));
    cluster.restart(0);
    writeWithoutIds(2, 3);
    awaitOutput("n3.csv: saved 1 exposure (id 3)");
    cluster.wipe(0);
    cluster.reboot(0);
    Folders.copy(dir.resolve("backup"), cluster.dataDir(0));
    cluster.restart(0);
    writeWithoutIds(4, 4);
    awaitOutput("n4.csv: saved 1 exposure");
    assertThat(client.exposures(1))
        .containsExactly(saved(1, 1), saved(2, 1), saved(3, 1), saved(4, 1));
  }

  @Test
  void byItsReceiptsASenderNoticesANodeThatWasRolledBackAndGivenAnotherPast() throws Exception {
    Path home = dir.resolve("cluster");
    String log = "--sent-log=" + inbox.resolve(".skytile-sent");
    startWatcher();
    writeSealed(inbox, "e1.csv", HEADER + row(1, 1));
    awaitOutput("e1.csv: saved");
    cluster.kill(0);
    Folders.copy(cluster.dataDir(0), dir.resolve("backup"));
    cluster.restart(0);
    writeSealed(inbox, "e2.csv", HEADER + row(2, 1));
    awaitOutput("e2.csv: saved");
    watcher.destroyForcibly().waitFor();
    cluster.wipe(0);
    cluster.reboot(0);
    Folders.copy(dir.resolve("backup"), cluster.dataDir(0));
    cluster.restart(0);

    Path other = write(dir, "e2.csv", HEADER + row(2, 2));
    assertThat(IngestRun.ingest("--dir", home, log, other).refusal())
        .contains("has lost exposure 2");
    assertThat(IngestRun.ingest("--dir", home, "--sent-log", dir.resolve("none"), other).results())
        .hasSize(1);
    Path third = writeSealed(inbox, "e3.csv", HEADER + row(3, 1));
    assertThat(IngestRun.ingest("--dir", home, log, third).refusal())
        .contains("409", ".skytile-sent");
    startWatcher();
    awaitOutput("holding the queue at e3.csv");
    assertThat(Files.readString(output)).contains("409", ".skytile-sent");
    assertThat(client.status().lastSaved()).isEqualTo(2);
  }

  @Test
  void afterARestoreWhatWasLostIsSentWithNothingNewAndNoLog() throws Exception {
    startWatcher();
    writeWithoutIds(1, 40);
    awaitOutput("n40.csv: saved 1 exposure");
    cluster.kill(0);
    Folders.copy(cluster.dataDir(0), dir.resolve("backup"));
    cluster.restart(0);
    writeWithoutIds(41, 43);
    awaitOutput("n43.csv: saved 1 exposure");
    watcher.destroyForcibly().waitFor();
    Files.delete(inbox.resolve(".skytile-sent"));
    writeWithoutIds(44, 44);
    startWatcher(withNoSpare());
    awaitOutput("n44.csv: saved 1 exposure (id 44)");
    cluster.wipe(0);
    cluster.reboot(0);
    Folders.copy(dir.resolve("backup"), cluster.dataDir(0));
    cluster.restart(0);
    awaitOutput(text -> text.split("n44.csv: saved 1 exposure", -1).length == 3);
    assertThat(client.exposures(1))
        .isEqualTo(LongStream.rangeClosed(1, 44).mapToObj(id -> saved(id, 1)).toList());
    for (int at = 1; at <= 40; at++) {
      awaitOutput("n" + at + ".csv: saved 0 exposures");
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void rsyncsOrderAndPartialFilesLoseNothing() throws Exception {
    Path source = dir.resolve("source");
    for (int chip = 0; chip < 200; chip++) {
      write(source, "a1/" + chip + ".csv", table(1, chip * 200, 200).replace("chip", "note"));
    }
    TestFiles.seal(source.resolve("a1"));
    startWatcher();
    awaitOutput("watching");
    assertThat(rsync(source, "--bwlimit=1000").waitFor()).isZero();
    awaitOutput("a1: saved");

    // Every line is 64 bytes long, so whatever rsync has written ends with a whole one.
    writeSealed(source, "a2.csv", table(2, 0, 40_000));
    interruptRsync(source);
    Await.until("a partial file", () -> Files.exists(inbox.resolve("a2.csv")));
    Files.copy(source.resolve("a2.csv.done"), inbox.resolve("a2.csv.done"));
    awaitOutput("a2.csv does not have the bytes");
    assertThat(rsync(source, "-P").waitFor()).isZero();
    awaitOutput("a2.csv: saved");

    // With no ids in the tables. rsync sends 10 and 11 before 8.
    for (int at = 8; at <= 11; at++) {
      writeSealed(source, "e" + at + ".csv", table(at - 5, 0, 10_000).replace("visit,", "other,"));
    }
    assertThat(rsync(source, "--bwlimit=400").waitFor()).isZero();
    awaitOutput("e11.csv: saved");
    writeSealed(source, "e13.csv", table(8, 0, 1));
    assertThat(rsync(source).waitFor()).isZero();
    awaitOutput("waiting at e13.csv: it follows exposure 7");
    writeSealed(source, "e12.csv", table(7, 0, 1));
    assertThat(rsync(source).waitFor()).isZero();
    awaitOutput("e13.csv: saved");
    assertThat(client.exposures(1))
        .containsExactly(
            saved(1, 40_000),
            saved(2, 40_000),
            saved(3, 10_000),
            saved(4, 10_000),
            saved(5, 10_000),
            saved(6, 10_000),
            saved(7, 1),
            saved(8, 1));
    assertThat(Files.readString(output)).doesNotContain("holding the queue");
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aNewTokenAndANameOutsideTheLocaleStopNothing() throws Exception {
    Path token = write(dir, "token", "a-token-that-has-been-retired");
    startWatcher("--token-file=" + token);
    awaitOutput("watching");
    // The shell makes the names, since this process may have no way to.
    write(inbox, ".1", HEADER + row(1, 1));
    write(inbox, ".2", HEADER + row(2, 1));
    String names =
        "n=$(printf 'a\\303\\261o'); mv .1 ${n}1.csv; cp .2 ${n}2.csv; rm .2; for id in 1 2; do"
            + " (echo exposure $id; sha256sum $n$id.csv; echo end) > $n$id.done; done";
    assertThat(new ProcessBuilder("sh", "-c", names).directory(inbox.toFile()).start().waitFor())
        .isZero();
    awaitOutput("(401)");
    Files.writeString(token, cluster.endpoints().token().orElseThrow());
    awaitOutput("o2: saved");
    assertThat(client.exposures(1)).containsExactly(saved(1, 1), saved(2, 1));
    assertThat(Files.readString(output)).doesNotContain(".skip");
  }

  private static double heldSeconds(int port) throws IOException {
    try (InputStream page =
        URI.create("http://127.0.0.1:" + port + "/metrics").toURL().openStream()) {
      String text = new String(page.readAllBytes(), UTF_8).strip();
      return Double.parseDouble(text.replaceFirst("(?s).*\n" + HELD + " (\\S+).*", "$1"));
    }
  }

  private void interruptRsync(Path source) throws Exception {
    Process copy = rsync(source, "--bwlimit=200", "-P", "--exclude=a1*", "--no-times");
    while (Listing.of(inbox).temporary().stream().noneMatch(file -> file.toFile().length() > 0)) {
      assertThat(copy.waitFor(20, MILLISECONDS)).isFalse();
    }
    copy.destroy();
  }

  private Process rsync(Path source, String... options) throws IOException {
    List<String> command = new ArrayList<>(List.of("rsync", "-a", source + "/", inbox + "/"));
    command.addAll(List.of(options));
    return new ProcessBuilder(command).redirectOutput(Redirect.DISCARD).start();
  }

  private static String table(int id, int firstRow, int rows) {
    Stream<String> lines =
        IntStream.range(firstRow, firstRow + rows)
            .mapToObj(
                at ->
                    "%s,%s,r,%s,%s,1,1,%s"
                        .formatted(id, 60_000 + id, at / 200, (at % 200) / 4.0, at % 200));
    return Stream.concat(Stream.of("visit,mjd,band,ra,dec,flux,fluxErr,chip"), lines)
        .map(line -> line + " ".repeat(63 - line.length()) + "\n")
        .collect(Collectors.joining());
  }

  private void writeWithoutIds(int first, int last) throws IOException {
    for (int at = first; at <= last; at++) {
      writeSealed(inbox, "n" + at + ".csv", HEADER.replace("exposureId", "note") + row(at, 1));
    }
  }

  private static String row(int id, int position) {
    return "%s,%s,r,%s,1,1,1\n".formatted(id, 60_000 + id, position);
  }

  private static SavedExposure saved(long id, int detections) {
    return new SavedExposure(id, 60_000.0 + id, "r", detections);
  }

  private String withNoSpare() {
    return "--sent-log=" + inbox.resolve(".skytile-sent");
  }

  private void startWatcher(String... options) throws IOException {
    output = Files.createTempFile(dir, "watcher", ".txt");
    List<String> command =
        new ArrayList<>(
            List.of(
                ProcessHandle.current().info().command().orElseThrow(),
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName(),
                "ingest",
                "--watch",
                inbox.toString(),
                "--dir=" + dir.resolve("cluster")));
    command.addAll(List.of(options));
    ProcessBuilder process = new ProcessBuilder(command);
    process.environment().keySet().removeIf(name -> name.matches("LANG|LC_.*")); // As under cron.
    watcher = process.redirectErrorStream(true).redirectOutput(output.toFile()).start();
  }

  private void awaitOutput(String text) throws Exception {
    awaitOutput(all -> all.contains(text));
  }

  private void awaitOutput(Predicate<String> isReached) throws Exception {
    Instant deadline = Instant.now().plus(PATIENCE);
    while (!isReached.test(Files.readString(output))
        && watcher.isAlive()
        && Instant.now().isBefore(deadline)) {
      Thread.sleep(20);
    }
    assertThat(Files.readString(output)).matches(isReached);
  }
}
