package skytile.bench;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;
import skytile.client.Endpoints;
import skytile.client.Subscription.Body;
import skytile.world.Niceness;

/**
 * Clients that each repeat one request and read its answer, until they are closed. Each names
 * itself as a proxy would, so the node counts them apart.
 */
final class Flood implements AutoCloseable {
  /** The status of a request that got none. */
  private static final int CUT = 0;

  private static final long PAUSE_AFTER_REFUSAL_MILLIS = 200;

  private final FloodRequests.Kind kind;
  private final URI node;
  private final SSLSocketFactory tls;
  private final Map<Integer, Long> statuses = new ConcurrentHashMap<>();
  private final LongAdder bytes = new LongAdder();
  private final long startNanos = System.nanoTime();
  private final CompletableFuture<Double> firstAnswer = new CompletableFuture<>();
  private final List<Thread> clients;

  Flood(FloodRequests.Kind kind, int count, Endpoints cluster, URI node) {
    this.kind = kind;
    this.node = node;
    tls = cluster.tls().getSocketFactory();
    // An interrupt closes a virtual thread's socket.
    clients =
        IntStream.range(0, count)
            .mapToObj(client -> Thread.ofVirtual().start(() -> repeat(client)))
            .toList();
  }

  /** How many answers have had each status. */
  Map<Integer, Long> statuses() {
    return new TreeMap<>(statuses);
  }

  long bytes() {
    return bytes.sum();
  }

  /** Waits until some answer has begun, and gives the seconds to that, or NaN if none does. */
  double firstAnswerSeconds() {
    return firstAnswer.completeOnTimeout(Double.NaN, 5, TimeUnit.MINUTES).join();
  }

  private void repeat(int client) {
    Niceness.QUERIES.applyToThisThread(); // The timed clients share this machine.
    byte[] buffer = new byte[128 << 10];
    try {
      while (!Thread.interrupted()) {
        if (!ask(client, buffer)) {
          Thread.sleep(PAUSE_AFTER_REFUSAL_MILLIS);
        }
      }
    } catch (InterruptedException _) {
      // The flood is over.
    }
  }

  private boolean ask(int client, byte[] buffer) {
    try {
      var request =
          (HttpURLConnection)
              URI.create(node + kind.target().apply(client)).toURL().openConnection();
      if (request instanceof HttpsURLConnection secured) {
        secured.setSSLSocketFactory(tls);
      }
      request.setRequestProperty("Accept", kind.accept());
      request.setRequestProperty(
          "X-Forwarded-For", "198.18.%s.%s".formatted(client / 256, client % 256));
      if (kind.body().isPresent()) {
        send(kind.body().get(), request);
      }
      int status = request.getResponseCode();
      statuses.merge(status, 1L, Long::sum);
      if (status < 400) {
        firstAnswer.complete((System.nanoTime() - startNanos) / 1e9);
      }
      try (InputStream in = status < 400 ? request.getInputStream() : request.getErrorStream()) {
        for (int count; in != null && (count = in.read(buffer)) >= 0; ) {
          bytes.add(count);
        }
      }
      return status < 400;
    } catch (IOException _) {
      statuses.merge(CUT, 1L, Long::sum);
      return false;
    }
  }

  private static void send(Body body, HttpURLConnection request) throws IOException {
    request.setDoOutput(true);
    request.setRequestProperty("Content-Type", body.contentType());
    request.setFixedLengthStreamingMode(body.bytes().length);
    try (OutputStream out = request.getOutputStream()) {
      out.write(body.bytes());
    }
  }

  @Override
  public void close() {
    clients.forEach(Thread::interrupt);
  }
}
