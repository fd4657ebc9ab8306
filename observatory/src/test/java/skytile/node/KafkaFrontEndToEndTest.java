package skytile.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skytile.client.AlertStream;
import skytile.client.Client;
import skytile.client.Outcome;
import skytile.client.StreamEvent;
import skytile.client.Subscription;
import skytile.client.Upload;
import skytile.filter.Where;
import skytile.limit.StreamLimits;
import skytile.mirror.Mirror;
import skytile.publish.offsets.TopicOrigin;
import skytile.publish.topic.LedgerHistory;
import skytile.publish.topic.TopicDefinition;
import skytile.serve.feed.HttpUpstream;
import skytile.serve.kafka.ConsumedRecords;
import skytile.serve.kafka.KafkaLimits;
import skytile.serve.kafka.Kcat;
import skytile.serve.kafka.TestFronts;
import skytile.store.replica.TileSettings;
import skytile.world.Await;
import skytile.world.FolderDisk;

/**
 * A real node's survey reaches a mirror in this process, whose fronts serve stock consumers. They
 * must get just what the node's HTTP stream has.
 */
class KafkaFrontEndToEndTest {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final String BRIGHT = "snr > 15";
  private static final TopicDefinition OWN =
      new TopicDefinition(
          "bright",
          3,
          new TopicOrigin(4, 1_800_000_000_000L, OptionalLong.empty()),
          Optional.of(Where.parse(BRIGHT)),
          true);

  private record Keyed(long key, ByteBuffer value) {}

  @TempDir private Path dir;
  private final List<Throwable> bugs = new CopyOnWriteArrayList<>();
  private long last;

  @Test
  void javaAndLibrdkafkaGetJustWhatTheHttpStreamHas() throws Exception {
    try (TestCluster cluster = TestCluster.start(dir.resolve("cluster"), 1);
        Client client = cluster.client();
        DataFolder folder = DataFolder.ofMirror(dir.resolve("mirror"));
        RealWorld threads = new RealWorld("mirror-", bugs::add)) {
      expose(client, 8);
      Mirror mirror = mirrorOf(cluster, folder, threads);
      try (var _ = mirror.streams();
          threads;
          var fronts =
              new TestFronts(
                  2,
                  new LedgerHistory(mirror.ledger()),
                  mirror.follower().subscriptions(),
                  KafkaLimits::ofProcess);
          var consumer = fronts.consumer(Map.of())) {
        fronts.serve(TopicDefinition.ALERTS, OWN);
        consumer.assign(TestFronts.partitionsOf(TopicDefinition.ALERTS));
        ConsumedRecords got = new ConsumedRecords().readAtLeast(1, consumer);
        expose(client, 4);
        Await.until("the mirror", () -> mirror.ledger().lastWatermarks().lastPublished() == last);
        got.readToEnd(consumer);
        List<Kcat.Read> all = Kcat.toEnd(fronts.addresses(), "-C", "-t", "alerts");

        assertThat(all).hasSize(12 * 700);
        for (int part = 0; part < 8; part++) {
          List<Keyed> expected = streamed(client, from(1).with("part", part + "/8"));
          assertThat(got.of(part).stream().map(it -> new Keyed(it.key(), it.value())))
              .isEqualTo(expected);
          assertThat(keyed(all, part)).isEqualTo(expected);
        }
        for (int part = 0; part < 3; part++) {
          List<Keyed> expected =
              streamed(client, from(4).with("part", part + "/3").with("where", BRIGHT));
          // It starts within an exposure, so the stream has to skip.
          String[] tail = {"-C", "-t", "bright", "-p", "" + part, "-o", "" + (7 - expected.size())};
          assertThat(keyed(Kcat.toEnd(fronts.addresses(), tail), part))
              .isNotEmpty()
              .isEqualTo(expected.subList(7, expected.size()));
        }
        assertThat(bugs).isEmpty();
      }
    }
  }

  private static Mirror mirrorOf(TestCluster cluster, DataFolder folder, RealWorld threads) {
    Mirror mirror =
        new Mirror(
            threads.world(),
            MirrorServer.storage(folder),
            folder.heads(1),
            new HttpUpstream(
                cluster.endpoints().nodes(),
                cluster.endpoints().tls(),
                new FolderDisk(folder.register())),
            new Mirror.Config(
                2,
                64 << 20,
                new TileSettings(96L << 20, Duration.ofMinutes(10), 16L << 20),
                StreamLimits.at(1024),
                Version.NUMBER,
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0)));
    mirror.start();
    return mirror;
  }

  /** The same stars each time, so that their histories grow. */
  private void expose(Client client, int exposures) throws InterruptedException {
    String rows =
        IntStream.range(0, 700)
            .mapToObj(star -> star * 0.5 + ",10," + (30 + star % 100) + ",5\n")
            .collect(joining("", "ra,dec,flux,fluxErr\n", ""));
    for (int made = 0; made < exposures; made++) {
      last++;
      var upload = new Upload(last, 61_000.0 + last, "r", Upload.CSV, rows.getBytes(UTF_8));
      assertThat(client.save(upload, PATIENCE)).isInstanceOf(Outcome.Saved.class);
    }
  }

  private Subscription from(long exposureId) {
    return Subscription.range(exposureId, last);
  }

  private static List<Keyed> keyed(List<Kcat.Read> records, int partition) {
    return records.stream()
        .filter(it -> it.partition() == partition)
        .map(it -> new Keyed(it.key(), it.value()))
        .toList();
  }

  /** In the framing of Confluent, with the id that the node's registry gives. */
  private static List<Keyed> streamed(Client client, Subscription wanted)
      throws InterruptedException {
    int schemaId = client.json("/subjects/alerts-value/versions/latest").get("id").asInt();
    List<Keyed> records = new ArrayList<>();
    try (AlertStream stream = client.alerts(wanted)) {
      for (Optional<StreamEvent> next = stream.next(); next.isPresent(); next = stream.next()) {
        if (next.get() instanceof StreamEvent.Alert alert) {
          ByteBuffer value = ByteBuffer.allocate(5 + alert.bytes().length);
          value.put((byte) 0).putInt(schemaId).put(alert.bytes());
          records.add(new Keyed((Long) alert.decode().get("objectId"), value.flip()));
        }
      }
    }
    return records;
  }
}
