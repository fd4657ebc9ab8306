package skytile.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URLConnection;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.apache.avro.Schema;
import org.apache.avro.SchemaCompatibility;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.alert.Recipe;
import skytile.client.AlertStream;
import skytile.client.Client;
import skytile.client.Endpoints;
import skytile.client.Outcome;
import skytile.client.StreamEvent;
import skytile.client.StreamEvent.Alert;
import skytile.client.Subscription;
import skytile.client.Upload;
import skytile.deployment.LocalCluster;
import skytile.publish.send.ArrowStream;
import skytile.publish.send.AvroContainer;
import skytile.publish.send.JsonLines;
import skytile.serve.kafka.TopicReader;
import skytile.world.LongRun;

/** Readers cross from the stored survey of {@link StoredFolderTest} into exposures of recipe 3. */
@Timeout(120)
@LongRun
class RecipeChangeEndToEndTest {
  private static final long FIRST = 300;
  private static final long LAST_OLD = 305;
  private static final long LAST = 307;
  private static final String RANGE = "until=" + LAST + "&from=" + FIRST;
  private static final ObjectMapper JSON = new ObjectMapper();

  private record Body(byte[] bytes, boolean wasCut) {}

  @TempDir private static Path dir;
  private static LocalCluster cluster;
  private static Client client;
  private static TestMirror mirror;
  private static List<Alert> old;
  private static List<Alert> all;
  private static List<Alert> live;

  /** The new exposures see the last old one's sources again. */
  @BeforeAll
  static void upgrade() throws Exception {
    StoredFolderTest.unpack(dir, Map.of("kafka", "embedded", "kafka-handover", "" + FIRST));
    cluster = LocalCluster.open(dir, LocalCluster.Lifetime.THIS_PROCESS);
    cluster.start();
    client = new Client(Endpoints.ofDirectory(dir));
    mirror = new TestMirror(dir.resolve("mirror"));
    mirror.start(cluster.urls());
    mirror.awaitReady();
    old = alerts(Subscription.range(FIRST, LAST_OLD));
    StringBuilder rows = new StringBuilder("ra,dec,flux,fluxErr\n");
    for (Alert alert : old.stream().filter(each -> each.exposureId() == LAST_OLD).toList()) {
      GenericRecord seen = (GenericRecord) alert.decode().get("detection");
      rows.append("%s,%s,900,50\n".formatted(seen.get("ra"), seen.get("dec")));
    }
    Subscription waiting =
        Subscription.live().with("after", old.getLast().alertId()).with("until", LAST);
    try (AlertStream stream = client.alerts(waiting)) {
      assertThat(stream.next()).containsInstanceOf(StreamEvent.Progress.class);
      for (long id = LAST_OLD + 1; id <= LAST; id++) {
        Upload next = new Upload(id, 62_000 + id, "r", Upload.CSV, rows.toString().getBytes(UTF_8));
        assertThat(client.save(next, Duration.ofMinutes(1))).isInstanceOf(Outcome.Saved.class);
      }
      live = alerts(stream);
    }
    all = new ArrayList<>(old);
    all.addAll(alerts(Subscription.range(LAST_OLD + 1, LAST)));
  }

  @AfterAll
  static void stop() throws IOException {
    mirror.close();
    client.close();
    cluster.close();
  }

  @Test
  void newDetectionsJoinTheOldObjectsWithAConfidence() {
    List<Alert> fresh = all.subList(old.size(), all.size());
    assertThat(old).allMatch(alert -> alert.schema().equals(Recipe.of(1).schema().avro()));
    assertThat(fresh).hasSizeGreaterThan(10);
    for (Alert alert : fresh) {
      assertThat(alert.schema()).isEqualTo(Recipe.of(3).schema().avro());
      assertThat((int) alert.decode().get("nHistory")).isPositive();
      assertThat((float) alert.decode().get("matchConfidence")).isBetween(0.4f, 1f);
    }
    assertThat(bytes(live)).isEqualTo(bytes(fresh));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void ourClientCrossesWithNoGapOrRepeat(int connections) throws Exception {
    assertThat(bytes(alerts(Subscription.range(FIRST, LAST).onConnections(connections))))
        .isEqualTo(bytes(all));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "&progress=true", "&codec=deflate", "&history=false"})
  void aStockReaderIsCutOnceAndResumesAfterItsLastAlert(String options) throws Exception {
    assertCrosses(options, _ -> true);
    // The last old alert that passes is not the last old alert.
    assertCrosses(
        options + "&where=exposureId%3D301%20OR%20exposureId%3D307",
        alert -> alert.exposureId() == 301 || alert.exposureId() == 307);
  }

  /** Where the stream starts decides whether its last block has a page of memory to itself. */
  @Test
  void theCutComesAfterTheLastOldAlertWhereverTheStreamStarts() throws IOException {
    for (long from = LAST_OLD - 120; from <= LAST_OLD; from++) {
      Body body = get("until=" + LAST + "&from=" + from, AvroContainer.MEDIA_TYPE);
      assertThat(avroIds(body)).as("from %s", from).last().isEqualTo(old.getLast().alertId());
    }
  }

  @Test
  void aMirrorThatCopiedTheOldSurveyFollowsTheChange() throws Exception {
    try (AlertStream stream = mirror.client().alerts(Subscription.range(FIRST, LAST))) {
      assertThat(bytes(alerts(stream))).isEqualTo(bytes(all));
    }
  }

  @Test
  void aFilterSeesNewFieldsAsNullInOldAlerts() throws Exception {
    Body onlyNew = get(RANGE + "&where=matchConfidence%3E%3D0", AvroContainer.MEDIA_TYPE);
    assertThat(onlyNew.wasCut).isFalse();
    assertThat(avroIds(onlyNew)).isEqualTo(ids(alert -> alert.exposureId() > LAST_OLD));
    Subscription range = Subscription.range(FIRST, LAST);
    assertThat(bytes(alerts(range.with("where", "matchConfidence IS NULL")))).isEqualTo(bytes(old));
    assertThat(alerts(range.with("where", "lastLimitBand IS NULL"))).hasSameSizeAs(all);
    assertThat(alerts(range.with("where", "lastLimitBand <> 'r'"))).isEmpty();
  }

  @Test
  void jsonLinesAndLookUpsHaveTheirRecipesFields() throws Exception {
    Body before = get(RANGE, JsonLines.MEDIA_TYPE);
    Body after = get(RANGE + "&after=" + old.getLast().alertId(), JsonLines.MEDIA_TYPE);
    List<String> lines =
        (new String(before.bytes, UTF_8) + new String(after.bytes, UTF_8)).lines().toList();
    assertThat(lines).hasSameSizeAs(all);
    for (int row : List.of(0, old.size() - 1, old.size(), all.size() - 1)) {
      JsonNode line = JSON.readTree(lines.get(row));
      assertThat(line.fieldNames())
          .toIterable()
          .isEqualTo(all.get(row).schema().getFields().stream().map(Schema.Field::name).toList());
      assertThat(client.json("/v1/alerts/" + all.get(row).alertId())).isEqualTo(line);
    }
  }

  @Test
  void anArrowStreamResumesWithTheNewColumns() throws Exception {
    Body before = get(RANGE, ArrowStream.MEDIA_TYPE);
    Body after = get(RANGE + "&after=" + old.getLast().alertId(), ArrowStream.MEDIA_TYPE);
    assertThat(List.of(before.wasCut, after.wasCut)).containsExactly(true, false);
    assertThat(new String(before.bytes, UTF_8)).contains("rise180").doesNotContain("riseRate");
    assertThat(after.bytes).isEqualTo(get("from=306&until=" + LAST, ArrowStream.MEDIA_TYPE).bytes);
  }

  @Test
  void kafkaFramesEachAlertWithItsOwnSchemaAndTheTwoAreCompatible() throws Exception {
    Map<Integer, Schema> schemas = new HashMap<>();
    int newest = Recipe.of(3).schema().id();
    for (int id : List.of(1, newest)) {
      String text = client.json("/schemas/ids/" + id).get("schema").asText();
      schemas.put(id, new Schema.Parser().parse(text));
    }
    assertThat(client.json("/subjects/alerts-value/versions/latest").get("id").asInt())
        .isEqualTo(newest);
    for (int reader : List.of(1, newest)) {
      assertThat(
              SchemaCompatibility.checkReaderWriterCompatibility(
                      schemas.get(reader), schemas.get(reader == 1 ? newest : 1))
                  .getType())
          .isEqualTo(SchemaCompatibility.SchemaCompatibilityType.COMPATIBLE);
    }
    Map<ByteBuffer, Schema> due = new HashMap<>();
    all.forEach(alert -> due.put(ByteBuffer.wrap(alert.bytes()), alert.schema()));
    String brokers = JSON.readTree(dir.resolve("cluster.json").toFile()).get("kafka").asText();
    try (var consumer = TopicReader.consumer(Map.of("bootstrap.servers", brokers), "alerts")) {
      while (!due.isEmpty()) {
        for (var record : consumer.poll(Duration.ofMillis(100))) {
          ByteBuffer value = ByteBuffer.wrap(record.value());
          assertThat(due.remove(value.position(5))).isEqualTo(schemas.get(value.getInt(1)));
        }
      }
    }
  }

  private static void assertCrosses(String options, Predicate<Alert> passes) throws IOException {
    Body before = get(RANGE + options, AvroContainer.MEDIA_TYPE);
    List<Long> ids = avroIds(before);
    Body after =
        get("until=" + LAST + "&after=" + ids.getLast() + options, AvroContainer.MEDIA_TYPE);
    ids.addAll(avroIds(after));
    assertThat(List.of(before.wasCut, after.wasCut)).containsExactly(true, false);
    assertThat(ids).isEqualTo(ids(passes));
  }

  private static Body get(String query, String accept) throws IOException {
    URLConnection connection =
        cluster.urls().getFirst().resolve("/v1/alerts?" + query).toURL().openConnection();
    connection.setRequestProperty("Accept", accept);
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (InputStream in = connection.getInputStream()) {
      try {
        // One byte at a time, since a longer read that meets the cut drops what it has.
        for (int next = in.read(); next >= 0; next = in.read()) {
          bytes.write(next);
        }
      } catch (IOException _) {
        return new Body(bytes.toByteArray(), true);
      }
    }
    return new Body(bytes.toByteArray(), false);
  }

  private static List<Long> avroIds(Body body) throws IOException {
    List<Long> ids = new ArrayList<>();
    try (var records =
        new DataFileStream<GenericRecord>(
            new ByteArrayInputStream(body.bytes), new GenericDatumReader<>())) {
      for (GenericRecord record : records) {
        if (record.hasField("alertId")) {
          ids.add((Long) record.get("alertId"));
        }
      }
    }
    return ids;
  }

  private static List<Long> ids(Predicate<Alert> passes) {
    return all.stream().filter(passes).map(Alert::alertId).toList();
  }

  private static List<ByteBuffer> bytes(List<Alert> alerts) {
    return alerts.stream().map(alert -> ByteBuffer.wrap(alert.bytes())).toList();
  }

  private static List<Alert> alerts(Subscription subscription) throws InterruptedException {
    try (AlertStream stream = client.alerts(subscription)) {
      return alerts(stream);
    }
  }

  private static List<Alert> alerts(AlertStream stream) throws InterruptedException {
    List<Alert> alerts = new ArrayList<>();
    for (Optional<StreamEvent> next = stream.next(); next.isPresent(); next = stream.next()) {
      if (next.get() instanceof Alert alert) {
        alerts.add(alert);
      }
    }
    return alerts;
  }
}
