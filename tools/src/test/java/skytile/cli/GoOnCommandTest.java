package skytile.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.Filter;
import com.sun.net.httpserver.HttpContext;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GoOnCommandTest {
  private static final String ORDER = "/v1/admin/go-on";

  @ParameterizedTest
  @CsvSource({"503, 0, no majority", "200, 1, no replica that serves"})
  void itFailsIfTheClusterDoesNotWorkAfterTheOrder(
      int status, int unavailable, String words, @TempDir Path dir) throws IOException {
    HttpServer node = node();
    answer(node, ORDER, 200, "{\"outcome\": \"the log goes on\"}");
    answer(node, "/v1/status", status, "{\"tiles\": {\"unavailable\": " + unavailable + "}}");

    goOn(dir, node).failsSaying(words);
  }

  @Test
  void aNodeThatIsSlowToRefuseIsNotOvertakenByOneThatWouldGoOn(@TempDir Path dir)
      throws IOException {
    HttpServer slow = node();
    HttpServer willing = node();
    AtomicInteger orders = new AtomicInteger();
    answer(slow, ORDER, 400, "{\"error\": \"no majority here\"}")
        .getFilters()
        .add(Filter.beforeHandler("slow", _ -> LockSupport.parkNanos(3_000_000_000L)));
    answer(willing, ORDER, 200, "{}")
        .getFilters()
        .add(Filter.beforeHandler("count", _ -> orders.incrementAndGet()));

    goOn(dir, slow, willing).failsSaying("no majority here");

    assertThat(orders).hasValue(0);
  }

  @Test
  void nodesThatCannotServeArePassedOverForTheOrderAndForItsOutcome(@TempDir Path dir)
      throws IOException {
    HttpServer cutOff = node();
    HttpServer working = node();
    answer(cutOff, ORDER, 503, "{}");
    answer(cutOff, "/v1/status", 503, "{}")
        .getFilters()
        .add(Filter.beforeHandler("slow", _ -> LockSupport.parkNanos(4_000_000_000L)));
    answer(working, ORDER, 200, "{\"outcome\": \"the log goes on\"}");
    answer(working, "/v1/status", 200, "{\"lastSaved\": 7}");

    assertThat(goOn(dir, cutOff, working).succeeds()).contains("exposure is 7");
  }

  private static HttpServer node() throws IOException {
    return HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
  }

  private static CommandRun goOn(Path dir, HttpServer... nodes) throws IOException {
    Stream.of(nodes).forEach(HttpServer::start);
    try {
      String urls =
          Stream.of(nodes)
              .map(node -> "http://127.0.0.1:" + node.getAddress().getPort())
              .collect(Collectors.joining(","));
      Path token = Files.writeString(dir.resolve("token"), "admin");
      return CommandRun.of(
          "go-on", "--accept-loss", "--wait", "0", "--url", urls, "--token-file", token.toString());
    } finally {
      Stream.of(nodes).forEach(node -> node.stop(0));
    }
  }

  private static HttpContext answer(HttpServer node, String path, int status, String json) {
    return node.createContext(
        path,
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(status, 0);
            exchange.getResponseBody().write(json.getBytes(UTF_8));
          }
        });
  }
}
