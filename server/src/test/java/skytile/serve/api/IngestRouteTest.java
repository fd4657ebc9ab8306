package skytile.serve.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static skytile.serve.http.RawClient.assertRefused;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import skytile.exposure.Column;
import skytile.exposure.ContentHash;
import skytile.exposure.Exposure;
import skytile.exposure.Ids;
import skytile.exposure.RandomColumns;
import skytile.save.ledger.Admission;
import skytile.save.ledger.SurveyDeclarations;
import skytile.save.ledger.Terms;
import skytile.serve.http.Bodies;
import skytile.serve.http.HttpLimits;
import skytile.serve.http.Part;
import skytile.serve.http.ProbeServer;
import skytile.serve.http.RawClient;
import skytile.serve.http.RawClient.Answer;
import skytile.table.input.ExposureWriter;
import skytile.table.input.UploadFormat;
import skytile.world.Unavailable;

@Timeout(120)
class IngestRouteTest {
  private static final String CSV = "Content-Type: text/csv";
  private static final String GOOD = "7?mjd=61409.25&band=r";
  private static final String HEADER = "ra,dec,flux,fluxErr\n";
  private static final String ROW = "10,20,300,4\n";

  private record Save(Exposure exposure, long previous, boolean jump) {}

  private final List<Save> saves = new CopyOnWriteArrayList<>();
  private volatile CompletableFuture<Admission> outcome =
      CompletableFuture.completedFuture(Admissions.SAVED);
  private volatile Terms terms = Terms.NONE;
  private volatile List<Column> counting = List.of();
  private volatile int memoryMib = 4096;
  private volatile boolean isBesideRelease50;
  private ProbeServer server;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    IngestRoute ingest =
        new IngestRoute(
            (exposure, previous, jump, given) -> {
              terms = new Terms(given.columns(), given.receipt(), given.previousReceipt());
              saves.add(new Save(exposure, previous, jump));
              return given.columns().equals(counting)
                  ? outcome
                  : CompletableFuture.completedFuture(new Admission.OtherColumns(counting));
            },
            _ -> CompletableFuture.completedFuture(List.of()),
            new UploadContext(
                () -> memoryMib, () -> CompletableFuture.completedFuture(SurveyDeclarations.NONE)),
            () -> isBesideRelease50);
    server = new ProbeServer(folder, HttpLimits.DEFAULT, ingest.route());
  }

  @AfterEach
  void stop() {
    server.close();
  }

  @Test
  void refusalsComeInTheirFixedOrder() throws IOException {
    String pileUp = HEADER + ROW.repeat(3200) + "oops,20,300,4\n";
    String wrong = "0?mjd=never&colour=r";
    String json = "Content-Type: application/json";
    assertRefused(
        RawClient.send(server.port, "PUT /v1/exposures/" + wrong, bytes(pileUp), json),
        401,
        "token");
    assertRefused(put(wrong, bytes(pileUp), json), 415, "application/json");
    assertRefused(put(wrong, bytes(pileUp), CSV), 413, "pairs");
    assertRefused(put(wrong, multipart(part("x", "", pileUp)), Bodies.MULTIPART), 413, "pairs");
    assertRefused(
        put(wrong, multipart(part("0", "", pileUp), part("1", "image/png", "")), Bodies.MULTIPART),
        415,
        "image/png");
    assertRefused(put(wrong, bytes(HEADER + ROW), CSV), 400, "exposureId '0'");
    assertRefused(
        put(GOOD, bytes(HEADER + ROW + "oops,1,1,1\n"), CSV), 400, "row 2 (line 3), column ra");
    assertThat(saves).isEmpty();
  }

  @Test
  void besideRelease50ANewUploadIsReadAsThatReadsIt() throws IOException {
    counting = List.of(new Column("tFlux", Column.Type.FLOAT, false));
    String table = "ra,dec,flux[nJy],fluxErr,tFlux%s\n10,20,300,4,%s\n";
    for (boolean isBeside : List.of(true, false)) {
      isBesideRelease50 = isBeside;
      put(GOOD, bytes(table.formatted("", isBeside ? 7 : 7000)), CSV);
      Exposure expected = saves.getLast().exposure();
      assertThat(put(GOOD, bytes(table.formatted("[uJy]", 7)), CSV).status()).isEqualTo(201);
      assertThat(RandomColumns.valuesOf(saves.getLast().exposure().extras(), 0))
          .isEqualTo(RandomColumns.valuesOf(expected.extras(), 0));
    }
  }

  @Test
  void aBodyIsReadUnderTheColumnsThatTheLedgerNames() throws IOException {
    String table = HEADER.strip() + ",n\n" + ROW.strip() + ",";
    counting = List.of(new Column("n", Column.Type.INT, false));
    assertRefused(put(GOOD, bytes(table + "x"), CSV), 400, "row 1 (line 2), column n");
    assertThat(put(GOOD, bytes(table + "7"), CSV).status()).isEqualTo(201);
    assertThat(RandomColumns.valuesOf(saves.getLast().exposure().extras(), 0))
        .isEqualTo(Map.of(0, 7L));

    saves.clear();
    assertThat(put(GOOD, bytes(table + "8"), CSV).status()).isEqualTo(201);
    assertThat(saves).as("the usual columns are tried first").hasSize(1);
    assertRefused(put(GOOD, bytes(table + "1.5"), CSV), 400, "column n");

    // An exposure from before the column is a repeat, whatever it has under that name.
    counting = List.of();
    outcome = CompletableFuture.completedFuture(Admissions.REPEAT);
    for (String value : List.of("7", "x")) {
      assertThat(put(GOOD, bytes(table + value), CSV).status()).isEqualTo(200);
      assertThat(saves.getLast().exposure().extras().isEmpty()).isTrue();
    }
  }

  @Test
  void aDeclaredSizePastTheLimitIsRefusedUnread() throws IOException {
    try (RawClient client = new RawClient(server.port)) {
      String length = "Content-Length: " + (UploadContext.MAX_BODY_BYTES + 1);
      client.head("PUT /v1/exposures/0", server.ingestHeader, CSV, length, "Expect: 100-continue");
      assertRefused(client.answer(), 413, "" + UploadContext.MAX_BODY_BYTES);
    }
  }

  @Test
  void eachBadParameterIsNamed() throws IOException {
    byte[] body = bytes(HEADER + ROW);
    assertRefused(put("7?band=r", body, CSV), 400, "'mjd' is missing");
    assertRefused(put("7?mjd=61409", body, CSV), 400, "'band' is missing");
    assertRefused(put("7?mjd=100000&band=r", body, CSV), 400, "below 100000");
    assertRefused(put("7?mjd=2461409.5&band=r", body, CSV), 400, "mjd");
    assertRefused(put((Ids.MAX_EXPOSURE + 1) + "?mjd=61409&band=r", body, CSV), 400, "exposureId");
    for (String extra :
        List.of(
            "previous=7", "previous=-1", "jump=1", "badRows=x", "chips=0", "prev=6", "band=g")) {
      assertRefused(put(GOOD + "&" + extra, body, CSV), 400, extra.substring(0, 4));
    }
    for (String chips : List.of("", "3-1", "0-256", "1,", "a")) {
      assertRefused(
          put(GOOD + "&chips=" + chips, multipart(part("1", "", HEADER)), Bodies.MULTIPART),
          400,
          "not a list");
    }
    assertThat(saves).isEmpty();
  }

  @Test
  void previousIsTheIdBeforeUnlessGivenAndZeroIsGiven() throws IOException {
    assertThat(put(GOOD, bytes(HEADER), CSV).status()).isEqualTo(201);
    assertThat(put(GOOD + "&previous=0&jump=true", bytes(HEADER), CSV).status()).isEqualTo(201);
    assertThat(saves).extracting(Save::previous).containsExactly(6L, 0L);
    assertThat(saves).extracting(Save::jump).containsExactly(false, true);
  }

  @Test
  void chipByChipIsTheSameContentAndAForgottenChipIsRefused() throws IOException {
    String whole = "chip," + HEADER + "3," + ROW + "5,11,21,,\n";
    assertThat(put(GOOD, bytes(whole), CSV + "; charset=UTF-8").status()).isEqualTo(201);
    Exposure exposure = saves.getFirst().exposure();
    byte[] avro = ExposureWriter.write(UploadFormat.AVRO, exposure, 1, 2);
    byte[] parts =
        multipart(
            new Part("5", "application/octet-stream", avro),
            part("3", "", HEADER + ROW),
            part("4", "text/csv", HEADER));
    assertThat(put(GOOD + "&chips=3-5", parts, Bodies.MULTIPART).status()).isEqualTo(201);
    assertThat(ContentHash.of(saves.getLast().exposure())).isEqualTo(ContentHash.of(exposure));
    assertRefused(
        put(GOOD + "&chips=2-5,9", parts, Bodies.MULTIPART), 400, "no part for chip [2, 9]");
    assertRefused(
        put(GOOD, multipart(part("file", "", HEADER)), Bodies.MULTIPART), 400, "chip's number");
    assertRefused(put(GOOD, multipart(), Bodies.MULTIPART), 400, "no parts");
    assertThat(saves).hasSize(2);
  }

  @Test
  void aBodyWithMoreRowsThanItsSizeSuggestsIsReadWhole() throws IOException {
    StringBuilder table = new StringBuilder(HEADER);
    for (int row = 0; row < 200_000; row++) {
      table.append(row % 360).append(',').append(row / 360 % 90).append(",,\n");
    }
    assertThat(put(GOOD, bytes(table.toString()), CSV).status()).isEqualTo(201);
    assertThat(saves.getFirst().exposure().size()).isEqualTo(200_000);
  }

  @Test
  void skippedRowsAreListed() throws IOException {
    Answer answer = put(GOOD + "&badRows=skip", bytes(HEADER + "1,91,1,1\n" + ROW), CSV);
    assertThat(answer.status()).isEqualTo(201);
    assertThat(answer.json().at("/detections").intValue()).isEqualTo(1);
    assertThat(answer.json().at("/badRows/0/column").textValue()).isEqualTo("dec");
    assertThat(saves.getFirst().exposure().keys()).containsExactly(Ids.key(0, 1));
  }

  @Test
  void eachOutcomeHasItsStatus() throws IOException {
    assertThat(answerTo(Admissions.REPEAT).status()).isEqualTo(200);
    assertRefused(answerTo(new Admission.Conflict("other content")), 409, "other content");
    Answer early = answerTo(new Admission.TooEarly(3));
    assertRefused(early, 425, "exposure 6");
    assertThat(early.json().get("lastSaved").longValue()).isEqualTo(3);
    Answer full = answerTo(new Admission.Backlogged(120, 120));
    assertRefused(full, 429, "120");
    assertThat(full.headers()).containsKey("Retry-After");
    outcome = CompletableFuture.failedFuture(new Unavailable("no leader"));
    assertRefused(put(GOOD, bytes(HEADER), CSV), 503, "no leader");
  }

  @Test
  void receiptsAreGivenAndTaken() throws IOException {
    String receipt = answerTo(Admissions.REPEAT).json().get("receipt").textValue();
    assertThat(answerTo(Admissions.SAVED).json().get("receipt").textValue()).isEqualTo(receipt);
    put(GOOD + "&receipt=" + receipt, bytes(HEADER + ROW), CSV);
    assertThat(terms)
        .isEqualTo(new Terms(List.of(), Optional.of(Admissions.RECEIPT), Optional.empty()));
    put(GOOD + "&previousReceipt=" + receipt, bytes(HEADER + ROW), CSV);
    assertThat(terms)
        .isEqualTo(new Terms(List.of(), Optional.empty(), Optional.of(Admissions.RECEIPT)));
    assertRefused(put(GOOD + "&receipt=", bytes(HEADER + ROW), CSV), 400, "receipt");
    assertRefused(
        put(GOOD + "&previousReceipt=" + receipt + "0", bytes(HEADER + ROW), CSV),
        400,
        "previousReceipt is not");
  }

  private Answer answerTo(Admission admission) throws IOException {
    outcome = CompletableFuture.completedFuture(admission);
    return put(GOOD, bytes(HEADER + ROW), CSV);
  }

  private Answer put(String target, byte[] body, String type) throws IOException {
    return RawClient.send(
        server.port, "PUT /v1/exposures/" + target, body, type, server.ingestHeader);
  }

  private static Part part(String name, String type, String content) {
    return new Part(name, type, bytes(content));
  }

  private static byte[] multipart(Part... parts) {
    return Bodies.multipart(List.of(parts));
  }

  private static byte[] bytes(String text) {
    return text.getBytes(UTF_8);
  }
}
