package skytile.serve.kafka;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static skytile.cli.CommandRun.succeeding;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URLEncoder;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.arrow.flatbuf.Message;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import skytile.client.Client;
import skytile.client.Outcome;
import skytile.client.Upload;
import skytile.limit.MemoryShare;
import skytile.node.TestCluster;
import skytile.publish.send.ArrowStream;
import skytile.publish.send.AvroContainer;
import skytile.publish.send.JsonLines;
import skytile.world.Await;
import skytile.world.LongRun;

/**
 * Fills the smallest node with subscribers of one kind after another, and holds its live heap
 * against what the limits count for them. The collector is told to drop every cache first.
 */
@LongRun
@Timeout(600)
class LiveHeapEndToEndTest {
  private static final int MEMORY_MIB = 512;
  private static final int STREAMS = MemoryShare.maxStreams(MEMORY_MIB) - 36;
  private static final int PARTITIONS = 256;
  private static final int CATALOGS = 8;

  /** What the limit on streams allows for each, with its connection and a short filter. */
  private static final long STREAM_BYTES = 32 << 10;

  private static final Duration PATIENCE = Duration.ofMinutes(2);

  @TempDir Path dir;
  private final List<AutoCloseable> subscribers = new ArrayList<>();
  private TestCluster cluster;
  private Client client;
  private int port;
  private long last;

  @BeforeEach
  void start() throws Exception {
    cluster =
        TestCluster.start(
            dir.resolve("cluster"),
            1,
            Map.of(
                "memory-mib", "" + MEMORY_MIB,
                "shards", "4",
                "java-options", "-XX:SoftRefLRUPolicyMSPerMB=0"));
    client = cluster.client();
    port = cluster.endpoints().nodes().getFirst().getPort();
  }

  @AfterEach
  void stop() throws Exception {
    hangUp();
    client.close();
    cluster.close();
  }

  @Test
  void streamsThatNameWideCatalogs() throws Exception {
    addCatalogs();
    command(
        Stream.concat(Stream.of("columns", "add"), wideNames().map(it -> it + ":float")).toArray());
    expose(1, 1);
    long before = liveBytes();
    List<String> formats =
        List.of(AvroContainer.MEDIA_TYPE, JsonLines.MEDIA_TYPE, ArrowStream.MEDIA_TYPE);
    IntFunction<String> formatOf = it -> formats.get(it % formats.size());
    int all = (1 << CATALOGS) - 1;

    assertThat(open(_ -> near(all) + "&matches=true&progress=true", formatOf)).isEqualTo(STREAMS);
    assertThat(liveBytes() - before).as("equal streams").isLessThan(STREAMS * STREAM_BYTES);
    hangUp();

    long opened = open(it -> near(all - it % all) + "&matches=true&progress=true", formatOf);
    assertThat(liveBytes() - before)
        .as("%s streams that all differ", opened)
        .isLessThan(opened * STREAM_BYTES + MemoryShare.FILTERS.bytesAt(MEMORY_MIB));
  }

  /** Each alert is near no row, which is a byte for each catalogue in Avro, and a KiB in Arrow. */
  @Test
  void batchesOfArrowWhoseRowsOfCatalogsAreNull() throws Exception {
    addCatalogs();
    expose(10_000, 1);

    String query = near((1 << CATALOGS) - 1) + "+OR+flux%3E0&matches=true&from=1&until=1";
    byte[] stream =
        client.get("/v1/alerts?" + query, ArrowStream.MEDIA_TYPE, PATIENCE).succeeded().body();

    ByteBuffer in = ByteBuffer.wrap(stream).order(ByteOrder.LITTLE_ENDIAN);
    List<Long> bodies = new ArrayList<>();
    for (int length = in.getInt(4); length > 0; length = in.getInt(in.position() + 4)) {
      bodies.add(Message.getRootAsMessage(in.slice(in.position() + 8, length)).bodyLength());
      in.position(in.position() + 8 + length + Math.toIntExact(bodies.getLast()));
    }
    assertThat(stream.length).isGreaterThan(10_000 * CATALOGS * 1024);
    assertThat(bodies).allMatch(it -> it < 3 << 20);
  }

  @Test
  void consumersThatStopInAWideTopicOfLongHistories() throws Exception {
    for (int made = 0; made < 30; made++) {
      expose(900, 50);
    }
    command("topic", "add", "deep", "--partitions", PARTITIONS);
    expose(900, 1);
    expose(900, 1);
    long before = liveBytes();

    for (int consumer = 0; consumer < STREAMS / PARTITIONS; consumer++) {
      RawKafkaClient raw = new RawKafkaClient(port);
      subscribers.add(raw);
      FetchRequestData fetch = fetchFrom(firstOffset(raw));
      Await.until(
          "an alert",
          () ->
              raw
                  .ask(fetch, 12, FetchResponseData.class)
                  .responses()
                  .getFirst()
                  .partitions()
                  .stream()
                  .anyMatch(it -> FetchResponse.recordsSize(it) > 0));
    }

    // Each measurement takes a while, in which the node reads further ahead.
    for (int round = 0; round < 4; round++) {
      assertThat(liveBytes() - before)
          .isLessThan(STREAMS * STREAM_BYTES + MemoryShare.KAFKA_READ_AHEAD.bytesAt(MEMORY_MIB));
    }
  }

  private void addCatalogs() throws IOException {
    Path table = dir.resolve("wide.csv");
    Files.writeString(
        table, wideNames().collect(joining(",", "ra,dec,", "\n1,2")) + ",1.5".repeat(128) + "\n");
    for (int catalog = 0; catalog < CATALOGS; catalog++) {
      command("catalog", "add", "cat" + catalog, table);
    }
  }

  private static Stream<String> wideNames() {
    return IntStream.range(100, 228).mapToObj(it -> "c" + it + "x".repeat(60));
  }

  /** The query that names the catalogues whose bits are set. */
  private static String near(int bits) {
    String where =
        IntStream.range(0, CATALOGS)
            .filter(it -> (bits >> it & 1) == 1)
            .mapToObj(it -> "near(cat" + it + ", 2)")
            .collect(joining(" OR "));
    return "where=" + URLEncoder.encode(where, US_ASCII);
  }

  /** Asks for as many streams as a node may have, reads none, and says how many it has got. */
  private long open(IntFunction<String> query, IntFunction<String> mediaType) throws IOException {
    long served = 0;
    for (int stream = 0; stream < STREAMS; stream++) {
      Socket socket = new Socket(InetAddress.getLoopbackAddress(), port);
      subscribers.add(socket);
      socket.setSoTimeout((int) PATIENCE.toMillis());
      String request =
          "GET /v1/alerts?%s HTTP/1.1\r\nHost: test\r\nAccept: %s\r\n\r\n"
              .formatted(query.apply(stream), mediaType.apply(stream));
      socket.getOutputStream().write(request.getBytes(US_ASCII));
      String status = new String(socket.getInputStream().readNBytes(12), US_ASCII);
      assertThat(status).isIn("HTTP/1.1 200", "HTTP/1.1 503");
      served += status.endsWith("200") ? 1 : 0;
    }
    return served;
  }

  private static long firstOffset(RawKafkaClient raw) throws Exception {
    var earliest =
        new ListOffsetsRequestData.ListOffsetsPartition()
            .setTimestamp(ListOffsetsRequest.EARLIEST_TIMESTAMP);
    var topic =
        new ListOffsetsRequestData.ListOffsetsTopic()
            .setName("deep")
            .setPartitions(List.of(earliest));
    var request = new ListOffsetsRequestData().setReplicaId(-1).setTopics(List.of(topic));
    long[] offset = {-1};
    Await.until(
        "the topic's start",
        () -> {
          var answer = raw.ask(request, 6, ListOffsetsResponseData.class);
          offset[0] = answer.topics().getFirst().partitions().getFirst().offset();
          return offset[0] >= 0;
        });
    return offset[0];
  }

  /** It names every partition, and takes one alert. */
  private static FetchRequestData fetchFrom(long offset) {
    FetchRequestData fetch = KafkaServerTest.fetch(PARTITIONS).setMaxBytes(1);
    fetch
        .topics()
        .getFirst()
        .setTopic("deep")
        .partitions()
        .forEach(it -> it.setFetchOffset(offset));
    return fetch;
  }

  /** The stars lie so that nearly every partition has some. Twins make histories long sooner. */
  private void expose(int stars, int twins) throws InterruptedException {
    String rows =
        IntStream.range(0, stars * twins)
            .map(row -> row / twins)
            .mapToObj(
                star ->
                    (150 + star % 30 / 15.0)
                        + ","
                        + (2 + Math.floorDiv(star, 30) / 15.0)
                        + ",5000,100\n")
            .collect(joining("", "ra,dec,flux,fluxErr\n", ""));
    last++;
    var upload = new Upload(last, 61_000 + last / 1000.0, "r", Upload.CSV, rows.getBytes(US_ASCII));
    assertThat(client.save(upload, PATIENCE)).isInstanceOf(Outcome.Saved.class);
    Await.passing(PATIENCE, () -> assertThat(client.status().lastPublished()).isEqualTo(last));
  }

  private void command(Object... words) {
    succeeding(dir.resolve("cluster"), words);
  }

  private void hangUp() throws Exception {
    for (AutoCloseable subscriber : subscribers) {
      subscriber.close();
    }
    subscribers.clear();
  }

  /** The histogram follows a full collection, and its last line has the total. */
  private long liveBytes() throws IOException {
    Process jcmd =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "jcmd").toString(),
                Long.toString(cluster.local().node(0).process().orElseThrow().pid()),
                "GC.class_histogram")
            .redirectErrorStream(true)
            .start();
    List<String> lines = jcmd.inputReader().lines().toList();
    assertThat(lines.getLast()).startsWith("Total");
    return Long.parseLong(lines.getLast().substring(lines.getLast().lastIndexOf(' ') + 1));
  }
}
