package skytile.telescope;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static skytile.telescope.TestFiles.HEADER;
import static skytile.telescope.TestFiles.write;
import static skytile.telescope.TestFiles.writeSealed;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.ProcessBuilder.Redirect;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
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
import skytile.node.TestCluster;
import skytile.world.Folders;
import skytile.world.LongRun;

/** A real watcher process, beside a real node. */
@Timeout(300)
@LongRun
class WatchEndToEndTest {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final String SETTLE = "--settle=0.3";
  private static final String COVERAGE =
      "chip,limitFlux,ra1,dec1,ra2,dec2,ra3,dec3,ra4,dec4\n0,900,0,0,2,0,2,2,0,2\n";
  private static final String ALL_CHIPS =
      "chip," + HEADER + "0," + row(1, 0) + "1," + row(1, 1) + "2," + row(1, 2);
  private static final String HELD = "skytile_watcher_held_seconds";

  @TempDir Path dir;
  private Path inbox;
  private Path output;
  private Process watcher;
  private TestCluster cluster;
  private Client client;
  private boolean learnsOfCoverage;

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
  @EnabledOnOs(OS.LINUX)
  void nothingHalfWrittenIsTakenAndNothingIsOvertaken() throws Exception {
    startWatcher(SETTLE, "--chips=0-2");
    try (OutputStream slow = Files.newOutputStream(inbox.resolve("e1.csv"))) {
      slow.write(ALL_CHIPS.getBytes(UTF_8));
      write(inbox, "e2.csv", HEADER + row(2, 1) + "2,60002,r,2,2,2,2");
      awaitOutput("e1.csv is open for writing");
      slow.write(("2," + row(1, 3)).getBytes(UTF_8));
    }
    awaitOutput("e2.csv is empty or ends within a line");
    Files.writeString(inbox.resolve("e2.csv"), "5\n", StandardOpenOption.APPEND);

    write(inbox, "e3/0.csv", HEADER + row(3, 1));
    write(inbox, "e3/1.csv", HEADER);
    write(inbox, "e3/2.csv.part", HEADER + row(3, 2));
    write(inbox, "e4-chip0.csv", HEADER + row(4, 1));
    awaitOutput("waiting at e3: 1 of the --chips have no file yet, such as chip 2");
    Files.move(inbox.resolve("e3/2.csv.part"), inbox.resolve("e3/2.csv"));
    awaitOutput("waiting at e4-chip*.csv: 2 of the --chips");
    write(inbox, "e4-chip1.csv", HEADER + row(4, 2));
    write(inbox, "e4-chip2.csv", HEADER + row(4, 3));

    write(inbox, "e6.csv", HEADER + row(6, 1));
    awaitOutput("would overtake exposure 5");
    write(inbox, "e5.csv", HEADER + "5,60005,r,1,100,1,1\n");
    awaitOutput("e5.csv: row 1 (line 2), column dec");
    assertThat(client.status().lastSaved()).isEqualTo(4);
    write(inbox, "e5.csv", HEADER + row(5, 1));

    write(inbox, "e7.csv", "not a table\n");
    write(inbox, "e8.csv", HEADER + row(8, 1));
    awaitOutput("holding the queue at e7.csv");
    Files.move(inbox.resolve("e7.csv"), inbox.resolve("e7.csv.skip"));
    awaitOutput("e8.csv: saved 1 exposure");
    assertThat(client.exposures(1))
        .containsExactly(
            saved(1, 4),
            saved(2, 2),
            saved(3, 2),
            saved(4, 3),
            saved(5, 1),
            saved(6, 1),
            saved(8, 1));
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void byDefaultAWriterThatPausesIsWaitedForThroughARestart() throws Exception {
    startWatcher("--chips=0-2");
    awaitOutput("watching");
    Path paused = write(inbox, "e1.csv", ALL_CHIPS);
    for (int chip = 0; chip <= 2; chip++) {
      write(inbox, "e2/" + chip + ".csv", HEADER + row(2, chip));
    }
    Path slow = write(inbox, "e3.csv.part", HEADER + row(3, 1));
    renameIn(4);
    Sealer.seal(inbox.resolve("e4.csv"));
    awaitOutput("waiting at e1.csv: e1.csv has no seal");
    assertThat(Files.readString(output)).contains("skytile seal", "--markers", "--settle");

    watcher.destroyForcibly().waitFor();
    startWatcher("--chips=0-2");
    awaitOutput("waiting at e1.csv: e1.csv has no seal");
    Files.writeString(paused, "2," + row(1, 3), StandardOpenOption.APPEND);
    Sealer.seal(paused);
    awaitOutput("waiting at e2: 0.csv has no seal");
    Files.writeString(inbox.resolve("e2/1.csv"), row(2, 3), StandardOpenOption.APPEND);
    Sealer.seal(inbox.resolve("e2"));
    awaitOutput("waiting at e3.csv.part: its writer may yet finish it");
    Files.writeString(slow, row(3, 2), StandardOpenOption.APPEND);
    Sealer.seal(Files.move(slow, inbox.resolve("e3.csv")));
    awaitOutput("e4.csv: saved");
    assertThat(client.exposures(1))
        .containsExactly(saved(1, 4), saved(2, 4), saved(3, 2), saved(4, 1));
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void onTrustWhatWasRenamedInWhileTheWatcherWasDownIsSent() throws Exception {
    startWatcher("--trust-renames");
    awaitOutput("watching");
    renameIn(1);
    awaitOutput("e1.csv: saved");
    watcher.destroyForcibly().waitFor();
    write(inbox, "e2.csv.tmp", "an attempt that was given up");
    for (int id = 2; id <= 40; id++) {
      renameIn(id);
    }
    startWatcher("--trust-renames");
    awaitOutput("e40.csv: saved");
    assertThat(client.exposures(1))
        .hasSize(40)
        .allSatisfy(each -> assertThat(each).isEqualTo(saved(each.exposureId(), 1)));
  }

  @Test
  void theWatcherSurvivesItsRestartAndAnOutageOfTheCluster() throws Exception {
    startWatcher(SETTLE);
    writeWithoutIds(1, 5);
    awaitOutput("n5.csv: saved 1 exposure (id 5)");
    cluster.kill(0);
    writeWithoutIds(6, 45);
    watcher.destroyForcibly().waitFor();
    startWatcher(SETTLE);
    cluster.restart(0);
    awaitOutput("n10.csv: saved");
    cluster.restart(0);
    writeWithoutIds(46, 50);
    awaitOutput("n50.csv: saved 1 exposure (id 50)");
    assertThat(Files.readString(output)).doesNotContain("n4.csv");

    watcher.destroyForcibly().waitFor();
    Files.delete(inbox.resolve(".skytile-sent"));
    writeWithoutIds(51, 51);
    startWatcher(SETTLE);
    awaitOutput("n51.csv: saved 1 exposure (id 51)");
    List<SavedExposure> all = client.exposures(1);
    assertThat(all)
        .hasSize(51)
        .allSatisfy(each -> assertThat(each).isEqualTo(saved(each.exposureId(), 1)));
  }

  @Test
  void theFirstEntryWaitsForItsCoverageAlsoOnceTheSentFilesAreGone() throws Exception {
    learnsOfCoverage = true;
    startWatcher(SETTLE);
    awaitOutput("watching");
    write(inbox, "e1.csv", HEADER + row(1, 1));
    awaitOutput("waiting at e1.csv: nothing shows whether the survey has coverage");
    write(inbox, "e1-coverage.csv", COVERAGE);
    awaitOutput("e1.csv: saved 1");

    watcher.destroyForcibly().waitFor();
    for (String name : List.of("e1.csv", "e1-coverage.csv", ".skytile-sent")) {
      Files.delete(inbox.resolve(name));
    }
    write(inbox, "e2.csv", HEADER + row(2, 1));
    startWatcher(SETTLE);
    awaitOutput("waiting at e2.csv: it has no file of coverage yet");
    write(inbox, "e2-coverage.csv", COVERAGE);
    awaitOutput("e2.csv: saved 1");

    // With no log, a coverage that comes first looks like a late one.
    watcher.destroyForcibly().waitFor();
    for (String name : List.of("e2.csv", "e2-coverage.csv", ".skytile-sent")) {
      Files.delete(inbox.resolve(name));
    }
    write(inbox, "e3-coverage.csv", COVERAGE);
    startWatcher(SETTLE);
    awaitOutput("e3-coverage.csv: the coverage is left out, unless its detections come");
    write(inbox, "e3.csv", HEADER + row(3, 1));
    awaitOutput("e3.csv: saved 1");
    assertThat(client.json("/v1/exposures").findValuesAsText("hasCoverage"))
        .containsExactly("true", "true", "true");
  }

  @Test
  void aLateCoverageHoldsNothingUp() throws Exception {
    startWatcher("--markers", "--chips=0");
    List<String> entries = List.of("e1.csv", "e2", "e3-chip0.csv", "e4.csv");
    List<String> late =
        List.of("e1-coverage.csv", "e2/coverage.csv", "e3-coverage.csv", "e4_coverage.csv");
    for (int at = 0; at < entries.size(); at++) {
      String entry = entries.get(at);
      Path table = write(inbox, at == 1 ? entry + "/0.csv" : entry, HEADER + row(at + 1, 1));
      write(inbox, entry + ".done", "");
      awaitOutput("saved 1 exposure (id " + (at + 1));
      if (at == 3) {
        Files.delete(table);
      }
      write(inbox, late.get(at), COVERAGE);
    }
    write(inbox, "e5.csv", HEADER + row(5, 1));
    write(inbox, "e5.csv.done", "");
    awaitOutput("e5.csv: saved 1");
    assertThat(Files.readAllLines(output)).filteredOn(line -> line.contains("too late")).hasSize(4);

    watcher.destroyForcibly().waitFor();
    Files.delete(inbox.resolve(".skytile-sent"));
    write(inbox, "e6.csv", HEADER + row(6, 1));
    write(inbox, "e6.csv.done", "");
    startWatcher("--markers", "--chips=0");
    awaitOutput("e6.csv: saved 1");
  }

  @Test
  void whatARestoredClusterLacksIsSentAgainBeforeAnythingNew() throws Exception {
    startWatcher(SETTLE);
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
    assertThat(IngestRun.ingest("--dir", home, other).results()).hasSize(1);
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
    startWatcher(SETTLE);
    writeWithoutIds(1, 40);
    awaitOutput("n40.csv: saved 1 exposure");
    cluster.kill(0);
    Folders.copy(cluster.dataDir(0), dir.resolve("backup"));
    cluster.restart(0);
    writeWithoutIds(41, 43);
    awaitOutput("n43.csv: saved 1 exposure");
    watcher.destroyForcibly().waitFor();
    Files.delete(inbox.resolve(".skytile-sent"));
    write(inbox, "n44.csv.done", "");
    writeWithoutIds(44, 44);
    startWatcher(SETTLE);
    awaitOutput("n44.csv: saved 1 exposure (id 44)");
    String before = Files.readString(output).split("n44.csv", -1)[0];
    assertThat(before.lines().filter(line -> line.contains("already saved"))).hasSizeLessThan(7);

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
  void rsyncsOrderMarkersAndPartialFilesLoseNothing() throws Exception {
    Path source = dir.resolve("source");
    for (int chip = 0; chip < 200; chip++) {
      write(source, "a1/" + chip + ".csv", table(1, chip * 200, 200).replace("chip", "note"));
    }
    Sealer.seal(source.resolve("a1"));
    startWatcher("--chips=0-199");
    awaitOutput("watching");
    assertThat(rsync(source, "--bwlimit=1000").waitFor()).isZero();
    awaitOutput("a1: saved");

    // Every line is 64 bytes long, so whatever rsync has written ends with a whole one.
    writeSealed(source, "a2.csv", table(2, 0, 40_000));
    interruptRsync(source);
    awaitOutput("a2.csv has no seal");
    Files.copy(source.resolve("a2.csv.done"), inbox.resolve("a2.csv.done"));
    awaitOutput("a2.csv does not have the bytes");
    assertThat(rsync(source, "-P").waitFor()).isZero();
    awaitOutput("a2.csv: saved");

    // With no ids. The first has nothing to follow, and rsync sends 10 and 11 before it.
    for (int at = 8; at <= 11; at++) {
      writeSealed(source, "e" + at + ".csv", table(at - 5, 0, 10_000).replace("visit,", "other,"));
    }
    assertThat(rsync(source, "--bwlimit=400").waitFor()).isZero();
    awaitOutput("e11.csv: saved");
    writeSealed(source, "e13.csv", table(8, 0, 1).replace("visit,", "other,"));
    assertThat(rsync(source).waitFor()).isZero();
    awaitOutput("waiting at e13.csv: it would overtake e12");
    writeSealed(source, "e12.csv", table(7, 0, 1).replace("visit,", "other,"));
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
  void evenWithGapsAnUnfinishedFileHoldsWhatMightFollowItAndTheMetricSaysSo() throws Exception {
    int port;
    try (ServerSocket free = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
      port = free.getLocalPort();
    }
    startWatcher("--trust-renames", "--gaps", "--metrics=" + port);
    awaitOutput("watching");
    assertThat(heldSeconds(port)).isZero();
    assertThat(Path.of("deploy/alarms.yml")).content().contains("expr: " + HELD + " >");
    int id = 0;
    for (String hidden : List.of(".e2.csv", ".staging/e6.csv", ".e900.csv.Xq3z9A", ".tmp4qz")) {
      Path slow = write(inbox, hidden, HEADER + row(id + 2, 1));
      Thread.sleep(20); // So that the clock that stamps files has moved.
      renameIn(id + 4);
      awaitOutput("waiting at " + hidden);
      assertThat(heldSeconds(port)).isPositive();
      Files.move(slow, inbox.resolve("e" + (id + 2) + ".csv"));
      id += 4;
      awaitOutput("e" + id + ".csv: saved");
    }
    assertThat(client.exposures(1))
        .isEqualTo(LongStream.rangeClosed(1, 8).mapToObj(at -> saved(2 * at, 1)).toList());
    while (heldSeconds(port) > 0) {
      Thread.sleep(20);
    }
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
        "n=$(printf 'a\\303\\261o'); mv .1 ${n}1.csv; cp .2 ${n}2.csv; rm .2;"
            + " for f in ${n}?.csv; do (sha256sum $f && echo end) > $f.done; done";
    assertThat(new ProcessBuilder("sh", "-c", names).directory(inbox.toFile()).start().waitFor())
        .isZero();
    awaitOutput("(401)");
    Files.writeString(token, cluster.endpoints().token().orElseThrow());
    awaitOutput("o2.csv: saved");
    assertThat(client.exposures(1)).containsExactly(saved(1, 1), saved(2, 1));
    assertThat(Files.readString(output)).doesNotContain(".skip");
  }

  private static double heldSeconds(int port) throws IOException {
    try (InputStream page =
        URI.create("http://127.0.0.1:" + port + "/metrics").toURL().openStream()) {
      String text = new String(page.readAllBytes(), UTF_8).strip();
      assertThat(text).startsWith("# HELP " + HELD + " How long");
      return Double.parseDouble(text.substring(text.lastIndexOf(' ')));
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

  /** As rsync does, which keeps the time of the original. */
  private void renameIn(int id) throws IOException {
    Path finished = write(inbox, ".next", HEADER + row(id, 1));
    Files.setLastModifiedTime(finished, FileTime.from(Instant.now().minusSeconds(5)));
    Files.move(finished, inbox.resolve("e" + id + ".csv"));
  }

  private void writeWithoutIds(int first, int last) throws IOException {
    for (int at = first; at <= last; at++) {
      write(inbox, "n" + at + ".csv", HEADER.replace("exposureId", "note") + row(at, 1));
    }
  }

  private static String row(int id, int position) {
    return "%s,%s,r,%s,1,1,1\n".formatted(id, 60_000 + id, position);
  }

  private static SavedExposure saved(long id, int detections) {
    return new SavedExposure(id, 60_000.0 + id, "r", detections);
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
    if (command.stream().noneMatch(word -> word.startsWith("--chips"))) {
      command.add("--chips=0");
    }
    if (!learnsOfCoverage) {
      command.add("--no-coverage");
    }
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
