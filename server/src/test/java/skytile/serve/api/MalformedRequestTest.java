package skytile.serve.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import skytile.save.ledger.SurveyDeclarations;
import skytile.serve.http.Bodies;
import skytile.serve.http.HttpLimits;
import skytile.serve.http.Part;
import skytile.serve.http.ProbeServer;
import skytile.serve.http.RawClient;
import skytile.serve.http.RawClient.Answer;
import skytile.serve.http.Route;

/** Damages good requests at random. Each must get a sound answer or a close, and leak nothing. */
@Timeout(300)
class MalformedRequestTest {
  private static final int SEEDS = Integer.getInteger("seeds", 3000);
  private static final int CLIENTS = 100;
  private static final Duration SHORT = Duration.ofMillis(300);
  private static final List<String> SPLICES =
      List.of(
          "",
          "\r\n",
          "\n",
          "\r\n\r\n",
          " ",
          "%",
          "%00",
          "%ff",
          "-1",
          "99999999999999999999",
          "\"",
          ";",
          ",",
          "=",
          "&",
          "/",
          "\0",
          "\u00ff",
          "--cut here",
          "\r\nContent-Length: 5",
          "\r\nTransfer-Encoding: chunked",
          "\r\nExpect: 100-continue",
          "\r\nContent-Encoding: gzip",
          "\r\nContent-Transfer-Encoding: base64");

  @Test
  void noDamagedRequestIsAServerErrorOrKeepsItsPlace(@TempDir Path folder) throws Exception {
    Route ingest =
        new IngestRoute(
                (_, _, _, _) -> CompletableFuture.completedFuture(Admissions.SAVED),
                _ -> CompletableFuture.completedFuture(List.of()),
                new UploadContext(
                    () -> 4096, () -> CompletableFuture.completedFuture(SurveyDeclarations.NONE)),
                () -> false)
            .route();
    int places = 2 * CLIENTS;
    HttpLimits limits = new HttpLimits(1000, places, places, 1 << 20, SHORT, SHORT, SHORT);
    Set<Integer> statuses = new ConcurrentSkipListSet<>();
    try (ProbeServer server = new ProbeServer(folder, limits, ingest);
        var clients = Executors.newFixedThreadPool(CLIENTS)) {
      List<String> good = goodRequests(server.ingestHeader);
      for (Future<Integer> status :
          IntStream.range(0, SEEDS)
              .mapToObj(seed -> clients.submit(() -> statusOf(server, damaged(good, seed))))
              .toList()) {
        statuses.add(status.get());
      }
    }
    // A leaked place would have become a 503, because there are far more requests than places.
    assertThat(statuses)
        .contains(200, 201, 400, 401, 404, 408, 415)
        .allMatch(status -> status < 500);
  }

  private static List<String> goodRequests(String token) throws IOException {
    byte[] table = "ra,dec,flux,fluxErr\n1,2,3,4\n".getBytes(ISO_8859_1);
    String put = "PUT /v1/exposures/1?mjd=61409.5&band=r HTTP/1.1\r\n" + token + "\r\n";
    String csv = put + "Content-Type: text/csv\r\n";
    byte[] parts =
        Bodies.multipart(List.of(new Part("0", "text/csv", table), new Part("1", "", table)));
    return List.of(
        "GET /echo/7?n=1&x=2.5&on=true HTTP/1.1\r\nHost: a\r\nAccept: a/b;q=0.5\r\n\r\n",
        withBody(csv, table),
        withBody(csv + "Content-Encoding: gzip\r\n", Bodies.gzip(table)),
        withBody(put + Bodies.MULTIPART + "\r\n", parts),
        withBody("POST /parts HTTP/1.1\r\n" + Bodies.MULTIPART + "\r\n", parts),
        csv
            + "Transfer-Encoding: chunked\r\n\r\n1c\r\n"
            + new String(table, ISO_8859_1)
            + "\r\n0\r\n\r\n");
  }

  private static String withBody(String head, byte[] body) {
    return head + "Content-Length: " + body.length + "\r\n\r\n" + new String(body, ISO_8859_1);
  }

  private static String damaged(List<String> good, int seed) {
    Random random = new Random(new Random(seed).nextLong());
    StringBuilder request = new StringBuilder(good.get(random.nextInt(good.size())));
    for (int edits = random.nextInt(3); edits >= 0; edits--) {
      int at = random.nextInt(request.length());
      String splice =
          random.nextBoolean()
              ? SPLICES.get(random.nextInt(SPLICES.size()))
              : Character.toString(random.nextInt(256));
      request.replace(
          at, at + (random.nextBoolean() ? splice.length() : random.nextInt(4)), splice);
    }
    return request.toString();
  }

  /** The final status, or 0 if the server closed without one. */
  private static int statusOf(ProbeServer server, String request) throws IOException {
    Answer answer;
    try (RawClient client = new RawClient(server.port)) {
      answer = client.write(request).answer();
      answer = answer.status() == 100 ? client.answer() : answer;
    } catch (SocketTimeoutException hang) {
      throw new AssertionError("no answer and no close for: " + request, hang);
    } catch (IOException closed) {
      return 0;
    }
    assertThat(answer.status()).as("%s%ngave %s", request, answer.text()).isLessThan(500);
    if (answer.status() >= 400) {
      assertThat(answer.error()).as(request).isNotBlank();
    }
    return answer.status();
  }
}
