package skytile.telescope;

import static org.assertj.core.api.Assertions.assertThat;
import static skytile.telescope.IngestRun.fails;
import static skytile.telescope.IngestRun.succeeds;
import static skytile.telescope.TestFiles.HEADER;
import static skytile.telescope.TestFiles.manifest;
import static skytile.telescope.TestFiles.write;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.alert.Recipe;
import skytile.client.Client;
import skytile.client.Client.SavedExposure;
import skytile.client.Outcome;
import skytile.client.Upload;
import skytile.exposure.Chips;
import skytile.node.TestCluster;
import skytile.node.TestMirror;
import skytile.serve.coordinator.CommitCopy;
import skytile.serve.http.RawClient;
import skytile.world.Await;
import skytile.world.FolderDisk;
import skytile.world.Folders;
import skytile.world.KnownBug;

/**
 * Manifests of single chips, and a declared camera, with a real node and a watcher that is stepped.
 */
@Timeout(300)
class ChipManifestsEndToEndTest {
  @TempDir Path dir;
  private Path home;
  private Path inbox;
  private TestCluster cluster;
  private Client client;
  private Connection connection;
  private Watcher watcher;
  private final StringWriter said = new StringWriter();

  @BeforeEach
  void start() throws Exception {
    home = dir.resolve("cluster");
    inbox = Files.createDirectory(dir.resolve("inbox"));
    cluster = TestCluster.start(home, 1);
    client = cluster.client();
    restartWatcher();
  }

  @AfterEach
  void stop() throws Exception {
    watcher.close();
    connection.close();
    client.close();
    cluster.close();
  }

  private void restartWatcher() throws Exception {
    if (connection != null) {
      watcher.close();
      connection.close();
    }
    connection = new Connection(cluster::client);
    IngestOutput output = new IngestOutput(new PrintWriter(said), new PrintWriter(said));
    Path log = inbox.resolve(".skytile-sent");
    watcher = new Watcher(inbox, log, IngestSettings.DEFAULT, System::nanoTime, connection, output);
  }

  private void watchUntil(String what, Await.Condition<Exception> holds) throws Exception {
    Await.until(
        what,
        () -> {
          watcher.poll();
          return holds.holds();
        });
  }

  private void watchUntilItSays(String words) throws Exception {
    watchUntil(words, () -> said.toString().contains(words));
  }

  /** Chip 1 is quiet, and each other has one row. */
  private static String tableOf(int id, int chip) {
    return HEADER + (chip == 1 ? "" : "%s,%s,r,%s,1,1,1\n".formatted(id, 60_000 + id, 1 + chip));
  }

  private Path finish(int id, int chip, String table) throws Exception {
    String name = "e%s-%s".formatted(id, (char) ('a' + chip));
    write(inbox, name + ".csv", table);
    String lines = "exposure %s\\nchip %s\\nmjd %s\\nband r".formatted(id, chip, 60_000 + id);
    return manifest(inbox, name, lines, name + ".csv");
  }

  private void finish(int id, int... chips) throws Exception {
    for (int chip : chips) {
      finish(id, chip, tableOf(id, chip));
    }
  }

  private static SavedExposure saved(int id, int rows, Integer... missing) {
    return new SavedExposure(id, 60_000 + id, "r", rows, List.of(missing), Recipe.NEWEST);
  }

  @Test
  void withoutADeadlineNoOrderOfChipsSavesAnExposureShort() throws Exception {
    finish(1, 0);
    watchUntilItSays("needs a declared camera");
    succeeds("camera", "--chips=0-3", "--dir", home);
    Random random = new Random(1);
    List<Integer> turns = new ArrayList<>(IntStream.range(1, 24).boxed().toList());
    Collections.shuffle(turns, random);
    for (int turn : turns) {
      finish(1 + turn / 4, turn % 4);
      if (random.nextInt(6) == 0) {
        restartWatcher();
      }
      watcher.poll();
    }
    watchUntil("all are saved", () -> client.status().lastSaved() == 6);
    assertThat(client.exposures(1))
        .isEqualTo(IntStream.rangeClosed(1, 6).mapToObj(id -> saved(id, 3)).toList());
  }

  @Test
  void whatTheDeadlineGaveUpIsLeftOutAgainAfterALoss() throws Exception {
    succeeds("camera", "--chips=0-3", "--deadline=1", "--dir", home);
    copyTheNode();
    finish(1, 0, 1, 2);
    watchUntilItSays("(id 1) by chips, without chip 3");
    finish(2, 0, HEADER + "2,60002,r,1,91,1,1\n");
    finish(2, 1, 2, 3);
    watchUntilItSays("(id 2) by chips, without chip 0");
    assertThat(said.toString()).containsOnlyOnce("not sending e2-a");
    finish(1, 3);
    watchUntilItSays("was saved without chip 3, whose rows are left out");

    restoreTheNode();
    finish(3, 0, 1, 2, 3);
    watchUntil("all are back", () -> client.status().lastSaved() == 3);
    assertThat(client.exposures(1)).containsExactly(saved(1, 2, 3), saved(2, 2, 0), saved(3, 3));
    assertThat(said.toString())
        .contains("(id 1) with 2 detections")
        .doesNotContain("holding the queue");
  }

  private String outlines(int id, String depth, int... chips) throws Exception {
    StringBuilder table = new StringBuilder(WatchRig.COVERAGE.lines().findFirst().orElseThrow());
    for (int chip : chips) {
      table.append(
          "\n%1$s,%4$s,%2$s.5,0,%3$s.5,0,%3$s.5,2,%2$s.5,2".formatted(chip, chip, chip + 1, depth));
    }
    String name = "e%s-depths%s.csv".formatted(id, chips[0]);
    write(inbox, name, table + "\n");
    return name;
  }

  private void finishWith(String outlines, int id, int chip, String table) throws Exception {
    String name = "e%s-%s".formatted(id, (char) ('a' + chip));
    write(inbox, name + ".csv", table);
    String lines = "exposure %s\\nchip %s\\nmjd %s\\nband r".formatted(id, chip, 60_000 + id);
    manifest(inbox, name, lines, name + ".csv " + outlines);
  }

  @Test
  void aChipIsLeftOutOnlyIfNothingSoundGoesWithItsManifest() throws Exception {
    succeeds("camera", "--chips=0-3", "--coverage", "--deadline=0.1", "--dir", home);
    for (int chip = 0; chip < 4; chip++) {
      finishWith(outlines(1, chip == 2 ? "nan" : "900", chip), 1, chip, tableOf(1, chip));
    }
    watchUntilItSays("e1-depths2.csv");
    assertThat(said.toString()).contains("holding the queue").doesNotContain("not sending");
    finishWith(outlines(1, "900", 2), 1, 2, tableOf(1, 2));
    finishWith(outlines(1, "900", 3), 1, 3, tableOf(1, 3) + "x\n");
    watchUntilItSays("(id 1) by chips, without chip 3");

    finishWith(outlines(2, "900", 0, 1, 2, 3), 2, 0, tableOf(2, 0) + "x\n");
    finish(2, 1, 2, 3);
    watchUntilItSays("e2-a.done cannot be left out");
    assertThat(client.exposures(1)).containsExactly(saved(1, 2, 3));
  }

  @Test
  void aChipWithABadCellInADeclaredColumnIsLeftOutAndAgainAfterALoss() throws Exception {
    succeeds("camera", "--chips=0-3", "--deadline=0.1", "--dir", home);
    succeeds("columns", "add", "rb:float", "--dir", home);
    copyTheNode();
    for (int chip = 0; chip < 4; chip++) {
      String cell = chip == 2 ? "x" : "0.5";
      finish(1, chip, "rb," + HEADER + "%s,1,60001,r,%s,1,1,1\n".formatted(cell, 1 + chip));
    }
    watchUntilItSays("(id 1) by chips, without chip 2");
    restoreTheNode();
    watchUntil("it is back", () -> client.status().lastSaved() == 1);
    assertThat(client.exposures(1)).containsExactly(saved(1, 3, 2));
  }

  private void copyTheNode() throws Exception {
    cluster.kill(0);
    Folders.copy(cluster.dataDir(0), dir.resolve("old"));
    cluster.restart(0);
  }

  private void restoreTheNode() throws Exception {
    cluster.wipe(0);
    cluster.reboot(0);
    Folders.copy(dir.resolve("old"), cluster.dataDir(0));
    cluster.restart(0);
    restartWatcher();
  }

  /** Chips 0 to 2 of exposure 1, from another sender. */
  private CompletableFuture<IngestRun> sendTheFirstChipsFromElsewhere() throws Exception {
    Path elsewhere = Files.createDirectories(dir.resolve("elsewhere"));
    write(
        elsewhere,
        "e1.csv",
        "exposureId,mjd,band,chip,ra,dec,flux,fluxErr\n1,60001,r,0,1,1,1,1\n1,60001,r,2,3,1,1,1\n");
    Path theirs = manifest(elsewhere, "e1", "exposure 1\\nchip 0-2", "e1.csv");
    return CompletableFuture.supplyAsync(
        () -> IngestRun.ingest(theirs, "--dir", home), Thread::startVirtualThread);
  }

  @Test
  void chipsOfAWrongBandTakeNoSoundChipWithThemThoughTheyAreMostOfAWatchers() throws Exception {
    succeeds("camera", "--chips=0-5", "--deadline=0.1", "--at-least=3", "--dir", home);
    copyTheNode();
    for (int chip = 3; chip < 6; chip++) {
      String name = "e1-" + chip;
      write(inbox, name + ".csv", tableOf(1, chip).replace(",r,", chip < 5 ? ",g," : ",r,"));
      manifest(inbox, name, "exposure 1\\nchip " + chip, name + ".csv");
    }
    watchUntilItSays("chip 3-4 is sent");
    CompletableFuture<IngestRun> others = sendTheFirstChipsFromElsewhere();
    watchUntil("it is saved", () -> client.status().lastSaved() == 1);
    assertThat(client.exposures(1)).containsExactly(saved(1, 3, 3, 4));
    watchUntilItSays("(id 1) by chips");
    others.join().results();

    restoreTheNode();
    CompletableFuture<IngestRun> again = sendTheFirstChipsFromElsewhere();
    watchUntil("it is back", again::isDone);
    assertThat(client.exposures(1)).containsExactly(saved(1, 3, 3, 4));
  }

  @Test
  void theFewOfAWrongBandAreNotSavedWhileWatchersKeepMoreBack() throws Exception {
    succeeds("camera", "--chips=0-9", "--deadline=600", "--at-least=3", "--dir", home);
    Path second = Files.createDirectory(dir.resolve("second"));
    String bands = "gggrriiirr";
    for (int chip = 0; chip < bands.length(); chip++) {
      Path folder = chip < 5 ? inbox : second;
      String name = "e1-" + chip;
      write(
          folder,
          name + ".csv",
          HEADER + "1,60001,%s,%s,1,1,1\n".formatted(bands.charAt(chip), 1 + chip));
      manifest(folder, name, "exposure 1\nchip " + chip, name + ".csv");
    }
    IngestOutput output = new IngestOutput(new PrintWriter(said), new PrintWriter(said));
    try (Watcher other =
        new Watcher(
            second,
            dir.resolve("log"),
            IngestSettings.DEFAULT,
            System::nanoTime,
            connection,
            output)) {
      Await.Condition<Exception> isSaved =
          () -> {
            other.poll();
            return client.status().lastSaved() == 1;
          };
      watchUntil(
          "both have sent",
          () -> isSaved.holds() || said.toString().matches("(?s)(.*is sent){2}.*"));
      succeeds("camera", "--chips=0-9", "--deadline=0.1", "--at-least=3", "--dir", home);
      watchUntil(
          "it is held",
          () ->
              isSaved.holds()
                  || client.status().json().toString().contains("another time or band"));
      assertThat(client.exposures(1)).isEmpty();

      for (int chip : List.of(0, 1, 2, 5, 6, 7)) {
        Files.delete((chip < 5 ? inbox : second).resolve("e1-" + chip + ".done"));
      }
      watchUntil("it is saved", isSaved);
    }
    assertThat(client.exposures(1).getFirst().missingChips()).containsExactly(0, 1, 2, 5, 6, 7);
  }

  @Test
  void aWatcherWhoseChipsAreAllSaidToBeMissingLetsTheDeadlinePass() throws Exception {
    succeeds("camera", "--chips=0-3", "--deadline=0.1", "--dir", home);
    write(inbox, "e1-d.done", "exposure 1\nchip 3\nmissing 3\nmjd 60001\nband r\nend\n");
    watchUntilItSays("waiting at e1-d");
    CompletableFuture<IngestRun> others = sendTheFirstChipsFromElsewhere();
    watchUntil("the others' chips are saved", others::isDone);
    assertThat(client.exposures(1)).containsExactly(saved(1, 2, 3));
    assertThat(said.toString()).doesNotContain("list one with no rows");
  }

  @Test
  void anIngestThatBringsAnExposureBackWithoutALateCoverageFails() throws Exception {
    succeeds("camera", "--chips=0-3", "--dir", home);
    copyTheNode();
    finish(1, 0, 1, 2, 3);
    manifest(inbox, "e1-early", "exposure 1", outlines(1, "900", 0, 1, 2));
    Path log = dir.resolve("sent");
    succeeds("ingest", inbox, "--sent-log", log, "--dir", home);
    manifest(inbox, "e1-late", "exposure 1", outlines(1, "900", 3));
    restoreTheNode();
    assertThat(IngestRun.ingest(inbox, "--sent-log", log, "--dir", home).refusal())
        .contains("without the coverage of chip 3, which can never be added");
    assertThat(client.exposures(1)).containsExactly(saved(1, 3));
  }

  @Test
  void aTableThatIsEmptiedOnceItIsSentHoldsNothingUp() throws Exception {
    succeeds("camera", "--chips=0-3", "--dir", home);
    finish(1, 0, 1, 2);
    watchUntilItSays("chip 0-2 is sent");
    write(inbox, "e1-c.csv", "");
    watchUntilItSays("a restore would need the file");
    succeeds("camera", "--chips=0-3", "--deadline=0.1", "--dir", home);
    watchUntil("it is saved", () -> client.status().lastSaved() == 1);
    assertThat(client.exposures(1)).containsExactly(saved(1, 2, 3));
  }

  @Test
  void aChipWhoseManifestHasComeIsWaitedFor() throws Exception {
    succeeds("camera", "--chips=0-3", "--deadline=0.1", "--dir", home);
    finish(1, 0, 1, 2, 3);
    write(inbox, "e1-d.csv", HEADER);
    watchUntilItSays("e1-d.csv does not have the bytes");
    finish(1, 3);
    watchUntilItSays("saved 1 exposure");
    assertThat(client.exposures(1)).containsExactly(saved(1, 3));
  }

  @Test
  void aChipThatIsBeingCopiedHoldsOffTheDeadlineThatEarlierChipsBegan() throws Exception {
    beginToCopyTheLastChip();
    finish(1, 3);
    watchUntilItSays("saved 1 exposure");
    assertThat(client.exposures(1)).containsExactly(saved(1, 3));
  }

  @Test
  void aChipThatIsBeingCopiedHoldsOffTheDeadlineThatOtherSendersBegan() throws Exception {
    succeeds("camera", "--chips=0-3", "--deadline=2", "--dir", home);
    finish(1, 3, tableOf(1, 3));
    write(inbox, "e1-d.csv", HEADER);
    watchUntilItSays("e1-d.csv does not have the bytes");
    CompletableFuture<IngestRun> others = sendTheFirstChipsFromElsewhere();
    watchUntil(
        "the others wait",
        () -> !client.status().json().get("waiting").isEmpty() || others.isDone());
    awaitTheDeadlinesTime();
    finish(1, 3);
    watchUntilItSays("saved 1 exposure");
    others.join().results();
    assertThat(client.exposures(1)).containsExactly(saved(1, 3));
  }

  @Test
  void aCopyThatNeverEndsIsGivenUpByDeletingItsManifest() throws Exception {
    Files.delete(beginToCopyTheLastChip());
    watchUntilItSays("(id 1) by chips, without chip 3");
    assertThat(client.exposures(1)).containsExactly(saved(1, 2, 3));
  }

  /** Returns its manifest, once the watcher has reported the wait and a deadline's time is over. */
  private Path beginToCopyTheLastChip() throws Exception {
    succeeds("camera", "--chips=0-3", "--dir", home);
    finish(1, 0, 1, 2);
    watchUntilItSays("chip 0-2 is sent");
    Path manifest = finish(1, 3, tableOf(1, 3));
    write(inbox, "e1-d.csv", HEADER);
    watchUntilItSays("e1-d.csv does not have the bytes");
    succeeds("camera", "--chips=0-3", "--deadline=2", "--dir", home);
    awaitTheDeadlinesTime();
    return manifest;
  }

  private void awaitTheDeadlinesTime() throws Exception {
    double longer = watcher.report().heldSeconds() + 4;
    watchUntil(
        "the deadline's time is over",
        () -> watcher.report().heldSeconds() > longer || client.status().lastSaved() > 0);
    assertThat(client.exposures(1)).isEmpty();
  }

  private static String coverageOf(int... chips) {
    StringBuilder table = new StringBuilder(WatchRig.COVERAGE.lines().findFirst().orElseThrow());
    for (int chip : chips) {
      table.append("\n%1$s,900,%1$s.5,0,%2$s.5,0,%2$s.5,2,%1$s.5,2".formatted(chip, chip + 1));
    }
    return table + "\n";
  }

  private void sealCoverage(int id, String name, int... chips) throws Exception {
    write(inbox, name + ".csv", coverageOf(chips));
    manifest(inbox, name, "exposure " + id, name + ".csv");
  }

  private List<Integer> coveredChips() throws Exception {
    Await.until("its alerts", () -> client.status().lastPublished() == 1);
    List<Integer> covered = new ArrayList<>();
    for (int chip = 0; chip < 4; chip++) {
      if (!client.json("/v1/coverage?dec=1&ra=" + (chip + 1)).required("visits").isEmpty()) {
        covered.add(chip);
      }
    }
    return covered;
  }

  /** Another sender's, with a row on each chip. */
  private CompletableFuture<Outcome> sendElsewhere(int id, Optional<String> receipt, int... chips) {
    String rows =
        IntStream.of(chips)
            .mapToObj(chip -> "%s,%s,1,1,1\n".formatted(chip, chip + 1))
            .collect(Collectors.joining("", "chip,ra,dec,flux,fluxErr\n", ""));
    Upload upload =
        new Upload(id, 60_000 + id, "r", Upload.CSV, rows.getBytes(StandardCharsets.UTF_8))
            .ofChips(Chips.format(IntStream.of(chips).boxed().toList()))
            .withReceipts(receipt, Optional.empty());
    return sendElsewhere(upload);
  }

  private CompletableFuture<Outcome> sendElsewhere(Upload upload) {
    CompletableFuture<Outcome> outcome = new CompletableFuture<>();
    Thread.startVirtualThread(
        () -> {
          try {
            outcome.complete(client.save(upload, Duration.ofMinutes(2)));
          } catch (InterruptedException | RuntimeException e) {
            outcome.completeExceptionally(e);
          }
        });
    return outcome;
  }

  @Test
  void aCoverageWithoutChipsJoinsThoseOfOtherSendersAndDoesSoAgainAfterALoss() throws Exception {
    succeeds("camera", "--chips=0-3", "--coverage", "--deadline=0.1", "--dir", home);
    cluster.kill(0);
    Folders.copy(cluster.dataDir(0), dir.resolve("old"));
    cluster.restart(0);
    sealCoverage(1, "e1-coverage", 0, 1, 2, 3);
    watchUntilItSays("lists no table of detections");
    CompletableFuture<Outcome> first = sendElsewhere(1, Optional.empty(), 0, 1, 2);
    watchUntilItSays("saved the coverage of exposure 1");
    assertThat(coveredChips()).containsExactly(0, 1, 2);
    Optional<String> receipt = ((Outcome.Saved) first.join()).receipt();

    cluster.wipe(0);
    cluster.reboot(0);
    Folders.copy(dir.resolve("old"), cluster.dataDir(0));
    cluster.restart(0);
    succeeds("units", "flux=uJy", "--dir", home);
    restartWatcher();
    CompletableFuture<Outcome> again = sendElsewhere(1, receipt, 0, 1, 2);
    watchUntil("it is back", again::isDone);
    assertThat(again.join()).isInstanceOf(Outcome.Saved.class);
    assertThat(coveredChips()).containsExactly(0, 1, 2);
  }

  /**
   * Steps the watcher until the leader has waited this long for more, or has saved the exposure.
   */
  private void watchWhileItWaits(int id, int seconds) throws Exception {
    watchUntil("it has waited", () -> hasWaited(id, seconds));
  }

  private boolean hasWaited(int id, int seconds) throws Exception {
    Client.Status status = client.status();
    return status.lastSaved() >= id
        || status.json().path("waiting").path(0).path("seconds").asDouble() > seconds;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWatcherThatMissedItsReceiptGetsItAtItsNextStart(boolean hasOnlyCoverage) throws Exception {
    succeeds("camera", "--chips=0-3", "--coverage=" + hasOnlyCoverage, "--dir", home);
    if (hasOnlyCoverage) {
      sealCoverage(1, "e1-coverage", 0, 1, 2, 3);
      var _ = sendElsewhere(1, Optional.empty(), 0);
    } else {
      finish(1, 0);
    }
    watchUntil(
        "its part waits",
        () -> !client.status().json().path("waiting").path(0).path("coverage").asBoolean(true));
    Outcome rest = sendElsewhere(1, Optional.empty(), 1, 2, 3).join();
    String receipt = ((Outcome.Saved) rest).receipt().orElseThrow();
    assertThat(inbox.resolve(".skytile-sent")).content().doesNotContain(receipt);

    restartWatcher();
    watchUntil(
        "it has the receipt",
        () -> Files.readString(inbox.resolve(".skytile-sent")).contains(receipt));
  }

  @Test
  void aWatcherThatIsGoneHoldsTheDeadlineUntilItIsSkipped() throws Exception {
    succeeds("camera", "--chips=0-3", "--deadline=0.1", "--dir", home);
    try (Client gone = cluster.client()) {
      gone.post("/v1/watchers?offer=7,0&folder=raft:/inbox", Duration.ofMinutes(1)).succeeded();
    }
    CompletableFuture<Outcome> others = sendElsewhere(1, Optional.empty(), 0, 1, 2);
    Await.until("it is long gone", () -> hasWaited(1, 17));
    assertThat(others).isNotDone();
    assertThat(client.status().json().path("problems").toString())
        .contains("skytile skip --watcher 'raft:/inbox'");
    assertThat(fails("skip", "--watcher=/inbox", "--dir", home)).contains("[raft:/inbox]");
    succeeds("skip", "--watcher=raft:/inbox", "--dir", home);
    assertThat(others.join()).isInstanceOf(Outcome.Saved.class);
  }

  private void restoreTheBackup() throws Exception {
    client.close();
    cluster.close();
    home = dir.resolve("restored");
    cluster = TestCluster.create(home, 1, Map.of());
    succeeds("restore", dir.resolve("backup"), "--dir", home);
    cluster.local().start();
    client = cluster.client();
  }

  @Test
  void chipsWithoutAReceiptJoinThoseThatHaveItBeforeTheSurveyIsReopened() throws Exception {
    succeeds("camera", "--chips=0-3", "--dir", home);
    succeeds("backup", dir.resolve("backup"), "--dir", home);
    Optional<String> receipt =
        ((Outcome.Saved) sendElsewhere(1, Optional.empty(), 0, 1, 2, 3).join()).receipt();
    restoreTheBackup();
    assertThat(sendElsewhere(1, Optional.empty(), 2, 3).join()).isInstanceOf(Outcome.Refused.class);

    var _ = sendElsewhere(1, receipt, 0, 1);
    Await.until("they wait", () -> hasWaited(1, 0));
    assertThat(sendElsewhere(1, Optional.empty(), 2, 3).join())
        .isInstanceOfSatisfying(
            Outcome.Saved.class, saved -> assertThat(saved.receipt()).isEqualTo(receipt));
  }

  @Test
  @KnownBug(value = "only-the-coverage-has-the-receipt", fails = "the chips that are sent again")
  void theyAlsoJoinAWatchersCoverageThatHasIt() throws Exception {
    succeeds("camera", "--chips=0-3", "--coverage", "--dir", home);
    succeeds("backup", dir.resolve("backup"), "--dir", home);
    sealCoverage(1, "e1-coverage", 0, 1, 2, 3);
    var _ = sendElsewhere(1, Optional.empty(), 0, 1, 2, 3);
    watchUntilItSays("saved the coverage of exposure 1");
    restoreTheBackup();
    said.getBuffer().setLength(0);
    restartWatcher();
    watchUntil(
        "it has looked",
        () -> said.toString().contains("lists no table of detections") || hasWaited(1, 0));
    CompletableFuture<Outcome> again = sendElsewhere(1, Optional.empty(), 0, 1, 2, 3);
    watchUntil("they are answered", again::isDone);
    assertThat(again.join()).as("the chips that are sent again").isInstanceOf(Outcome.Saved.class);
  }

  @Test
  @KnownBug(value = "late-chip-spoils-a-receiptless-join", fails = "the chips with the receipt")
  void theyDoSoBesideAChipThatCameTooLate() throws Exception {
    succeeds("camera", "--chips=0-3", "--deadline=0.1", "--dir", home);
    succeeds("backup", dir.resolve("backup"), "--dir", home);
    Optional<String> receipt =
        ((Outcome.Saved) sendElsewhere(1, Optional.empty(), 0, 1, 2).join()).receipt();
    restoreTheBackup();
    CompletableFuture<Outcome> resent = sendElsewhere(1, receipt, 0, 1);
    Await.until("they wait", () -> hasWaited(1, 0));
    var _ = sendElsewhere(1, Optional.empty(), 3);
    Await.until(
        "the late chip has joined",
        () -> client.status().json().path("waiting").path(0).path("chips").asText().equals("2"));
    var _ = sendElsewhere(1, Optional.empty(), 2);
    assertThat(resent.join()).as("the chips with the receipt").isInstanceOf(Outcome.Saved.class);
  }

  private void promoteAMirrorThatKnowsAWatcher() throws Exception {
    int port = cluster.local().urls().getFirst().getPort();
    try (TestMirror mirror = new TestMirror(dir.resolve("mirror"))) {
      mirror.start(cluster.local().urls());
      mirror.awaitReady();
      Await.until(
          "the mirror has the watcher",
          () ->
              CommitCopy.read(new FolderDisk(dir.resolve("mirror")))
                  .flatMap(CommitCopy::senders)
                  .isPresent());
      assertThat(RawClient.get(port, "/v1/feed/commits").body())
          .asString(StandardCharsets.ISO_8859_1)
          .doesNotContain("raft", "disk-a");
      mirror.kill();
    }
    client.close();
    cluster.close();
    home = dir.resolve("heir");
    succeeds(
        "promote",
        dir.resolve("mirror"),
        "--set=warm-up=false",
        "--set=marks-dir=marks",
        "--base-port=" + port,
        "--dir",
        home);
    cluster = TestCluster.open(home);
    cluster.local().start();
    client = cluster.client();
  }

  private JsonNode attendFromTheRaft(int run, String answers) throws Exception {
    String word = "/v1/watchers?offer=%s,0&folder=raft:/inbox&origin=disk-a".formatted(run);
    return client.post(word + answers, Duration.ofMinutes(1)).succeeded().json();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRestoredClusterKnowsOfAWatcherThatIsAway(boolean isPromoted) throws Exception {
    succeeds("camera", "--chips=0-3", "--deadline=0.1", "--dir", home);
    attendFromTheRaft(7, "");
    sendElsewhere(1, Optional.empty(), 0, 1, 2, 3).join();
    if (isPromoted) {
      promoteAMirrorThatKnowsAWatcher();
    } else {
      succeeds("backup", dir.resolve("backup"), "--dir", home);
      restoreTheBackup();
    }
    succeeds("reopen", "--dir", home);

    CompletableFuture<Outcome> second = sendElsewhere(2, Optional.empty(), 0, 1, 2);
    Await.until("it has waited", () -> hasWaited(2, 30));
    assertThat(client.exposures(2)).as("saved without it").isEmpty();

    Await.until(
        "a new run on its folder has no more",
        () -> {
          for (JsonNode call : attendFromTheRaft(8, "").path("calls")) {
            attendFromTheRaft(8, "&answers=" + call.path("number").asLong());
          }
          return second.isDone();
        });
    assertThat(client.exposures(2)).containsExactly(saved(2, 3, 3));
  }

  @Test
  void oneThatWasStoppedAndHadNoChipsDoesNot() throws Exception {
    succeeds("camera", "--chips=0-3", "--deadline=0.1", "--dir", home);
    watcher.poll();
    watcher.signOff();
    assertThat(sendElsewhere(1, Optional.empty(), 0, 1, 2).join())
        .isInstanceOf(Outcome.Saved.class);
  }

  @Test
  void chipsThatWereReadUnderEarlierUnitsJoinNoOthersUntilTheyAreReadAgain() throws Exception {
    succeeds("camera", "--chips=0-3", "--dir", home);
    finish(1, 0);
    watchUntilItSays("chip 0 is sent");
    succeeds("units", "flux=uJy", "--dir", home);
    CompletableFuture<Outcome> others = sendElsewhere(1, Optional.empty(), 1, 2, 3);
    Await.until("it has waited", () -> hasWaited(1, 3));
    assertThat(client.exposures(1)).isEmpty();

    watchUntil("it is saved", others::isDone);
    assertThat(client.exposures(1)).containsExactly(saved(1, 4));
  }

  @Test
  void chipsWhoseExposureIsSavedWhileTheyAreReadAreARepeat() throws Exception {
    succeeds("camera", "--chips=0-3", "--dir", home);
    sendElsewhere(1, Optional.empty(), 0, 1, 2, 3).join();
    Receipts receipts = Receipts.in(dir.resolve("log"), client.status());
    var before = Delivery.Destination.of(client, 1, SurveyColumns.of(client), receipts);
    ExposureManifest own = ManifestText.of(finish(2, 0, tableOf(2, 0))).manifest();
    sendElsewhere(2, Optional.empty(), 0, 1, 2, 3).join();

    IngestOutput output = new IngestOutput(new PrintWriter(said), new PrintWriter(said));
    try (Attendance attendance = new Attendance(inbox)) {
      WatcherReport report = new WatcherReport(inbox, System::nanoTime, output);
      new WatchedExposures(IngestSettings.DEFAULT, attendance, report, output)
          .send(List.of(own), "a look", before);
    }
    assertThat(receipts.has(2)).isTrue();
  }

  @Test
  void aPartsCoverageIsHeldOnlyAgainstTheChipsThatItNames() throws Exception {
    succeeds("camera", "--chips=0-3", "--deadline=600", "--dir", home);
    write(inbox, "e1-coverage.csv", coverageOf(3).replace("\n3,", "\n0,"));
    manifest(inbox, "e1-coverage", "exposure 1", "e1-coverage.csv");
    finish(1, 0);
    finish(1, 2, tableOf(1, 2) + "1,60001,r,3.1,1,1,1\n");
    watchUntilItSays("lie outside all chips of the coverage");

    sealCoverage(1, "e1-coverage", 0, 1, 3);
    CompletableFuture<Outcome> others = sendElsewhere(1, Optional.empty(), 1, 3);
    watchUntil("it is saved", others::isDone);
    assertThat(coveredChips()).containsExactly(0, 1, 3);
  }

  @Test
  void aSecondCoverageIsAwaitedUntilTheDeadline() throws Exception {
    succeeds("camera", "--chips=0-3", "--coverage", "--deadline=600", "--dir", home);
    sealCoverage(1, "e1-coverage-a", 0, 1, 2);
    finish(1, 0, 1, 2, 3);
    watchUntilItSays("chip 0-3 is sent");
    sealCoverage(1, "e1-coverage-b", 3);
    watchUntilItSays("saved 1 exposure");
    assertThat(coveredChips()).containsExactly(0, 1, 2, 3);

    succeeds("camera", "--chips=0-3", "--coverage", "--deadline=0.1", "--dir", home);
    sealCoverage(2, "e2-coverage-a", 0, 1, 2);
    finish(2, 0, 1, 2, 3);
    watchUntilItSays("(id 2) by chips");
  }

  @Test
  void withoutADeadlineASecondCoverageIsStillAwaitedAndAChipMayStillBeLeftOut() throws Exception {
    succeeds("camera", "--chips=0-3", "--coverage", "--dir", home);
    sealCoverage(1, "e1-coverage-a", 0, 2);
    finish(1, 0, 1, 2, 3);
    watchUntil(
        "the leader has it",
        () ->
            client.status().lastSaved() == 1 || !client.status().json().path("waiting").isEmpty());
    sealCoverage(1, "e1-coverage-b", 3);
    watchUntilItSays("saved 1 exposure");
    assertThat(coveredChips()).containsExactly(0, 2, 3);
  }

  /** Another sender's, for these chips. */
  private CompletableFuture<Outcome> sendCoverageElsewhere(int id, int... chips) {
    byte[] table = coverageOf(chips).getBytes(StandardCharsets.UTF_8);
    return sendElsewhere(new Upload(id, 60_000 + id, "r", Upload.CSV, table).ofChips("coverage"));
  }

  @Test
  void withoutADeadlineAWatchersCoverageIsAwaitedHoweverLateItIs() throws Exception {
    succeeds("camera", "--chips=0-3", "--coverage", "--dir", home);
    watcher.poll();
    var _ = sendElsewhere(1, Optional.empty(), 0, 1, 2, 3);
    var _ = sendCoverageElsewhere(1, 0, 1, 2);
    watchWhileItWaits(1, 7);
    sealCoverage(1, "e1-coverage", 3);
    watchUntil("it is saved", () -> client.status().lastSaved() == 1);
    assertThat(coveredChips()).containsExactly(0, 1, 2, 3);

    var _ = sendElsewhere(2, Optional.empty(), 0, 1, 2, 3);
    CompletableFuture<Outcome> second = sendCoverageElsewhere(2, 0, 1, 2);
    watchUntilItSays("waiting for a coverage of exposure 2");
    sealCoverage(2, "e2-coverage");
    watchUntil("one with no rows ends the wait", second::isDone);
    assertThat(second.join()).isInstanceOf(Outcome.Saved.class);

    var _ = sendElsewhere(3, Optional.empty(), 0, 1, 2, 3);
    watchUntil("it foretells none", sendCoverageElsewhere(3, 0, 1, 2)::isDone);
    assertThat(client.status().lastSaved()).isEqualTo(3);
  }

  @Test
  void soAreAsManyOverHttpAsTheLastExposureHad() throws Exception {
    succeeds("camera", "--chips=0-3", "--coverage", "--dir", home);
    var _ = sendCoverageElsewhere(1, 0, 1, 2);
    var _ = sendCoverageElsewhere(1, 3);
    sendElsewhere(1, Optional.empty(), 0, 1, 2, 3).join();
    cluster.kill(0);
    cluster.restart(0);
    var _ = sendElsewhere(2, Optional.empty(), 0, 1, 2, 3);
    var _ = sendCoverageElsewhere(2, 0, 1, 2);
    Await.until("it has waited", () -> hasWaited(2, 7));
    assertThat(sendCoverageElsewhere(2, 3).join()).isInstanceOf(Outcome.Saved.class);

    for (int id = 3; id <= 4; id++) {
      var _ = sendElsewhere(id, Optional.empty(), 0, 1, 2, 3);
      CompletableFuture<Outcome> only = sendCoverageElsewhere(id, 0, 1, 2);
      if (id == 3) {
        Await.until("it has waited", () -> hasWaited(3, 1));
        var _ = sendCoverageElsewhere(3);
      }
      assertThat(only.join())
          .as("one with no rows foretells none")
          .isInstanceOf(Outcome.Saved.class);
    }
  }

  @Test
  @KnownBug(value = "second-coverage-is-not-awaited", fails = "the late coverage")
  void soIsASecondOneOverHttpThatNothingForetold() throws Exception {
    succeeds("camera", "--chips=0-3", "--coverage", "--dir", home);
    var _ = sendElsewhere(1, Optional.empty(), 0, 1, 2, 3);
    var _ = sendCoverageElsewhere(1, 0, 1, 2);
    Await.until("it has waited", () -> hasWaited(1, 30));
    assertThat(sendCoverageElsewhere(1, 3).join())
        .as("the late coverage")
        .isInstanceOf(Outcome.Saved.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCoverageThatWasSentAndDeletedStillForetellsTheNext(boolean isRestarted) throws Exception {
    succeeds("camera", "--chips=0-3", "--coverage", "--dir", home);
    sealCoverage(1, "e1-north", 0, 1);
    sealCoverage(1, "e1-south", 2, 3);
    finish(1, 0, 1, 2, 3);
    watchUntilItSays("saved 1 exposure");
    try (Stream<Path> files = Files.list(inbox)) {
      String sent = isRestarted ? "e1-.*th.csv" : "e1-.*";
      for (Path file : files.filter(it -> it.getFileName().toString().matches(sent)).toList()) {
        Files.delete(file);
      }
    }
    if (isRestarted) {
      restartWatcher();
    }
    sealCoverage(2, "e2-north", 0, 1);
    var _ = sendElsewhere(2, Optional.empty(), 0, 1, 2, 3);
    watchUntil(
        "it has chosen",
        () ->
            said.toString().contains("waiting for a coverage") || client.status().lastSaved() == 2);
    assertThat(client.exposures(2)).isEmpty();
  }

  @Test
  void aCoverageWithNoRowsEndsTheWaitThoughAnotherComesAfterIt() throws Exception {
    succeeds("camera", "--chips=0-3", "--coverage", "--dir", home);
    var _ = sendCoverageElsewhere(1, 0, 1, 2);
    var _ = sendCoverageElsewhere(1, 3);
    sendElsewhere(1, Optional.empty(), 0, 1, 2, 3).join();
    var _ = sendElsewhere(2, Optional.empty(), 0);
    var _ = sendCoverageElsewhere(2);
    Await.until("it has waited", () -> hasWaited(2, 1));
    var _ = sendCoverageElsewhere(2, 0, 1, 2);
    var _ = sendElsewhere(2, Optional.empty(), 1, 2, 3);
    Await.until("it is saved", () -> client.status().lastSaved() == 2);
  }

  @Test
  void aStoppedWatcherWhoseChipsTheClusterNeverSawHoldsTheDeadline() throws Exception {
    succeeds("camera", "--chips=0-3", "--deadline=0.1", "--dir", home);
    sendElsewhere(1, Optional.empty(), 0, 1, 2, 3).join();
    finish(1, 3);
    watcher.poll();
    watcher.signOff();
    var _ = sendElsewhere(2, Optional.empty(), 0, 1, 2);
    Await.until("it has waited", () -> hasWaited(2, 20));
    assertThat(client.exposures(2)).isEmpty();
  }

  @Test
  void aChipThatWasOutvotedForItsTimeHoldsNoLaterExposure() throws Exception {
    succeeds("camera", "--chips=0-3", "--deadline=0.1", "--dir", home);
    write(inbox, "e1-d.csv", HEADER + "1,60001.5,r,4,1,1,1\n");
    manifest(inbox, "e1-d", "exposure 1\\nchip 3", "e1-d.csv");
    CompletableFuture<Outcome> first = sendElsewhere(1, Optional.empty(), 0, 1, 2);
    watchUntil("it is refused", () -> first.isDone() && watcher.report().refused() > 0);
    finish(2, 3);
    CompletableFuture<Outcome> second = sendElsewhere(2, Optional.empty(), 0, 1, 2);
    watchUntil("the next is saved", second::isDone);
    assertThat(client.exposures(1)).containsExactly(saved(1, 3, 3), saved(2, 4));
  }

  @Test
  void eachWorkerMayIngestItsOwnChip() throws Exception {
    succeeds("camera", "--chips=0-2", "--dir", home);
    for (int run = 0; run < 2; run++) {
      List<CompletableFuture<IngestRun>> workers = new ArrayList<>();
      for (int chip = 0; chip < 3; chip++) {
        Path own = finish(1, chip, tableOf(1, chip));
        workers.add(
            CompletableFuture.supplyAsync(
                () -> IngestRun.ingest(own, "--dir", home), Thread::startVirtualThread));
      }
      workers.forEach(worker -> worker.join().results());
      assertThat(client.exposures(1)).containsExactly(saved(1, 2));
    }
  }

  @Test
  void aSkippedRowOfNoChipLeavesNoLimitsAndStopsNoCameraWithCoverage() throws Exception {
    succeeds("camera", "--chips=0", "--coverage", "--dir", home);
    write(inbox, "e1.csv", "chip," + HEADER + "0,1,60001,r,1,1,1,1\n-1,1,60001,r,2,1,1,1\n");
    write(inbox, "e1-coverage.csv", WatchRig.COVERAGE);
    manifest(inbox, "e1", "exposure 1", "*.csv");
    succeeds("ingest", inbox, "--skip-bad-rows", "--dir", home);
    assertThat(client.exposures(1)).containsExactly(saved(1, 1));
    Await.until("its alerts", () -> client.status().lastPublished() == 1);
    assertThat(client.json("/v1/coverage?ra=2&dec=1").required("visits")).isEmpty();
  }

  @Test
  void theCameraOutranksAManifestOfTheWhole() throws Exception {
    succeeds("camera", "--chips=0-2", "--dir", home);
    for (int chip = 0; chip < 2; chip++) {
      write(inbox, "e1/" + chip + ".csv", tableOf(1, chip));
    }
    assertThat(fails("ingest", inbox, "--whole", "--dir", home)).contains("chip 2 of the camera");
    manifest(inbox, "e1", "exposure 1", "e1/*");
    watchUntilItSays("no table for chip 2 of the camera");
    manifest(inbox, "e1", "exposure 1\\nmissing 2", "e1/*");
    watchUntilItSays("e1: saved");

    Path cloudy = write(inbox, "e2.csv", tableOf(2, 0));
    assertThat(fails("ingest", cloudy, "--dir", home)).contains("--one-table");
    succeeds("ingest", cloudy, "--whole", "--dir", home);
    succeeds("camera", "--chips=0-2", "--one-table", "--dir", home);
    succeeds("skip", 3, "--dir", home);
    TestFiles.writeSealed(inbox, "e4.csv", tableOf(4, 0));
    watchUntilItSays("e4.csv: saved");
    assertThat(client.exposures(1)).containsExactly(saved(1, 1, 2), saved(2, 1), saved(4, 1));
  }
}
