package skytile.cli;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import skytile.client.Client;
import skytile.client.Outcome;
import skytile.client.Upload;
import skytile.node.TestCluster;
import skytile.serve.http.Json;
import skytile.serve.http.RawClient;
import skytile.world.Await;
import skytile.world.LongRun;

/** Careless subscribers beside good ones on one real node, and the operator who looks on. */
@Timeout(120)
@LongRun
class SubscribersEndToEndTest {
  private static final String GOOD = "127.0.0.1";
  private static final String CARELESS = "127.0.0.2";

  /** Exposure ids are multiples of this. */
  private static final int STEP = 1000;

  private static Path dir;
  private static TestCluster cluster;
  private static Client client;
  private static int port;
  private static long last;

  private final List<RawClient> open = new ArrayList<>();

  /** The first two exposures are a pile-up, whose alerts are more than a socket holds. */
  @BeforeAll
  static void playASurvey(@TempDir Path folder) throws Exception {
    dir = folder;
    cluster = TestCluster.start(dir, 1, Map.of("memory-mib", "1024"));
    client = cluster.client();
    port = cluster.endpoints().nodes().getFirst().getPort();
    for (int exposure = 0; exposure < 125; exposure++) {
      save(exposure < 2 ? "10,20,300,40\n".repeat(600) : "50,60,300,40\n");
    }
    Await.until("the publication", () -> client.status().lastPublished() == last);
  }

  @AfterEach
  void hangUp() throws Exception {
    for (RawClient each : open) {
      each.close();
    }
    Await.until("all streams to close", () -> subscribers().isEmpty());
  }

  @AfterAll
  static void stop() throws IOException {
    client.close();
    cluster.close();
  }

  @Test
  void aFloodOfStreamsNeitherCutsNorKeepsOutThoseBehindAProxy() throws Exception {
    assertThat(openMany(150, GOOD, "")).containsOnly(200);
    assertThat(openMany(2948, CARELESS, "")).filteredOn(status -> status == 200).hasSize(2922);
    assertThat(openMany(150, GOOD, "")).containsOnly(200);
    assertThat(openMany(1, CARELESS, "")).containsOnly(503);
    Await.until("a full node", () -> subscribers().size() == 3072);
    assertThat(subscribers()).filteredOn(s -> s.get("address").asText().equals(GOOD)).hasSize(300);
    assertThat(metric("skytile_streams_refused_total")).isGreaterThanOrEqualTo(27);
    assertThat(metric("skytile_limit_evicted_total{limit=\"open streams\"}"))
        .isGreaterThanOrEqualTo(150);
  }

  @Test
  void unreadReplaysGiveWayAndAGapInIdsMakesNoReplay() throws Exception {
    assertThat(openMany(64, CARELESS, "from=1")).containsOnly(200);
    assertThat(openMany(70, CARELESS, "from=" + (last - 100 * STEP))).containsOnly(200);
    assertThat(subscribers())
        .hasSize(134)
        .filteredOn(SubscribersEndToEndTest::isAtStart)
        .hasSize(64);

    RawClient another = stream(GOOD, "from=1&history=false&until=" + last);
    assertThat(another.answer().status()).isEqualTo(200);
    assertThat(another.rest()).endsWith("\r\n0\r\n\r\n");
    assertThat(subscribers()).filteredOn(SubscribersEndToEndTest::isAtStart).hasSize(63);

    assertThat(openMany(1, CARELESS, "from=1")).containsOnly(200);
    Await.until("the stalls", () -> metric("skytile_streams_stalled") == 64);
    assertThat(openMany(1, CARELESS, "from=1")).containsOnly(200);
    assertThat(subscribers()).filteredOn(SubscribersEndToEndTest::isAtStart).hasSize(64);
  }

  @Test
  void largeWatchlistsGiveWayToASmallerOne() throws Exception {
    int admitted = 0;
    while (admitted <= 20 && watch(CARELESS, 200_000) == 200) {
      admitted++;
    }
    assertThat(admitted).isBetween(4, 20);
    assertThat(watch(GOOD, 200_000)).isEqualTo(200);
    for (int small = 0; small < 3; small++) {
      assertThat(watch(CARELESS, 80_000)).isEqualTo(200);
    }
    assertThat(subscribers()).filteredOn(s -> s.get("address").asText().equals(GOOD)).hasSize(1);
  }

  @Test
  void anOperatorListsLimitsAndDrops() throws Exception {
    openMany(3, CARELESS, "where=flux%3E7");
    RawClient good = stream(GOOD, "");
    assertThat(good.answer().status()).isEqualTo(200);
    Await.until("the first bytes", () -> subscribers().getLast().get("sentBytes").asLong() > 0);
    assertThat(CommandRun.of("subscribers list", dir).succeeds())
        .containsPattern("127.0.0.2 +live +[1-9][0-9]+ +0.0 +where=flux>7");

    assertThat(CommandRun.of("subscribers limit 127.0.0.2 1", dir).succeeds())
        .contains("2 streams");
    RawClient.assertRefused(stream(CARELESS, "").answer(), 503, "operator limits 127.0.0.2 to 1");
    assertThat(open.get(2).rest()).doesNotEndWith("0\r\n\r\n");
    assertThat(CommandRun.of("subscribers list", dir).succeeds()).contains("limits 127.0.0.2 to 1");

    String id = subscribers().getLast().get("id").asText();
    CommandRun.of("subscribers drop " + id, dir).succeeds();
    assertThat(good.rest()).doesNotEndWith("0\r\n\r\n");
    CommandRun.of("subscribers drop " + id, dir).failsSaying("no node has a stream");
    CommandRun.of("subscribers limit nobody 1", dir).failsSaying("not an IP address");
    CommandRun.of("subscribers limit 127.0.0.2 none", dir).succeeds();
    assertThat(openMany(1, CARELESS, "")).containsOnly(200);
    assertThat(RawClient.get(port, "/v1/admin/subscribers").status()).isEqualTo(401);
  }

  @Test
  void anOperatorSeesAndLimitsReadersOfTheFeedToo() throws Exception {
    RawClient feed = request(CARELESS, "/v1/feed/news?atOnce=true&held=" + last);
    assertThat(feed.answer().status()).isEqualTo(200);
    save("70,10,300,40\n");
    assertThat(feed.head("GET /v1/feed/news?atOnce=true&held=" + last).answer().status())
        .isEqualTo(200);
    assertThat(subscribers().getFirst().get("completeThrough").asLong()).isEqualTo(last);
    RawClient pooled = request(CARELESS, "/v1/feed/news?atOnce=true");
    assertThat(pooled.answer().status()).isEqualTo(200);
    assertThat(subscribers()).hasSize(2);
    assertThat(pooled.head("GET /v1/feed/slices?of=rows&after=" + (last - 1)).answer().status())
        .isEqualTo(200);
    assertThat(subscribers()).as("without a proxy's connection that went on to slices").hasSize(1);
    assertThat(CommandRun.of("subscribers list", dir).succeeds())
        .containsPattern("127.0.0.2 +feed +[1-9][0-9]+ +0.0");

    CommandRun.of("subscribers limit 127.0.0.2 1", dir).succeeds();
    RawClient.assertRefused(request(CARELESS, "/v1/feed/news").answer(), 503, "operator limits");
    assertThat(CommandRun.of("subscribers limit 127.0.0.2 0", dir).succeeds())
        .contains("1 streams");
    assertThat(feed.rest()).isEmpty();
    RawClient.assertRefused(
        request(CARELESS, "/v1/feed/slices?after=0&of=rows").answer(), 503, "operator limits");
    RawClient.assertRefused(request(CARELESS, "/v1/feed/rows").answer(), 503, "operator limits");
    CommandRun.of("subscribers limit 127.0.0.2 none", dir).succeeds();
  }

  @Test
  void lagIsHowLongAnExposureHasWaitedForASubscriber() throws Exception {
    openMany(1, GOOD, "");
    save("70,10,300,40\n".repeat(600));
    Await.until(
        "the reader to catch up",
        () -> subscribers().getFirst().get("completeThrough").asLong() == last);
    assertThat(metric("skytile_stream_lag_seconds")).isZero();
    save("70,10,300,40\n".repeat(600));
    Await.until("a lag", () -> metric("skytile_stream_lag_seconds") > 0);
    Await.until("a lag of 3 s", () -> subscribers().getFirst().get("lagSeconds").asDouble() > 3);
    Await.until(
        "the stall", () -> subscribers().getFirst().get("state").asText().equals("stalled"));
    assertThat(metric("skytile_stream_lag_seconds")).isZero();
  }

  @Test
  void aSlowReaderEitherLagsOrIsStalled() throws Exception {
    openMany(1, GOOD, "");
    for (int exposure = 0; exposure < 3; exposure++) {
      save("90,10,300,40\n".repeat(600));
    }
    Await.until("a lag", () -> metric("skytile_stream_lag_seconds") > 0);
    String own = "skytile_stream_reader_lag_seconds{stream=" + subscribers().getFirst().get("id");
    Await.until(
        "its own lag",
        () -> {
          open.getFirst().socket.getInputStream().skipNBytes(10_000);
          return RawClient.get(port, "/metrics").text().contains(own);
        });
    assertThat(metric("skytile_stream_delivered_bytes_total")).isPositive();
    assertThat(metric("skytile_pool_cpu_seconds_total{pool=\"sender\"}")).isPositive();
    int unseen = 0;
    for (int read = 0; read < 80; read++) {
      open.getFirst().socket.getInputStream().skipNBytes(10_000);
      Thread.sleep(100);
      boolean isSeen =
          metric("skytile_stream_lag_seconds") > 0 || metric("skytile_streams_stalled") > 0;
      unseen = isSeen ? 0 : unseen + 1;
      // Its state may change between the two scrapes of one look.
      assertThat(unseen).as("looks in a row that found it in no metric").isLessThan(2);
    }
  }

  @Test
  void subscribersLeaveDescriptorsForStorage() throws Exception {
    assertThat(openMany(600, CARELESS, "")).containsOnly(200);
    double before = metric("process_files_max_files");
    // As if storage had taken nearly all that were free.
    limitDescriptors((long) metric("process_files_open_files") + 40);
    try {
      Await.until("evictions", () -> subscribers().size() < 480);
      for (int more = 0; more < 250; more++) {
        assertThat(openMany(1, "127.0.1." + (more + 1), "")).containsOnly(200);
      }
      save("50,60,300,40\n");
      assertThat(metric("process_files_max_files") - metric("process_files_open_files"))
          .isGreaterThan(100);
    } finally {
      limitDescriptors((long) before);
    }
    Await.until("a free slot", () -> openMany(1, CARELESS, "").contains(200));
  }

  private static void limitDescriptors(long count) throws Exception {
    String pid = Long.toString(cluster.local().node(0).process().orElseThrow().pid());
    Process prlimit =
        new ProcessBuilder("prlimit", "--pid", pid, "--nofile=" + count + ":").start();
    assertThat(prlimit.waitFor()).isZero();
  }

  private static boolean isAtStart(JsonNode subscriber) {
    return subscriber.get("completeThrough").asLong() < 2 * STEP;
  }

  private List<Integer> openMany(int count, String from, String query) throws IOException {
    List<Integer> statuses = new ArrayList<>();
    // Thousands come in batches, and a few in order.
    while (statuses.size() < count) {
      List<RawClient> batch = new ArrayList<>();
      for (int left = Math.min(count - statuses.size(), 1 + count / 30); left > 0; left--) {
        batch.add(stream(from, query));
      }
      for (RawClient each : batch) {
        statuses.add(each.answer().status());
      }
    }
    return statuses;
  }

  private RawClient stream(String from, String query) throws IOException {
    return request(from, "/v1/alerts?" + query);
  }

  private RawClient request(String from, String target) throws IOException {
    open.add(new RawClient(port, from));
    return open.getLast().head("GET " + target);
  }

  /** Each list lies at a declination of its own, since equal lists are held once. */
  private int watch(String from, int rows) throws IOException {
    double dec = open.size() / 10.0;
    String body =
        IntStream.range(0, rows)
            .mapToObj(row -> row / 1000.0 + "," + dec + ",2\n")
            .collect(
                Collectors.joining(
                    "",
                    "--b\r\nContent-Disposition: form-data; name=watchlist\r\n\r\nra,dec,radius\n",
                    "\r\n--b--\r\n"));
    open.add(new RawClient(port, from));
    String type = "Content-Type: multipart/form-data; boundary=b";
    return open.getLast()
        .head("POST /v1/alerts", type, "Content-Length: " + body.length())
        .write(body)
        .answer()
        .status();
  }

  private static List<JsonNode> subscribers() throws IOException {
    JsonNode nodes = Json.MAPPER.readTree(CommandRun.of("subscribers list --json", dir).succeeds());
    return nodes.valueStream().flatMap(node -> node.get("subscribers").valueStream()).toList();
  }

  private static double metric(String name) throws IOException {
    return RawClient.get(port, "/metrics")
        .text()
        .lines()
        .filter(line -> line.startsWith(name + " "))
        .mapToDouble(line -> Double.parseDouble(line.substring(name.length() + 1)))
        .findAny()
        .orElseThrow();
  }

  private static void save(String rows) throws InterruptedException {
    byte[] csv = ("ra,dec,flux,fluxErr\n" + rows).getBytes(US_ASCII);
    Upload upload = new Upload(last + STEP, 61_000, "g", Upload.CSV, csv).with("previous", last);
    assertThat(client.save(upload, Duration.ofSeconds(60))).isInstanceOf(Outcome.Saved.class);
    last += STEP;
  }
}
