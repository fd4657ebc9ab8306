package skytile.bench;

import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import skytile.client.Endpoints;
import skytile.world.Niceness;

/** Clients that each repeat one request and read its answer, until they are closed. */
final class Flood implements AutoCloseable {
  /** Ends a connection after a refusal whose status has been counted. */
  static final class Refused extends IOException {
    private static final long serialVersionUID = 1;
  }

  /** The status of a request that got none. */
  private static final int CUT = 0;

  private static final long PAUSE_AFTER_REFUSAL_MILLIS = 200;

  private final Flooder kind;
  private final Flooder.Target target;
  private final Map<Integer, Long> statuses = new ConcurrentHashMap<>();
  private final LongAdder bytes = new LongAdder();
  private final long startNanos = System.nanoTime();
  private final CompletableFuture<Double> firstAnswer = new CompletableFuture<>();
  private final List<Thread> clients;

  Flood(Flooder kind, int count, Endpoints cluster, URI node) {
    this.kind = kind;
    target = new Flooder.Target(node, cluster.tls().getSocketFactory(), this::count, bytes::add);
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
    try {
      while (!Thread.interrupted()) {
        if (!ask(client)) {
          Thread.sleep(PAUSE_AFTER_REFUSAL_MILLIS);
        }
      }
    } catch (InterruptedException _) {
      // The flood is over.
    }
  }

  private boolean ask(int client) {
    try {
      return kind.ask(client, target);
    } catch (Refused _) {
      return false;
    } catch (IOException _) {
      statuses.merge(CUT, 1L, Long::sum);
      return false;
    }
  }

  private void count(int status) {
    statuses.merge(status, 1L, Long::sum);
    if (status < 400) {
      firstAnswer.complete((System.nanoTime() - startNanos) / 1e9);
    }
  }

  @Override
  public void close() {
    clients.forEach(Thread::interrupt);
  }
}
