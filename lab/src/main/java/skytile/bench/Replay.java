package skytile.bench;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import skytile.client.AlertStream;
import skytile.client.Client;
import skytile.client.StreamEvent;
import skytile.client.Subscription;
import skytile.verify.ReceivedAlert;
import skytile.verify.Verifier;

/**
 * Reads exposures again and holds them against the verifier. One connection between two machines
 * can be slow, so it reads several parts at once, and merges them.
 *
 * @param firstNode serves the first part, and the nodes after it the others
 */
record Replay(Client client, Verifier verifier, int firstNode) {
  private static final int PARTS = 6;
  private static final int BATCH_ALERTS = 8192;

  record Checked(ReceivedAlert seen, byte[] bytes) {}

  /** Gives the reader the exposure's alerts in batches, in the whole stream's order. */
  void read(long id, Consumer<List<Checked>> reader)
      throws InterruptedException, ExecutionException {
    List<Part> parts = new ArrayList<>();
    ExecutorService fetchers = Executors.newFixedThreadPool(PARTS);
    try {
      for (int index = 0; index < PARTS; index++) {
        String part = index + "/" + PARTS;
        Subscription again =
            Subscription.range(id, id)
                .with("part", part)
                .startingOn(firstNode + index)
                .givingUpAfter(Duration.ofMinutes(1));
        parts.add(
            new Part(client.alerts(again), verifier.subscriber("replay " + part, false), fetchers));
      }
      merge(parts, reader);
    } finally {
      parts.forEach(part -> part.stream.close());
      fetchers.shutdownNow();
    }
    verifier.expectAll(parts.stream().map(part -> part.subscriber).toList(), id, id);
  }

  private static void merge(List<Part> parts, Consumer<List<Checked>> reader)
      throws InterruptedException, ExecutionException {
    PriorityQueue<Part> heads =
        new PriorityQueue<>(
            Comparator.comparingLong((Part part) -> part.head().objectId())
                .thenComparingLong(part -> part.head().alertId()));
    for (Part part : parts) {
      if (part.advance()) {
        heads.add(part);
      }
    }
    while (!heads.isEmpty()) {
      List<Checked> batch = new ArrayList<>();
      while (!heads.isEmpty() && batch.size() < BATCH_ALERTS) {
        Part part = heads.remove();
        batch.add(new Checked(part.head(), part.alerts.get(part.at).bytes()));
        if (part.advance()) {
          heads.add(part);
        }
      }
      reader.accept(batch);
    }
  }

  private static final class Part {
    final AlertStream stream;
    final Verifier.Subscriber subscriber;
    final ExecutorService fetchers;
    Future<List<StreamEvent.Alert>> next;
    List<StreamEvent.Alert> alerts = List.of();
    List<ReceivedAlert> seen = List.of();
    int at;

    Part(AlertStream stream, Verifier.Subscriber subscriber, ExecutorService fetchers) {
      this.stream = stream;
      this.subscriber = subscriber;
      this.fetchers = fetchers;
      next = fetchers.submit(stream::nextAlerts);
    }

    ReceivedAlert head() {
      return seen.get(at);
    }

    /** Moves to its next alert, and says whether there is one. */
    boolean advance() throws InterruptedException, ExecutionException {
      if (++at < alerts.size()) {
        return true;
      }
      alerts = next.get();
      if (alerts.isEmpty()) {
        return false;
      }
      next = fetchers.submit(stream::nextAlerts);
      seen = subscriber.got(alerts);
      at = 0;
      return true;
    }
  }
}
