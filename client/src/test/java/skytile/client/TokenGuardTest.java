package skytile.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TokenGuardTest {
  @Test
  void onlyPlainHttpBeyondLoopbackIsInTheClear() {
    assertThat(List.of("http://192.0.2.1", "https://192.0.2.1", "http://127.0.0.2", "http://[::1]"))
        .filteredOn(url -> TokenGuard.crossesANetworkInTheClear(URI.create(url)))
        .containsExactly("http://192.0.2.1");
  }

  @ParameterizedTest
  @CsvSource({"401, 201, none secret secret", "403, 403, none none", "301, 301, none none"})
  void aTokenGoesInTheClearOnlyToAServerThatAsksForIt(int without, int reply, String sent)
      throws Exception {
    List<String> seen = new CopyOnWriteArrayList<>();
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          String token = exchange.getRequestHeaders().getFirst("Authorization");
          seen.add(token == null ? "none" : token);
          exchange.getRequestBody().readAllBytes();
          exchange.sendResponseHeaders(token == null ? without : 201, -1);
          exchange.close();
        });
    server.start();
    try (HttpClient http = HttpClient.newHttpClient()) {
      URI node = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
      TokenGuard guard = new TokenGuard(http, _ -> true);
      HttpRequest request =
          HttpRequest.newBuilder(node)
              .header("Authorization", "secret")
              .PUT(HttpRequest.BodyPublishers.ofString("rows"))
              .build();
      assertThat(guard.send(node, request).get().statusCode()).isEqualTo(reply);
      assertThat(guard.send(node, request).get().statusCode()).isEqualTo(reply);
      assertThat(String.join(" ", seen)).isEqualTo(sent);
    } finally {
      server.stop(0);
    }
  }
}
