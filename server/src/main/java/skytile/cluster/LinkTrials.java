package skytile.cluster;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import skytile.world.Futures;
import skytile.world.Scheduler;

/** Finds whether this node's link is slower than its peers'. The control thread owns it. */
public final class LinkTrials {
  /** Long enough for a new connection between far sites to carry {@link #MOST_BYTES}. */
  public static final Duration TIME = Timeouts.ANSWER;

  public static final int MOST_BYTES = 32 << 20;

  private static final int PIECES = 64;
  private static final int PIECES_AT_ONCE = 16;

  /** Bytes that are only timed. Their lane holds up no exposure's files. */
  public record TrialBytes(byte[] bytes) implements Request.Query<Boolean> {}

  /** Asks a node for its own {@link #to}. */
  public record TryLink(int to, int bytes) implements Request<Integer> {}

  private final Scheduler loop;
  private final Peers peers;

  LinkTrials(Scheduler loop, Peers peers) {
    this.loop = loop;
    this.peers = peers;
    peers.handle(TrialBytes.class, _ -> CompletableFuture.completedFuture(true));
    peers.handleOnLoop(TryLink.class, asked -> to(asked.to(), asked.bytes()));
  }

  /**
   * Offers so many bytes to two peers in turn. If neither takes them in time, while one gets them
   * to the other, it gives the most that either took. It is empty without two peers that can tell.
   */
  public CompletableFuture<Optional<Integer>> shortfall(ClusterMap map, int bytes) {
    return shortfall(others(map), bytes, peer -> to(peer, bytes));
  }

  /** The same for what this node gets from two peers whose replies have lately trickled. */
  public CompletableFuture<Optional<Integer>> inwardShortfall(ClusterMap map, int bytes) {
    List<Integer> narrow = others(map).stream().filter(peers.health()::isNarrow).toList();
    return shortfall(narrow, bytes, peer -> between(peer, peers.self(), bytes));
  }

  private CompletableFuture<Optional<Integer>> shortfall(
      List<Integer> others, int bytes, IntFunction<CompletableFuture<Integer>> trial) {
    if (others.size() < 2) {
      return completedFuture(Optional.empty());
    }
    int one = others.get(0);
    int other = others.get(1);
    return trial
        .apply(one)
        .thenCompose(
            first ->
                first >= bytes
                    ? completedFuture(first)
                    : trial.apply(other).thenApply(second -> Math.max(first, second)))
        .thenCompose(
            own ->
                own >= bytes
                    ? completedFuture(Optional.empty())
                    : between(one, other, bytes)
                        .thenApply(theirs -> Optional.of(own).filter(_ -> theirs >= bytes)));
  }

  private List<Integer> others(ClusterMap map) {
    return peers
        .distances()
        .nearestFirst(
            map.members().stream()
                .map(Member::id)
                .filter(it -> it != peers.self() && !peers.health().isSilent(it))
                .filter(it -> !peers.health().isAbsentFor(it, Duration.ZERO))
                .toList());
  }

  /** How many of so many bytes a peer took in time. It ends as soon as all are there. */
  private CompletableFuture<Integer> to(int peer, int bytes) {
    Trial trial = new Trial(peer, Math.min(bytes, MOST_BYTES));
    for (int each = 0; each < PIECES_AT_ONCE; each++) {
      trial.send();
    }
    Futures.unlessDone(loop, TIME, trial.outcome, trial::end);
    return trial.outcome;
  }

  /** The same between two peers. */
  private CompletableFuture<Integer> between(int from, int to, int bytes) {
    return Futures.handOver(loop, peers.call(from, new TryLink(to, bytes), Timeouts.LOST));
  }

  private final class Trial {
    final CompletableFuture<Integer> outcome = new CompletableFuture<>();
    private final int peer;
    private final int pieceBytes;
    private final Peers.Encoded<Boolean> piece;
    private int sent;
    private int taken;

    Trial(int peer, int bytes) {
      this.peer = peer;
      pieceBytes = Math.ceilDiv(bytes, PIECES);
      piece = peers.encode(new TrialBytes(new byte[pieceBytes]));
    }

    void send() {
      if (sent++ < PIECES && !outcome.isDone()) {
        CompletableFuture<Boolean> call = peers.call(peer, piece, Timeouts.LOST);
        Futures.listen(loop, call, _ -> count(), outcome::completeExceptionally);
        Futures.whenDone(outcome, () -> call.cancel(false));
      }
    }

    private void count() {
      if (++taken == PIECES) {
        end();
      }
      send();
    }

    void end() {
      outcome.complete(taken * pieceBytes);
    }
  }
}
