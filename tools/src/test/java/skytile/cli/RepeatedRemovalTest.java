package skytile.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The node answers each removal as a repeat, as it does once a slower node has carried it out. */
class RepeatedRemovalTest {
  private HttpServer node;

  @BeforeEach
  void start() throws IOException {
    node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    node.createContext("/", RepeatedRemovalTest::answer);
    node.start();
  }

  @AfterEach
  void stop() {
    node.stop(0);
  }

  @Test
  void aGroupThatWasThereIsSaidToBeRemovedWithItsTopics() {
    assertThat(remove("group", "fink").succeeds().lines())
        .containsExactly("The topic mine is deleted.", "The group fink is removed.");
    assertThat(remove("group", "other").succeeds().lines())
        .containsExactly("There is no group other.");
  }

  @Test
  void soIsATopic() {
    assertThat(remove("topic", "mine").succeeds()).contains("The topic mine is deleted.");
    remove("topic", "other").failsSaying("there is no topic");
  }

  private CommandRun remove(String kind, String name) {
    String url = "http://127.0.0.1:" + node.getAddress().getPort();
    return CommandRun.of(kind, "remove", name, "--url", url, "--token", "a".repeat(64));
  }

  private static void answer(HttpExchange call) throws IOException {
    String json =
        switch (call.getRequestMethod() + " " + call.getRequestURI().getPath()) {
          case "GET /v1/admin/groups" -> "{'groups': [{'name': 'fink'}]}";
          case "GET /v1/topics" ->
              "{'topics': [{'name': 'alerts', 'group': null}, {'name': 'mine', 'group': 'fink'}]}";
          case String it when it.startsWith("POST") -> "{'removed': false, 'topics': []}";
          default -> "{'error': 'there is no topic of that name'}";
        };
    byte[] body = json.replace('\'', '"').getBytes(UTF_8);
    try (call) {
      call.getResponseHeaders().set("Content-Type", "application/json");
      call.sendResponseHeaders(json.startsWith("{'error'") ? 404 : 200, body.length);
      call.getResponseBody().write(body);
    }
  }
}
