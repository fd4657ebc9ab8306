package skytile.publish.stream;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import skytile.client.AlertStream;
import skytile.client.Client;
import skytile.client.Outcome;
import skytile.client.StreamEvent;
import skytile.client.Subscription;
import skytile.client.Upload;
import skytile.node.TestCluster;
import skytile.publish.send.JsonLines;

/** Each parameter of the stream, on real node processes, read with stock Avro. */
@Timeout(180)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class AlertStreamTest {
  /** Exposure ids with gaps, and each one's count of detections. */
  private static final long[][] EXPOSURES = {
    {1, 9000}, {2, 9000}, {3, 0}, {4, 1}, {7, 9000}, {8, 40}, {9, 40}, {12, 9000}
  };

  private static final String ALL = "from=1&until=12";
  private static final HttpClient HTTP = HttpClient.newHttpClient();
  private static TestCluster cluster;
  private static Client client;
  private static List<GenericRecord> all;

  @BeforeAll
  static void playASurvey(@TempDir Path dir) throws Exception {
    cluster = TestCluster.start(dir, 3);
    client = cluster.client();
    long previous = 0;
    for (long[] exposure : EXPOSURES) {
      save(exposure[0], previous, (int) exposure[1]);
      previous = exposure[0];
    }
    all = read(ALL);
  }

  @AfterAll
  static void stop() throws IOException {
    client.close();
    cluster.close();
    HTTP.shutdownNow();
  }

  @Test
  void eachDetectionIsAlertedOnceInOrderWithAllItsEarlierOnes() {
    assertThat(all)
        .hasSize(36_081)
        .isSortedAccordingTo(
            Comparator.comparingLong((GenericRecord a) -> id(a, "exposureId"))
                .thenComparingLong(a -> id(a, "objectId"))
                .thenComparingLong(a -> id(a, "alertId")));
    assertThat(all.stream().map(a -> a.get("alertId")).distinct().count()).isEqualTo(36_081);
    Map<Long, List<Object>> seen = new HashMap<>();
    for (GenericRecord alert : all) {
      List<Object> earlier = seen.computeIfAbsent(id(alert, "objectId"), _ -> new ArrayList<>());
      assertThat(earlier).isEqualTo(alert.get("history"));
      earlier.add(alert.get("detection"));
    }
    assertThat(seen).hasSize(9000);
  }

  @Test
  void everyNodeSendsTheSameBytes() throws Exception {
    for (String query : List.of(ALL, ALL + "&where=flux>900", ALL + "&codec=zstandard")) {
      byte[] first = bytes(request(0, query));
      assertThat(bytes(request(1, query))).isEqualTo(first);
      assertThat(bytes(request(2, query))).isEqualTo(first);
    }
  }

  @Test
  void idsAndTimesBoundTheStream() throws Exception {
    assertSelects("from=5&until=10", a -> id(a, "exposureId") / 7 == 1 && id(a, "exposureId") < 10);
    assertSelects("from=0&until=1", a -> id(a, "exposureId") == 1);
    assertSelects("from=3&until=3", _ -> false);
    assertSelects("from=13&until=12", _ -> false);
    assertSelects("until=12", _ -> false);
    assertSelects("follow=false", _ -> false);
    assertSelects("from=8&until=99&follow=false", a -> id(a, "exposureId") >= 8);
    assertSelects("untilMjd=61001", _ -> false);
    assertSelects("fromMjd=61003.5&untilMjd=61004", a -> id(a, "exposureId") / 2 == 4);
    assertSelects("fromMjd=61006&untilMjd=61006", a -> id(a, "exposureId") == 12);
    assertSelects("fromMjd=62000&untilMjd=61002", _ -> false);
    assertThat(open(request(1, "fromMjd=61003&until=7")).headers().firstValue("Skytile-From"))
        .contains("7");
  }

  @Test
  void afterResumesJustPastAnyAlert() throws Exception {
    for (int at : new int[] {0, 4095, 8999, 18_000, 27_020, all.size() - 1}) {
      assertThat(read("until=12&after=" + all.get(at).get("alertId")))
          .isEqualTo(all.subList(at + 1, all.size()));
    }
    for (long missing : new long[] {0, 3L << 28, 5L << 28, (1L << 28) + 9000, 99L << 28}) {
      assertThat(open(request(0, "after=" + missing)).statusCode()).isEqualTo(404);
    }
  }

  @Test
  void partsAreNearEqualAndKeepObjectsWhole() throws Exception {
    Map<Long, Integer> partOf = new HashMap<>();
    for (int part = 0; part < 3; part++) {
      int index = part;
      List<GenericRecord> alerts = read(ALL + "&part=" + part + "/3");
      alerts.forEach(a -> partOf.putIfAbsent(id(a, "objectId"), index));
      assertThat(alerts.size()).isBetween(11_000, 13_000);
      assertThat(alerts).isEqualTo(where(a -> partOf.getOrDefault(id(a, "objectId"), -1) == index));
    }
    assertThat(partOf).hasSize(9000);
  }

  @Test
  void aFilterSelectsTheSameWhetherOrNotAFullStreamIsOpen() throws Exception {
    String few = ALL + "&where=" + URLEncoder.encode("flux > 980 AND nHistory >= 1", UTF_8);
    Predicate<GenericRecord> passes = a -> flux(a) > 980 && (int) a.get("nHistory") >= 1;
    assertThat(where(passes)).isNotEmpty();
    assertSelects(few, passes);
    assertSelects(ALL + "&where=flux>100", a -> flux(a) > 100);
    String last = "from=12&until=12&where=flux>980";
    byte[] alone = bytes(request(0, last));
    try (InputStream _ = open(request(0, "")).body()) {
      assertThat(bytes(request(0, last))).isEqualTo(alone);
    }
    List<GenericRecord> passing = where(passes);
    assertThat(read(few.replace("from=1", "after=" + passing.get(9).get("alertId"))))
        .isEqualTo(passing.subList(10, passing.size()));
  }

  @Test
  void filtersThatShareANodeEachGetTheSameBytesByEveryWay() throws Exception {
    String range = "from=12&until=12&where=";
    try (InputStream _ = open(request(1, "from=12&where=flux>990")).body();
        InputStream _ = open(request(1, "where=flux>900")).body()) {
      for (String condition : List.of("flux > 990", "flux < 30", "flux > 950 AND nHistory > 3")) {
        String query = range + URLEncoder.encode(condition, UTF_8);
        byte[] alone = bytes(request(1, query));
        assertThat(decode(alone)).isNotEmpty();
        String padded = query + "+".repeat(1024) + "AND+TRUE";
        assertThat(bytes(request(1, padded))).isEqualTo(alone);
        try (InputStream _ = open(request(0, "")).body()) {
          assertThat(bytes(request(0, query))).isEqualTo(alone);
        }
      }
    }
  }

  @Test
  void filtersThatComeOneAfterAnotherCostOnlyWhatTheyAreSent() throws Exception {
    assertThat(decode(bytes(request(2, ALL + "&where=flux>999")))).isEmpty();
    double before = builtBytes(2);
    long delivered = 0;
    for (int least = 980; least < 990; least++) {
      delivered += bytes(request(2, ALL + "&where=flux>" + least)).length;
    }
    assertThat(delivered).isGreaterThan(500_000);
    assertThat(builtBytes(2) - before).isLessThan((double) delivered);
  }

  @Test
  void anObjectIdSelectsJustThatObject() throws Exception {
    for (int at = 0; at < 9000; at += 1499) {
      long objectId = id(all.get(at), "objectId");
      assertSelects(ALL + "&where=objectId%3D" + objectId, a -> id(a, "objectId") == objectId);
    }
  }

  @Test
  void filteredStreamsThatShareRenderingsEachHoldTheirOwnAlerts() throws Exception {
    List<String> lines = jsonLines(ALL);
    for (int least : new int[] {100, 500, 990}) {
      String query = ALL + "&where=flux>" + least;
      assertSelects(query + "&codec=deflate", a -> flux(a) > least);
      assertThat(read(query + "&codec=deflate&progress=true"))
          .filteredOn(record -> record.hasField("alertId"))
          .isEqualTo(where(a -> flux(a) > least));
      assertThat(jsonLines(query))
          .isEqualTo(
              IntStream.range(0, all.size())
                  .filter(i -> flux(all.get(i)) > least)
                  .mapToObj(lines::get)
                  .toList());
    }
  }

  @Test
  void theStripesOfABulkyFilterShareTheirChunks() throws Exception {
    String part = "from=12&until=12&part=0/5";
    bytes(request(0, part + "&where=flux>500&stripe=0/8"));
    double built = builtBytes(0);
    for (int stripe = 1; stripe < 8; stripe++) {
      bytes(request(0, part + "&where=flux>500&stripe=" + stripe + "/8"));
    }
    assertThat(read(part + "&where=flux>500")).isNotEmpty();
    assertThat(builtBytes(0)).isEqualTo(built);
  }

  @Test
  void theStripesOfABulkyFilterCostLessThanTheWholeStreamInAll() throws Exception {
    String part = "from=12&until=12&part=1/5";
    // The heads that a filter judges count as built too, so they are fetched beforehand.
    assertThat(read(part + "&where=flux>999")).isEmpty();
    double before = builtBytes(0);
    List<GenericRecord> passing = read(part).stream().filter(a -> flux(a) > 500).toList();
    double built = builtBytes(0);
    assertThat(built).isGreaterThan(before);
    List<GenericRecord> striped = new ArrayList<>();
    for (int stripe = 0; stripe < 8; stripe++) {
      striped.addAll(read(part + "&where=flux>500&stripe=" + stripe + "/8"));
    }
    assertThat(striped).isNotEmpty().containsExactlyInAnyOrderElementsOf(passing);
    assertThat(builtBytes(0) - built).isLessThan(0.6 * (built - before));
  }

  private static List<String> jsonLines(String query) throws Exception {
    return new String(bytes(request(0, query).header("Accept", JsonLines.MEDIA_TYPE)), UTF_8)
        .lines()
        .toList();
  }

  @Test
  void manyJsonStreamsAreRenderedOnce() throws Exception {
    double before = madeBytes(1, "json");
    List<CompletableFuture<HttpResponse<byte[]>>> streams = new ArrayList<>();
    for (int least = 0; least < 30; least++) {
      var request = request(1, "from=12&until=12&history=false&where=flux>" + least);
      streams.add(
          HTTP.sendAsync(
              request.header("Accept", JsonLines.MEDIA_TYPE).build(),
              HttpResponse.BodyHandlers.ofByteArray()));
    }
    double one = streams.stream().mapToInt(it -> it.join().body().length).max().orElseThrow();
    assertThat(madeBytes(1, "json") - before).isBetween(one, 1.01 * one);
  }

  private static double builtBytes(int node) throws Exception {
    return madeBytes(node, "fetched");
  }

  private static double madeBytes(int node, String kind) throws Exception {
    URI metrics = cluster.endpoints().nodes().get(node).resolve("/metrics");
    return new String(bytes(HttpRequest.newBuilder(metrics)), UTF_8)
        .lines()
        .filter(line -> line.startsWith("skytile_stream_" + kind + "_bytes_total"))
        .mapToDouble(line -> Double.parseDouble(line.substring(line.indexOf(' '))))
        .reduce(Double::sum)
        .orElseThrow();
  }

  @Test
  void aWatchlistNarrowsTheStream() throws Exception {
    GenericRecord watched = (GenericRecord) all.getFirst().get("detection");
    String body =
        "--b\r\nContent-Disposition: form-data; name=\"watchlist\"\r\n\r\n"
            + "ra,dec,radius\n%s,%s,1\n\r\n--b--\r\n"
                .formatted(watched.get("ra"), watched.get("dec"));
    HttpRequest.Builder post =
        request(2, ALL)
            .header("Content-Type", "multipart/form-data; boundary=b")
            .POST(HttpRequest.BodyPublishers.ofString(body));
    assertThat(decode(bytes(post)))
        .hasSizeGreaterThan(3)
        .isEqualTo(where(a -> id(a, "objectId") == id(all.getFirst(), "objectId")));
  }

  @Test
  void lightCompressedAndJsonStreamsHoldTheSameAlerts() throws Exception {
    assertThat(read(ALL + "&codec=deflate")).isEqualTo(all);
    assertThat(read(ALL + "&codec=zstandard")).isEqualTo(all);
    List<GenericRecord> light = read(ALL + "&history=false");
    List<String> lines =
        new String(bytes(request(0, ALL).header("Accept", JsonLines.MEDIA_TYPE)), UTF_8)
            .lines()
            .toList();
    assertThat(lines).hasSameSizeAs(all).hasSameSizeAs(light);
    ObjectMapper mapper = new ObjectMapper();
    for (int i = 0; i < all.size(); i++) {
      assertThat((List<?>) light.get(i).get("history")).isEmpty();
      light.get(i).put("history", all.get(i).get("history"));
      JsonNode line = mapper.readTree(lines.get(i));
      assertThat(line.get("alertId").textValue()).isEqualTo(all.get(i).get("alertId").toString());
      assertThat(line.get("history").size()).isEqualTo(all.get(i).get("nHistory"));
    }
    assertThat(light).isEqualTo(all);
  }

  @Test
  void progressComesAtTheStartAndAfterEachExposure() throws Exception {
    for (String codec : List.of("null", "deflate")) {
      List<Long> marks = new ArrayList<>();
      List<GenericRecord> alerts = new ArrayList<>();
      for (GenericRecord record : read(ALL + "&progress=true&codec=" + codec)) {
        if (record.hasField("completeThrough")) {
          marks.add(id(record, "completeThrough"));
          assertThat(alerts).hasSameSizeAs(where(a -> id(a, "exposureId") <= marks.getLast()));
        } else {
          alerts.add(record);
        }
      }
      assertThat(marks).containsExactly(0L, 1L, 2L, 3L, 4L, 7L, 8L, 9L, 12L);
      assertThat(alerts).isEqualTo(all);
    }
  }

  @Test
  void aCheckpointNamesEachExposureBeforeItsAlertsAndAnyNodeChecksIt() throws Exception {
    List<GenericRecord> records = read("from=1&follow=false&checkpoints=true");
    String digest = "";
    for (GenericRecord record : records) {
      if (record.hasField("digest")) {
        digest = record.get("digest").toString();
        assertThat(record.get("isLast")).isEqualTo(record.equals(records.getLast()));
      } else {
        assertThat(digest).startsWith(id(record, "exposureId") + "-");
      }
    }
    assertThat(records).filteredOn(record -> record.hasField("alertId")).isEqualTo(all);

    String resume = "from=13&follow=false&digest=";
    assertThat(open(request(1, resume + digest)).headers().firstValue("Skytile-Until"))
        .contains("12");
    assertThat(open(request(2, resume + digest.replace("12-", "9-"))).statusCode()).isEqualTo(409);
    assertThat(open(request(2, resume + digest.replace("12-", "99-"))).statusCode()).isEqualTo(503);
    assertThat(open(request(2, resume + "12")).statusCode()).isEqualTo(400);
  }

  @Test
  void theClientMergesStripesBackIntoTheStream() throws Exception {
    Subscription whole = Subscription.range(1, 12);
    Map<Subscription, List<GenericRecord>> cases =
        Map.of(
            whole.with("codec", "zstandard").onConnections(32),
            all,
            whole.with("after", all.get(5000).get("alertId")).onConnections(3),
            all.subList(5001, all.size()),
            whole.with("where", "flux > 500").onConnections(2),
            where(alert -> flux(alert) > 500));
    for (var each : cases.entrySet()) {
      try (AlertStream stream = client.alerts(each.getKey())) {
        assertThat(stream.nextAlerts().stream().map(StreamEvent.Alert::decode).toList())
            .isEqualTo(each.getValue());
        assertThat(stream.failures()).isZero();
      }
    }
    assertThat(read(ALL + "&stripe=1/4")).hasSizeBetween(all.size() / 8, all.size() / 2);
  }

  @Test
  void aMistakeIsRefusedBeforeTheStreamStarts() throws Exception {
    for (String query :
        List.of(
            "part=3/3",
            "stripe=2/2",
            "stripe=0/33",
            "part=1",
            "codec=snappy",
            "from=-1",
            "history=no",
            "where=flx>1")) {
      assertThat(open(request(0, query)).statusCode()).as(query).isEqualTo(400);
    }
  }

  @Test
  @Order(Integer.MAX_VALUE)
  void javasReaderGetsALoneAlertAtOnceAndSeesACut() throws Exception {
    HttpResponse<InputStream> live = open(request(2, "progress=true"));
    InputStream plain = open(request(2, "")).body();
    assertThat(live.headers().firstValue("Skytile-From")).contains("13");
    save(13, 12, 1);
    try (var records = new DataFileStream<GenericRecord>(live.body(), new GenericDatumReader<>())) {
      GenericRecord record = records.next();
      while (record.hasField("completeThrough")) {
        record = records.next();
      }
      assertThat(record.get("alertId")).isEqualTo(13L << 28);
      cluster.local().node(2).process().orElseThrow().destroy();
      assertThatIOException().isThrownBy(plain::readAllBytes);
    }
  }

  /** Shows the first sources of one grid of stars, which spans many tiles. */
  private static void save(long id, long previous, int count) throws InterruptedException {
    Random random = new Random(id);
    StringBuilder csv = new StringBuilder("ra,dec,flux,fluxErr\n");
    for (int star = 0; star < count; star++) {
      int column = star % 100;
      int row = star / 100;
      csv.append((359.5 + column * 0.01) + "," + row * 0.01 + "," + random.nextInt(1000) + ",50\n");
    }
    long day = id / 2;
    Upload upload = new Upload(id, 61_000 + day, "r", Upload.CSV, csv.toString().getBytes(UTF_8));
    assertThat(client.save(upload.with("previous", previous), Duration.ofSeconds(60)))
        .isInstanceOf(Outcome.Saved.class);
  }

  private static void assertSelects(String query, Predicate<GenericRecord> which) throws Exception {
    assertThat(read(query)).as(query).isEqualTo(where(which));
  }

  private static List<GenericRecord> where(Predicate<GenericRecord> which) {
    return all.stream().filter(which).toList();
  }

  private static long id(GenericRecord record, String field) {
    return (long) record.get(field);
  }

  private static float flux(GenericRecord alert) {
    return (float) ((GenericRecord) alert.get("detection")).get("flux");
  }

  private static List<GenericRecord> read(String query) throws Exception {
    return decode(bytes(request(0, query)));
  }

  private static List<GenericRecord> decode(byte[] container) throws IOException {
    List<GenericRecord> records = new ArrayList<>();
    try (var file =
        new DataFileStream<GenericRecord>(
            new ByteArrayInputStream(container), new GenericDatumReader<>())) {
      file.forEach(records::add);
    }
    return records;
  }

  private static byte[] bytes(HttpRequest.Builder request) throws Exception {
    HttpResponse<InputStream> response = open(request);
    assertThat(response.statusCode()).isEqualTo(200);
    return response.body().readAllBytes();
  }

  private static HttpResponse<InputStream> open(HttpRequest.Builder request) throws Exception {
    return HTTP.send(request.build(), HttpResponse.BodyHandlers.ofInputStream());
  }

  private static HttpRequest.Builder request(int node, String query) {
    String target = "/v1/alerts?" + query.replace(">", "%3E");
    return HttpRequest.newBuilder(cluster.endpoints().nodes().get(node).resolve(target))
        .version(HttpClient.Version.HTTP_1_1);
  }
}
