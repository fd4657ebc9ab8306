package skytile.serve.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static skytile.serve.http.RawClient.assertRefused;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import skytile.cli.Main;
import skytile.client.Client;
import skytile.exposure.ContentHash;
import skytile.node.TestCluster;
import skytile.serve.http.RawClient;
import skytile.serve.http.RawClient.Answer;

/**
 * A survey's units, on three real nodes. What was saved shows in the answer to a table that states
 * its own: only the same content is a 200.
 */
@Timeout(300)
class UnitsEndToEndTest {
  private static final String BARE = "ra,dec,flux,fluxErr\n150.5,2.5,3,1\n";
  private static final String OF_3_NJY = BARE.replace("flux,", "flux[nJy],");
  private static final String OF_3_UJY = BARE.replace("flux,", "flux[uJy],");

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
    run(0, "camera", "--remove");
    run(0, "units", "--clear");
  }

  @Test
  void theyCountOnEveryNodeAtOnceAndEndTheDoubt() throws IOException {
    String remarked = "# sky in ADU\n" + BARE;
    assertRefused(put(0, id, "", remarked), 400, "skytile units flux=nJy");
    assertThat(run(1, "units", "flux=furlong")).contains("not a known unit");
    assertThat(run(0, "units", "flux=uJy")).contains("flux=uJy").isEqualTo(run(0, "units"));
    for (int node = 0; node < 3; node++, id++) {
      assertThat(put(node, id, "", remarked).status()).isEqualTo(201);
      assertThat(put(node, id, "", OF_3_UJY).status()).isEqualTo(200);
      assertThat(put(node, id, "", OF_3_NJY).status()).isEqualTo(409);
    }
  }

  @Test
  void aResendIsA200UnderAnyLaterUnits() throws IOException {
    List<String> statements = List.of("flux=mJy", "flux=uJy", "--clear");
    for (int at = 0; at < statements.size(); at++) {
      assertThat(put(0, id + at, "", BARE).status()).isEqualTo(201);
      run(0, "units", statements.get(at));
      for (int saved = 0; saved <= at; saved++) {
        assertThat(put(at, id + saved, "", "# uJy\n" + BARE).status()).isEqualTo(200);
        assertThat(put(at, id + saved, "", BARE.replace(",3,", ",4,")).status()).isEqualTo(409);
      }
    }
    assertRefused(put(0, id + statements.size(), "", "# uJy\n" + BARE), 400, "flux=nJy");
  }

  @Test
  void soIsAChips() throws IOException {
    run(0, "camera", "--chips", "0");
    run(0, "units", "flux=uJy");
    assertThat(put(0, id, "/chips/0", BARE).status()).isEqualTo(201);
    assertThat(put(1, id, "", OF_3_UJY).status()).isEqualTo(200);
    run(0, "units", "flux=mJy");
    assertThat(put(2, id, "/chips/0", BARE).status()).isEqualTo(200);
    assertThat(put(2, id, "/chips/0", OF_3_NJY).status()).isEqualTo(409);
  }

  @Test
  void ingestConvertsOnceAndKnowsWhatItSavedUnderOtherUnits() throws IOException {
    String first = file(id, "# sky in ADU\n" + BARE);
    assertThat(run(1, "ingest", first)).contains("skytile units flux=nJy");
    run(0, "units", "flux=uJy");
    run(0, "ingest", first);
    assertThat(put(0, id, "", OF_3_UJY).status()).isEqualTo(200);
    run(0, "units", "flux=nJy");
    assertThat(run(0, "ingest", first, file(id + 1, BARE))).contains("skipped 1 already saved");
    assertThat(put(0, id + 1, "", OF_3_NJY).status()).isEqualTo(200);
    assertThat(run(1, "ingest", file(id, BARE.replace(",3,", ",4,")))).contains("409");
  }

  @Test
  void aManifestsTimeHasTheSurveysScaleUnlessItsTableShowsThatItIsTai() throws Exception {
    run(0, "units", "mjd=UTC");
    double leap = 37 / 86_400.0;
    for (int kind = 0; kind < 3; kind++, id++) {
      long utc = 61409 + id;
      String table = kind == 0 ? BARE : "ra,dec,flux,fluxErr,mjd\n150.5,2.5,3,1," + utc + "\n";
      run(0, "ingest", manifest(table, kind == 2 ? utc + leap : utc));
      assertThat(savedTime()).isEqualTo(utc + leap);
    }
  }

  @Test
  void whatRelease5SavedUnconvertedIsStillARepeat() throws Exception {
    run(0, "columns", "add", "templateFlux:float");
    run(0, "units", "mjd=UTC");
    String table = "ra,dec,flux[nJy],fluxErr,templateFlux%s\n150.5,2.5,3,1,7\n";
    String stated = table.formatted("[uJy]");
    // It took the manifest's time for TAI, and the column's numbers as they were.
    assertThat(put(0, id, "", table.formatted("")).status()).isEqualTo(201);
    assertThat(put(1, id, "", stated).status()).isEqualTo(200);
    assertThat(run(0, "ingest", manifest(stated, 61409 + (double) id)))
        .contains("skipped 1 already");
    assertThat(savedTime()).isEqualTo(61409 + (double) id);
    run(0, "camera", "--chips", "0");
    assertThat(put(2, id, "/chips/0", stated).status()).isEqualTo(200);
    id++;
    Answer first = put(0, id, "/chips/0", stated);
    assertThat(first.status()).as(first.text()).isEqualTo(201);
    assertThat(put(1, id, "", table.formatted("").replace(",7", ",7000")).status()).isEqualTo(200);
  }

  @Test
  void theTableOfSimulateIsNotConvertedAgain() throws IOException {
    StringWriter table = new StringWriter();
    Main.commandLine()
        .setOut(new PrintWriter(table))
        .execute("simulate", "--exposures", "1", "--detections", "20");
    assertThat(put(0, id, "", table.toString()).status()).isEqualTo(201);
    run(0, "units", "flux=uJy");
    String inNjy = table.toString().replaceFirst(",flux,", ",flux[nJy],");
    assertThat(put(0, id + 1, "", table.toString()).status()).isEqualTo(201);
    assertThat(put(0, id + 1, "", inNjy).status()).isEqualTo(200);
  }

  private double savedTime() throws InterruptedException {
    return client.exposuresBetween(61409 + id - 0.5, 61409 + id + 0.5).getFirst().mjd();
  }

  private String manifest(String table, double mjd) throws IOException {
    Files.writeString(folder.resolve("t" + id + ".csv"), table);
    String text =
        "exposure %1$s\nmjd %2$s\nband r\n%3$s  t%1$s.csv\nend\n"
            .formatted(
                id,
                mjd,
                HexFormat.of().formatHex(ContentHash.sha256().digest(table.getBytes(UTF_8))));
    return Files.writeString(folder.resolve("t" + id + ".done"), text).toString();
  }

  private static String file(long id, String table) throws IOException {
    String name = "exposureId=%s_mjd=%s_band=r.csv".formatted(id, 61409 + id);
    return Files.writeString(folder.resolve(name), table).toString();
  }

  private static Answer put(int node, long id, String chips, String table) throws IOException {
    return RawClient.send(
        SmallSurvey.port(cluster, node),
        "PUT /v1/exposures/%s%s?mjd=%s&band=r".formatted(id, chips, 61409 + id),
        table.getBytes(UTF_8),
        "Content-Type: text/csv",
        "Authorization: Bearer " + cluster.local().ingestToken());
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
