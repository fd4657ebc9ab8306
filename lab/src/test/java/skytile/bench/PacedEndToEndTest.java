package skytile.bench;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.BinaryOperator;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;
import skytile.client.Client;
import skytile.client.Endpoints;
import skytile.client.FakeNode;
import skytile.node.TestCluster;
import skytile.world.LongRun;

/** The subscribers read a real node through a proxy, which plants each fault. */
@SuppressWarnings("NullAway.Init")
@LongRun
class PacedEndToEndTest {
  private TestCluster cluster;
  private Client client;

  private UnaryOperator<String> rewriteTarget = target -> target;
  private BinaryOperator<String> rewriteBody = (_, body) -> body;
  private int cutsLeft;
  private boolean refusesWatchlists;
  private final SplittableRandom random = new SplittableRandom(1);

  @BeforeEach
  void start(@TempDir Path dir) throws Exception {
    cluster = TestCluster.start(dir, 1);
    client = cluster.client();
  }

  @AfterEach
  void stop() throws Exception {
    client.close();
    cluster.close();
  }

  @Test
  void everyKindOfSubscriberResumesAfterCutsAnywhereAndIsRight() throws Exception {
    cutsLeft = 300;
    assertThat(run("--filtered 100"))
        .contains("4 exposures of 500 detections", "check: all right")
        .containsPattern("[1-9]\\d\\d cuts")
        .doesNotContain("MISSED");
  }

  @Test
  void aMissingAlertIsCaught() throws Exception {
    rewriteTarget = target -> target + (target.contains("part=1") ? "&where=alertId%2550!=0" : "");
    assertThat(run("--filtered 0"))
        .containsPattern("part=1/2.* got \\d+ alerts, not \\d+")
        .doesNotContain("part=0")
        .contains("check: WRONG");
  }

  @Test
  void oneWrongBitIsCaught() throws Exception {
    rewriteBody =
        (target, body) -> {
          char[] bytes = body.toCharArray();
          // A fluxErr of 180, which only the busy objects and the transients have.
          int at = body.lastIndexOf("\0\0" + "4C");
          if (target.contains("part=") && at >= 0) {
            bytes[at] = (char) (bytes[at] ^ 1);
          }
          return new String(bytes);
        };
    assertThat(run("--filtered 0")).contains("in 1 of its blocks", "check: WRONG");
  }

  @Test
  void aRefusedSubscriberIsAMissAndTheOthersAreStillChecked() throws Exception {
    refusesWatchlists = true;
    assertThat(run("--filtered 8"))
        .contains("MISSED: 2 of 10 subscribers were refused", "503", "check: all right");
  }

  @Test
  void aStreamThatNeverEndsHasFallenBehindAndIsNotWrong() throws Exception {
    cutsLeft = Integer.MAX_VALUE;
    rewriteBody = (target, body) -> target.contains("part=") ? body.substring(0, 100) : body;
    assertThat(run("--filtered 0 --patience 0.2"))
        .contains("2 subscribers had not finished", "FELL BEHIND", "worst Infinity")
        .contains("NOT EVERYTHING", "check: all right");
  }

  private String run(String more) throws Exception {
    String words =
        "--detections 500 --mean-history 4 --per-second 20 --exposures 4 --warm-ups 0 --parts 2"
            + " --verify 1 "
            + more;
    BenchOptions options = CommandLine.populateCommand(new BenchOptions(), words.split(" ", -1));
    try (FakeNode proxy = new FakeNode(this::relay);
        Client readers =
            new Client(new Endpoints(List.of(proxy.url()), Optional.empty(), Optional.empty()))) {
      StringWriter text = new StringWriter();
      PrintWriter out = new PrintWriter(text);
      new Bench(Case.PACED, options, client, Optional.of(readers), Optional.empty(), out)
          .run()
          .lines()
          .forEach(out::println);
      return text.toString();
    }
  }

  private void relay(HttpExchange exchange) throws IOException {
    String target = exchange.getRequestURI().toString();
    byte[] posted = exchange.getRequestBody().readAllBytes();
    if (posted.length > 0 && refusesWatchlists) {
      FakeNode.answering(503, Map.of(), new byte[1]).handle(exchange);
      return;
    }
    URI node = client.endpoints().nodes().getFirst();
    var request =
        (HttpURLConnection) node.resolve(rewriteTarget.apply(target)).toURL().openConnection();
    for (String header : List.of("Accept", "Content-Type")) {
      Optional.ofNullable(exchange.getRequestHeaders().getFirst(header))
          .ifPresent(value -> request.setRequestProperty(header, value));
    }
    if (posted.length > 0) {
      request.setDoOutput(true);
      request.getOutputStream().write(posted);
    }
    try (InputStream answer = request.getInputStream()) {
      exchange.sendResponseHeaders(200, 0);
      exchange.getResponseBody().flush();
      byte[] body =
          rewriteBody
              .apply(target, new String(answer.readAllBytes(), ISO_8859_1))
              .getBytes(ISO_8859_1);
      int length = target.startsWith("/v1/alerts") ? lengthBeforeCut(body.length) : body.length;
      exchange.getResponseBody().write(body, 0, length);
      exchange.getResponseBody().flush();
      if (length < body.length) {
        throw new IOException("cut");
      }
      exchange.close();
    }
  }

  private synchronized int lengthBeforeCut(int length) {
    return cutsLeft-- > 0 ? random.nextInt(length) : length;
  }
}
