package skytile.world;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Requests and replies between the nodes of one cluster. Either may be lost, late or reordered. */
public interface Network {
  /** A class of calls, which never queue behind those of another. The earlier ones go first. */
  enum Lane {
    /** Heartbeats and other calls whose replies are small. */
    CONTROL,
    /** The bulk that saving, deciding and appending wait for. */
    SAVING,
    /** What live subscribers and mirrors wait for. */
    DELIVERY,
    /** Look-ups, replays and copies. */
    QUERIES;

    /** For an exposure's alerts, which a live subscriber or a replay may ask for. */
    public static Lane ofStream(boolean isLive) {
      return isLive ? DELIVERY : QUERIES;
    }
  }

  /** Its bytes name its enclosures by their index. */
  record Reply(byte[] bytes, List<Enclosure> enclosures) {
    public Reply(byte[] bytes) {
      this(bytes, List.of());
    }

    /** For one that nobody will read. */
    public void discard() {
      enclosures.forEach(Enclosure::release);
    }
  }

  /**
   * Sends a request, without blocking. The future fails if the connection cannot be made or breaks,
   * and may otherwise stay open for ever: the caller cancels it at its own timeout.
   */
  CompletableFuture<Reply> call(String host, int port, Lane lane, byte[] request);

  /** The same, but it fails if another node than this one has that address now. */
  default CompletableFuture<Reply> call(
      int node, String host, int port, Lane lane, byte[] request) {
    return call(host, port, lane, request);
  }

  /**
   * Whether a connection is taken in time. The kernel does that even for a process that is frozen
   * or starved, but not for one that has died, or across a cut. The future does not fail.
   */
  default CompletableFuture<Boolean> knock(String host, int port, Duration limit) {
    return CompletableFuture.completedFuture(true);
  }

  /**
   * What share of an ample rate a node's link has. It is 1 unless that link has lately held up
   * replies for delivery or queries.
   */
  default double width(int node) {
    return 1;
  }

  /**
   * Starts to answer requests. The handler does not block, and its future does not fail. That
   * future is cancelled if the network learns that the caller has left.
   */
  void serve(Function<byte[], CompletableFuture<Reply>> handler);
}
