package skytile.decide;

import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import skytile.cluster.Peers;
import skytile.cluster.Timeouts;
import skytile.world.Futures;
import skytile.world.Scheduler;

/**
 * The leader's pings to a node that a late batch waits for. They find one that is silent, and one
 * that keeps stopping for moments. One that merely has a cold field answers pings as soon as any
 * other. The control thread owns this.
 */
final class MatcherPings {
  /** An answer that comes so much later than another node's is late. */
  static final Duration LAG = Timeouts.RETRY;

  /** Giving a node up costs all the work under way, so a ping gets longer here than elsewhere. */
  private static final Duration LIMIT = Timeouts.HEARTBEAT.multipliedBy(3);

  /** A node keeps stopping if its late answers in a row lag by so much in all. */
  private static final long MOST_LAG_NANOS = LAG.toNanos() * 4;

  /** So that one pause to collect garbage is never enough. */
  private static final long MOST_LAG_AT_ONCE_NANOS = MOST_LAG_NANOS - LAG.toNanos();

  private final Scheduler loop;
  private final Peers peers;
  private final Set<Integer> underTest = new HashSet<>();

  MatcherPings(Scheduler loop, Peers peers) {
    this.loop = loop;
    this.peers = peers;
  }

  /**
   * Tests a node, unless that is being done.
   *
   * @param witness the node that it is held against, so that the leader's own pause blames nobody
   * @param onLapse is told why the node is unfit, if it is
   */
  void test(int node, int witness, Consumer<String> onLapse) {
    if (underTest.add(node)) {
      test(node, witness, onLapse, 0);
    }
  }

  private void test(int node, int witness, Consumer<String> onLapse, long laggedNanos) {
    CompletableFuture<Long> other = ping(witness);
    Futures.listen(
        loop,
        ping(node),
        nanos -> {
          long lag = other.state() == Future.State.SUCCESS ? nanos - other.resultNow() : 0;
          long inAll = laggedNanos + Math.min(lag, MOST_LAG_AT_ONCE_NANOS);
          if (lag <= LAG.toNanos()) {
            underTest.remove(node);
          } else if (inAll < MOST_LAG_NANOS) {
            loop.schedule(LAG, () -> test(node, witness, onLapse, inAll));
          } else {
            underTest.remove(node);
            onLapse.accept("it keeps stopping");
          }
        },
        _ -> {
          underTest.remove(node);
          onLapse.accept("it is silent");
        });
  }

  /** Timed on the network's thread, so that the control thread's queue is no part of it. */
  private CompletableFuture<Long> ping(int node) {
    return peers.call(node, new Peers.Ping(), LIMIT).thenApply(_ -> loop.nanoTime());
  }
}
