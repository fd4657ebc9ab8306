package skytile.publish.pull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.LongSupplier;
import skytile.limit.Origin;

/**
 * Tells a consumer that keeps going back for recent alerts from one that has restarted, or has come
 * over from a lost node. A pull that begins in what its client took from a closed one follows that
 * one, and only such a consumer makes a long chain of them. It then gives way to all who are live.
 *
 * <p>Before a chain shows, many of one client may begin the same past at once. Most of those give
 * way only in the exposures that were there by then. Any thread may use it.
 */
final class Rereads {
  /** A pull that lasts so long, or so long a pause after one, ends a chain. */
  static final Duration WITHIN = Duration.ofMinutes(1);

  /** A restart and a rebalance may each take a sound consumer back. */
  private static final int ALLOWED = 2;

  private static final int MAX_CLIENTS = 2048;
  private static final int MAX_PULLS_OF_ONE = 32;

  /**
   * One pull's place in its chain.
   *
   * @param key a hash of its client and its alerts, so that no filter is kept
   * @param count how many came before it
   * @param givesWayBefore it counts as behind in the exposures before this
   */
  record Link(int key, int count, long openedNanos, long givesWayBefore) {}

  private record Closed(int count, long takenThrough, long atNanos) {}

  /** One client's latest pulls of the same alerts. */
  private static final class Latest {
    final List<Closed> closed = new ArrayList<>();
    final List<Long> openedNanos = new ArrayList<>();
  }

  private final LongSupplier nanos;
  private final SequencedMap<Integer, Latest> clients = new LinkedHashMap<>();

  Rereads(LongSupplier nanos) {
    this.nanos = nanos;
  }

  /** Consumers may share an origin, so it follows the shortest chain that it can. */
  synchronized Link open(Origin client, WantedAlerts wanted, long exposureId, long newest) {
    int key = Objects.hash(client, wanted);
    Latest latest = latestOf(key);
    Optional<Closed> before =
        latest.closed.stream()
            .filter(it -> exposureId <= it.takenThrough && !isOld(it.atNanos))
            .min(Comparator.comparingInt(Closed::count));
    before.ifPresent(latest.closed::remove);
    int count = before.map(it -> it.count + 1).orElse(0);
    boolean isInCrowd = latest.openedNanos.stream().filter(it -> !isOld(it)).count() > ALLOWED;
    add(latest.openedNanos, nanos.getAsLong());
    long givesWayBefore = isInCrowd ? newest + 1 : 0;
    return new Link(
        key, count, nanos.getAsLong(), count > ALLOWED ? Long.MAX_VALUE : givesWayBefore);
  }

  /** Hears of the last exposure that was taken whole from it. */
  synchronized void close(Link pull, long takenThrough) {
    int count = isOld(pull.openedNanos) ? 0 : pull.count;
    add(latestOf(pull.key).closed, new Closed(count, takenThrough, nanos.getAsLong()));
  }

  private Latest latestOf(int key) {
    Latest latest = Objects.requireNonNullElseGet(clients.get(key), Latest::new);
    clients.putLast(key, latest);
    if (clients.size() > MAX_CLIENTS) {
      clients.pollFirstEntry();
    }
    return latest;
  }

  private static <T> void add(List<T> latest, T next) {
    latest.add(next);
    if (latest.size() > MAX_PULLS_OF_ONE) {
      latest.removeFirst();
    }
  }

  private boolean isOld(long ofNanos) {
    return nanos.getAsLong() - ofNanos >= WITHIN.toNanos();
  }
}
