package skytile.serve.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.function.UnaryOperator.identity;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.function.UnaryOperator;

/** Serves a node under /sky/ and nowhere else, and can change its answers or fail. */
final class PrefixProxy implements AutoCloseable {
  private static final String PREFIX = "/sky";

  private final URI usualNode;
  private final HttpServer server;
  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final Map<String, UnaryOperator<String>> edits = new ConcurrentHashMap<>();
  private volatile URI node;
  private volatile boolean isCut;

  PrefixProxy(URI node) throws IOException {
    this.node = node;
    usualNode = node;
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(PREFIX + "/", this::pass);
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.start();
  }

  String url() {
    return "http://127.0.0.1:" + server.getAddress().getPort() + PREFIX + "/";
  }

  void edit(String path, UnaryOperator<String> change) {
    edits.put(path, change);
  }

  /** While it is cut, it answers as it does when the node is dead. */
  void cut() {
    isCut = true;
  }

  void turnTo(URI other) {
    node = other;
  }

  void reset() {
    node = usualNode;
    edits.clear();
    isCut = false;
  }

  private void pass(HttpExchange call) throws IOException {
    String target = call.getRequestURI().toString().substring(PREFIX.length());
    var body = HttpRequest.BodyPublishers.ofByteArray(call.getRequestBody().readAllBytes());
    var request =
        HttpRequest.newBuilder(node.resolve(target)).method(call.getRequestMethod(), body);
    for (String name : List.of("Accept", "Content-Type")) {
      call.getRequestHeaders().getOrDefault(name, List.of()).forEach(v -> request.header(name, v));
    }
    int status = 502;
    String text = "<h1>Bad Gateway</h1>";
    try {
      if (isCut) {
        throw new IOException("cut");
      }
      HttpResponse<String> answer =
          client.send(request.build(), HttpResponse.BodyHandlers.ofString());
      for (String name : List.of("Content-Type", "Content-Security-Policy")) {
        answer.headers().allValues(name).forEach(v -> call.getResponseHeaders().add(name, v));
      }
      status = answer.statusCode();
      text = edits.getOrDefault(URI.create(target).getPath(), identity()).apply(answer.body());
    } catch (IOException | InterruptedException dead) {
      call.getResponseHeaders().add("Content-Type", "text/html");
    }
    try (call) {
      call.sendResponseHeaders(status, 0);
      call.getResponseBody().write(text.getBytes(UTF_8));
    }
  }

  @Override
  public void close() {
    server.stop(0);
    client.shutdownNow();
  }
}
