package skytile.client;

import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import skytile.world.Futures;

/**
 * Finds a near node that is fit, as Happy Eyeballs (RFC 8305) finds an address. Each is asked a
 * little after the one before it, and the first yes wins. So among equals the order decides, at the
 * price of one question, while a far, busy or dead one is overtaken.
 */
final class NodeRace {
  private static final Duration HEAD_START = Duration.ofMillis(20);
  private static final Duration LIMIT = Duration.ofMillis(300);

  private NodeRace() {}

  /** Empty if none says yes in time. */
  static Optional<URI> firstFit(List<URI> nodes, Function<URI, CompletableFuture<Boolean>> isFit)
      throws InterruptedException {
    long endNanos = System.nanoTime() + LIMIT.toNanos();
    BlockingQueue<Optional<URI>> answers = new LinkedBlockingQueue<>();
    int asked = 0;
    int refusals = 0;
    while (refusals < nodes.size() && (asked < nodes.size() || endNanos - System.nanoTime() > 0)) {
      if (asked < nodes.size()) {
        URI node = nodes.get(asked++);
        Futures.listen(
            isFit.apply(node),
            yes -> answers.add(yes ? Optional.of(node) : Optional.empty()),
            _ -> answers.add(Optional.empty()));
      }
      long waitNanos = asked < nodes.size() ? HEAD_START.toNanos() : endNanos - System.nanoTime();
      Optional<URI> answer = answers.poll(waitNanos, TimeUnit.NANOSECONDS);
      if (answer != null) {
        if (answer.isPresent()) {
          return answer;
        }
        refusals++;
      }
    }
    return Optional.empty();
  }
}
