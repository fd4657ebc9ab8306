package skytile.cluster;

import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import skytile.world.Futures;
import skytile.world.Network.Lane;
import skytile.world.Scheduler;

/**
 * Keeps the connections that carry files to other sites ready for a burst. TCP sends only a little
 * more in each round trip than it has seen arrive. When a site is lost, seconds' worth of files
 * take a way that has never carried one, and would need many round trips.
 *
 * <p>So a new connection first carries ballast, twice as much at each step. BBR remembers the rate
 * for as long as the connection lives. A step that is slow has found the link's limit, and is the
 * last. The control thread owns this.
 */
public final class WarmLinks {
  /** Bytes that the receiver drops. */
  public record Ballast(byte[] bytes) implements Request<Boolean> {
    @Override
    public boolean crossesEpochs() {
      return true;
    }

    @Override
    public Lane lane() {
      return Lane.SAVING;
    }
  }

  private static final int PIECE_BYTES = 64 << 10;
  private static final int MOST_PIECES = 64;

  /** The first step takes three, from TCP's first window of ten packets. */
  private static final int TRIPS_A_STEP = 5;

  private final Scheduler loop;
  private final Peers peers;
  private final Set<Integer> taught = new HashSet<>();

  public WarmLinks(Scheduler loop, Peers peers) {
    this.loop = loop;
    this.peers = peers;
    peers.handle(Ballast.class, _ -> CompletableFuture.completedFuture(true));
  }

  /** To be called every second. A ping that fails shows that the next connection is a new one. */
  public void keep(List<Integer> nodes) {
    for (int node : nodes) {
      if (!peers.distances().isNear(node)) {
        Futures.listen(
            loop,
            peers.connect(node, Lane.SAVING),
            _ -> {
              if (taught.add(node)) {
                teach(node, 1);
              }
            },
            _ -> taught.remove(node));
      }
    }
  }

  private void teach(int node, int pieces) {
    long startNanos = loop.nanoTime();
    Duration slow = peers.distances().to(node).multipliedBy(TRIPS_A_STEP);
    var calls =
        Collections.nCopies(pieces, peers.encode(new Ballast(new byte[PIECE_BYTES]))).stream()
            .map(piece -> peers.call(node, piece, Timeouts.SILENT))
            .toList();
    Futures.listen(
        loop,
        Futures.all(calls),
        _ -> {
          if (pieces < MOST_PIECES && !loop.hasPassed(slow, startNanos)) {
            teach(node, 2 * pieces);
          }
        },
        _ -> {});
  }
}
