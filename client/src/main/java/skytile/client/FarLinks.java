package skytile.client;

import com.github.luben.zstd.util.Native;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Widens a bulky stream from a far node. One connection carries a window of a few megabytes each
 * round trip, whatever the link could, so such a stream is compressed and striped over several.
 */
final class FarLinks {
  private static final Logger LOG = LoggerFactory.getLogger(FarLinks.class);

  /** One connection with a stock window fills a gigabit link up to about this round trip. */
  private static final Duration FAR = Duration.ofMillis(20);

  private static final int MOST_STRIPES = 16;

  /** The first also pays for the handshakes. */
  private static final int PINGS = 3;

  private static final Duration PING_LIMIT = Duration.ofSeconds(3);

  /** A filtered stream is bulky once one exposure has given it this much. */
  private static final long BULKY_BYTES = 16 << 20;

  private final StreamConnector connector;
  private final Subscription subscription;
  private final Map<URI, Duration> roundTrips = new HashMap<>();
  private boolean isBulky;
  private long exposureBytes;

  FarLinks(StreamConnector connector) {
    this.connector = connector;
    subscription = connector.subscription();
    isBulky =
        subscription.connections() > 0
            || (subscription.body().isEmpty() && !subscription.parameters().containsKey("where"));
  }

  void received(long alertBytes, boolean insideAnExposure) {
    exposureBytes = (insideAnExposure ? exposureBytes : 0) + alertBytes;
    // A large watchlist would have to be sent, and held by the node, once for each stripe.
    isBulky |= exposureBytes > BULKY_BYTES && subscription.uploadTime().isZero();
  }

  boolean isBulky() {
    return isBulky;
  }

  /**
   * The rest of the stream on wider connections, if that pays and the node accepts them.
   *
   * @param timeline that the node has named so far. After a fork the stream must be resumed
   * @param offered the most stripes that the node will give one subscriber now
   */
  Optional<BlockSource> widen(URI node, String target, String timeline, int offered)
      throws InterruptedException {
    try {
      Duration roundTrip = roundTrip(node);
      boolean isFar = roundTrip.compareTo(FAR) >= 0;
      int wanted = subscription.connections() > 0 ? subscription.connections() : 1;
      if (isFar && subscription.connections() == 0) {
        long fills = Math.min(MOST_STRIPES, roundTrip.dividedBy(FAR) + 1);
        wanted = Math.ceilDiv((int) fills, parts());
      }
      int count = Math.min(wanted, offered);
      boolean compresses =
          isFar && !subscription.parameters().containsKey("codec") && hasZstandard();
      if (count == 1 && !compresses) {
        return Optional.empty();
      }
      String wide = target + (compresses ? "&codec=zstandard" : "");
      LOG.debug("{} is {} ms away: reading on {} connections", node, roundTrip.toMillis(), count);
      return Optional.of(StripedBlocks.open(connector, node, wide, timeline, count));
    } catch (IOException e) {
      LOG.warn("the alert stream stays on one connection to {}: {}", node, e.getMessage());
      return Optional.empty();
    }
  }

  /** Its library is unpacked into the temporary folder, which may be full, read-only or noexec. */
  private static boolean hasZstandard() {
    try {
      Native.load();
      return true;
    } catch (LinkageError e) {
      LOG.warn("the alert stream is read uncompressed: {}", e.getMessage());
      return false;
    }
  }

  /** The readers of a stream's other parts probably share this link. */
  private int parts() {
    String part = subscription.parameters().getOrDefault("part", "0/1");
    return Integer.parseInt(part.substring(part.indexOf('/') + 1));
  }

  private Duration roundTrip(URI node) throws IOException, InterruptedException {
    if (!roundTrips.containsKey(node)) {
      Duration least = PING_LIMIT;
      for (int ping = 0; ping < PINGS && least.compareTo(FAR) >= 0; ping++) {
        Duration taken = connector.ping(node, PING_LIMIT);
        least = taken.compareTo(least) < 0 ? taken : least;
      }
      roundTrips.put(node, least);
    }
    return roundTrips.get(node);
  }
}
