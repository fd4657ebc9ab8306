package skytile.client;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Says which node a client waits for, and when that has died, frozen or lost its cluster. While a
 * reader waits for bytes, the node is asked whether it is fit, on another connection. It is left
 * only for one that says yes meanwhile. So a slow link, which is slow to all nodes, moves nobody,
 * and neither does a slow consumer. Any thread may use it.
 */
final class NodeWatch {
  /** How often those who wait should ask {@link #callsForAMove}. */
  static final Duration POLL = Duration.ofMillis(100);

  /** After this long without bytes the node is asked, and an answer holds for as long. */
  private static final long QUIET_NANOS = Duration.ofMillis(400).toNanos();

  /** The time that it has to answer. Others are asked after half of it. */
  private static final long GRACE_NANOS = Duration.ofMillis(600).toNanos();

  /** A question that has no answer is put again this often. */
  private static final long REPEAT_NANOS = Duration.ofSeconds(2).toNanos();

  private static final int OTHERS_ASKED = 2;

  /** Bounds the questions that a large cluster gets while all its nodes say no. */
  private static final int OTHERS_IN_VIEW = 8;

  private record Answer(boolean isFit, long nanos) {}

  private record Probe(long askedNanos, long repeatedNanos, CompletableFuture<Answer> answer) {
    boolean saysFit() {
      return answer.isDone() && answer.resultNow().isFit();
    }

    boolean isOutdated(long nowNanos) {
      return answer.isDone() && nowNanos - answer.resultNow().nanos() > QUIET_NANOS;
    }
  }

  private final HttpClient http;
  private final NodeOrder<URI> order;
  private final boolean isAlone;
  private final Duration limit;
  private final Map<URI, Probe> probes = new HashMap<>();
  private Optional<URI> refuge = Optional.empty();
  private volatile boolean isAbandoned;
  private volatile long heardNanos = System.nanoTime();

  NodeWatch(HttpClient http, List<URI> nodes, int first, Duration limit) {
    this.http = http;
    this.limit = limit;
    order = new NodeOrder<>(nodes, first);
    isAlone = nodes.size() == 1;
  }

  synchronized URI node() {
    return order.current();
  }

  /** From now on it asks the others in an order of its own. Gives those that it would like. */
  synchronized List<URI> drawOthers() {
    int untried = order.drawOthers(ThreadLocalRandom.current(), System.nanoTime());
    return order.others(Math.min(untried, OTHERS_IN_VIEW));
  }

  /**
   * For the first of a row of failures: goes to any of the near nodes that are fit, so that a lost
   * node's readers spread over them. It takes a moment to find one.
   */
  void scatter() throws InterruptedException {
    List<URI> others = drawOthers();
    Optional<URI> near =
        others.size() > 1
            ? NodeRace.firstFit(others, node -> ask(node).thenApply(Answer::isFit))
            : Optional.empty();
    synchronized (this) {
      refuge = near.or(() -> refuge);
      moveOn();
    }
  }

  /** Goes to the node that called for the move, or else to the next. */
  synchronized void moveOn() {
    refuge.ifPresentOrElse(order::moveTo, order::moveOn);
    refuge = Optional.empty();
  }

  /** Nobody wants an answer any more, so every wait is to end. */
  void abandon() {
    isAbandoned = true;
  }

  /** Bytes have come from the node. */
  void heard() {
    heardNanos = System.nanoTime();
  }

  /** For a reader that has waited for the node since this time. It does not block. */
  synchronized boolean callsForAMove(long sinceNanos) {
    if (isAbandoned) {
      return true;
    }
    long nowNanos = System.nanoTime();
    long quietNanos = Math.min(nowNanos - sinceNanos, nowNanos - heardNanos);
    if (isAlone || quietNanos < QUIET_NANOS) {
      return false;
    }
    Probe own = probe(order.current(), nowNanos);
    long lateNanos =
        own.answer().isDone() ? GRACE_NANOS : Math.min(quietNanos, nowNanos - own.askedNanos());
    if (own.saysFit() || lateNanos < GRACE_NANOS / 2) {
      return false;
    }
    refuge = fitOther(own, nowNanos).filter(_ -> lateNanos >= GRACE_NANOS);
    return refuge.isPresent();
  }

  /** Asks the next few nodes, and one more for each that has said no or is overdue. */
  private Optional<URI> fitOther(Probe own, long nowNanos) {
    int awaited = 0;
    for (URI other : order.others(OTHERS_IN_VIEW)) {
      Probe probe = probe(other, nowNanos);
      // On a slow link, an answer to an earlier question is no sign of a better node.
      if (probe.saysFit()
          && (own.answer().isDone() || probe.askedNanos() - own.askedNanos() >= 0)) {
        return Optional.of(other);
      }
      if (!probe.answer().isDone()
          && nowNanos - probe.askedNanos() < GRACE_NANOS
          && ++awaited == OTHERS_ASKED) {
        break;
      }
    }
    return Optional.empty();
  }

  private Probe probe(URI node, long nowNanos) {
    return probes.compute(
        node,
        (_, last) -> {
          if (last == null || last.isOutdated(nowNanos)) {
            return new Probe(nowNanos, nowNanos, ask(node));
          }
          if (last.answer().isDone() || nowNanos - last.repeatedNanos() < REPEAT_NANOS) {
            return last;
          }
          // The first question may be lost with its connection, or only slow.
          return new Probe(
              last.askedNanos(),
              nowNanos,
              last.answer().applyToEither(ask(node), answer -> answer));
        });
  }

  /** A release without the route answers 404, which shows that it runs. */
  private CompletableFuture<Answer> ask(URI node) {
    return http.sendAsync(
            NodeRequests.to(http, node, "/readyz/streams").timeout(limit).build(),
            HttpResponse.BodyHandlers.discarding())
        .handle(
            (reply, _) -> new Answer(reply != null && reply.statusCode() < 500, System.nanoTime()));
  }
}
