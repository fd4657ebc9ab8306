package skytile.publish.stream;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.io.EncoderFactory;
import org.apache.commons.lang3.ArrayUtils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import skytile.alert.AlertJson;
import skytile.alert.Recipe;
import skytile.client.Client;
import skytile.client.Outcome;
import skytile.client.Upload;
import skytile.exposure.Ids;
import skytile.node.TestCluster;
import skytile.publish.send.ArrowStream;
import skytile.publish.send.AvroContainer;
import skytile.publish.send.JsonLines;
import skytile.serve.http.Json;
import skytile.world.LongRun;

/** Failed astrometry piles detections on one object, and the nodes have the least memory. */
@Timeout(180)
@LongRun
class LongHistoryEndToEndTest {
  private static final int TWINS = 3000;
  private static final int LAST = 101;
  private static final int SHORT = 20;
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final HttpClient HTTP = HttpClient.newHttpClient();
  private static TestCluster cluster;
  private static Client client;

  /** A star lies on either side of the pile in the stream's order. */
  @BeforeAll
  static void pileUp(@TempDir Path dir) throws Exception {
    cluster = TestCluster.start(dir, 3, Map.of("memory-mib", "512", "shards", "4"));
    client = cluster.client();
    for (int id = 1; id <= LAST; id++) {
      int twins = id == SHORT ? 2 : TWINS;
      String csv =
          IntStream.range(0, twins)
              .mapToObj(row -> "40,20,%s,50\n".formatted(row == 1 ? "" : 500 + row))
              .collect(Collectors.joining("", "ra,dec,flux,fluxErr\n", "40,10,9,1\n200,-20,9,1\n"));
      Upload upload = new Upload(id, 61_000 + id, "r", Upload.CSV, csv.getBytes(UTF_8));
      assertThat(client.save(upload, PATIENCE)).isInstanceOf(Outcome.Saved.class);
    }
  }

  @AfterAll
  static void stop() throws IOException {
    client.close();
    cluster.close();
    HTTP.shutdownNow();
  }

  @Test
  void everyFormatCarriesTheSameAlerts() throws Exception {
    String stream = "/v1/alerts?from=%s&until=%s".formatted(SHORT, SHORT);
    List<GenericRecord> alerts = avro(get(0, stream, AvroContainer.MEDIA_TYPE));
    int earlier = (SHORT - 1) * TWINS;
    assertThat(alerts.stream().map(alert -> ((List<?>) alert.get("history")).size()))
        .containsExactly(SHORT - 1, earlier, earlier, SHORT - 1);
    List<?> history = (List<?>) alerts.get(1).get("history");
    for (int row = 0; row < earlier; row++) {
      assertThat(((GenericRecord) history.get(row)).get("detectionId"))
          .isEqualTo(Ids.alertId(1 + row / TWINS, row % TWINS));
    }
    List<byte[]> expected = encoded(alerts);
    for (String codec : List.of("deflate", "zstandard")) {
      for (String more : List.of("", "&progress=true", "&where=flags=0")) {
        byte[] body = get(1, stream + "&codec=" + codec + more, AvroContainer.MEDIA_TYPE);
        assertThat(encoded(avro(body))).containsExactlyElementsOf(expected);
      }
    }
    ArrowStream arrow = new ArrowStream(Recipe.of(Recipe.NEWEST).schema(), false, false, false);
    byte[] batches = arrow.header(Recipe.of(Recipe.NEWEST).schema());
    byte[] lines = {};
    for (byte[] alert : expected) {
      batches = ArrayUtils.addAll(batches, arrow.block(1, alert));
      lines =
          ArrayUtils.addAll(
              lines, AlertJson.lines(Recipe.of(Recipe.NEWEST).schema(), alert, alert.length));
    }
    batches = ArrayUtils.addAll(batches, arrow.trailer());
    assertThat(Arrays.mismatch(get(2, stream, ArrowStream.MEDIA_TYPE), batches)).isEqualTo(-1);
    assertThat(Arrays.mismatch(get(2, stream, JsonLines.MEDIA_TYPE), lines)).isEqualTo(-1);

    String lookUp = "/v1/alerts/" + alerts.get(1).get("alertId");
    assertThat(encoded(avro(get(0, lookUp, AvroContainer.MEDIA_TYPE))))
        .containsExactly(expected.get(1));
    JsonNode alert = Json.MAPPER.readTree(get(0, lookUp, "application/json"));
    assertThat(alert.get("history").size()).isEqualTo(earlier);
  }

  /** Held whole, these answers would take several times the heap. */
  @Test
  void manyReadItAtOnceAndNoneIsCut() throws Exception {
    long alertId = Ids.alertId(LAST, 0);
    String light =
        "/v1/alerts?history=false&from=%s&until=%s&where=alertId=%s".formatted(LAST, LAST, alertId);
    JsonNode alert = Json.MAPPER.readTree(get(0, light, JsonLines.MEDIA_TYPE));
    int earlier = (LAST - 2) * TWINS + 2;
    assertThat(alert.get("nHistory").asInt()).isEqualTo(earlier);
    String object = "/v1/objects/" + alert.get("objectId").asText();
    String stream = "/v1/alerts?from=%s&until=%s&where=alertId=%s".formatted(LAST, LAST, alertId);
    List<Callable<Long>> readers = new ArrayList<>();
    for (int reader = 0; reader < 5; reader++) {
      readers.add(() -> count(open(0, stream, JsonLines.MEDIA_TYPE), '{') - 2);
      readers.add(() -> count(open(0, "/v1/alerts/" + alertId, "application/json"), '{') - 2);
    }
    readers.add(() -> count(open(0, object, "application/json"), '{') - 1 - TWINS);
    readers.add(() -> count(open(0, object, "text/csv"), '\n') - 1 - TWINS);
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<Long> detections : threads.invokeAll(readers)) {
        assertThat(detections.get()).isEqualTo(earlier);
      }
    }
  }

  @Test
  void behindAProxyALongCsvTableDeclaresItsLength() throws Exception {
    String light = "/v1/alerts?history=false&from=1&until=1&where=alertId=" + Ids.alertId(1, 0);
    String id = Json.MAPPER.readTree(get(0, light, JsonLines.MEDIA_TYPE)).get("objectId").asText();
    URI node = cluster.endpoints().nodes().getFirst();
    String parts =
        "--b\r\nContent-Disposition: form-data; name=objects\r\n\r\nobjectId\n"
            + id
            + "\r\n--b--\r\n";
    for (HttpRequest.Builder request :
        List.of(
            HttpRequest.newBuilder(node.resolve("/v1/objects/" + id + "?format=csv")),
            HttpRequest.newBuilder(node.resolve("/v1/light-curves?format=csv&limits=true"))
                .header("Content-Type", "multipart/form-data; boundary=b")
                .POST(HttpRequest.BodyPublishers.ofString(parts)))) {
      get(
          0,
          "/v1/alerts?history=false&where=flux%3C0&from=" + LAST + "&until=" + LAST,
          JsonLines.MEDIA_TYPE);
      byte[] direct = HTTP.send(request.build(), HttpResponse.BodyHandlers.ofByteArray()).body();
      HttpResponse<byte[]> proxied =
          HTTP.send(
              request.header("X-Forwarded-For", "192.0.2.1").build(),
              HttpResponse.BodyHandlers.ofByteArray());
      assertThat(direct.length).isGreaterThan(1 << 20);
      assertThat(proxied.headers().firstValueAsLong("Content-Length")).hasValue(direct.length);
      assertThat(Arrays.mismatch(proxied.body(), direct)).isEqualTo(-1);
    }
  }

  private static long count(InputStream body, char mark) throws IOException {
    long[] count = {0};
    try (body) {
      body.transferTo(
          new OutputStream() {
            @Override
            public void write(int b) {
              count[0] += b == mark ? 1 : 0;
            }
          });
    }
    return count[0];
  }

  private static List<GenericRecord> avro(byte[] body) throws IOException {
    List<GenericRecord> alerts = new ArrayList<>();
    try (var file =
        new DataFileStream<GenericRecord>(
            new ByteArrayInputStream(body), new GenericDatumReader<>())) {
      file.forEach(alerts::add);
    }
    return alerts.stream().filter(record -> record.hasField("history")).toList();
  }

  private static List<byte[]> encoded(List<GenericRecord> alerts) throws IOException {
    List<byte[]> all = new ArrayList<>();
    for (GenericRecord alert : alerts) {
      ByteArrayOutputStream out = new ByteArrayOutputStream();
      new GenericDatumWriter<>(alert.getSchema())
          .write(alert, EncoderFactory.get().directBinaryEncoder(out, null));
      all.add(out.toByteArray());
    }
    return all;
  }

  private static byte[] get(int node, String target, String type) throws Exception {
    try (InputStream body = open(node, target, type)) {
      return body.readAllBytes();
    }
  }

  private static InputStream open(int node, String target, String type) throws Exception {
    URI uri = URI.create(cluster.endpoints().nodes().get(node) + target);
    HttpResponse<InputStream> response =
        HTTP.send(
            HttpRequest.newBuilder(uri).header("Accept", type).build(),
            HttpResponse.BodyHandlers.ofInputStream());
    assertThat(response.statusCode()).as(target).isEqualTo(200);
    return response.body();
  }
}
