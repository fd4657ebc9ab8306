package skytile.limit;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.LongSupplier;

/**
 * The clients that a full {@link Limiter} has evicted as stalled, under its lock.
 *
 * <p>A slow reader looks stalled until its first pause has ended. If those that are cut came back
 * and evicted others at once, nobody would stay that long. So each such eviction earns its client a
 * longer <em>truce</em>, in which it evicts no stalled stranger, and in which only a client that
 * holds nothing may evict it.
 */
final class PastStalls {
  private static final int GROWTH = 4;
  private static final long LONGEST_NANOS = Duration.ofMinutes(1).toNanos();

  /** A flood's members are evicted more often than this, so they keep theirs. */
  private static final long LIFE_NANOS = Duration.ofMinutes(5).toNanos();

  /** Two for each client, and more clients than a node has streams. */
  private static final int MOST_KEPT = 4 * MemoryShare.maxStreams(MemoryShare.PROCESS_MIB);

  private record Truce(long nanos, long earnedAtNanos) {}

  /** By address and by origin, the longest unchanged first. */
  private final SequencedMap<Object, Truce> truces = new LinkedHashMap<>();

  private final LongSupplier nanoTime;

  PastStalls(LongSupplier nanoTime) {
    this.nanoTime = nanoTime;
  }

  void noteEviction(Origin client, long waitedNanos) {
    long earned = GROWTH * Math.min(waitedNanos, LONGEST_NANOS / GROWTH);
    for (Object key : List.of(client.address(), client)) {
      truces.putLast(key, new Truce(Math.max(earned, truceOf(key)), nanoTime.getAsLong()));
    }
    while (truces.size() > MOST_KEPT) {
      truces.pollFirstEntry();
    }
  }

  /** Whether a stalled claim counts as an active one for this newcomer. */
  boolean spares(FairShare.Claim<?> stalled, Origin newcomer, boolean holdsSome) {
    Origin holder = stalled.origin();
    return !holder.equals(newcomer)
        && !newcomer.equals(Holder.NODE.origin())
        && (stalled.waitedNanos() < truce(newcomer, holder)
            || (holdsSome && stalled.waitedNanos() < truce(holder, newcomer)));
  }

  boolean hasTruce(Origin client, Origin other) {
    return truce(client, other) > 0;
  }

  /** A forwarded address can be forged, so it counts only among the clients of its proxy. */
  private long truce(Origin client, Origin other) {
    boolean shareAddress = client.address().equals(other.address());
    return truceOf(shareAddress ? client : client.address());
  }

  private long truceOf(Object key) {
    Truce truce = truces.get(key);
    return truce == null || nanoTime.getAsLong() - truce.earnedAtNanos > LIFE_NANOS
        ? 0
        : truce.nanos;
  }

  void forget() {
    if (!truces.isEmpty()) {
      truces.clear();
    }
  }
}
