package skytile.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static skytile.archive.ArchiveEndToEndTest.stream;
import static skytile.archive.ArchiveEndToEndTest.succeeds;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.apache.avro.generic.GenericRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import skytile.client.AlertStream;
import skytile.client.Client;
import skytile.client.Outcome;
import skytile.client.StreamEvent;
import skytile.client.Subscription;
import skytile.client.Upload;
import skytile.exposure.Band;
import skytile.exposure.Column;
import skytile.exposure.Exposure;
import skytile.exposure.RandomColumns;
import skytile.node.Ports;
import skytile.node.TestCluster;
import skytile.node.TestMirror;
import skytile.table.input.ExposureWriter;
import skytile.table.input.UploadFormat;
import skytile.telescope.SurveyColumns;
import skytile.world.Await;
import skytile.world.LongRun;

/**
 * One survey with random declarations goes through every kind of copy, always with some columns
 * that still await their exposure. {@code -Dcolumns.seed=N} runs another.
 */
@Timeout(600)
@LongRun
class ColumnsAtRestEndToEndTest {
  private static final Duration PATIENCE = Duration.ofSeconds(90);
  private static final int STARS = 60;
  private static final Object[] QUICK = {"--set=warm-up=false", "--set=marks-dir=marks"};

  @TempDir Path folder;
  private final RandomColumns columns = new RandomColumns(Long.getLong("columns.seed", 1));
  private final Map<Long, Map<Integer, Long>> sent = new HashMap<>();
  private int last;

  @Test
  void everyCopyKeepsEveryBitAndEveryDeclaration() throws Exception {
    Path backup = folder.resolve("backup");
    Path first = folder.resolve("first");
    Path promoted = folder.resolve("promoted");
    String alerts;
    try (TestCluster cluster = TestCluster.start(first, 1, Map.of("shards", "4"));
        Client client = cluster.client();
        TestMirror mirror = new TestMirror(folder.resolve("mirror"))) {
      observe(cluster);
      succeeds("backup", backup, "--dir", first);
      observe(cluster);
      succeeds("backup", backup, "--dir", first);
      declare(cluster, 2);
      succeeds("backup", backup, "--dir", first);
      alerts = check(client);
      mirror.start(cluster.endpoints().nodes());
      mirror.awaitReady();
      assertThat(check(mirror.client())).isEqualTo(alerts);
    }

    // A restored cluster has no exposure files, so its mirror must copy the tiles.
    Path restored = folder.resolve("restored");
    try (TestCluster cluster = TestCluster.create(restored, 3, Map.of("shards", "3"));
        TestMirror mirror = new TestMirror(folder.resolve("second-mirror"))) {
      succeeds("restore", backup, "--reopen", "--dir", restored);
      cluster.local().start();
      mirror.start(cluster.endpoints().nodes());
      mirror.awaitReady();
      assertThat(check(mirror.client())).isEqualTo(alerts);
      observe(cluster);
      alerts = check(mirror.client());
      mirror.kill();
      mirror.start(List.of());
      mirror.awaitListening(PATIENCE);
      assertThat(check(mirror.client())).isEqualTo(alerts);
      mirror.kill();
      succeeds(
          "promote",
          mirror.dir(),
          "--reopen",
          "--dir",
          promoted,
          "--base-port",
          Ports.freeBase(2),
          QUICK);
    }

    try (TestCluster cluster = TestCluster.open(promoted)) {
      cluster.local().start();
      try (Client client = cluster.client()) {
        assertThat(check(client)).isEqualTo(alerts);
        observe(cluster);
        alerts = check(client);
      }
      succeeds("cluster", "add-node", "--dir", promoted);
      succeeds("cluster", "remove-node", 0, "--dir", promoted);
      try (Client client = cluster.client()) {
        assertThat(check(client)).as("after every shard has moved").isEqualTo(alerts);
      }
    } finally {
      succeeds("cluster", "down", "--dir", promoted);
    }
  }

  private void observe(TestCluster cluster) throws InterruptedException {
    try (Client client = cluster.client()) {
      for (int count = 0; count < 4; count++) {
        last++;
        List<Map<Integer, Long>> values = columns.values(STARS);
        Exposure rows =
            Exposure.blank(last, 61_000 + last, Band.R, STARS).with(columns.extras(values));
        Arrays.setAll(rows.keys(), row -> row);
        Arrays.setAll(rows.ra(), row -> 5.0 * row);
        for (int row = 0; row < STARS; row++) {
          sent.put(rows.alertId(row), values.get(row));
        }
        boolean isText = last % 2 == 0;
        byte[] table =
            ExposureWriter.write(
                isText ? UploadFormat.CSV : UploadFormat.AVRO, rows, columns.declared(), 0, STARS);
        Upload upload = new Upload(last, rows.mjd(), "r", isText ? Upload.CSV : Upload.AVRO, table);
        assertThat(client.save(upload, PATIENCE)).isInstanceOf(Outcome.Saved.class);
        declare(cluster, 3 * count);
      }
    }
  }

  private void declare(TestCluster cluster, int count) {
    if (count > 0) {
      Object[] all = columns.declare(count).declared().toArray();
      succeeds("columns", "add", all, "--dir", cluster.local().dir());
    }
  }

  /** Returns the hash of all alerts. */
  private String check(Client client) throws Exception {
    int alerts = 0;
    try (AlertStream stream = client.alerts(Subscription.range(1, last).givingUpAfter(PATIENCE))) {
      for (var event = stream.next(); event.isPresent(); event = stream.next()) {
        if (event.get() instanceof StreamEvent.Alert alert) {
          GenericRecord record = alert.decode();
          checkValues((GenericRecord) record.get("detection"), _ -> true);
          assertThat((List<?>) record.get("history"))
              .hasSize(alerts++ / STARS)
              .allSatisfy(entry -> checkValues((GenericRecord) entry, Column::history));
        }
      }
    }
    assertThat(alerts).isEqualTo(sent.size());
    // A mirror hears of a waiting column a moment after the cluster has it.
    Await.passing(
        PATIENCE, () -> assertThat(SurveyColumns.of(client).all()).isEqualTo(columns.declared()));
    return stream(client, last);
  }

  private void checkValues(GenericRecord detection, Predicate<Column> isKept) {
    List<Column> declared = columns.declared();
    Map<Integer, Long> expected = new TreeMap<>(sent.get((Long) detection.get("detectionId")));
    expected.keySet().removeIf(number -> !isKept.test(declared.get(number)));
    Map<Integer, Long> found = new TreeMap<>();
    for (int number = 0; number < declared.size(); number++) {
      String name = declared.get(number).name();
      if (detection.hasField(name) && detection.get(name) != null) {
        found.put(number, bits(detection.get(name)));
      }
    }
    assertThat(found).isEqualTo(expected);
  }

  private static long bits(Object value) {
    return switch (value) {
      case Boolean truth -> truth ? 1 : 0;
      case Float real -> Float.floatToRawIntBits(real);
      case Double real -> Double.doubleToRawLongBits(real);
      default -> ((Number) value).longValue();
    };
  }
}
