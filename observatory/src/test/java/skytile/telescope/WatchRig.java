package skytile.telescope;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.Collectors.toMap;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.avro.generic.GenericRecord;
import skytile.client.Client;
import skytile.client.Endpoints;
import skytile.client.FakeNode;
import skytile.exposure.Band;
import skytile.exposure.Chips;
import skytile.exposure.ContentHash;
import skytile.exposure.Exposure;
import skytile.exposure.Heading;
import skytile.exposure.Ids;
import skytile.table.Mapping;
import skytile.table.UploadFormat;
import skytile.table.UploadReader;

/** A watcher that a test steps, on a real folder, with a map for its cluster. */
final class WatchRig implements AutoCloseable {
  static final String COVERAGE =
      "chip,limitFlux,ra1,dec1,ra2,dec2,ra3,dec3,ra4,dec4\n0,900,0,0,9,0,9,9,0,9\n";

  final NavigableMap<Long, Exposure> saved = new ConcurrentSkipListMap<>();
  final Path log;
  BitSet chips = new BitSet();
  boolean statesChips = true;
  Optional<Boolean> coverage = Optional.of(false);
  boolean allowsGaps;
  boolean allowsJumps;
  boolean markers;
  boolean trustsRenames;
  Optional<Duration> settle = Optional.empty();
  Optional<Duration> chipDeadline = Optional.empty();
  volatile boolean refusesUploads;
  volatile int refusal = 401;
  volatile boolean isOfRelease3;

  /** A shell command that runs in the folder during the next upload, which takes a minute. */
  final AtomicReference<String> duringAnUpload = new AtomicReference<>("");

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
    watcher =
        new Watcher(
            inbox,
            log,
            settings(),
            new Promises(markers, trustsRenames, settle, chipDeadline, coverage),
            nanos::get,
            connection,
            new IngestOutput(new PrintWriter(output), new PrintWriter(output)));
  }

  private IngestSettings settings() {
    return new IngestSettings(
        Mapping.NONE,
        false,
        allowsGaps,
        allowsJumps,
        false,
        Optional.of(chips).filter(_ -> statesChips));
  }

  /** Runs plain ingest on the folder, with the watcher's log. */
  void ingest() throws Exception {
    ingest(List.of(inbox), IngestSettings.DEFAULT);
  }

  /** The same on these paths, with the watcher's settings. */
  void ingest(List<Path> paths) throws Exception {
    ingest(paths, settings());
  }

  private void ingest(List<Path> paths, IngestSettings settings) throws Exception {
    Ingest.run(
        paths,
        settings,
        () -> new Client(connection.get().endpoints()),
        Duration.ofMinutes(1),
        Optional.of(log),
        new IngestOutput(new PrintWriter(output), new PrintWriter(output)));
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
      reply(exchange, 200, Map.of("lastSaved", last, "lastPublished", last, "backlog", 0));
    } else if (path.equals("/v1/exposures")) {
      var tail = saved.tailMap(Long.valueOf(query.get("from"))).values();
      reply(exchange, 200, Map.of("exposures", tail.stream().map(WatchRig::entry).toList()));
    } else if (path.equals("/v1/alerts")) {
      stream(exchange, Long.parseLong(query.get("from")), Long.parseLong(query.get("until")));
    } else if (path.equals("/v1/columns")) {
      reply(exchange, isOfRelease3 ? 404 : 200, Map.of("columns", List.of()));
    } else if (refusesUploads) {
      reply(exchange, refusal, Map.of("error", "not taken"));
    } else if (isOfRelease3 && query.containsKey("missingChips")) {
      reply(
          exchange, 400, Map.of("error", "unknown parameter 'missingChips'; this route takes mjd"));
    } else if (Long.parseLong(query.get("previous")) > last) {
      reply(exchange, 425, Map.of("error", "too early", "lastSaved", last));
    } else {
      stall(duringAnUpload.getAndSet(""));
      long id = Long.parseLong(path.replaceFirst(".*/", ""));
      List<Integer> missing =
          Stream.ofNullable(query.get("missingChips"))
              .flatMap(list -> Chips.parse(list).stream().boxed())
              .toList();
      Exposure sent =
          read(exchange, new Heading(id, Double.parseDouble(query.get("mjd")), Band.R, missing));
      boolean isInOrder =
          last == 0 || sent.mjd() >= saved.get(last).mjd() || "true".equals(query.get("jump"));
      if (!saved.containsKey(id) && Long.parseLong(query.get("previous")) == last && isInOrder) {
        saved.put(id, sent);
      }
      if (saved.containsKey(id) && ContentHash.of(saved.get(id)).equals(ContentHash.of(sent))) {
        reply(
            exchange,
            201,
            Map.of("detections", sent.size(), "exposureId", id, "receipt", "r" + id));
      } else {
        reply(exchange, 409, Map.of("error", "other content"));
      }
    }
  }

  private void stream(HttpExchange exchange, long from, long until) throws IOException {
    List<GenericRecord> records = new ArrayList<>();
    for (Exposure each : saved.subMap(from, true, until, true).values()) {
      for (int key : each.keys()) {
        records.add(FakeNode.alert(Ids.alertId(each.id(), key)));
      }
    }
    records.add(FakeNode.last(until));
    FakeNode.answering(200, Map.of(), FakeNode.container(FakeNode.EITHER, records, 1))
        .handle(exchange);
  }

  private void stall(String command) throws IOException {
    try {
      if (!command.isEmpty()) {
        TestFiles.shell(inbox, command);
        nanos.addAndGet(Duration.ofMinutes(1).toNanos());
      }
    } catch (InterruptedException e) {
      throw new InterruptedIOException();
    }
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
    connection.close();
    node.close();
  }
}
