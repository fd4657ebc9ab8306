package skytile.telescope;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.Collectors.toMap;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import skytile.client.Client;
import skytile.client.Endpoints;
import skytile.client.FakeNode;
import skytile.exposure.Band;
import skytile.exposure.Chips;
import skytile.exposure.ContentHash;
import skytile.exposure.Exposure;
import skytile.exposure.Heading;
import skytile.table.Mapping;
import skytile.table.UnitsHistory;
import skytile.table.input.UploadFormat;
import skytile.table.input.UploadReader;

/** A watcher that a test steps, on a real folder, with a map for its cluster. */
final class WatchRig implements AutoCloseable {
  static final String COVERAGE =
      "chip,limitFlux,ra1,dec1,ra2,dec2,ra3,dec3,ra4,dec4\n0,900,0,0,9,0,9,9,0,9\n";

  final NavigableMap<Long, Exposure> saved = new ConcurrentSkipListMap<>();
  final Path log;
  Optional<Path> spareLog = Optional.empty();
  BitSet chips = new BitSet();
  Set<IngestSettings.Option> options = Set.of();

  /** The status that every upload gets, if not 0. */
  volatile int refusal;

  volatile long skipped = -1;
  volatile UnitsHistory units = UnitsHistory.NONE;
  volatile String causeOfForks = "restore";
  volatile boolean awaitsReopen;
  final List<ClusterHistory.Timeline> timelines =
      new CopyOnWriteArrayList<>(List.of(new ClusterHistory.Timeline(ClusterHistory.UNNAMED, 0)));
  private long timelinesDrawn;

  final Path inbox;

  private final StringWriter output = new StringWriter();
  private final FakeNode node = new FakeNode(this::answer);
  private final Connection connection =
      new Connection(
          () -> new Client(new Endpoints(List.of(node.url()), Optional.empty(), Optional.empty())));
  private Watcher watcher;
  private final AtomicLong nanos = new AtomicLong();

  WatchRig(Path inbox) throws IOException {
    this.inbox = inbox;
    log = inbox.resolve(".skytile-sent");
  }

  /** A row of the exposure with this number, whose id is left out if it is 0. */
  static String row(long id, int number, int place) {
    return (id == 0 ? "" : id + ",") + (60_000 + number) + ",r,1." + place + "1,1,1,1\n";
  }

  static String table(long id, int number, int place) {
    return TestFiles.HEADER.substring(id == 0 ? "exposureId,".length() : 0)
        + row(id, number, place);
  }

  void restart() throws IOException {
    if (watcher != null) {
      watcher.close();
    }
    watcher =
        new Watcher(
            inbox,
            log,
            spareLog,
            settings(),
            nanos::get,
            connection,
            new IngestOutput(new PrintWriter(output), new PrintWriter(output)));
  }

  private IngestSettings settings() {
    return new IngestSettings(Mapping.NONE, options, chips);
  }

  /** Runs plain ingest, with the watcher's settings and log. */
  void ingest(Path path) throws Exception {
    Ingest.run(
        List.of(path),
        Withdrawing.NONE,
        settings(),
        () -> new Client(connection.get().endpoints()),
        Duration.ofMinutes(1),
        status -> Receipts.in(log, status),
        new IngestOutput(new PrintWriter(output), new PrintWriter(output)));
  }

  Client.Status status() throws InterruptedException {
    return connection.get().status();
  }

  Watcher watcher() {
    return watcher;
  }

  void poll() throws IOException, InterruptedException {
    nanos.addAndGet(Duration.ofSeconds(3).toNanos());
    watcher.poll();
  }

  /** Lets it do all that it will, and returns the number of each saved exposure. */
  List<Integer> settle() throws IOException, InterruptedException {
    for (int quiet = 0; quiet < 4; ) {
      int before = saved.size();
      poll();
      quiet = saved.size() == before ? quiet + 1 : 0;
    }
    return numbers();
  }

  List<Integer> numbers() {
    return saved.values().stream().map(each -> (int) each.mjd() - 60_000).toList();
  }

  void restoreTo(long id) {
    saved.tailMap(id, false).clear();
  }

  /** Begins a timeline, as a restore does that knows itself for one. */
  void fork() {
    long last = saved.isEmpty() ? 0 : saved.lastKey();
    timelines.add(new ClusterHistory.Timeline(HexFormat.of().toHexDigits(++timelinesDrawn), last));
    awaitsReopen = true;
  }

  void foundAnew() {
    saved.clear();
    timelines.clear();
    fork();
    awaitsReopen = false;
  }

  String output() {
    return output.toString();
  }

  private void answer(HttpExchange exchange) throws IOException {
    String path = exchange.getRequestURI().getPath();
    Map<String, String> query =
        Stream.ofNullable(exchange.getRequestURI().getQuery())
            .flatMap(text -> Stream.of(text.split("&")))
            .map(pair -> pair.split("=", 2))
            .collect(toMap(pair -> pair[0], pair -> pair[1]));
    long last = saved.isEmpty() ? 0 : saved.lastKey();
    if (path.equals("/v1/status")) {
      reply(
          exchange,
          200,
          Map.of(
              "lastSaved",
              last,
              "lastPublished",
              last,
              "backlog",
              0,
              "timelines",
              listedTimelines()));
    } else if (path.equals("/v1/exposures")) {
      double fromMjd = Double.parseDouble(query.getOrDefault("fromMjd", "0"));
      double untilMjd = Double.parseDouble(query.getOrDefault("untilMjd", "1e6"));
      var tail =
          saved.tailMap(Long.valueOf(query.get("from"))).values().stream()
              .filter(each -> each.mjd() >= fromMjd && each.mjd() <= untilMjd);
      reply(exchange, 200, Map.of("exposures", tail.map(WatchRig::entry).toList()));
    } else if (path.equals("/v1/columns")) {
      reply(exchange, 200, Map.of("columns", List.of(), "units", units));
    } else if (path.equals("/v1/skips")) {
      var skips =
          Stream.of(skipped)
              .filter(id -> id > 0)
              .map(id -> Map.of("exposureId", id, "previous", id - 1));
      reply(exchange, 200, Map.of("skips", skips.toList()));
    } else if (!exchange.getRequestMethod().equals("PUT")) {
      reply(exchange, 404, Map.of("error", "no route"));
    } else if (refusal != 0) {
      reply(exchange, refusal, Map.of("error", "not taken"));
    } else if (Long.parseLong(query.get("previous")) > Math.max(last, skipped)) {
      reply(exchange, 425, Map.of("error", "too early", "lastSaved", last));
    } else if (awaitsReopen && !query.containsKey("receipt")) {
      reply(exchange, 409, Map.of("error", "run skytile reopen", "awaits", "reopen"));
    } else {
      long id = Long.parseLong(path.replaceFirst(".*/", ""));
      List<Integer> missing =
          Stream.ofNullable(query.get("missingChips"))
              .flatMap(list -> Chips.parse(list).stream().boxed())
              .toList();
      Exposure sent =
          read(exchange, new Heading(id, Double.parseDouble(query.get("mjd")), Band.R, missing));
      boolean isInOrder =
          last == 0 || sent.mjd() >= saved.get(last).mjd() || "true".equals(query.get("jump"));
      if (!saved.containsKey(id) && Long.parseLong(query.get("previous")) >= last && isInOrder) {
        saved.put(id, sent);
      }
      if (saved.containsKey(id) && ContentHash.of(saved.get(id)).equals(ContentHash.of(sent))) {
        reply(
            exchange,
            201,
            Map.of(
                "detections",
                sent.size(),
                "exposureId",
                id,
                "receipt",
                "r3." + id + "." + Sent.hashOf(sent)));
      } else {
        reply(exchange, 409, Map.of("error", "other content"));
      }
    }
  }

  private List<Object> listedTimelines() {
    return timelines.stream()
        .<Object>map(
            it -> Map.of("id", it.id(), "forkedAfter", it.forkedAfter(), "cause", causeOfForks))
        .toList();
  }

  private static Map<String, Object> entry(Exposure each) {
    return Map.of(
        "exposureId",
        each.id(),
        "mjd",
        each.mjd(),
        "band",
        "r",
        "alerts",
        each.size(),
        "missingChips",
        each.missingChips(),
        "hasCoverage",
        !each.coverage().isEmpty());
  }

  private static Exposure read(HttpExchange exchange, Heading heading) throws IOException {
    String body = new String(exchange.getRequestBody().readAllBytes(), ISO_8859_1);
    Map<String, String> parts =
        Pattern.compile("(?s)name=(\\w+)\r\n\r\n(.*?)\r\n--[-0-9a-f]{36}")
            .matcher(body)
            .results()
            .collect(toMap(part -> part.group(1), part -> part.group(2)));
    return UploadReader.read(
            heading,
            List.of(
                UploadReader.Part.whole(
                    UploadFormat.AVRO, bytes(parts.getOrDefault("detections", body)))),
            Optional.ofNullable(parts.get("coverage")).map(WatchRig::bytes),
            List.of(),
            Exposure.MAX_DETECTIONS)
        .whole();
  }

  private static ByteBuffer bytes(String text) {
    return ByteBuffer.wrap(text.getBytes(ISO_8859_1));
  }

  private static void reply(HttpExchange exchange, int status, Object json) throws IOException {
    byte[] body = new ObjectMapper().writeValueAsBytes(json);
    // On a connection that is kept, each small answer would wait for a delayed acknowledgment.
    FakeNode.answering(status, Map.of("Connection", "close"), body).handle(exchange);
  }

  @Override
  public void close() {
    if (watcher != null) {
      watcher.close();
    }
    connection.close();
    node.close();
  }
}
