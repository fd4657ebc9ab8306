package skytile.publish.stream;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import java.net.URLConnection;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import skytile.alert.AlertSchema;
import skytile.alert.LongHistory;
import skytile.alert.Recipe;
import skytile.client.AlertStream;
import skytile.client.Client;
import skytile.client.Outcome;
import skytile.client.StreamEvent;
import skytile.client.Subscription;
import skytile.client.Upload;
import skytile.exposure.Band;
import skytile.exposure.Column;
import skytile.exposure.Edition;
import skytile.exposure.Exposure;
import skytile.exposure.Ids;
import skytile.exposure.RandomColumns;
import skytile.node.TestCluster;
import skytile.publish.send.ArrowStream;
import skytile.publish.send.AvroContainer;
import skytile.publish.send.JsonLines;
import skytile.serve.http.Json;
import skytile.table.input.ExposureWriter;
import skytile.table.input.UploadFormat;
import skytile.world.LongRun;

/**
 * A survey declares columns at random until it has all 128, while detections pile up on one object
 * and the nodes have the least memory.
 */
@Timeout(180)
@LongRun
class WideAlertsEndToEndTest {
  private static final int STARS = 20;
  private static final int LAST = 14;
  private static final int TWINS = 1200;
  private static final String OF_STARS = "dec > 25";
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final HttpClient HTTP = HttpClient.newHttpClient();
  private static final ExecutorService THREADS = Executors.newVirtualThreadPerTaskExecutor();
  private static final RandomColumns SURVEY = new RandomColumns(Long.getLong("skytile.seed", 1));
  private static final Map<Long, Map<Integer, Long>> SENT = new HashMap<>();
  private static final List<AlertSchema> SCHEMAS = new ArrayList<>();

  private static TestCluster cluster;
  private static Client client;
  private static Future<List<StreamEvent.Alert>> live;

  @BeforeAll
  static void survey(@TempDir Path dir) throws Exception {
    cluster = TestCluster.start(dir, 3, Map.of("memory-mib", "512", "shards", "4"));
    client = cluster.client();
    live = THREADS.submit(() -> read(Subscription.range(1, LAST).with("where", OF_STARS)));
    for (int id = 1; id <= LAST; id++) {
      int before = SURVEY.declared().size();
      for (int more = List.of(0, 0, 2, 0, 9, 1, Column.MAX_COUNT).get(Math.min(id, 6));
          more > 0;
          more--) {
        SURVEY.declare(1);
      }
      List<String> added = SURVEY.declared().stream().skip(before).map(Column::toString).toList();
      if (!added.isEmpty()) {
        try (Client admin =
            new Client(cluster.endpoints().withToken(cluster.local().adminToken()))) {
          assertThat(
                  admin.post("/v1/admin/columns?add=" + String.join(",", added), PATIENCE).status())
              .isEqualTo(200);
        }
      }
      SCHEMAS.add(Recipe.of(new Edition(Recipe.NEWEST, SURVEY.declared())).schema());
      save(id, id < LAST ? TWINS : 1);
    }
  }

  private static void save(int id, int twins) throws InterruptedException {
    Exposure exposure = Exposure.blank(id, 61_000 + id, Band.R, STARS + twins);
    List<Map<Integer, Long>> values = SURVEY.values(exposure.size());
    for (int row = 0; row < exposure.size(); row++) {
      exposure.keys()[row] = Ids.key(0, row);
      exposure.ra()[row] = 40;
      exposure.dec()[row] = row < STARS ? 30 + row : 20;
      exposure.flux()[row] = 500 + row;
      exposure.fluxErr()[row] = 50;
      SENT.put(exposure.alertId(row), values.get(row));
    }
    byte[] body =
        ExposureWriter.write(
            UploadFormat.AVRO,
            exposure.with(SURVEY.extras(values)),
            SURVEY.declared(),
            0,
            exposure.size());
    assertThat(client.save(new Upload(id, 61_000 + id, "r", Upload.AVRO, body), PATIENCE))
        .isInstanceOf(Outcome.Saved.class);
  }

  @AfterAll
  static void stop() throws IOException {
    THREADS.shutdownNow();
    client.close();
    cluster.close();
    HTTP.shutdownNow();
  }

  @Test
  void theClientCrossesEveryDeclarationLiveAndInAReplay() throws Exception {
    List<StreamEvent.Alert> alerts = live.get();
    assertThat(alerts.stream().map(StreamEvent.Alert::alertId))
        .hasSize(STARS * LAST)
        .doesNotHaveDuplicates();
    for (StreamEvent.Alert alert : alerts) {
      assertThat(AlertSchema.of(alert.schema()))
          .isEqualTo(SCHEMAS.get((int) alert.exposureId() - 1));
      assertAsSent(alert.decode());
    }
    List<StreamEvent.Alert> replayed = new ArrayList<>();
    for (String part : List.of("0/2", "1/2")) {
      replayed.addAll(
          read(
              Subscription.range(1, LAST)
                  .with("where", OF_STARS)
                  .with("part", part)
                  .onConnections(2)));
    }
    assertThat(replayed.stream().map(StreamEvent.Alert::bytes))
        .containsExactlyInAnyOrderElementsOf(
            alerts.stream().map(StreamEvent.Alert::bytes).toList());
  }

  @Test
  void aFilterOnAColumnFindsItNullBeforeItsDeclaration() throws Exception {
    var light = Subscription.range(1, LAST).with("history", false).with("where", "own5 IS NULL");
    Column.Type type = SURVEY.declared().get(5).type();
    Predicate<Map<Integer, Long>> isNull =
        row -> !row.containsKey(5) || Double.isNaN(type.toDouble(row.get(5)));
    assertThat(read(light).stream().map(StreamEvent.Alert::alertId).sorted().toList())
        .isEqualTo(
            SENT.keySet().stream().filter(id -> isNull.test(SENT.get(id))).sorted().toList());
  }

  @Test
  void everyFormatCarriesAWideHistoryBeforeAndAfterItIsLong() throws Exception {
    List<Boolean> areLong = new ArrayList<>();
    for (int id : new int[] {4, 6, LAST}) {
      AlertSchema schema = SCHEMAS.get(id - 1);
      long alertId = Ids.alertId(id, STARS);
      Subscription one = Subscription.range(id, id).with("where", "alertId=" + alertId);
      StreamEvent.Alert alert = read(one).getFirst();
      byte[] bytes = alert.bytes();
      assertAsSent(alert.decode());
      areLong.add((id - 1) * TWINS > LongHistory.mostShort(schema.history()));
      for (String codec : List.of("deflate", "zstandard")) {
        assertSame(read(one.with("codec", codec)).getFirst().bytes(), bytes);
      }
      assertSame(
          get("/v1/alerts/" + alertId, AvroContainer.MEDIA_TYPE),
          AvroContainer.single(schema, bytes));

      String stream = "/v1/alerts?from=%s&until=%s&where=alertId=%s".formatted(id, id, alertId);
      ArrowStream arrow = new ArrowStream(schema, false, false, false);
      ByteArrayOutputStream batches = new ByteArrayOutputStream();
      List.of(arrow.header(schema), arrow.block(1, bytes), arrow.trailer())
          .forEach(batches::writeBytes);
      assertSame(get(stream, ArrowStream.MEDIA_TYPE), batches.toByteArray());

      JsonNode line = Json.MAPPER.readTree(get(stream, JsonLines.MEDIA_TYPE));
      assertJson(line.get("detection"), SENT::get);
      assertThat(line.get("history")).hasSize((id - 1) * TWINS);
      line.get("history").forEach(it -> assertJson(it, each -> SURVEY.ofHistories(SENT.get(each))));
    }
    assertThat(areLong).containsExactly(false, true, true);
  }

  @Test
  void aReaderWithTheSchemaOfRecipe2ReadsThem() throws Exception {
    byte[] container =
        get("/v1/alerts?from=%1$s&until=%1$s".formatted(LAST), AvroContainer.MEDIA_TYPE);
    var old = new GenericDatumReader<GenericRecord>(null, Recipe.of(2).schema().avro());
    List<Integer> lengths = new ArrayList<>();
    try (var alerts = new DataFileStream<>(new ByteArrayInputStream(container), old)) {
      alerts.forEach(alert -> lengths.add(((List<?>) alert.get("history")).size()));
    }
    assertThat(lengths).hasSize(STARS + 1).containsOnly(LAST - 1, (LAST - 1) * TWINS);
  }

  /** Held whole, these answers would take several times the heap. */
  @Test
  void aLightCurveHasAllColumnsWhileManyReadItsAlerts() throws Exception {
    String lookUp = "/v1/alerts/" + Ids.alertId(LAST, STARS);
    String twins = "/v1/alerts?from=6&until=7&where=flux%3C523";
    List<Future<Long>> readers = new ArrayList<>();
    for (int reader = 0; reader < 12; reader++) {
      Callable<Long> length =
          reader % 3 == 0
              ? () -> lengthOf(twins, JsonLines.MEDIA_TYPE)
              : () -> lengthOf(lookUp, "application/json");
      readers.add(THREADS.submit(length));
    }
    var light = Subscription.range(LAST, LAST).with("history", false).with("where", "dec < 25");
    Object objectId = read(light).getFirst().decode().get("objectId");
    JsonNode curve = Json.MAPPER.readTree(get("/v1/objects/" + objectId, "application/json"));
    assertThat(curve.get("detections")).hasSize((LAST - 1) * TWINS + 1);
    curve.get("detections").forEach(it -> assertJson(it, SENT::get));
    for (Future<Long> bytes : readers) {
      assertThat(bytes.get()).isGreaterThan(10 << 20);
    }
  }

  private static void assertAsSent(GenericRecord alert) {
    assertThat(RandomColumns.valuesOf((GenericRecord) alert.get("detection")))
        .isEqualTo(SENT.get((Long) alert.get("alertId")));
    assertThat((List<?>) alert.get("history")).hasSize((int) alert.get("nHistory"));
    for (Object each : (List<?>) alert.get("history")) {
      GenericRecord entry = (GenericRecord) each;
      assertThat(RandomColumns.valuesOf(entry))
          .isEqualTo(SURVEY.ofHistories(SENT.get((Long) entry.get("detectionId"))));
    }
  }

  /** JSON has no number that is not finite. */
  private static void assertJson(JsonNode detection, Function<Long, Map<Integer, Long>> sent) {
    List<Column> declared = SCHEMAS.getLast().columns();
    Map<String, Object> expected = new TreeMap<>();
    sent.apply(detection.get("detectionId").asLong())
        .forEach(
            (number, bits) ->
                expected.put(
                    declared.get(number).name(), inJson(declared.get(number).type(), bits)));
    expected.values().removeIf(it -> it instanceof Double real && !Double.isFinite(real));
    Map<?, ?> got = Json.MAPPER.convertValue(detection, Map.class);
    got.entrySet()
        .removeIf(it -> it.getValue() == null || !it.getKey().toString().startsWith("own"));
    assertThat(got).isEqualTo(expected);
  }

  private static Object inJson(Column.Type type, long bits) {
    return switch (type) {
      case BOOLEAN -> bits != 0;
      case INT -> (int) bits;
      case LONG -> Long.toString(bits);
      case FLOAT -> Double.valueOf(Float.toString(Float.intBitsToFloat((int) bits)));
      case DOUBLE -> Double.longBitsToDouble(bits);
    };
  }

  private static void assertSame(byte[] got, byte[] expected) {
    assertThat(Arrays.mismatch(got, expected)).isEqualTo(-1);
  }

  private static List<StreamEvent.Alert> read(Subscription wanted) throws InterruptedException {
    List<StreamEvent.Alert> alerts = new ArrayList<>();
    try (AlertStream stream = client.alerts(wanted)) {
      for (var some = stream.nextAlerts(); !some.isEmpty(); some = stream.nextAlerts()) {
        alerts.addAll(some);
      }
    }
    return alerts;
  }

  private static byte[] get(String target, String type) throws Exception {
    URI uri = cluster.endpoints().nodes().getFirst().resolve(target);
    var request = HttpRequest.newBuilder(uri).header("Accept", type).build();
    HttpResponse<byte[]> answer = HTTP.send(request, HttpResponse.BodyHandlers.ofByteArray());
    assertThat(answer.statusCode()).as(target).isEqualTo(200);
    return answer.body();
  }

  private static long lengthOf(String target, String type) throws IOException {
    URLConnection link =
        cluster.endpoints().nodes().getFirst().resolve(target).toURL().openConnection();
    link.setRequestProperty("Accept", type);
    try (InputStream body = link.getInputStream()) {
      return body.transferTo(OutputStream.nullOutputStream());
    }
  }
}
