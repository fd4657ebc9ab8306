package skytile.serve.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static skytile.serve.http.RawClient.assertRefused;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skytile.exposure.ContentHash;
import skytile.exposure.Coverage;
import skytile.exposure.Exposure;
import skytile.exposure.ExposureFile;
import skytile.exposure.ExposureRecord;
import skytile.exposure.HistoryDigest;
import skytile.exposure.Ids;
import skytile.exposure.UploadReceipt;
import skytile.save.ledger.SurveyDeclarations;
import skytile.serve.http.Bodies;
import skytile.serve.http.HttpLimits;
import skytile.serve.http.Part;
import skytile.serve.http.ProbeServer;
import skytile.serve.http.RawClient;
import skytile.serve.http.RawClient.Answer;

class CoverageUploadTest {
  private static final String HEADER = "chip,limitFlux,ra1,dec1,ra2,dec2,ra3,dec3,ra4,dec4\n";
  private static final String ONE = "1,900,359,0,1,0,1,1,359,1\n";
  private static final String TWO = "2,800,2,0,3,0,3,1,2,1\n";
  private static final String ROWS = "chip,ra,dec,flux,fluxErr\n1,0,0.5,1,1\n";
  private static final String NO_ROWS = "ra,dec,flux,fluxErr\n";
  private static final String SKIP = "&badRows=skip";

  private volatile Exposure saved;
  private volatile List<ExposureRecord> register = List.of();
  private ProbeServer server;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    IngestRoute ingest =
        new IngestRoute(
            (exposure, _, _, _) -> {
              saved = exposure;
              return CompletableFuture.completedFuture(Admissions.SAVED);
            },
            _ -> CompletableFuture.completedFuture(register),
            new UploadContext(
                () -> 4096, () -> CompletableFuture.completedFuture(SurveyDeclarations.NONE)),
            () -> false);
    server = new ProbeServer(folder, HttpLimits.DEFAULT, ingest.route());
  }

  @AfterEach
  void stop() {
    server.close();
  }

  @Test
  void theSameCoverageIsTheSameContentInAnyOrderFormatAndUnit() throws IOException {
    ContentHash plain =
        hash(put("", part("1", ROWS), part("2", NO_ROWS), part("coverage", HEADER + ONE + TWO)));
    assertThat(saved.coverage().chips().getFirst().corners().getFirst().raDeg()).isEqualTo(359);
    assertThat(ExposureFile.decodeRows(ExposureFile.encode(saved)).coverage())
        .isEqualTo(saved.coverage());
    StringBuilder fields = new StringBuilder();
    for (String name : HEADER.strip().split(",", -1)) {
      String unit = name.equals("limitFlux") ? "uJy" : name.equals("chip") ? "" : "deg";
      fields.append(
          "<FIELD name='%s' datatype='double' unit='%s'/>"
              .formatted(name.toUpperCase(Locale.ROOT), unit));
    }
    String cells =
        (TWO.replace("800", "0.8") + ONE.replace("900", "0.9").replace("359", "-1"))
            .replace(",", "</TD><TD>")
            .replaceAll("(.+)\n", "<TR><TD>$1</TD></TR>");
    String voTable =
        "<VOTABLE><RESOURCE><TABLE>%s<DATA><TABLEDATA>%s</TABLEDATA></DATA></TABLE></RESOURCE></VOTABLE>"
            .formatted(fields, cells);
    Part typed = new Part("coverage", "application/x-votable+xml", voTable.getBytes(UTF_8));
    assertThat(hash(put("", typed, part("detections", ROWS)))).isEqualTo(plain);

    assertThat(hash(covered("", ROWS, ONE + TWO.replace("800", "801")))).isNotEqualTo(plain);
    assertThat(hash(covered("", ROWS, "")))
        .isNotEqualTo(plain)
        .isEqualTo(hash(put("", part("1", ROWS))));
    assertThat(covered("", NO_ROWS, ONE).text()).contains("\"detections\":0", "\"coveredChips\":1");
  }

  @Test
  void missingChipsAreContentAndGiveNoLimits() throws IOException {
    ContentHash plain = hash(covered("", ROWS, ONE));
    assertThat(hash(covered("&missingChips=", ROWS, ONE))).isEqualTo(plain);
    assertThat(chips(covered("&missingChips=255,2", ROWS, ONE + TWO))).containsExactly(1);
    ContentHash without = ContentHash.of(saved);
    assertThat(without)
        .isNotEqualTo(plain)
        .isEqualTo(ContentHash.of(ExposureFile.decodeRows(ExposureFile.encode(saved))));
    assertThat(ExposureRecord.of(saved, 2).missingChips()).containsExactly(2, 255);
    assertThat(hash(covered("&missingChips=2", ROWS, ONE))).isNotIn(plain, without);

    Part[] parts = {part("1", ROWS), part("coverage", HEADER + ONE + TWO)};
    assertThat(hash(put("&chips=1-2&missingChips=2,255", parts))).isEqualTo(without);
    assertRefused(put("&chips=1-3&missingChips=2", parts), 400, "no part for chip [3]");
  }

  @Test
  void aMissingChipHasNeitherRowsNorAPart() throws IOException {
    String cause = "chip 1 is in missingChips";
    assertRefused(covered("&missingChips=1", ROWS, ONE), 400, "row 1 (line 2): " + cause);
    assertRefused(covered(SKIP + "&missingChips=1", ROWS.replace("0.5", "x"), ONE), 400, cause);
    assertRefused(put("&missingChips=1", part("1", NO_ROWS)), 400, cause);
    assertRefused(covered("&missingChips=256", ROWS, ONE), 400, "missingChips '256' is not");
    assertThat(saved).isNull();
  }

  @Test
  void coverageAloneIsRefusedUnlessItWasSavedSo() throws IOException {
    Part coverage = part("coverage", HEADER + ONE);
    assertRefused(put("", coverage), 400, "no table of detections");
    assertThat(saved).isNull();
    ContentHash earlier = remember(covered("", NO_ROWS, ONE));
    assertThat(hash(put("", coverage))).isEqualTo(earlier);
  }

  @Test
  void aSkippedRowInAnotherChipsPartTakesTheLimitsOfBoth() throws IOException {
    Part coverage = part("coverage", HEADER + ONE + TWO + "3,800,4,0,5,0,5,1,4,1\n");
    String stray = "chip,ra,dec,flux,fluxErr\n2,2.5,0.5,1,1\n1,0,0.5,1,1\n";
    Part[] parts = {part("1", stray), part("2", NO_ROWS), part("3", NO_ROWS), coverage};
    assertThat(chips(put(SKIP, parts))).containsExactly(3);
    assertThat(saved.keys()).containsExactly(Ids.key(1, 1));

    // Release 3.0 kept chip 2, and what it saved is still a repeat. Chip 3 has no part here.
    String flawed = "ra,dec,flux,fluxErr\nx,0.5,1,1\n0,0.5,1,1\n";
    ContentHash earlier = remember(put(SKIP, part("1", flawed), parts[1], coverage));
    assertThat(hash(put(SKIP, parts[0], parts[1], coverage))).isEqualTo(earlier);
  }

  @Test
  void aFragmentOfABodyIsRefused() throws IOException {
    Answer answer =
        RawClient.send(
            server.port,
            "PUT /v1/exposures/1?mjd=61000&band=r",
            ROWS.getBytes(UTF_8),
            "Content-Type: text/csv",
            "Content-Range: bytes 0-36/500",
            server.ingestHeader);
    assertRefused(answer, 400, "Content-Range");
    String parts = new String(Bodies.multipart(List.of(part("1", ROWS))), UTF_8);
    assertRefused(
        send("", parts.replace("\r\n\r\n", "\r\nContent-Range: bytes 0-36/500\r\n\r\n")),
        400,
        "Content-Range");
    assertThat(saved).isNull();
  }

  @Test
  void noPartOrRowIsLostOutsideTheBoundaries() throws IOException {
    String one = new String(Bodies.multipart(List.of(part("1", ROWS))), UTF_8);
    String two = new String(Bodies.multipart(List.of(part("2", NO_ROWS), part("1", ROWS))), UTF_8);
    for (String body : List.of("\ufeff" + two, "x" + two, two.substring(1), ROWS + "\r\n" + two)) {
      assertRefused(send("", body), 400, "before its first boundary");
    }
    for (String body : List.of(one + two, two + ROWS, two + " ".repeat(9000) + one)) {
      assertRefused(send("", body), 400, "after its last boundary");
    }
    assertThat(saved).isNull();
    assertThat(hash(send("", "This is a message in MIME format.\r\n" + two + "\r\n")))
        .isEqualTo(hash(send("", two)));
  }

  @Test
  void noRowIsLostOnTheLineOfABoundary() throws IOException {
    String body = new String(Bodies.multipart(List.of(part("1", ROWS), part("2", NO_ROWS))), UTF_8);
    for (String glued :
        List.of(
            body.stripTrailing() + "1,2,0,1,1\n",
            body.stripTrailing() + "1,2,0,1,1",
            body.replaceFirst("here\r\n", "here 1,2,0,1,1\r\n"),
            body.replace("\n--cut here\r\n", "\n--cut here-1,2,0,1,1\r\n"))) {
      assertRefused(send("", glued), 400, "line of a boundary");
    }
    assertThat(saved).isNull();
    String padded = body.replace("here\r\n", "here \t\r\n").stripTrailing();
    assertThat(hash(send("", padded))).isEqualTo(hash(send("", body)));
  }

  @Test
  void aChipThatLosesARowGivesNoLimitsAndNoneDoesIfTheChipIsUnknown() throws IOException {
    assertThat(chips(covered(SKIP, ROWS + "2,oops,0,1,1\n", ONE + TWO))).containsExactly(1);
    assertThat(ContentHash.of(saved)).isEqualTo(hash(covered("", ROWS, ONE)));
    assertThat(chips(covered(SKIP, ROWS + "x,2,0,1,1\n", ONE + TWO))).isEmpty();
    assertThat(chips(covered(SKIP, ROWS + "2,2\n", ONE + TWO))).isEmpty();
    String repeat = "chip,source,ra,dec,flux,fluxErr\n1,5,0,0,1,1\n1,5,0,1,1,1\n";
    assertThat(chips(covered(SKIP, repeat, ONE + TWO))).containsExactly(2);

    Answer answer = covered(SKIP, ROWS, ONE + TWO + ONE + "3,0,2,0,3,0,3,1,2,1\n");
    assertThat(chips(answer)).containsExactly(2);
    assertThat(answer.text()).contains("\"badRowCount\":2", "\"table\":\"coverage\"");
  }

  @Test
  void aChipWithoutItsPartGivesNoLimits() throws IOException {
    Part coverage = part("coverage", "# " + HEADER + ONE + TWO);
    assertThat(chips(put("", part("1", ROWS), coverage))).containsExactly(1);
    assertThat(chips(put("", part("1", ROWS), part("2", NO_ROWS), coverage))).containsExactly(1, 2);
    assertThat(chips(put("", part("detections", ROWS), coverage))).containsExactly(1, 2);
  }

  @Test
  void aSkippedRowThatStatesNoChipTakesAllCoverage() throws IOException {
    for (String rows :
        List.of(
            NO_ROWS + "0,0.5,1,1\n2.5,0.5,inf,1\n",
            NO_ROWS + "0,0.5,1,1\n2.5\n",
            ROWS + ",2.5,0.5,inf,1\n",
            "source," + NO_ROWS + "5,0,0.5,1,1\n5,2.5,0.5,1,1\n")) {
      assertThat(chips(covered(SKIP, rows, ONE + TWO))).as(rows).isEmpty();
    }
    assertThat(chips(covered(SKIP, ROWS + "0,5,5,inf,1\n", ONE + TWO))).containsExactly(1, 2);
    // The skipped row still keeps its number within chip 0.
    covered(SKIP, NO_ROWS + "x,0.5,1,1\n0,0.5,1,1\n", ONE);
    assertThat(saved.keys()).containsExactly(1);
  }

  @Test
  void coverageThatMissesMostDetectionsIsRefused() throws IOException {
    Random random = new Random(1);
    for (int inside : new int[] {1, 2, 100, 3000}) {
      List<String> rows = new ArrayList<>();
      for (int row = 0; row < 2 * inside; row++) {
        rows.add((row < inside ? 2 : 12) + random.nextDouble() + ",0.5,1,1\n");
      }
      Collections.shuffle(rows, random);
      String half = NO_ROWS + String.join("", rows);
      assertThat(chips(covered("", half, ONE + TWO))).containsExactly(1, 2);
      String most = half + "50,50,1,1\n";
      assertRefused(
          covered("", most, ONE + TWO), 400, (inside + 1) + " of the " + (2 * inside + 1));
      assertThat(chips(covered("&partialCoverage=true", most, ONE + TWO))).containsExactly(1, 2);
    }
    // The outlines count before any is dropped.
    assertThat(chips(covered(SKIP, ROWS + "1,x,0,1,1\n", ONE + TWO))).containsExactly(2);
    assertThat(chips(covered(SKIP, ROWS, ONE.replace("900", "x") + TWO))).containsExactly(2);
  }

  @Test
  void afterALossAReceiptVouchesForWhatVersion2Saved() throws IOException {
    Part both = part("coverage", HEADER + ONE + TWO);
    ContentHash earlier = hash(put("", part("detections", ROWS), both));
    UploadReceipt receipt =
        new UploadReceipt(saved.id(), 2, earlier, HistoryDigest.origin(2), List.of());
    assertThat(hash(put("", part("1", ROWS), both))).isNotEqualTo(earlier);
    assertThat(hash(put("&receipt=" + receipt, part("1", ROWS), both))).isEqualTo(earlier);
  }

  @Test
  void whatVersion2SavedIsPassedOnAsTheSameContent() throws IOException {
    Part both = part("coverage", HEADER + ONE + TWO);
    ContentHash earlier = remember(put("", part("detections", ROWS), both));
    assertThat(hash(put("", part("1", ROWS), both))).isEqualTo(earlier);

    String good = NO_ROWS + "0,0.5,1,1\n";
    earlier = remember(covered("", good, ONE + TWO));
    assertThat(hash(covered(SKIP, good + "x,0,1,1\n", "0" + ONE.substring(1) + ONE + TWO)))
        .isEqualTo(earlier);

    earlier = remember(covered("&partialCoverage=true", ROWS, TWO));
    assertThat(hash(covered("", ROWS, TWO))).isEqualTo(earlier);
    assertRefused(covered("", ROWS, TWO.replace("800", "801")), 400, "outside all chips");
  }

  private ContentHash remember(Answer answer) {
    register = List.of(ExposureRecord.of(saved, 2));
    return hash(answer);
  }

  @Test
  void aMistakeIsRefusedByItsRowAndColumn() throws IOException {
    String at = "coverage, row 2 (line 3)";
    assertRefused(covered("", ROWS, ONE + ONE), 400, at + ", column chip: duplicate");
    assertRefused(covered("", ROWS, ONE + "256" + TWO.substring(1)), 400, at + ", column chip");
    assertRefused(covered("", ROWS, ONE + TWO.replace("800", "")), 400, at + ", column limitFlux");
    assertRefused(covered("", ROWS, ONE + TWO.replace("800", "-1")), 400, "above 0");
    assertRefused(covered("", ROWS, ONE + "2,8,2,0,3,0,3,91,2,1\n"), 400, at + ", column dec3");
    assertRefused(
        covered("", ROWS, ONE + "2,8,2,0,3,0,2,1,3,1\n"),
        400,
        at + ": chip 2: its corners do not go in order");
    assertRefused(titled(",dec4", ",other"), 400, "coverage: there is no column dec4");
    assertRefused(titled("limitFlux", "limitFlux [mag]"), 400, "not a known unit of limitFlux");
    assertRefused(titled("ra2", "ra2 [rad]"), 400, "has no unit");
    assertRefused(titled("ra3", "ra3 (galactic)"), 400, "frame");
    Part coverage = part("coverage", HEADER + ONE);
    assertRefused(put("", part("1", ROWS), coverage, coverage), 400, "two parts named coverage");
    assertRefused(put("", part("1", ROWS), part("detections", ROWS)), 400, "holds all chips");
    assertRefused(
        put("", part("1", ROWS), new Part("coverage", "application/json", new byte[1])),
        415,
        "no format");
    assertRefused(covered(SKIP, ROWS, ONE.repeat(70_000)), 413, "one row for each chip");
    assertThat(saved).isNull();
  }

  private ContentHash hash(Answer answer) {
    assertThat(answer.status()).as(answer.text()).isEqualTo(201);
    return ContentHash.of(saved);
  }

  private List<Integer> chips(Answer answer) {
    assertThat(answer.status()).as(answer.text()).isEqualTo(201);
    return saved.coverage().chips().stream().map(Coverage.Chip::chip).toList();
  }

  private Answer titled(String title, String other) throws IOException {
    return put(SKIP, part("1", ROWS), part("coverage", HEADER.replace(title, other) + ONE));
  }

  private Answer covered(String query, String detections, String chips) throws IOException {
    return put(query, part("detections", detections), part("coverage", HEADER + chips));
  }

  private Answer put(String query, Part... parts) throws IOException {
    return send(query, new String(Bodies.multipart(List.of(parts)), UTF_8));
  }

  private Answer send(String query, String body) throws IOException {
    return RawClient.send(
        server.port,
        "PUT /v1/exposures/1?mjd=61000&band=r" + query,
        body.getBytes(UTF_8),
        Bodies.MULTIPART,
        server.ingestHeader);
  }

  private static Part part(String name, String content) {
    return new Part(name, "", content.getBytes(UTF_8));
  }
}
