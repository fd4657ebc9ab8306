package skytile.serve.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static skytile.serve.http.RawClient.assertRefused;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import skytile.serve.http.RawClient.Answer;

@Timeout(120)
class HttpServerTest {
  private static ProbeServer server;

  @BeforeAll
  static void start(@TempDir Path folder) throws IOException {
    server = new ProbeServer(folder, HttpLimits.DEFAULT);
  }

  @AfterAll
  static void stop() {
    server.close();
  }

  @Test
  void zeroIsNotAbsentAndNanIsNull() throws IOException {
    assertThat(get("/echo/7?n=0&x=0&on=false").text()).isEqualTo("[7,0,0.0,false,null]");
    assertThat(get("/echo/7").text()).isEqualTo("[7,null,null,null,null]");
    assertThat(get("/echo/7?x=+1.5e+1").text()).isEqualTo("[7,null,15.0,null,null]");
  }

  @Test
  void aBadQueryIsRefusedWithItsCause() throws IOException {
    assertRefused(get("/echo/7?m=1"), 400, "unknown parameter 'm'; this route takes n, x, on");
    assertRefused(get("/echo/7?n=1&n=1"), 400, "'n' is given more than once");
    assertRefused(get("/echo/7?n="), 400, "n '' is not a whole number from 0 to 9");
    assertRefused(get("/echo/7?n=%zz"), 400, "hexadecimal");
    assertRefused(get("/echo/7?on=yes"), 400, "one of true, false");
    assertRefused(get("/echo/99999999999999999999"), 400, "from 1 to 99");
    for (String notANumber : List.of("NaN", "Infinity", "0x1p2", "1d", "1e999", "90.1", "1,5")) {
      assertRefused(get("/echo/7?x=" + notANumber), 400, "is not a number from -90 to 90");
    }
  }

  @Test
  void aBodyThatNothingWouldReadIsRefused() throws IOException {
    try (RawClient client = new RawClient(server.port)) {
      client.head("GET /echo/7", "Content-Length: 3").write("n=1");
      assertRefused(client.answer(), 400, "reads no body");
      client.head("GET /echo/7", "Transfer-Encoding: chunked").write("3\r\nn=1\r\n0\r\n\r\n");
      assertRefused(client.answer(), 400, "reads no body");
      client.head("GET /echo/7", "Transfer-Encoding: chunked").write("0\r\n\r\n");
      assertThat(client.answer().status()).isEqualTo(200);
      assertThat(client.head("GET /echo/7", "Content-Length: 0").answer().status()).isEqualTo(200);
    }
  }

  @Test
  void noPartOfAUrlOrOfTheHeadersIsDropped() throws IOException {
    assertRefused(get("/echo/7?n=1#&on=true"), 400, "%23");
    assertRefused(
        put(
            new byte[1],
            server.ingestHeader,
            "Content-Encoding: identity",
            "Content-Encoding: gzip"),
        400,
        "Content-Encoding is given twice");
  }

  @Test
  void aBodyIsHeldAgainstTheHashThatItsRequestStates() throws IOException {
    for (String ofAbc :
        List.of(
            "Content-MD5: kAFQmDzST7DWlj99KOF/cg==",
            "Content-Digest: adler=:AA==:, sha-256=:ungWv48Bz+pBQUDeXa4iI7ADYaOWF3qctBD/YfIAFa0=:",
            "Digest: SHA-256=ungWv48Bz+pBQUDeXa4iI7ADYaOWF3qctBD/YfIAFa0=")) {
      assertThat(put(new byte[] {'a', 'b', 'c'}, server.ingestHeader, ofAbc).text())
          .isEqualTo("abc");
      assertRefused(put(new byte[] {'a', 'b'}, server.ingestHeader, ofAbc), 400, "does not match");
    }
  }

  @Test
  void failuresHaveTheirStatuses() throws IOException {
    assertRefused(get("/nowhere"), 404, "/nowhere");
    assertRefused(get("/bytes"), 405, "only PUT");
    assertRefused(get("/away"), 503, "no majority");
    assertRefused(get("/" + "a".repeat(40_000)), 414, "32768");
    assertRefused(RawClient.get(server.port, "/", "A: " + "a".repeat(20_000)), 431, "16384");
    assertRefused(RawClient.get(server.port, "/", "A:\r\n".repeat(100) + "A:"), 431, "100 lines");
  }

  @Test
  void onlyTheRightKindOfTokenGetsIn() throws IOException {
    assertThat(put(new byte[1], server.ingestHeader).status()).isEqualTo(200);
    assertRefused(put(new byte[1]), 401, "ingest token");
    assertRefused(put(new byte[1], server.adminHeader), 401, "ingest token");
  }

  @Test
  void aClientThatIsStillSendingGetsTheRefusal() throws IOException {
    byte[] large = new byte[64 << 20];
    assertRefused(put(large, "Connection: close"), 401, "token");
    assertRefused(put(large, server.ingestHeader), 413, "4194304 bytes");
  }

  @Test
  void aBodyIsInvitedOnlyIfItIsWanted() throws IOException {
    try (RawClient client = new RawClient(server.port)) {
      client.head("PUT /bytes", server.ingestHeader, "Expect: 100-continue", "Content-Length: 2");
      assertThat(client.answer().status()).isEqualTo(100);
      assertThat(client.write("hi").answer().text()).isEqualTo("hi");
      Answer refusal =
          client.head("PUT /bytes", "Expect: 100-continue", "Content-Length: 2").answer();
      assertThat(refusal.status()).isEqualTo(401);
      assertThat(refusal.headers()).containsEntry("Connection", "close");
    }
  }

  @Test
  void anInvitationDoesNotTakeThePlaceOfTheAnswerAfterIt() throws IOException {
    try (RawClient client = new RawClient(server.port)) {
      client.head("PUT /bytes", server.ingestHeader, "Expect: 100-continue", "Content-Length: 2");
      client.write("hiHEAD /echo/1 HTTP/1.1\r\nConnection: close\r\n\r\n");
      assertThat(client.rest()).contains("\r\n\r\nhiHTTP/1.1 200").endsWith("\r\n\r\n");
    }
  }

  @Test
  void anAnswerInPiecesKeepsItsConnectionUnlessAPieceFails() throws IOException {
    try (RawClient client = new RawClient(server.port)) {
      client.head("GET /pieces/10").head("GET /pieces/10").head("GET /pieces/3");

      assertThat(client.answer().text()).isEqualTo("0123456789");
      assertThat(client.answer().text()).isEqualTo("0123456789");
      assertThat(client.rest()).contains("content-length: 10").endsWith("\r\n\r\n012");
    }
  }

  @Test
  void pipelinedRequestsAreAnsweredInOrderEvenAfterARefusal() throws IOException {
    try (RawClient client = new RawClient(server.port)) {
      for (int id = 1; id <= 10; id++) {
        client.head("PUT /bytes", "Content-Length: 3").write("abc").head("GET /echo/" + id);
      }
      for (int id = 1; id <= 10; id++) {
        assertThat(client.answer().status()).isEqualTo(401);
        assertThat(client.answer().json().get(0).asInt()).isEqualTo(id);
      }
    }
  }

  @Test
  void bodiesArriveWholeInAnyFraming() throws IOException {
    Random random = new Random(1);
    try (RawClient client = new RawClient(server.port)) {
      for (int round = 0; round < 40; round++) {
        byte[] body = new byte[random.nextInt(1 << random.nextInt(22))];
        random.nextBytes(body);
        boolean gzip = random.nextBoolean();
        byte[] sent = gzip ? Bodies.gzip(body) : body;
        String encoding = "Content-Encoding: " + (gzip ? "gzip" : "identity");
        client.head("PUT /bytes", server.ingestHeader, encoding, "Transfer-Encoding: chunked");
        for (int at = 0, end; at < sent.length; at = end) {
          end = Math.min(sent.length, at + 1 + random.nextInt(1 << random.nextInt(18)));
          client.write(Integer.toHexString(end - at) + "\r\n");
          client.write(Arrays.copyOfRange(sent, at, end)).write("\r\n");
        }
        assertThat(client.write("0\r\n\r\n").answer().body()).isEqualTo(body);
      }
    }
  }

  @Test
  void gzipIsBoundedAndMustBeWhole() throws IOException {
    String gzip = "Content-Encoding: gzip";
    byte[] bomb = Bodies.gzip(new byte[ProbeServer.MAX_BODY_BYTES + 1]);
    assertRefused(put(bomb, server.ingestHeader, gzip), 413, "limit");
    assertRefused(put(Arrays.copyOf(bomb, 100), server.ingestHeader, gzip), 400, "gzip");
    assertRefused(put(bomb, server.ingestHeader, "Content-Encoding: br"), 415, "'br'");
  }

  @Test
  void noFlippedBitOfAGzippedMultipartBodyGetsThrough() throws IOException {
    byte[] plain =
        Bodies.multipart(
            List.of(new Part("a", "", "ra,dec\n1.25,3.5\n".getBytes(StandardCharsets.UTF_8))));
    byte[] packed = Bodies.gzip(plain);
    for (int at = 0; at < packed.length; at++) {
      byte[] damaged = packed.clone();
      damaged[at] ^= 4;
      RawClient.Answer answer =
          RawClient.send(
              server.port, "POST /parts", damaged, Bodies.MULTIPART, "Content-Encoding: gzip");
      if (answer.status() == 200 && at < packed.length - 8) {
        assertThat(answer.body()).isEqualTo(plain);
      } else {
        assertThat(answer.status()).isIn(400, 415);
      }
    }
  }

  @Test
  void aGzipBodyWhoseSecondMemberIsDamagedIsRefused() throws IOException {
    byte[] member = Bodies.gzip(new byte[10]);
    byte[] body = ByteBuffer.allocate(2 * member.length).put(member).put(member).array();
    body[member.length] ^= 1;
    RawClient.Answer answer =
        RawClient.send(
            server.port, "PUT /bytes", body, server.ingestHeader, "Content-Encoding: gzip");
    assertThat(answer.status()).isEqualTo(400);
  }

  @Test
  void everyMemberOfAGzipBodyIsRead() throws Exception {
    byte[] member = Bodies.gzip("rows,".getBytes(UTF_8));
    try (RawClient client = new RawClient(server.port)) {
      String length = "Content-Length: " + 2 * member.length;
      client
          .head("PUT /bytes", server.ingestHeader, "Content-Encoding: gzip", length)
          .write(member);
      Thread.sleep(200);
      assertThat(client.write(member).answer().text()).isEqualTo("rows,rows,");
    }
  }

  @Test
  void partsKeepTheirBytesAndACutBodyIsRefused() throws IOException {
    Random random = new Random(2);
    List<String> pieces = List.of("\r", "\n", "\r\n", "--", "-cut her", "a", "é", "x".repeat(5000));
    for (int round = 0; round < 200; round++) {
      List<Part> parts = new ArrayList<>();
      for (int part = random.nextInt(8); part >= 0; part--) {
        StringBuilder content = new StringBuilder();
        random
            .ints(random.nextInt(12), 0, pieces.size())
            .forEach(i -> content.append(pieces.get(i)));
        String type = random.nextBoolean() ? "text/csv" : "";
        parts.add(new Part("" + part, type, content.toString().getBytes(UTF_8)));
      }
      byte[] body = Bodies.multipart(parts);
      assertThat(post(body).body()).as("round %d", round).isEqualTo(body);
      assertRefused(post(Arrays.copyOf(body, random.nextInt(body.length - 2))), 400, "multipart");
    }
  }

  @Test
  void aStreamEndsWithTheLastChunkOnlyIfItEndsCleanly() throws Exception {
    for (boolean clean : List.of(true, false)) {
      try (RawClient client = new RawClient(server.port)) {
        Answer head = client.head("GET /stream").answer();
        assertThat(head.headers()).containsEntry("Transfer-Encoding", "chunked");
        ChunkedBody body = server.streams.take();
        assertThat(body.write(List.of(text(""))).get()).isTrue();
        assertThat(body.write(List.of(text("ab"), text("c"))).get()).isTrue();
        Runnable finish = clean ? body::end : body::abort;
        finish.run();
        assertThat(client.rest()).isEqualTo("3\r\nabc\r\n" + (clean ? "0\r\n\r\n" : ""));
      }
    }
  }

  /** The kernel soon resets a socket that is closed while its reader takes nothing. */
  @Test
  void aStreamThatHasEndedHoldsNothingButItsSocketUntilItsReaderCloses() throws Exception {
    try (RawClient client = new RawClient(server.port)) {
      client.head("GET /stream").answer();
      ChunkedBody body = server.streams.take();
      body.end();
      body.closed().get();
      assertThat(client.rest()).isEqualTo("0\r\n\r\n");

      assertThatNoException()
          .as("writing to the socket, which a closed one answers with a reset")
          .isThrownBy(
              () -> {
                for (int i = 0; i < 20; i++) {
                  client.write("\r\n");
                  Thread.sleep(5);
                }
              });
    }
  }

  @Test
  void aStalledReaderHoldsBackItsWriterAndItsCloseReleasesTheBuffers() throws Exception {
    ByteBuf shared = Unpooled.directBuffer(64 << 20).writerIndex(64 << 20);
    ChunkedBody body;
    CompletableFuture<Boolean> sent;
    try (RawClient client = new RawClient(server.port)) {
      client.head("GET /stream").answer();
      body = server.streams.take();
      sent = body.write(List.of(shared.retainedSlice()));
      assertThat(client.in.readNBytes(1000)).hasSize(1000);
      assertThat(sent).isNotDone();
    }
    body.closed().get();
    assertThat(sent.get()).isFalse();
    assertThat(body.write(List.of(shared.retainedSlice())).get()).isFalse();
    assertThat(shared.release()).isTrue();
  }

  @Test
  void aStreamIsRefusedToAClientThatCouldNotTellACutFromAnEnd() throws Exception {
    try (RawClient client = new RawClient(server.port)) {
      assertRefused(client.write("GET /stream HTTP/1.0\r\n\r\n").answer(), 505, "HTTP/1.1");
      server.streams.take().closed().get();
    }
  }

  @Test
  void streamsThatFillAllTheirEventLoopsHoldUpNoUpload() throws Exception {
    int loops = Runtime.getRuntime().availableProcessors();
    Semaphore stuck = new Semaphore(0);
    CompletableFuture<Void> free = new CompletableFuture<>();
    try {
      for (int loop = 0; loop < loops; loop++) {
        try (RawClient client = new RawClient(server.port)) {
          client.head("GET /stream").answer();
          var _ =
              server
                  .streams
                  .take()
                  .closed()
                  .thenRun(
                      () -> {
                        stuck.release();
                        free.join();
                      });
        }
        stuck.acquire();
      }
      assertThat(put(new byte[1000], server.ingestHeader).status()).isEqualTo(200);
    } finally {
      free.complete(null);
    }
  }

  @Test
  void uploadsThatChangeTheirEventLoopHalfwayArriveWhole() throws Exception {
    Random random = new Random(1);
    for (int upload = 0; upload < 200; upload++) {
      byte[] body = new byte[1 + random.nextInt(ProbeServer.MAX_BODY_BYTES)];
      random.nextBytes(body);
      assertThat(put(body, server.ingestHeader).body()).isEqualTo(body);
    }
  }

  private static ByteBuf text(String text) {
    return Unpooled.copiedBuffer(text, UTF_8);
  }

  private static Answer get(String target) throws IOException {
    return RawClient.get(server.port, target);
  }

  private static Answer put(byte[] body, String... headers) throws IOException {
    return RawClient.send(server.port, "PUT /bytes", body, headers);
  }

  private static Answer post(byte[] body) throws IOException {
    return RawClient.send(server.port, "POST /parts", body, Bodies.MULTIPART);
  }
}
