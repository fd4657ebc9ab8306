package skytile.serve.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static skytile.serve.http.RawClient.assertRefused;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import skytile.cli.Main;
import skytile.client.Client;
import skytile.client.Outcome;
import skytile.client.Upload;
import skytile.node.TestCluster;
import skytile.serve.http.RawClient;
import skytile.serve.http.RawClient.Answer;
import skytile.world.Await;

/** The declared camera, chips and skips, on three real nodes. Each test takes the next ids. */
@Timeout(300)
class ChipsEndToEndTest {
  private static final Duration PATIENCE = Duration.ofSeconds(90);
  private static final String HEADER = "chip,ra,dec,flux,fluxErr\n";
  private static final String OUTLINES = "chip,limitFlux,ra1,dec1,ra2,dec2,ra3,dec3,ra4,dec4\n";
  private static final ExecutorService WORKERS = Executors.newVirtualThreadPerTaskExecutor();

  @TempDir static Path folder;
  private static TestCluster cluster;
  private static Client client;
  private long id;

  @BeforeAll
  static void start() throws Exception {
    cluster = TestCluster.start(folder.resolve("cluster"), 3);
    client = cluster.client();
  }

  @AfterAll
  static void stop() throws IOException {
    client.close();
    cluster.close();
  }

  @BeforeEach
  void takeTheNextId() throws InterruptedException {
    id = client.status().lastSaved() + 1;
  }

  @Test
  void aWholeUploadNeedsEveryChipOnEveryNodeAsSoonAsTheCameraIsDeclared() throws Exception {
    run(0, "camera", "--remove");
    assertRefused(put(0, id + "/chips/0", "", rows(0)), 400, "no camera is declared");
    assertThat(put(1, "" + id, "", rows(0)).status()).isEqualTo(201);

    assertThat(run(0, "camera", "--chips", "0-2")).contains("0-2").isEqualTo(run(0, "camera"));
    for (int node = 0; node < 3; node++) {
      assertRefused(
          put(node, "" + (id + 1), "", rows(0, 2)), 400, "no rows for the camera's chips 1");
      assertThat(put(node, "" + id, "", rows(0)).status()).as("a repeat").isEqualTo(200);
    }
    assertThat(put(0, "" + ++id, "&whole=true", rows(0, 2)).status()).isEqualTo(201);
    assertThat(put(1, "" + ++id, "&missingChips=1", rows(0, 2)).status()).isEqualTo(201);
    run(0, "camera", "--chips", "0-2", "--one-table");
    assertThat(put(2, "" + ++id, "", rows(0)).status()).isEqualTo(201);
    run(0, "camera", "--chips", "0-2", "--coverage");
    assertRefused(put(2, "" + ++id, "", rows(0, 1, 2)), 400, "no part coverage");
  }

  @Test
  void chipsOnAnyNodesAreOneUploadAndEachRepeatIsHeldAgainstIt() throws Exception {
    run(0, "camera", "--chips", "0-3");
    assertRefused(put(0, id + "/chips/4", "", rows(4)), 400, "not 4");
    assertRefused(put(0, id + "/chips/0-1", "", rows(0, 2)), 400, "chips 2, which the path");
    assertRefused(
        put(0, id + "/chips/0-3", "", "ra,dec,flux,fluxErr\n10.5,0.5,100,5\n"),
        400,
        "needs a chip column");
    assertRefused(put(0, (id + 5) + "/chips/0", "", rows(0)), 425, "must be saved before");
    List<Future<Answer>> answers =
        List.of(later(0, id, "0", rows(0)), later(1, id, "1-2", rows(2)));
    awaitWaiting(id, "chips", "3");
    Future<Answer> stray = WORKERS.submit(() -> send(2, id + "/chips/3?mjd=61409&band=g", rows(3)));
    assertRefused(stray.get(), 409, "band r");

    Answer last = put(2, id + "/chips/3", "", rows(3));
    assertThat(last.status()).isEqualTo(201);
    JsonNode receipt = last.json().required("receipt");
    for (Future<Answer> answer : answers) {
      assertThat(answer.get().status()).isEqualTo(201);
      assertThat(answer.get().json().get("receipt")).isEqualTo(receipt);
    }
    for (Answer repeat :
        List.of(
            put(0, "" + id, "&whole=true", rows(0, 2, 3)), put(1, id + "/chips/2", "", rows(2)))) {
      assertThat(repeat.status()).isEqualTo(200);
      assertThat(repeat.json().get("receipt")).isEqualTo(receipt);
    }
    assertRefused(put(1, id + "/chips/1", "", rows(1)), 409, "other rows for chip 1");
  }

  @Test
  void aChipIsARepeatFromTheMomentThatItsExposureIsSaved() throws Exception {
    run(0, "camera", "--chips", "0-1");
    for (long each = id; each < id + 30; each++) {
      assertThat(put(0, each + "/chips/0-1", "", rows(0, 1)).status()).isEqualTo(201);
      Answer repeat = put(0, each + "/chips/1", "", rows(1));
      assertThat(repeat.status()).as(repeat.text()).isEqualTo(200);
    }
  }

  @Test
  void aDeadlineNeedsEnoughChipsAndWaitsForOneInTransit() throws Exception {
    run(0, "camera", "--chips", "0-9", "--deadline", "0.5", "--at-least", "4");
    List<Future<Answer>> answers = new ArrayList<>();
    IntStream.range(0, 3).forEach(chip -> answers.add(later(chip, id, "" + chip, rows(chip))));
    Await.until(
        "a problem", () -> client.status().json().get("problems").toString().contains("chips 3-9"));
    assertThat(run(3, "status")).contains("exposure %s, for chips 3-9".formatted(id));
    assertThat(client.status().lastSaved()).isEqualTo(id - 1);

    try (Socket slow = new Socket(InetAddress.getLoopbackAddress(), SmallSurvey.port(cluster, 1))) {
      String head =
          String.join(
              "\r\n",
              "PUT /v1/exposures/" + id + "/chips/4?mjd=61409&band=r HTTP/1.1",
              token(),
              "Content-Type: text/csv",
              "Expect: 100-continue",
              "Content-Length: " + rows(4).length(),
              "\r\n");
      slow.getOutputStream().write(head.getBytes(UTF_8));
      assertThat(new String(slow.getInputStream().readNBytes(12), UTF_8)).endsWith("100");
      answers.add(later(0, id, "3", rows(3)));
      awaitWaiting(id, "chips", "4-9");
      assertRefused(put(0, (id + 1) + "/chips/0", "", rows(0)), 425, "last saved is " + (id - 1));
      slow.getOutputStream().write(rows(4).getBytes(UTF_8));
      for (Future<Answer> answer : answers) {
        assertThat(answer.get().json().get("missingChips").toString()).isEqualTo("[5,6,7,8,9]");
      }
    }
    assertRefused(put(2, id + "/chips/7", "", rows(7)), 409, "without chip 7");
  }

  @Test
  void coverageIsWaitedForAndComesByChipOrAlone() throws Exception {
    run(0, "camera", "--chips", "0-1", "--coverage");
    Future<Answer> both = later(0, id, "0-1", rows(0, 1));
    awaitWaiting(id, "coverage", "true");
    assertThat(put(1, id + "/chips/coverage", "", outlines(0, 1)).status()).isEqualTo(201);
    assertThat(both.get().status()).isEqualTo(201);
    assertRefused(
        put(1, id + "/chips/coverage", "", outlines(0).replace(",900,", ",901,")),
        409,
        "other coverage");

    List<Future<Outcome>> byChip = new ArrayList<>();
    for (int chip = 0; chip < 2; chip++) {
      Upload own =
          upload(id + 1, rows(chip))
              .ofChips("" + chip)
              .withCoverage(outlines(chip).getBytes(UTF_8));
      byChip.add(WORKERS.submit(() -> client.save(own, PATIENCE)));
    }
    for (Future<Outcome> outcome : byChip) {
      assertThat(outcome.get()).isInstanceOf(Outcome.Saved.class);
    }
    for (long each : List.of(id, id + 1)) {
      Upload whole = upload(each, rows(0, 1)).withCoverage(outlines(0, 1).getBytes(UTF_8));
      assertThat(((Outcome.Saved) client.save(whole, PATIENCE)).repeat()).isTrue();
    }
  }

  @Test
  void coverageGetsASuccessOnlyIfItIsSavedOrASkippedRowHasCostIt() throws Exception {
    run(0, "camera", "--chips", "0-1", "--coverage", "--deadline", "0.1");
    Upload own = upload(id, rows(0, 1)).ofChips("0-1");
    assertThat(client.save(own.withCoverage(outlines(0).getBytes(UTF_8)), PATIENCE))
        .isInstanceOf(Outcome.Saved.class);
    assertRefused(
        put(1, id + "/chips/coverage", "", outlines(0, 1)), 409, "without coverage for chip 1");
    assertThat(client.save(own.withCoverage(outlines(0, 1).getBytes(UTF_8)), PATIENCE))
        .isInstanceOf(Outcome.Refused.class);

    run(0, "camera", "--chips", "0-1", "--coverage");
    Future<Answer> skipping =
        WORKERS.submit(
            () ->
                put(
                    0,
                    (id + 1) + "/chips/0-1",
                    "&badRows=skip",
                    rows(0, 1) + "1,11.5,0.5,bad,5\n"));
    awaitWaiting(id + 1, "coverage", "true");
    assertThat(put(1, (id + 1) + "/chips/coverage", "", outlines(0, 1, 2)).status()).isEqualTo(201);
    assertThat(skipping.get().status()).isEqualTo(201);
    assertThat(put(2, (id + 1) + "/chips/coverage", "", outlines(0, 1, 2)).status()).isEqualTo(200);
  }

  @Test
  void onlyASkipOrASendersPreviousGivesUpAnExposure() throws Exception {
    run(0, "camera", "--chips", "0-1");
    Future<Answer> half = later(0, id, "0", rows(0));
    awaitWaiting(id, "chips", "1");
    Future<Outcome> next =
        WORKERS.submit(() -> client.save(upload(id + 1, rows(0, 1)).ofChips("0-1"), PATIENCE));
    Await.until(
        "a problem",
        () -> client.status().json().get("problems").toString().contains("skytile skip " + id));
    run(0, "skip", "" + id);
    assertRefused(half.get(), 409, "skipped");
    assertThat(next.get()).isInstanceOf(Outcome.Saved.class);
    assertThat(run(1, "skip", "" + (id + 1))).contains("is saved");

    id += 2;
    assertRefused(put(1, "" + (id + 1), "", rows(0, 1)), 425, "must be saved before");
    awaitWaiting(id + 1, "previous", "" + id);
    run(0, "skip", "" + id);
    assertRefused(put(2, "" + id, "", rows(0, 1)), 409, "skipped");
    assertThat(put(1, "" + (id + 1), "", rows(0, 1)).status()).isEqualTo(201);

    id += 2;
    half = later(0, id, "0", rows(0));
    awaitWaiting(id, "chips", "1");
    assertThat(put(1, (id + 1) + "/chips/0-1", "&previous=" + (id - 1), rows(0, 1)).status())
        .isEqualTo(201);
    assertRefused(half.get(), 409, "has been saved since");
  }

  @Test
  void aThousandChipsOutOfTurnLeaveRoomForAllOfTheNextExposureOnOneNode() throws Exception {
    run(0, "camera", "--chips", "0-255");
    List<Future<Answer>> early = new ArrayList<>();
    List<Future<Answer>> due = new ArrayList<>();
    for (int chip = 0; chip < 256; chip++) {
      for (int ahead = 10; ahead < 14; ahead++) {
        early.add(later(1, id + ahead, "" + chip, rows(chip)));
      }
      due.add(later(1, id, "" + chip, rows(chip)));
    }
    for (Future<Answer> answer : due) {
      assertThat(answer.get().status()).as(answer.get().text()).isEqualTo(201);
    }
    for (Future<Answer> answer : early) {
      assertThat(answer.get().status()).as(answer.get().text()).isEqualTo(425);
    }
  }

  private static void awaitWaiting(long exposureId, String field, String value)
      throws InterruptedException {
    Await.until(
        "exposure %s to wait for %s %s".formatted(exposureId, field, value),
        () ->
            client
                .status()
                .json()
                .get("waiting")
                .valueStream()
                .anyMatch(
                    it ->
                        it.get("exposureId").asLong() == exposureId
                            && it.get(field).asText().equals(value)));
  }

  private static String rows(int... chips) {
    StringBuilder table = new StringBuilder(HEADER);
    IntStream.of(chips)
        .forEach(chip -> table.append("%s,%s,0.5,100,5\n".formatted(chip, 10.5 + chip)));
    return table.toString();
  }

  private static String outlines(int... chips) {
    StringBuilder table = new StringBuilder(OUTLINES);
    IntStream.of(chips)
        .forEach(
            chip ->
                table.append(
                    "%1$s,900,%2$s,0,%3$s,0,%3$s,1,%2$s,1\n"
                        .formatted(chip, 10 + chip, 11 + chip)));
    return table.toString();
  }

  private static Upload upload(long exposureId, String table) {
    return new Upload(exposureId, 61_409, "r", Upload.CSV, table.getBytes(UTF_8));
  }

  private static Future<Answer> later(int node, long exposureId, String chips, String table) {
    return WORKERS.submit(() -> put(node, exposureId + "/chips/" + chips, "", table));
  }

  private static Answer put(int node, String path, String query, String table) throws IOException {
    return send(node, path + "?mjd=61409&band=r" + query, table);
  }

  private static Answer send(int node, String target, String table) throws IOException {
    return RawClient.send(
        SmallSurvey.port(cluster, node),
        "PUT /v1/exposures/" + target,
        table.getBytes(UTF_8),
        "Content-Type: text/csv",
        token());
  }

  private static String token() {
    return "Authorization: Bearer " + cluster.local().ingestToken();
  }

  private static String run(int exitCode, String... words) {
    StringWriter output = new StringWriter();
    PrintWriter out = new PrintWriter(output);
    String[] line =
        Stream.concat(Stream.of(words), Stream.of("--dir", folder.resolve("cluster").toString()))
            .toArray(String[]::new);
    assertThat(Main.commandLine().setOut(out).setErr(out).execute(line))
        .as(output::toString)
        .isEqualTo(exitCode);
    return output.toString();
  }
}
