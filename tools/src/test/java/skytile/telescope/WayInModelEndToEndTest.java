package skytile.telescope;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static skytile.telescope.IngestRun.succeeds;
import static skytile.telescope.TestFiles.manifest;
import static skytile.telescope.TestFiles.write;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import skytile.client.Client;
import skytile.client.Outcome;
import skytile.client.Upload;
import skytile.node.TestCluster;
import skytile.world.Await;
import skytile.world.Folders;

/**
 * A night of exposures whose writers seal their chips in two batches, with some trouble between
 * them that outlasts the deadline. The node is real, and the watcher is stepped. No outcome rests
 * on timing: the second batch is sealed before the watcher could next let a deadline pass.
 */
@Timeout(600)
class WayInModelEndToEndTest {
  private static final int CHIPS = 8;
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final Duration TROUBLE = Duration.ofMillis(1800);

  /** The last chip comes over HTTP, comes with the others, or has a dead writer. */
  private static final int LAST = CHIPS - 1;

  private enum Trouble {
    WATCHER_HANGS,
    WATCHER_IS_KILLED,
    LEADER_IS_PAUSED,
    LEADER_IS_KILLED,
    COVERAGE_IS_FAULTY,
    CHIP_IS_FAULTY,
    CHIP_HAS_ANOTHER_BAND,
    CHIP_HAS_NO_TABLE,
    CHIP_IS_RETRACTED,
    MANIFEST_IS_DELETED,
    MANIFEST_OF_SEVERAL_IS_FAULTY,
    COPY_STALLS,
    FILE_CANNOT_BE_READ,
    LINK_COMES_BEFORE_ITS_FOLDER,
    UNITS_CHANGE,
    TOKEN_IS_READ_AGAIN,
    EXPOSURE_IS_SKIPPED
  }

  /** After these, it would depend on timing whether a worker's chip is in time. */
  private static final Set<Trouble> WITHOUT_A_WORKER =
      Set.of(
          Trouble.LEADER_IS_KILLED,
          Trouble.UNITS_CHANGE,
          Trouble.TOKEN_IS_READ_AGAIN,
          Trouble.EXPOSURE_IS_SKIPPED);

  @TempDir Path dir;
  private Path home;
  private Path inbox;
  private TestCluster cluster;
  private Client client;
  private Connection connection;
  private Watcher watcher;
  private final StringWriter said = new StringWriter();

  /** The model: the chips that each saved exposure must lack, and the unit of all its fluxes. */
  private final Map<Integer, Set<Integer>> missing = new TreeMap<>();

  private final Map<Integer, Double> nanojanskies = new TreeMap<>();
  private double unit = 1;

  static IntStream seeds() {
    return IntStream.rangeClosed(1, Integer.getInteger("wayIn.seeds", 1));
  }

  @AfterEach
  void stop() throws Exception {
    stopWatcher();
    client.close();
    cluster.close();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noSoundChipIsLeftOutNoLimitIsFalseAndAllComesBackAfterALoss(int seed) throws Exception {
    Random random = new Random(seed);
    home = dir.resolve("cluster");
    inbox = Files.createDirectory(dir.resolve("inbox"));
    cluster = TestCluster.start(home, 1);
    client = cluster.client();
    succeeds(
        "camera",
        "--chips=0-" + LAST,
        "--coverage",
        "--deadline=0.3",
        "--at-least=3",
        "--dir",
        home);
    startWatcher();
    List<Trouble> troubles = new ArrayList<>(List.of(Trouble.values()));
    Collections.shuffle(troubles, random);
    int id = 0;
    for (Trouble trouble : troubles) {
      expose(++id, trouble, random.nextInt(3));
    }

    cluster.kill(0);
    Folders.copy(cluster.dataDir(0), dir.resolve("old"));
    cluster.restart(0);
    int first = id + 1;
    for (Trouble trouble :
        List.of(
            Trouble.CHIP_HAS_ANOTHER_BAND, Trouble.CHIP_HAS_NO_TABLE, Trouble.CHIP_IS_RETRACTED)) {
      expose(++id, trouble, random.nextInt(2));
    }
    int last = id;
    watchUntil("all is published", () -> client.status().lastPublished() == last);
    checkAlertsAndLimits(last);
    String before = alerts(first, last);
    cluster.wipe(0);
    cluster.reboot(0);
    Folders.copy(dir.resolve("old"), cluster.dataDir(0));
    cluster.restart(0);
    stopWatcher();
    startWatcher();
    watchUntil("all is back", () -> client.status().lastPublished() == last);
    assertThat(alerts(first, last)).isEqualTo(before);
  }

  private void expose(int id, Trouble trouble, int lastChipsWay) throws Exception {
    said.append("-- exposure %s: %s, %s\n".formatted(id, trouble, lastChipsWay));
    Set<Integer> lacks = new TreeSet<>();
    if (trouble == Trouble.LINK_COMES_BEFORE_ITS_FOLDER) {
      Files.createSymbolicLink(inbox.resolve("host" + id), dir.resolve("share" + id));
    }
    sealCoverage(id, "900");
    for (int chip = 0; chip < 4; chip++) {
      seal(id, chip, table(id, chip, "r"));
    }
    watcher.poll();
    Await.until("the first chips, after " + said, PATIENCE, () -> waitsFor(id, "4-" + LAST));
    boolean isByHttp = lastChipsWay == 2 && !WITHOUT_A_WORKER.contains(trouble);
    FutureTask<Outcome> worker = new FutureTask<>(() -> sendLastChip(id));
    if (isByHttp) {
      Thread.startVirtualThread(worker);
      Await.until(
          "the worker's chip, after " + said, PATIENCE, () -> waitsFor(id, "4-" + (LAST - 1)));
    } else if (lastChipsWay == 1) {
      seal(id, LAST, table(id, LAST, "r"));
    } else {
      lacks.add(LAST);
    }
    seal(id, 5, table(id, 5, "r"));
    seal(id, 6, table(id, 6, "r"));
    if (!suffer(id, trouble, lacks)) {
      return;
    }
    watchUntil("exposure " + id, () -> said.toString().contains("(id " + id + ")"));
    assertThat(client.exposures(id, id).getFirst().missingChips())
        .as(said::toString)
        .containsExactlyElementsOf(lacks);
    if (isByHttp) {
      assertThat(worker.get()).isInstanceOf(Outcome.Saved.class);
    }
    missing.put(id, lacks);
    nanojanskies.put(id, unit);
  }

  /** Chip 4 is still to come. Returns whether the exposure is to be saved. */
  private boolean suffer(int id, Trouble trouble, Set<Integer> lacks) throws Exception {
    Path own = inbox.resolve("e%s/4.csv".formatted(id));
    String sound = table(id, 4, "r");
    if (!Set.of(Trouble.CHIP_HAS_NO_TABLE, Trouble.LINK_COMES_BEFORE_ITS_FOLDER)
        .contains(trouble)) {
      seal(id, 4, sound);
    }
    switch (trouble) {
      case WATCHER_HANGS -> Thread.sleep(TROUBLE);
      case WATCHER_IS_KILLED -> {
        connection.close();
        Thread.sleep(TROUBLE);
        stopWatcher();
        startWatcher();
      }
      case LEADER_IS_PAUSED -> {
        cluster.pause(0);
        Thread.sleep(TROUBLE);
        cluster.resume(0);
      }
      case LEADER_IS_KILLED -> {
        cluster.kill(0);
        cluster.restart(0);
      }
      case COVERAGE_IS_FAULTY -> {
        sealCoverage(id, "nan");
        watchForAWhile();
        sealCoverage(id, "900");
      }
      case CHIP_IS_FAULTY -> {
        seal(id, 4, sound + "x\n");
        lacks.add(4);
      }
      case CHIP_HAS_ANOTHER_BAND -> {
        seal(id, 0, table(id, 0, "g"));
        lacks.add(0);
      }
      case CHIP_HAS_NO_TABLE -> {
        write(inbox, "e%s/4.log".formatted(id), "started\n");
        manifest(inbox, nameOf(id, 4), lines(id, "chip 4"), "e%s/4.*".formatted(id));
        lacks.add(4);
      }
      case CHIP_IS_RETRACTED -> {
        write(inbox, nameOf(id, 2) + ".done", "exposure %s\nmissing 2\nend\n".formatted(id));
        lacks.add(2);
      }
      case MANIFEST_IS_DELETED -> {
        Files.delete(inbox.resolve(nameOf(id, 1) + ".done"));
        lacks.add(1);
      }
      case MANIFEST_OF_SEVERAL_IS_FAULTY -> {
        Files.delete(inbox.resolve(nameOf(id, 5) + ".done"));
        Files.writeString(own, sound + "x\n");
        manifest(inbox, nameOf(id, 4), lines(id, "chip 4-5"), "e%s/[45].csv".formatted(id));
        watchForAWhile();
        Files.writeString(own, sound);
        manifest(inbox, nameOf(id, 4), lines(id, "chip 4-5"), "e%s/[45].csv".formatted(id));
      }
      case COPY_STALLS, FILE_CANNOT_BE_READ -> {
        Files.delete(own);
        if (trouble == Trouble.FILE_CANNOT_BE_READ) {
          Files.createSymbolicLink(own, Path.of("/proc/self/mem"));
        }
        watchForAWhile();
        Files.deleteIfExists(own);
        Files.writeString(own, sound);
      }
      case LINK_COMES_BEFORE_ITS_FOLDER -> {
        Path share = dir.resolve("share" + id);
        write(share, "4.csv", sound);
        manifest(share, "4", lines(id, "chip 4"), "4.csv");
      }
      case UNITS_CHANGE, TOKEN_IS_READ_AGAIN -> {
        // The watcher has read the first chips, and has no more to read.
        for (int chip = 4; chip < CHIPS; chip++) {
          Files.deleteIfExists(inbox.resolve(nameOf(id, chip) + ".done"));
          lacks.add(chip);
        }
        if (trouble == Trouble.UNITS_CHANGE) {
          succeeds("units", "flux=uJy", "--dir", home);
          unit = 1000;
        } else {
          connection.reopen();
        }
      }
      case EXPOSURE_IS_SKIPPED -> {
        Files.delete(own);
        watchForAWhile();
        succeeds("skip", id, "--dir", home);
        seal(id + 1, 0, table(id + 1, 0, "r"));
        watchUntil("the next goes", () -> waitsFor(id + 1, "1-" + LAST));
        return false;
      }
    }
    return true;
  }

  /** Each chip has one star, which it sees whenever it works. So any limit on it is false. */
  private void checkAlertsAndLimits(int last) throws Exception {
    for (int chip = 0; chip < CHIPS; chip++) {
      int own = chip;
      JsonNode cone = client.json("/v1/objects?ra=%s.5&dec=0.5&radius=2".formatted(chip));
      JsonNode star = client.json("/v1/objects/" + cone.findValue("objectId").asText());
      assertThat(star.get("limits")).as("limits on chip %s", chip).isEmpty();
      List<Double> fluxes =
          IntStream.rangeClosed(1, last)
              .filter(id -> missing.containsKey(id) && !missing.get(id).contains(own))
              .mapToObj(id -> (100 + id) * nanojanskies.get(id))
              .toList();
      assertThat(star.get("detections").valueStream().map(it -> it.get("flux").asDouble()))
          .containsExactlyElementsOf(fluxes);
    }
  }

  private String alerts(int from, int until) throws InterruptedException {
    String target = "/v1/alerts?from=%s&until=%s".formatted(from, until);
    byte[] body =
        client.get(target, "application/x-ndjson", Duration.ofMinutes(1)).succeeded().body();
    return new String(body, UTF_8)
        .lines()
        .filter(it -> it.contains("alertId"))
        .collect(joining("\n"));
  }

  private Outcome sendLastChip(int id) throws InterruptedException {
    byte[] rows = table(id, LAST, "r").getBytes(UTF_8);
    return client.save(
        new Upload(id, 60_000 + id, "r", Upload.CSV, rows).ofChips("" + LAST), PATIENCE);
  }

  private boolean waitsFor(int id, String chips) throws InterruptedException {
    return client
        .status()
        .json()
        .get("waiting")
        .valueStream()
        .anyMatch(
            it -> it.get("exposureId").asInt() == id && it.get("chips").asText().equals(chips));
  }

  private static String table(int id, int chip, String band) {
    return "mjd,band,ra,dec,flux,fluxErr\n%s,%s,%s.5,0.5,%s,1\n"
        .formatted(60_000 + id, band, chip, 100 + id);
  }

  private static String nameOf(int id, int chip) {
    return "e%s-%s".formatted(id, chip);
  }

  private static String lines(int id, String more) {
    return "exposure " + id + "\\n" + more;
  }

  private void seal(int id, int chip, String table) throws Exception {
    String file = "e%s/%s.csv".formatted(id, chip);
    write(inbox, file, table);
    manifest(inbox, nameOf(id, chip), lines(id, "chip " + chip), file);
  }

  private void sealCoverage(int id, String depth) throws Exception {
    StringBuilder table = new StringBuilder(WatchRig.COVERAGE.lines().findFirst().orElseThrow());
    for (int chip = 0; chip < CHIPS; chip++) {
      table.append("\n%1$s,%3$s,%1$s,0,%2$s,0,%2$s,1,%1$s,1".formatted(chip, chip + 1, depth));
    }
    String file = "e%s/coverage.csv".formatted(id);
    write(inbox, file, table + "\n");
    manifest(inbox, "e" + id + "-depths", "exposure " + id, file);
  }

  private void startWatcher() throws Exception {
    connection = new Connection(cluster::client);
    IngestOutput output = new IngestOutput(new PrintWriter(said), new PrintWriter(said));
    Path log = inbox.resolve(".skytile-sent");
    watcher = new Watcher(inbox, log, IngestSettings.DEFAULT, System::nanoTime, connection, output);
  }

  private void stopWatcher() {
    watcher.close();
    connection.close();
  }

  private void watchForAWhile() throws Exception {
    long endNanos = System.nanoTime() + TROUBLE.toNanos();
    watchUntil("the trouble is over", () -> System.nanoTime() - endNanos > 0);
  }

  private void watchUntil(String what, Await.Condition<Exception> holds) throws Exception {
    try {
      Await.until(
          what,
          PATIENCE,
          () -> {
            try {
              watcher.poll();
            } catch (IOException reportedAndTriedAgain) {
              said.append(reportedAndTriedAgain + "\n");
            }
            return holds.holds();
          });
    } catch (AssertionError late) {
      throw new AssertionError(said.toString(), late);
    }
  }
}
