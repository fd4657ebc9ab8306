package skytile.serve.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static skytile.serve.http.RawClient.assertRefused;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Metrics;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.handler.ssl.SslContext;
import io.netty.util.Mapping;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import skytile.cluster.security.Tokens;
import skytile.limit.Holder;
import skytile.limit.Limiter;
import skytile.limit.Origin;
import skytile.world.Await;
import skytile.world.BadInput;
import skytile.world.Unavailable;

@Timeout(120)
class HttpLimitsTest {
  private static final Duration LONG = Duration.ofMinutes(5);
  private static final Duration SHORT = Duration.ofMillis(500);

  @TempDir Path folder;
  private ProbeServer server;
  private final List<RawClient> clients = new ArrayList<>();

  @AfterEach
  void stop() throws IOException {
    for (RawClient client : clients) {
      client.close();
    }
    if (server != null) {
      server.close();
    }
  }

  @Test
  void ingestAndStatusGetInPastAFloodOfStreamsAndIdleConnections() throws Exception {
    server = new ProbeServer(folder, new HttpLimits(12, 4, 2, 1 << 20, LONG, LONG, LONG));
    for (int stream = 0; stream < 4; stream++) {
      assertThat(connect().head("GET /stream").answer().status()).isEqualTo(200);
    }
    for (int idle = 0; idle < 50; idle++) {
      assertRefused(connect().head("GET /echo/1").answer(), 503, "limit of 4 public requests");
    }
    assertThat(RawClient.send(server.port, "PUT /bytes", new byte[9], server.ingestHeader).body())
        .hasSize(9);
    assertThat(RawClient.get(server.port, "/vital").status()).isEqualTo(200);
    assertThat(clients.get(4).rest()).isEmpty();
    assertThat(server.streams).hasSize(4).noneMatch(stream -> stream.closed().isDone());
  }

  @Test
  void aHeadThatNeverEndsIsClosed() throws IOException {
    server = new ProbeServer(folder, new HttpLimits(12, 4, 2, 1 << 20, SHORT, LONG, LONG));
    assertThat(connect().write("GET /echo/1 HTTP/1.1\r\nA: b").rest()).isEmpty();
    assertThat(connect().rest()).isEmpty();
  }

  @Test
  void aBodyThatTricklesIsRefusedAndFreesItsMemory() throws Exception {
    server = new ProbeServer(folder, new HttpLimits(12, 4, 2, 1 << 20, LONG, SHORT, LONG));
    RawClient slow = connect();
    slow.head("PUT /bytes", server.ingestHeader, "Content-Length: " + ProbeServer.MAX_BODY_BYTES);
    while (slow.in.available() == 0) {
      slow.write("x");
      Thread.sleep(20);
    }
    assertRefused(slow.answer(), 408, "slower than");
    byte[] largest = new byte[ProbeServer.MAX_BODY_BYTES];
    assertThat(RawClient.send(server.port, "PUT /bytes", largest, server.ingestHeader).status())
        .isEqualTo(200);
  }

  @Test
  void unreadAnswersAreBounded() throws IOException {
    int room = ProbeServer.LARGE_ANSWER_BYTES * 3 / 2;
    server = new ProbeServer(folder, new HttpLimits(12, 4, 2, room, LONG, LONG, LONG));
    assertThat(connect().head("GET /large").in.read()).isEqualTo('H');
    assertRefused(RawClient.get(server.port, "/large"), 503, "large answers");
    assertThat(RawClient.get(server.port, "/echo/1").status()).isEqualTo(200);
  }

  @Test
  void streamsFromOneAddressGiveWayToAnother() throws Exception {
    server = new ProbeServer(folder, new HttpLimits(12, 4, 2, 1 << 20, LONG, LONG, LONG));
    for (int stream = 0; stream < 4; stream++) {
      assertThat(connect().head("GET /stream").answer().status()).isEqualTo(200);
    }
    assertThat(connect("127.0.0.2").head("GET /stream").answer().status()).isEqualTo(200);
    assertThat(clients.get(3).rest()).isEmpty();
    assertRefused(connect().head("GET /stream").answer(), 503, "limit of 4 public requests");
    String proxied = "X-Forwarded-For: 10.0.0.1, 10.0.0.2";
    assertThat(connect().head("GET /stream", proxied).answer().status()).isEqualTo(200);
    assertThat(clients.get(2).rest()).isEmpty();
  }

  @Test
  void aFloodOfIdleConnectionsClosesOnlyItsOwn() throws Exception {
    server = new ProbeServer(folder, new HttpLimits(12, 4, 2, 1 << 20, LONG, LONG, LONG));
    RawClient good = connect("127.0.0.2");
    for (int idle = 0; idle < 50; idle++) {
      assertThat(connect().head("GET /echo/1").answer().status()).isEqualTo(200);
    }
    assertThat(clients.get(1).rest()).isEmpty();
    assertThat(good.head("GET /echo/1").answer().status()).isEqualTo(200);
  }

  @Test
  void aStalledBodyGivesUpItsMemory() throws Exception {
    server = new ProbeServer(folder, new HttpLimits(12, 4, 2, 1 << 20, LONG, LONG, SHORT));
    String type = "Content-Type: multipart/form-data; boundary=b";
    RawClient stalled = connect();
    stalled.head(
        "POST /parts",
        type,
        "Expect: 100-continue",
        "Content-Length: " + ProbeServer.MAX_BODY_BYTES);
    assertThat(stalled.answer().status()).isEqualTo(100);
    String part = "--b\r\nContent-Disposition: form-data; name=a\r\n\r\n";
    byte[] body = (part + "x".repeat(100_000) + "\r\n--b--\r\n").getBytes(US_ASCII);
    assertThat(RawClient.send(server.port, "POST /parts", body, type).status()).isEqualTo(200);
    assertRefused(stalled.answer(), 503, "others needed its memory");
  }

  @Test
  void anUnreadAnswerGivesWayOnceItHasStalled() throws Exception {
    int room = ProbeServer.LARGE_ANSWER_BYTES * 3 / 2;
    server = new ProbeServer(folder, new HttpLimits(12, 4, 2, room, LONG, LONG, SHORT));
    assertThat(connect().head("GET /large").in.read()).isEqualTo('H');
    Thread.sleep(SHORT.multipliedBy(2));
    assertThat(RawClient.get(server.port, "/large").status()).isEqualTo(200);
  }

  @Test
  void aClientThatReadsIsNotStalledThoughOneWriteTakesItLong() throws Exception {
    assumeTrue(Epoll.isAvailable(), "only Linux's own sockets say what was acknowledged");
    server = new ProbeServer(folder, new HttpLimits(12, 4, 2, 1 << 20, LONG, LONG, SHORT));
    RawClient client = connect();
    client.head("GET /stream").answer();
    Caller caller = server.callers.take();
    ByteBuf shared = Unpooled.directBuffer(1 << 20).writerIndex(1 << 20);
    CompletableFuture<Boolean> sent =
        server.streams.take().write(Stream.generate(shared::retainedSlice).limit(256).toList());
    shared.release();
    for (int pause = 0; pause < 2; pause++) {
      readUntilActive(client, caller);
      assertThat(sent).isNotDone();
    }
  }

  /** Its machine acknowledges nothing until a good part of its buffer is free. */
  @Test
  void aClientThatHasReadAfterAPauseIsNotStalledInPausesLikeIt() throws Exception {
    RawClient client = readerOfAnEndlessWrite();
    Caller caller = server.callers.take();
    Thread.sleep(SHORT.multipliedBy(4));
    readUntilActive(client, caller);
    assertActiveFor(SHORT.multipliedBy(4), caller);
    Await.until("the stall", () -> caller.state() == Holder.State.STALLED);
  }

  /** It holds the only place, and a newcomer asks for that after each of its reads. */
  @Test
  void aClientThatReadsSteadilyIsNotEvictedBeforeItsMachineFirstSaysSo() throws Exception {
    RawClient client = readerOfAnEndlessWrite();
    Caller caller = server.callers.take();
    Limiter streams = Limiter.ofReaders("test streams", 1, 1);
    var _ = streams.take(caller, 1);
    int admitted = 0;
    for (int read = 0; read < 40; read++) {
      client.in.skipNBytes(100);
      Thread.sleep(SHORT.dividedBy(2));
      try (var _ = streams.take(Holder.pinned(new Origin("host" + read, "")), 1)) {
        admitted++;
      } catch (Unavailable _) {
        // The reader has not yet paused for long.
      }
    }
    assertThat(admitted).isPositive();
    readUntilActive(client, caller);
    assertThat(caller.connection().isActive()).isTrue();
  }

  private RawClient readerOfAnEndlessWrite() throws Exception {
    assumeTrue(Epoll.isAvailable(), "only Linux's own sockets say what was acknowledged");
    server = new ProbeServer(folder, new HttpLimits(12, 4, 2, 1 << 20, LONG, LONG, SHORT));
    RawClient client = connect();
    client.head("GET /stream").answer();
    ByteBuf shared = Unpooled.directBuffer(1 << 20).writerIndex(1 << 20);
    var _ = server.streams.take().write(Stream.generate(shared::retainedSlice).limit(256).toList());
    shared.release();
    return client;
  }

  private static void readUntilActive(RawClient client, Caller caller) throws Exception {
    Await.until("the stall", () -> caller.state() == Holder.State.STALLED);
    while (caller.state() == Holder.State.STALLED) {
      client.in.skipNBytes(64 << 10);
      Thread.sleep(5);
    }
  }

  private static void assertActiveFor(Duration pause, Caller caller) throws InterruptedException {
    Thread.sleep(pause);
    assertThat(caller.state()).isEqualTo(Holder.State.ACTIVE);
  }

  @Test
  void requestsThatWaitBehindStreamsAreBoundedInAll() throws Exception {
    server = new ProbeServer(folder, HttpLimits.DEFAULT);
    String heavy = "GET /echo/1 HTTP/1.1\r\n" + "a:b\r\n".repeat(97) + "\r\n";
    int flood = 2 * HttpLimits.INPUT_BYTES / (60 * 97 * 128);
    List<ChunkedBody> streams = new ArrayList<>();
    for (int stream = 0; stream < flood; stream++) {
      // A long first head makes the node read all the rest at once.
      connect()
          .write("GET /stream HTTP/1.1\r\nA: " + "a".repeat(3000) + "\r\n\r\n" + heavy.repeat(60));
      streams.add(server.streams.take());
    }
    CompletableFuture.anyOf(
            streams.stream().map(ChunkedBody::closed).toArray(CompletableFuture[]::new))
        .get(30, TimeUnit.SECONDS);
    assertThat(
            RawClient.send(server.port, "PUT /bytes", new byte[1 << 20], server.ingestHeader)
                .status())
        .isEqualTo(200);
    assertThat(RawClient.get(server.port, "/vital").status()).isEqualTo(200);
  }

  @Test
  void halfSentHeadsAreCharged() {
    Limiter budget = new Limiter("bytes of test input", 1 << 20);
    HeldInput input = new HeldInput(budget);
    EmbeddedChannel channel = new EmbeddedChannel(input);
    channel.writeInbound(Unpooled.wrappedBuffer(new byte[30_000]));
    input.charge(Holder.NODE, false);
    assertThat(budget.used()).isGreaterThan(60_000);
    input.release();
    assertThat(budget.used()).isZero();
    channel.finishAndReleaseAll();
  }

  @Test
  void halfSentHandshakesAreBoundedInAll() throws Exception {
    var anywhere = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    Mapping<String, SslContext> never =
        _ -> {
          throw new AssertionError("no hello is whole");
        };
    // Four records, which hold most of a hello of 65,280 bytes.
    ByteBuffer hello = ByteBuffer.allocate(4 * 16_005);
    for (int record = 0; record < 4; record++) {
      hello.put(record * 16_005, new byte[] {22, 3, 1, 0x3e, (byte) 0x80});
    }
    hello.put(5, new byte[] {1, 0, (byte) 0xff, 0, 3, 3});
    MeterRegistry metrics = new SimpleMeterRegistry();
    Metrics.addRegistry(metrics);
    try (var https =
        new HttpServer(
            anywhere,
            Optional.of(never),
            Tokens.create(folder),
            List.of(),
            Map::of,
            HttpLimits.DEFAULT)) {
      for (int bytes = 0; bytes < HttpLimits.INPUT_BYTES / 2; bytes += hello.capacity()) {
        clients.add(new RawClient(https.port()).write(hello.array()));
      }
      Counter evictions = metrics.counter("skytile.limit.evicted", "limit", "bytes of requests");
      Await.until("an eviction", Duration.ofSeconds(30), () -> evictions.count() > 0);
    } finally {
      Metrics.removeRegistry(metrics);
    }
  }

  @Test
  void statusDoesNotShareThePublicHandlersThreads() throws IOException {
    Route thread =
        Route.get("/thread", _ -> Response.json(200, Thread.currentThread().isVirtual()));
    server = new ProbeServer(folder, HttpLimits.DEFAULT, thread.asVital());
    assertThat(RawClient.get(server.port, "/thread").text()).isEqualTo("false");
  }

  @Test
  void partsAreCountedByTheRouteAndNotByTheLibrary() throws Exception {
    String part =
        "--b\r\nContent-Disposition: form-data; name=a\r\n"
            + ("X: " + "x".repeat(900) + "\r\n").repeat(14)
            + "\r\n\r\n";
    assertThat(parts(part.repeat(512))).hasSize(512);
    assertThatThrownBy(() -> parts(part.repeat(513))).isInstanceOf(BadInput.TooLarge.class);
  }

  private static List<Part> parts(String body) throws Exception {
    try (BodySpool spool = new BodySpool(1 << 20)) {
      return Part.readAll(
          new ByteArrayInputStream((body + "--b--\r\n").getBytes(US_ASCII)),
          "multipart/form-data; boundary=b",
          512,
          spool);
    }
  }

  private RawClient connect() throws IOException {
    return connect("127.0.0.1");
  }

  private RawClient connect(String from) throws IOException {
    clients.add(new RawClient(server.port, from));
    return clients.getLast();
  }
}
