package skytile.faults;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import skytile.client.Endpoints;
import skytile.world.Urls;

/**
 * A relay on loopback that mistreats some of the feed's slices. As a program it takes a cluster's
 * folder, a first port and a seed, and relays each node at a port of its own.
 */
public final class FaultyRelay implements AutoCloseable {
  enum Fault {
    /** Half of the answer comes seconds late. */
    LATE,
    /** Half of the answer never comes, and the connection stays open. */
    LOST,
    /** The connection is cut halfway through the answer. */
    CUT,
    /** A bit is flipped. */
    DAMAGED,
    /** The same slices of an earlier exposure are given. */
    STALE
  }

  /** One request for slices in so many gets each kind of fault. */
  private static final int ONE_IN = 150;

  private final Map<Fault, AtomicInteger> dealt = new ConcurrentHashMap<>();
  private final Map<String, HttpResponse<byte[]>> earlier = new ConcurrentHashMap<>();
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final URI upstream;
  private final Random random;
  private final HttpClient client;
  private final HttpServer server;

  FaultyRelay(Endpoints cluster, int node, int port, long seed) throws IOException {
    upstream = cluster.nodes().get(node);
    random = new Random(seed + node);
    client =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .sslContext(cluster.tls())
            .build();
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), 256);
    server.setExecutor(threads);
    server.createContext("/", this::relay);
    server.start();
  }

  public static void main(String[] arguments) throws IOException {
    Endpoints cluster = Endpoints.ofDirectory(Path.of(arguments[0]));
    for (int node = 0; node < cluster.nodes().size(); node++) {
      int port = Integer.parseInt(arguments[1]) + node;
      System.out.println(new FaultyRelay(cluster, node, port, Long.parseLong(arguments[2])).url());
    }
  }

  URI url() {
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
  }

  Map<Fault, Integer> dealt() {
    return dealt.entrySet().stream()
        .collect(Collectors.toMap(Map.Entry::getKey, count -> count.getValue().get()));
  }

  private void relay(HttpExchange exchange) throws IOException {
    String target = exchange.getRequestURI().toString();
    try {
      HttpResponse<byte[]> answer =
          client.send(
              HttpRequest.newBuilder(Urls.below(upstream, target)).build(),
              HttpResponse.BodyHandlers.ofByteArray());
      int draw = random.nextInt(ONE_IN);
      boolean hasSlices =
          target.contains("/slices") && answer.statusCode() == 200 && answer.body().length > 1;
      HttpResponse<byte[]> before =
          hasSlices ? earlier.put(target.replaceFirst("after=\\d+", ""), answer) : null;
      Fault fault = hasSlices && draw < Fault.values().length ? Fault.values()[draw] : null;
      if (fault == Fault.STALE && before == null) {
        fault = null;
      }
      if (fault != null) {
        dealt.computeIfAbsent(fault, _ -> new AtomicInteger()).incrementAndGet();
      }
      send(exchange, fault == Fault.STALE ? before : answer, fault);
    } catch (InterruptedException e) {
      throw new IOException("the relay has stopped", e);
    }
  }

  private static void send(HttpExchange exchange, HttpResponse<byte[]> answer, Fault fault)
      throws IOException, InterruptedException {
    answer.headers().map().entrySet().stream()
        .filter(header -> header.getKey().startsWith("skytile-"))
        .forEach(header -> exchange.getResponseHeaders().put(header.getKey(), header.getValue()));
    byte[] body = answer.body().clone();
    if (fault == Fault.DAMAGED) {
      body[0] ^= 1;
    }
    exchange.sendResponseHeaders(answer.statusCode(), body.length == 0 ? -1 : body.length);
    OutputStream out = exchange.getResponseBody();
    if (body.length > 0) {
      int half = body.length / 2;
      out.write(body, 0, half);
      out.flush();
      switch (fault) {
        case LATE -> Thread.sleep(Duration.ofSeconds(3));
        case LOST -> Thread.sleep(Duration.ofMinutes(5));
        case CUT -> throw new IOException("cut on purpose");
        case null, default -> {}
      }
      out.write(body, half, body.length - half);
    }
    exchange.close();
  }

  @Override
  public void close() {
    server.stop(0);
    threads.shutdownNow();
    client.shutdownNow();
  }
}
