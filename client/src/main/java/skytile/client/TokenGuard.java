package skytile.client;

import java.net.InetAddress;
import java.net.URI;
import java.net.UnknownHostException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/**
 * Sends a token across a network in the clear only to a server that asks for it there, which takes
 * {@code https=false}. So an {@code http://} that should have been {@code https://} gives nothing
 * away. Safe for any number of threads.
 */
final class TokenGuard {
  private static final String AUTHORIZATION = "Authorization";
  private static final int UNAUTHORIZED = 401;

  private final HttpClient http;
  private final Predicate<URI> isInTheClear;
  private final Set<URI> asking = ConcurrentHashMap.newKeySet();

  TokenGuard(HttpClient http, Predicate<URI> isInTheClear) {
    this.http = http;
    this.isInTheClear = isInTheClear;
  }

  static boolean crossesANetworkInTheClear(URI node) {
    try {
      return node.getScheme().equals("http")
          && !InetAddress.getByName(node.getHost()).isLoopbackAddress();
    } catch (UnknownHostException _) {
      return true;
    }
  }

  /** If the server does not ask for the token, its answer to a request without one is the reply. */
  CompletableFuture<HttpResponse<byte[]>> send(URI node, HttpRequest request) {
    if (request.headers().firstValue(AUTHORIZATION).isEmpty()
        || asking.contains(node)
        || !isInTheClear.test(node)) {
      return send(request);
    }
    HttpRequest bare =
        HttpRequest.newBuilder(request, (name, _) -> !name.equalsIgnoreCase(AUTHORIZATION))
            .method(request.method(), HttpRequest.BodyPublishers.noBody())
            .build();
    return send(bare)
        .thenCompose(
            answer -> {
              if (answer.statusCode() != UNAUTHORIZED) {
                return CompletableFuture.completedFuture(answer);
              }
              asking.add(node);
              return send(request);
            });
  }

  private CompletableFuture<HttpResponse<byte[]>> send(HttpRequest request) {
    return http.sendAsync(request, HttpResponse.BodyHandlers.ofByteArray());
  }
}
