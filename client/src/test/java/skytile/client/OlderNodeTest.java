package skytile.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** A node of release 3 has exposure 1, gives no receipts, and refuses them. */
class OlderNodeTest {
  private static final Optional<String> RECEIPT = Optional.of("r");

  @Test
  void onlyAnExposureThatWasLostWaitsForANodeThatChecksReceipts() throws Exception {
    assertThat(save(2, Optional.empty()))
        .isInstanceOfSatisfying(Outcome.Saved.class, it -> assertThat(it.receipt()).isEmpty());
    assertThat(save(1, RECEIPT)).isInstanceOf(Outcome.Saved.class);
    assertThat(save(2, RECEIPT)).asString().contains("Refused", "upgrade");
  }

  private static Outcome save(long id, Optional<String> own) throws Exception {
    try (FakeNode node = new FakeNode(OlderNodeTest::answer);
        Client client =
            new Client(new Endpoints(List.of(node.url()), Optional.empty(), Optional.empty()))) {
      Upload upload = new Upload(id, 61_000, "r", Upload.CSV, new byte[1]);
      return client.save(upload.withReceipts(own, RECEIPT), Duration.ofSeconds(5));
    }
  }

  private static void answer(HttpExchange exchange) throws IOException {
    String query = exchange.getRequestURI().getQuery();
    if (exchange.getRequestMethod().equals("GET")) {
      String first = "{\"exposureId\": 1, \"mjd\": 61000, \"band\": \"r\", \"alerts\": 0}";
      reply(exchange, 200, "{\"exposures\": [" + (query.endsWith("from=1") ? first : "") + "]}");
    } else if (query.contains("eceipt=")) {
      reply(
          exchange, 400, "{\"error\": \"unknown parameter 'previousReceipt'; this route takes\"}");
    } else {
      FakeNode.acknowledge(exchange);
    }
  }

  private static void reply(HttpExchange exchange, int status, String json) throws IOException {
    FakeNode.answering(status, Map.of(), json.getBytes(UTF_8)).handle(exchange);
  }
}
