package skytile.serve.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static skytile.serve.http.RawClient.assertRefused;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import skytile.client.Container;
import skytile.client.StreamEvent;
import skytile.exposure.Ids;
import skytile.node.TestCluster;
import skytile.serve.http.RawClient;
import skytile.serve.http.RawClient.Answer;
import skytile.sky.Healpix;
import skytile.sky.Vector;
import uk.ac.starlink.table.StarTable;
import uk.ac.starlink.table.StoragePolicy;
import uk.ac.starlink.table.Tables;
import uk.ac.starlink.util.ByteArrayDataSource;
import uk.ac.starlink.votable.VOTableBuilder;

/** Three real nodes with one replica of each shard, so that most look-ups cross the network. */
@Timeout(300)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class RoutesEndToEndTest {
  private static final long STAR =
      Healpix.index(29, SmallSurvey.STAR.raDeg(), SmallSurvey.STAR.decDeg());

  @TempDir static Path folder;
  private static TestCluster cluster;
  private static List<JsonNode> streamed;

  @BeforeAll
  static void start() throws Exception {
    cluster = TestCluster.start(folder.resolve("cluster"), 3, Map.of("replicas", "1"));
    SmallSurvey.save(cluster);
    String lines =
        new String(
            curl("-H", "Accept: application/x-ndjson", url("/v1/alerts?from=1&until=6")), UTF_8);
    streamed = new ObjectMapper().readerFor(JsonNode.class).<JsonNode>readValues(lines).readAll();
    assertThat(streamed).hasSize(SmallSurvey.EXPOSURES + 3 * SmallSurvey.CROWD);
  }

  @AfterAll
  static void stop() throws IOException {
    cluster.close();
  }

  @Test
  void anAlertByIdIsTheOneThatWasStreamed() throws Exception {
    for (int i = streamed.size() - 1; i >= 0; i -= 61) {
      JsonNode alert = streamed.get(i);
      assertThat(get(i % 3, "/v1/alerts/" + alert.get("alertId").textValue()).json())
          .isEqualTo(alert);
    }
    long id = Ids.alertId(5, 0);
    assertThat(onlyAlert(get(1, "/v1/alerts/" + id, "Accept: application/avro").body()))
        .isEqualTo(onlyAlert(curl(url("/v1/alerts?from=5&until=5"))));
    for (long missing : new long[] {0, id + 1, Ids.alertId(99, 0), Long.MAX_VALUE}) {
      assertRefused(get(0, "/v1/alerts/" + missing), 404, "no alert " + missing);
    }
  }

  @Test
  void aLightCurveIsTheSameInEachFormat() throws IOException {
    List<JsonNode> expected =
        streamed.stream()
            .filter(alert -> alert.get("objectId").textValue().equals("" + STAR))
            .map(alert -> alert.get("detection"))
            .toList();
    assertThat(expected).hasSize(SmallSurvey.EXPOSURES);
    String path = "/v1/objects/" + STAR;
    for (int node = 0; node < 3; node++) {
      assertThat(get(node, path).json().get("detections")).containsExactlyElementsOf(expected);
    }
    assertThat(get(0, path, "Accept: text/csv").text().lines().toList())
        .hasSize(7)
        .startsWith(
            "detectionId,exposureId,mjd,band,ra,dec,flux,fluxErr,flags,mag,magErr,withdrawn",
            "268435456,1,61409.015625,r,150.0,2.0,1000.0,50.0,4294967295,23.9,0.05428681,false",
            "536870912,2,61409.03125,i,150.0,2.0,,50.0,4294967295,,,false");
    StarTable table = voTable(get(0, path + "?format=votable"));
    assertThat(table.getRowCount()).isEqualTo(6);
    assertThat(table.getRow(0))
        .containsExactly(
            268435456L,
            1L,
            61409.015625,
            "r",
            150.0,
            2.0,
            1000f,
            50f,
            4294967295L,
            23.9f,
            0.05428681f,
            false);
    assertThat(Tables.isBlank(table.getCell(1, 6))).isTrue();
    assertRefused(get(0, "/v1/objects/" + (STAR + 1)), 404, "no object");
    assertRefused(get(0, "/v1/objects/" + Long.MAX_VALUE), 404, "no object");
  }

  @Test
  void conesAtRaZeroAndThePolesAgreeWithBruteForce() throws IOException {
    for (double[] place :
        new double[][] {{0, 0}, {359.99, 0.01}, {0, 90}, {123, -90}, {300, 89.98}}) {
      Vector centre = Vector.of(place[0], place[1]);
      List<String> expected =
          streamed.stream()
              .map(alert -> Long.parseLong(alert.get("objectId").textValue()))
              .filter(id -> centre.separationArcsec(Healpix.centreVector(id)) <= 180)
              .distinct()
              .sorted()
              .map(String::valueOf)
              .toList();
      assertThat(expected).hasSizeBetween(50, SmallSurvey.CROWD - 50);
      String cone = "/v1/objects?radius=180&limit=37&ra=" + place[0] + "&dec=" + place[1];
      List<String> paged = new ArrayList<>();
      for (String next = "0"; next != null; ) {
        JsonNode page = get(paged.size() % 3, cone + "&next=" + next).json();
        page.get("objects").forEach(object -> paged.add(object.get("objectId").textValue()));
        next = page.get("next").textValue();
      }
      assertThat(paged).isEqualTo(expected);
      StarTable table =
          voTable(get(2, "/v1/scs?sr=0.05&VERB=2&RA=" + place[0] + "&DEC=" + place[1]));
      List<Object> listed = new ArrayList<>();
      for (int row = 0; row < table.getRowCount(); row++) {
        listed.add(table.getCell(row, 0));
        JsonNode object = get(2, "/v1/objects/" + listed.getLast()).json();
        assertThat(table.getRow(row))
            .containsSequence(object.get("ra").doubleValue(), object.get("dec").doubleValue());
      }
      assertThat(listed).isEqualTo(expected);
    }
  }

  @Test
  void simpleConeSearchMarksACutTableAndEscapesItsErrors() throws IOException {
    Answer cut = get(0, "/v1/scs?RA=0&DEC=0&SR=180&MAXREC=5");
    assertThat(voTable(cut).getRowCount()).isEqualTo(5);
    assertThat(cut.text()).contains("OVERFLOW").doesNotContain("Warning");
    Answer unheeded = get(0, "/v1/scs?ra=0&DEC=0&SR=180&MAXREC=5&where=1&%3Ca%00=2");
    assertThat(voTable(unheeded).getRowCount()).isEqualTo(5);
    assertThat(unheeded.text()).contains("have no effect: where, &lt;a?");
    assertThat(voTable(get(0, "/v1/scs?RA=0&DEC=0&SR=0")).getColumnCount()).isEqualTo(4);
    assertThat(get(0, "/v1/scs?RA=0&DEC=%3Ca%3E%00&SR=1").text())
        .contains("name=\"Error\"", "DEC '&lt;a&gt;?'");
  }

  @Test
  void exposuresArePaged() throws IOException {
    JsonNode page = get(0, "/v1/exposures?from=2&limit=3").json();
    assertThat(page.findValuesAsText("exposureId")).containsExactly("2", "3", "4");
    JsonNode rest = get(1, "/v1/exposures?from=2&limit=3&next=" + page.get("next").asText()).json();
    assertThat(rest.findValuesAsText("exposureId")).containsExactly("5", "6");
    JsonNode last = get(1, "/v1/exposures?fromMjd=61409.07&limit=999999").json();
    assertThat(last.findValuesAsText("exposureId")).containsExactly("5", "6");
    assertThat(last.get("next").isNull()).isTrue();
    assertThat(get(2, "/v1/exposures/5").json()).isEqualTo(last.at("/exposures/0"));
    assertRefused(get(2, "/v1/exposures/99"), 404, "no exposure 99");
  }

  @Test
  void theDescriptionMatchesTheRoutesAndTheirAnswers() throws IOException {
    OpenApi api = new OpenApi(get(0, "/v1/openapi.json").json());
    assertThat(api.routes())
        .containsExactlyInAnyOrderElementsOf(OpenApi.routesOf(get(0, "/v1").json()));
    api.check("/v1/alerts/{alertId}", get(0, "/v1/alerts/" + Ids.alertId(3, 0)));
    api.check("/v1/objects/{objectId}", get(0, "/v1/objects/" + STAR));
    api.check("/v1/coverage", get(0, "/v1/coverage?ra=0&dec=0"));
    api.check("/v1/objects", get(0, "/v1/objects?ra=0&dec=0&radius=99"));
    for (String path :
        List.of(
            "/v1",
            "/v1/status",
            "/v1/exposures",
            "/v1/waits",
            "/v1/withdrawals",
            "/v1/outbursts")) {
      api.check(path, get(0, path));
    }
  }

  @Test
  @Order(Integer.MAX_VALUE - 2)
  void curlAloneCanIngestAndListen() throws Exception {
    Path table = Files.writeString(folder.resolve("chip.csv"), "ra,dec,flux,fluxErr\n10,20,30,4\n");
    String token = "Authorization: Bearer " + cluster.local().ingestToken();
    String query = "?mjd=61410&band=z";
    Process listener =
        startCurl("-N", "-H", "Accept: application/x-ndjson", url("/v1/alerts?from=7&until=8"));
    curl(
        "-H",
        token,
        "-H",
        "Content-Type: text/csv",
        "-T",
        table.toString(),
        url("/v1/exposures/7" + query));
    assertThat(listener.inputReader().readLine()).contains("\"alertId\":\"" + Ids.alertId(7, 0));
    curl(
        "-H", token, "-X", "PUT", "-F", "3=@" + table, url("/v1/exposures/8" + query + "&chips=3"));
    assertThat(listener.inputReader().readLine())
        .contains("\"alertId\":\"" + Ids.alertId(8, Ids.key(3, 0)), "\"nHistory\":1");
    assertThat(listener.waitFor()).isZero();
  }

  @Test
  @Order(Integer.MAX_VALUE - 1)
  void simpleConeSearchNeverCutsATableShortOfMaxrec() throws Exception {
    StringBuilder table = new StringBuilder("ra,dec,flux,fluxErr\n");
    for (int row = 0; row <= 100_000; row++) {
      table.append((200 + row % 400 / 400.0) + "," + row / 160_000.0 + ",9,1\n");
    }
    long id = get(0, "/v1/status").json().get("lastSaved").asLong() + 1;
    Answer saved =
        RawClient.send(
            SmallSurvey.port(cluster, 0),
            "PUT /v1/exposures/" + id + "?mjd=61411&band=r",
            table.toString().getBytes(UTF_8),
            "Content-Type: text/csv",
            "Authorization: Bearer " + cluster.local().ingestToken());
    assertThat(saved.status()).isEqualTo(201);
    curl(url("/v1/alerts?where=snr%3C0&from=" + id + "&until=" + id));

    String cone = "/v1/scs?RA=200&DEC=0&SR=2";
    Answer whole = new Answer(200, Map.of(), curl(url(cone + "&MAXREC=100000")));
    assertThat(voTable(whole).getRowCount()).isEqualTo(100_000);
    for (String limit : List.of("", "&MAXREC=100001")) {
      assertThat(get(0, cone + limit).text().lines().limit(4))
          .anyMatch(line -> line.contains("name=\"Error\"") && line.contains("too large"));
    }
    String tap = "/tap/sync?QUERY=SELECT+objectId+FROM+objects";
    assertThat(new String(curl(url(tap + "&FORMAT=csv")), UTF_8).lines().count() - 1)
        .isGreaterThan(100_000)
        .hasToString(
            get(0, "/tap/sync?FORMAT=csv&QUERY=SELECT+COUNT(*)+FROM+objects")
                .text()
                .lines()
                .toList()
                .getLast());
    assertThat(curl(url(tap + "&FORMAT=csv&MAXREC=100000"))).asString().hasLineCount(100_001);
    String cut = new String(curl(url(tap + "&MAXREC=100000")), UTF_8);
    assertThat(cut.substring(cut.indexOf("</TABLE>"))).contains("OVERFLOW");
  }

  @Test
  @Order(Integer.MAX_VALUE)
  void withoutAMajorityNothingIsAnsweredButHealth() throws Exception {
    cluster.kill(1);
    cluster.kill(2);
    assertThat(get(0, "/readyz").status()).isEqualTo(503);
    assertThat(get(0, "/healthz").status()).isEqualTo(200);
    Answer status = get(0, "/v1/status");
    assertThat(status.status()).isEqualTo(503);
    assertThat(status.json().get("nodes").findValuesAsText("reachable")).endsWith("false", "false");
    new OpenApi(get(0, "/v1/openapi.json").json()).check("/v1/status", status);
    assertRefused(get(0, "/v1/objects/" + STAR), 503, "majority");
    assertThat(get(0, "/tap/availability").text()).contains("available>false<", "majority");
  }

  private static Answer get(int node, String target, String... headers) throws IOException {
    return RawClient.get(SmallSurvey.port(cluster, node), target, headers);
  }

  private static String url(String target) {
    return cluster.local().urls().getFirst() + target;
  }

  private static Process startCurl(String... arguments) throws IOException {
    Stream<String> curl =
        Stream.of("curl", "-sS", "--fail-with-body", "--noproxy", "*", "-m", "120");
    return new ProcessBuilder(Stream.concat(curl, Stream.of(arguments)).toList())
        .redirectErrorStream(true)
        .start();
  }

  private static byte[] curl(String... arguments) throws Exception {
    Process curl = startCurl(arguments);
    byte[] output = curl.getInputStream().readAllBytes();
    assertThat(curl.waitFor()).as(() -> new String(output, UTF_8)).isZero();
    return output;
  }

  private static byte[] onlyAlert(byte[] container) throws IOException {
    try (Container blocks = new Container(new ByteArrayInputStream(container))) {
      List<StreamEvent> events = blocks.nextBlock();
      assertThat(events).hasSize(1);
      return ((StreamEvent.Alert) events.getFirst()).bytes();
    }
  }

  private static StarTable voTable(Answer answer) throws IOException {
    ByteArrayDataSource source = new ByteArrayDataSource("answer", answer.body());
    return new VOTableBuilder(true).makeStarTable(source, true, StoragePolicy.PREFER_MEMORY);
  }
}
