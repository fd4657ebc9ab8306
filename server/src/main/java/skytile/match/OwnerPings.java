package skytile.match;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import skytile.cluster.Peers;
import skytile.cluster.Timeouts;
import skytile.match.Coordinator.OwnerLapsed;
import skytile.world.Futures;
import skytile.world.Scheduler;

/**
 * The leader's pings to the owners while a decision is late. They find an owner that is silent, and
 * one that keeps stopping for less than a {@link Barrier}'s grace. One that merely has the most
 * rows answers pings as soon as the others do. The control thread owns this.
 */
final class OwnerPings {
  /** Giving a node up costs all the work under way, so a ping gets longer here than elsewhere. */
  private static final Duration LIMIT = Timeouts.HEARTBEAT.multipliedBy(3);

  static final Duration LAG = Timeouts.RETRY;

  /** Each is sent after the last was answered, so one pause to collect garbage counts once. */
  private static final int LATE_IN_A_ROW = 3;

  private final Scheduler loop;
  private final Peers peers;
  private final Consumer<OwnerLapsed> onStutter;
  private final Set<Integer> suspects = new HashSet<>();

  OwnerPings(Scheduler loop, Peers peers, Consumer<OwnerLapsed> onStutter) {
    this.loop = loop;
    this.peers = peers;
    this.onStutter = onStutter;
  }

  /**
   * Each is held against the first other node to answer, so the leader's own pause blames nobody.
   */
  void pingAll(List<Integer> owners, Consumer<OwnerLapsed> onSilence) {
    CompletableFuture<Answer> first = new CompletableFuture<>();
    for (int node : owners) {
      if (node != peers.self()) {
        Futures.listen(
            loop,
            ping(node),
            answer -> {
              first.complete(answer);
              if (answer.lags(first.resultNow()) && suspects.add(node)) {
                pingAgain(node, first.resultNow().node(), 1);
              }
            },
            _ -> onSilence.accept(new OwnerLapsed(node, "it is silent")));
      }
    }
  }

  private void pingAgain(int node, int prompt, int timesLate) {
    if (timesLate == LATE_IN_A_ROW) {
      suspects.remove(node);
      onStutter.accept(new OwnerLapsed(node, "it keeps stopping"));
      return;
    }
    loop.schedule(
        LAG,
        () ->
            Futures.listen(
                loop,
                ping(node).thenCombine(ping(prompt), Answer::lags),
                isLate -> {
                  if (isLate) {
                    pingAgain(node, prompt, timesLate + 1);
                  } else {
                    suspects.remove(node);
                  }
                },
                _ -> suspects.remove(node)));
  }

  /** Timed on the network's thread, so that the control thread's queue is no part of it. */
  private CompletableFuture<Answer> ping(int node) {
    return peers
        .call(node, new Peers.Ping(), LIMIT)
        .thenApply(_ -> new Answer(node, loop.nanoTime()));
  }

  private record Answer(int node, long nanos) {
    boolean lags(Answer other) {
      return nanos - other.nanos() > LAG.toNanos();
    }
  }
}
