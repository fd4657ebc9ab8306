package skytile.client;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import skytile.world.Futures;

/**
 * Puts a request that is safe to repeat to one node after another, until one gives a final reply. A
 * silent node is not given up on, since it may only be busy: the next is asked as well, and sooner
 * if the {@link NodeWatch} finds it dead. The node that answered last is asked first, so a paused
 * node costs each caller one delay at most. Safe for any number of threads.
 */
final class Failover {
  static final Duration PAUSE_AFTER_A_ROUND = Duration.ofMillis(200);

  private final HttpClient http;
  private final TokenGuard guard;
  private final List<URI> nodes;
  private final UntrustedNodes untrusted;
  private volatile int preferred;

  Failover(HttpClient http, List<URI> nodes, UntrustedNodes untrusted) {
    this.http = http;
    guard = new TokenGuard(http, TokenGuard::crossesANetworkInTheClear);
    this.nodes = nodes;
    this.untrusted = untrusted;
  }

  /**
   * Returns the first final reply, or the last other one once patience runs out.
   *
   * @param isGenuine whether a success is a node's answer to this request. Any other counts as no
   *     answer, since a proxy may say 200 to anything.
   * @param witness hears of every request's end, also of those that are abandoned
   */
  Reply ask(
      Function<URI, HttpRequest> request,
      Duration silence,
      Duration patience,
      Predicate<Reply> isGenuine,
      Consumer<Reply> witness)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + patience.toNanos();
    BlockingQueue<Reply> replies = new LinkedBlockingQueue<>();
    Map<URI, CompletableFuture<?>> open = new HashMap<>();
    int first = preferred;
    Reply last = Reply.none(nodes.get(first), "silent for " + patience.toSeconds() + " s");
    try {
      for (int turn = 0; deadlineNanos - System.nanoTime() > 0; turn++) {
        open.computeIfAbsent(
            nodes.get((first + turn) % nodes.size()),
            node -> start(node, request.apply(node), replies));
        long waitNanos = Math.min(silence.toNanos(), deadlineNanos - System.nanoTime());
        Reply reply = await(replies, waitNanos, new NodeWatch(http, nodes, first + turn, silence));
        if (reply == null) {
          continue;
        }
        open.remove(reply.node());
        if (reply.status() / 100 == 2 && !isGenuine.test(reply)) {
          reply = Reply.none(reply.node(), reply.fromAStranger());
        }
        witness.accept(reply);
        if (reply.status() != 0) {
          untrusted.replied();
        }
        untrusted.requireANodeToTrust();
        if (reply.isFinal()) {
          preferred = nodes.indexOf(reply.node());
          return reply;
        }
        // A node's own account of the trouble is worth more than another's silence.
        last = reply.status() == 0 && last.status() != 0 ? last : reply;
        if ((turn + 1) % nodes.size() == 0) {
          Thread.sleep(PAUSE_AFTER_A_ROUND);
        }
      }
      return last;
    } finally {
      open.forEach(
          (node, call) -> {
            call.cancel(true);
            witness.accept(Reply.none(node, "abandoned"));
          });
    }
  }

  /** One request to one node, until its own timeout. */
  Reply askOnce(URI node, HttpRequest request) throws InterruptedException {
    BlockingQueue<Reply> replies = new LinkedBlockingQueue<>();
    var _ = start(node, request, replies);
    Reply reply = replies.take();
    if (reply.status() != 0) {
      untrusted.replied();
    }
    untrusted.requireANodeToTrust();
    return reply;
  }

  private static @Nullable Reply await(BlockingQueue<Reply> replies, long nanos, NodeWatch watch)
      throws InterruptedException {
    long sinceNanos = System.nanoTime();
    Reply reply;
    do {
      reply = replies.poll(NodeWatch.POLL.toNanos(), TimeUnit.NANOSECONDS);
    } while (reply == null
        && System.nanoTime() - sinceNanos < nanos
        && !watch.callsForAMove(sinceNanos));
    return reply;
  }

  private CompletableFuture<?> start(URI node, HttpRequest request, BlockingQueue<Reply> replies) {
    // Cancelling a future that is derived from the client's own also aborts the exchange.
    return guard
        .send(node, request)
        .whenComplete(
            (response, failure) ->
                replies.add(
                    response == null
                        ? Reply.none(node, untrusted.failed(node, Futures.cause(failure)))
                        : new Reply(
                            node, response.statusCode(), response.headers(), response.body())));
  }
}
