package skytile.serve.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.commons.io.IOUtils;
import org.apache.commons.lang3.StringUtils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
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
import skytile.deployment.LocalMirror;
import skytile.deployment.LocalNode;
import skytile.exposure.Column;
import skytile.exposure.DetectionLayout;
import skytile.exposure.Ids;
import skytile.node.TestCluster;
import skytile.publish.send.ArrowStream;
import skytile.publish.send.AvroContainer;
import skytile.publish.send.JsonLines;
import skytile.publish.send.StreamFormat;
import skytile.sky.Healpix;
import skytile.world.LongRun;

/**
 * The stated limits in combination, on nodes and a mirror with the least memory. The survey has 128
 * columns with the longest names, a withdrawn pile-up, a history that is just short enough to be
 * held, and a crowded field. Take others with {@code -Dskytile.seed} and {@code -Dskytile.memory}.
 */
@Timeout(300)
@LongRun
class LimitsTogetherEndToEndTest {
  private static final long SEED = Long.getLong("skytile.seed", 1);
  private static final int MEMORY_MIB = Integer.getInteger("skytile.memory", 512);
  private static final int SCALE = MEMORY_MIB / 512;
  private static final Duration MINUTE = Duration.ofMinutes(1);
  private static final int TWINS = 3000;
  private static final int PILES = 60;
  private static final int STARS = 510;
  private static final String CORE = "ra,dec,flux,fluxErr";
  private static final String AT_PILE = "40,20,700,50\n";
  private static final String AT_HELD = "50,20,700,50\n";
  private static final List<String> FORMATS =
      List.of(AvroContainer.MEDIA_TYPE, JsonLines.MEDIA_TYPE, ArrowStream.MEDIA_TYPE);
  private static final ExecutorService THREADS = Executors.newVirtualThreadPerTaskExecutor();

  private static TestCluster cluster;
  private static LocalMirror mirror;
  private static Client client;
  private static URI node;
  private static long last;
  private static String stars;
  private static long plainPile;
  private static List<LargeRequest> kinds;

  @BeforeAll
  static void survey(@TempDir Path dir) throws Exception {
    SplittableRandom random = new SplittableRandom(SEED);
    cluster =
        TestCluster.start(
            dir.resolve("cluster"), 3, Map.of("memory-mib", "" + MEMORY_MIB, "shards", "4"));
    client = cluster.client();
    node = cluster.local().urls().getFirst();
    mirror = new LocalMirror(dir.resolve("mirror"));
    mirror.start(cluster.local().urls(), "--no-warm-up", "--memory-mib=" + MEMORY_MIB);
    for (int pile = 0; pile < PILES; pile++) {
      save(CORE + "\n" + AT_PILE.repeat(TWINS));
    }
    for (long id : withdrawn().toArray()) {
      order("/v1/admin/withdrawals/" + id + "?reason=astrometry");
    }
    plainPile = save(CORE + "\n" + AT_PILE);
    List<Column> columns = declare(random);
    int held = LongHistory.mostShort(DetectionLayout.of(columns).ofHistories());
    save(CORE + "\n" + AT_HELD.repeat(held));
    long twins = save(CORE + "\n" + AT_HELD.repeat(64));
    long widePile = save(CORE + "\n" + AT_PILE);
    save(
        CORE
            + "\n"
            + lines(
                100_000,
                row ->
                    "%s,%s,500,50"
                        .formatted(150 + row % 320 * 0.003, Math.floorDiv(row, 320) * 0.003)));
    String names = columns.stream().map(it -> "," + it.name()).collect(Collectors.joining());
    stars =
        CORE
            + names
            + "\n"
            + lines(
                STARS,
                row ->
                    "%s,-30,%s,50".formatted(10 + row * 0.003, 5000 + row)
                        + ",1".repeat(columns.size()));
    for (int visit = 0; visit < 12; visit++) {
      save(stars);
    }
    kinds = kinds(twins, widePile);
    mirror.awaitReady(MINUTE);
  }

  /** Whole pages of the history have none of them. */
  private static LongStream withdrawn() {
    return LongStream.rangeClosed(4, PILES - 3).filter(id -> id % 20 > 3);
  }

  private static List<Column> declare(SplittableRandom random) throws Exception {
    List<Column.Type> types = List.of(Column.Type.values());
    List<Column> columns =
        IntStream.range(0, Column.MAX_COUNT)
            .mapToObj(
                it ->
                    new Column(
                        StringUtils.rightPad("c" + it, 64, 'x'),
                        types.get(random.nextInt(types.size())),
                        random.nextInt(8) > 0))
            .toList();
    order(
        "/v1/admin/columns?add="
            + columns.stream().map(Column::toString).collect(Collectors.joining(",")));
    return columns;
  }

  private static List<LargeRequest> kinds(long twins, long widePile) {
    List<LargeRequest> all = new ArrayList<>();
    String escaped = "a" + "\u0001".repeat(1000) + "b";
    String longest = "a" + "\u0001".repeat(1_000_000) + "b";
    Map<Long, String> places =
        new TreeMap<>(
            Map.of(plainPile, "40,20", twins, "50,20", widePile, "40,20", last, "10,-30"));
    for (String format : FORMATS) {
      places.forEach(
          (id, place) -> {
            all.add(new LargeRequest(range(id), format, ""));
            all.add(
                new LargeRequest(
                    range(id) + "&matches=true",
                    format,
                    (place + ",900," + escaped + "\n")
                        .repeat(id == last ? Math.min(40_000, 8000 * SCALE) : 500)));
          });
      all.add(
          new LargeRequest(
              range(last) + "&matches=true&history=false",
              format,
              "10,-30,900,\n".repeat(90_000 * SCALE)));
    }
    for (String format : List.of("json", "avro")) {
      places
          .keySet()
          .forEach(
              id ->
                  all.add(
                      LargeRequest.get("/v1/alerts/" + Ids.alertId(id, 0) + "?format=" + format)));
    }
    for (String format : List.of("json", "csv", "votable")) {
      all.add(LargeRequest.get("/v1/objects/" + Healpix.index(29, 40, 20) + "?format=" + format));
    }
    for (String format : List.of("json", "avro", "parquet", "arrow", "csv")) {
      all.add(LargeRequest.get("/v1/objects?limit=10000&format=" + format));
      all.add(new LargeRequest("/v1/objects?format=" + format, "*/*", "150.5,0.5,400," + longest));
    }
    for (String format : List.of("parquet", "arrow", "csv")) {
      for (String cone : List.of("50,20,9," + longest, "40,20,9," + escaped, "150.5,0.5,900,a")) {
        all.add(new LargeRequest("/v1/light-curves?format=" + format, "*/*", cone));
      }
    }
    all.add(LargeRequest.get("/v1/scs?RA=150.5&DEC=0.5&SR=1"));
    all.add(LargeRequest.get("/tap/sync?LANG=ADQL&QUERY=SELECT+*+FROM+objects+ORDER+BY+lastFlux"));
    all.add(LargeRequest.get("/v1/exposures?limit=5000"));
    return all;
  }

  @AfterAll
  static void stop() throws Exception {
    THREADS.shutdownNow();
    client.close();
    mirror.close();
    cluster.close();
  }

  @AfterEach
  void noProcessRanOutOfMemory() throws IOException {
    List<String> logs = new ArrayList<>(List.of(mirror.log()));
    for (LocalNode each : cluster.local().nodes()) {
      logs.add(Files.readString(each.logFile()));
    }
    assertThat(
            logs.stream().flatMap(String::lines).filter(it -> it.contains("OutOfMemory")).limit(3))
        .isEmpty();
    assertThat(mirror.process().isAlive()).isTrue();
    for (LocalNode each : cluster.local().nodes()) {
      assertThat(each.process()).isPresent();
    }
  }

  @Test
  void everyFormatListsTheWithdrawnIdsOfALongHistory() throws Exception {
    AlertSchema schema = Recipe.of(Recipe.NEWEST).schema();
    StreamEvent.Alert alert = alerts(Subscription.range(plainPile, plainPile)).getFirst();
    long[] expected =
        withdrawn()
            .flatMap(id -> IntStream.range(0, TWINS).mapToLong(row -> Ids.alertId(id, row)))
            .toArray();
    long[] listed =
        ((List<?>) alert.decode().get("withdrawnIds"))
            .stream().mapToLong(it -> (Long) it).toArray();
    assertThat(Arrays.mismatch(listed, expected)).isEqualTo(-1);
    for (String codec : List.of("deflate", "zstandard")) {
      assertSame(
          alerts(Subscription.range(plainPile, plainPile).with("codec", codec)).getFirst().bytes(),
          alert.bytes());
    }
    for (URI server : List.of(node, mirror.url())) {
      for (StreamFormat format :
          List.of(
              AvroContainer.PLAIN,
              new JsonLines(schema, false, false),
              new ArrowStream(schema, false, false, false))) {
        ByteArrayOutputStream whole = new ByteArrayOutputStream();
        List.of(format.header(schema), format.block(1, alert.bytes()), format.trailer())
            .forEach(whole::writeBytes);
        assertSame(
            new LargeRequest(range(plainPile), format.mediaType(), "")
                .read(server, Integer.MAX_VALUE),
            whole.toByteArray());
      }
    }
  }

  @Test
  void aCrowdTakesTheAlertOfAWithdrawnPileUp() throws Exception {
    List<LargeRequest> crowd =
        IntStream.range(0, 300 * SCALE)
            .mapToObj(it -> new LargeRequest(range(plainPile), FORMATS.get(it % 3), ""))
            .toList();
    assertThat(storm(node, crowd, new SplittableRandom(SEED), 100_000)).isEqualTo(crowd.size());
  }

  @Test
  void nearlyAllStreamsHaveThresholdsOfTheirOwn() throws Exception {
    List<HttpURLConnection> links = new ArrayList<>();
    for (int stream = 1; stream <= 1400 * SCALE; stream++) {
      links.add(
          LargeRequest.get(range(last + 1) + "&history=false&where=flux%3E" + (5000 + stream / 1e5))
              .send(node));
      assertThat(links.getLast().getResponseCode()).isEqualTo(200);
    }
    List<Future<Long>> lengths =
        links.stream()
            .map(
                link ->
                    THREADS.submit(
                        () -> link.getInputStream().transferTo(OutputStream.nullOutputStream())))
            .toList();
    deliverWithinTheMinute(node);
    for (Future<Long> length : lengths) {
      assertThat(length.get()).isGreaterThan(500L * STARS).isEqualTo(lengths.getFirst().get());
    }
    links.forEach(HttpURLConnection::disconnect);
  }

  @Test
  void eachKindIsServedAlone() throws Exception {
    for (LargeRequest kind : kinds) {
      // Parquet packs a repeated name a thousandfold.
      int bytes = kind.target().endsWith("parquet") ? 256 << 10 : 4 << 20;
      assertThat(kind.read(cluster.local().urls().get(1), bytes)).as("%s", kind).isNotEmpty();
    }
  }

  @Test
  void manyOfOneKindAreServedOrRefused() throws Exception {
    SplittableRandom random = new SplittableRandom(SEED);
    for (LargeRequest kind : kinds) {
      if (kind.target().matches(".*(scs|tap|json).*")
          || kind.accept().equals(JsonLines.MEDIA_TYPE)) {
        int _ =
            storm(
                node,
                Collections.nCopies(kind.watchlist().isEmpty() ? 16 : 6, kind),
                random,
                1 << 20);
      }
    }
  }

  @Test
  void soIsAnyMixtureOfThem() throws Exception {
    SplittableRandom random = new SplittableRandom(SEED);
    for (URI server : List.of(node, mirror.url())) {
      List<LargeRequest> crowd =
          random.ints(120L * SCALE, 0, kinds.size()).mapToObj(kinds::get).toList();
      assertThat(storm(server, crowd, random, 12 << 20)).isPositive();
    }
  }

  /**
   * Sends all at once. Each reads up to so many bytes and then stalls, until an ordinary subscriber
   * has had an exposure from beside them. Gives how many were served.
   */
  private static int storm(
      URI server, List<LargeRequest> crowd, SplittableRandom random, int mostBytes)
      throws Exception {
    Queue<HttpURLConnection> links = new ConcurrentLinkedQueue<>();
    Semaphore uploads = new Semaphore(8);
    List<Future<Boolean>> outcomes = new ArrayList<>();
    for (LargeRequest request : crowd) {
      int bytes = random.nextInt(mostBytes);
      outcomes.add(THREADS.submit(() -> isServed(request, server, bytes, links, uploads)));
    }
    try {
      deliverWithinTheMinute(server);
      int served = 0;
      for (Future<Boolean> outcome : outcomes) {
        served += outcome.get() ? 1 : 0;
      }
      return served;
    } finally {
      links.forEach(HttpURLConnection::disconnect);
    }
  }

  /** The semaphore spares this process's own heap, which holds each body while it is sent. */
  private static boolean isServed(
      LargeRequest request,
      URI server,
      int bytes,
      Queue<HttpURLConnection> links,
      Semaphore uploads)
      throws IOException, InterruptedException {
    int permits = request.watchlist().length() > 4 << 20 ? 1 : 0;
    uploads.acquire(permits);
    try {
      HttpURLConnection link = request.send(server);
      links.add(link);
      if (link.getResponseCode() != 200) {
        String why = new String(link.getErrorStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(link.getResponseCode()).as("%s: %s", request, why).isEqualTo(503);
        assertThat(why).isNotBlank();
        return false;
      }
      long _ = IOUtils.skip(link.getInputStream(), bytes);
      return true;
    } catch (SocketTimeoutException silence) {
      throw new IOException("a minute of silence for " + request, silence);
    } catch (IOException evicted) {
      return false;
    } finally {
      uploads.release(permits);
    }
  }

  /** On one connection, so that a cut is a failure. */
  private static void deliverWithinTheMinute(URI server) throws Exception {
    HttpURLConnection link = LargeRequest.get(range(last + 1)).send(server);
    assertThat(link.getResponseCode()).isEqualTo(200);
    save(stars);
    Future<Long> count =
        THREADS.submit(
            () -> {
              long sum = 0;
              try (var alerts =
                  new DataFileStream<>(link.getInputStream(), new GenericDatumReader<>())) {
                while (alerts.hasNext()) {
                  sum += alerts.getBlockCount();
                  var _ = alerts.nextBlock();
                }
              }
              return sum;
            });
    assertThat(count.get(1, TimeUnit.MINUTES)).isEqualTo(STARS);
  }

  private static long save(String csv) throws InterruptedException {
    last++;
    Upload upload =
        new Upload(
            last, 61_000 + last / 2880.0, "r", Upload.CSV, csv.getBytes(StandardCharsets.UTF_8));
    assertThat(client.save(upload, MINUTE)).isInstanceOf(Outcome.Saved.class);
    return last;
  }

  private static void order(String target) throws Exception {
    try (Client admin = new Client(cluster.endpoints().withToken(cluster.local().adminToken()))) {
      assertThat(admin.post(target, MINUTE).status()).isEqualTo(200);
    }
  }

  private static List<StreamEvent.Alert> alerts(Subscription wanted) throws InterruptedException {
    try (AlertStream stream = client.alerts(wanted)) {
      return stream.nextAlerts();
    }
  }

  private static String range(long exposureId) {
    return "/v1/alerts?from=%1$s&until=%1$s".formatted(exposureId);
  }

  private static String lines(int count, IntFunction<String> line) {
    return IntStream.range(0, count).mapToObj(line).collect(Collectors.joining("\n", "", "\n"));
  }

  private static void assertSame(byte[] got, byte[] expected) {
    assertThat(Arrays.mismatch(got, expected)).isEqualTo(-1);
  }
}
