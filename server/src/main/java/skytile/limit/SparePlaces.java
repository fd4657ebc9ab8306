package skytile.limit;

import static java.util.Comparator.comparingLong;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import skytile.limit.FairShare.Claim;
import skytile.limit.Holder.State;

/**
 * A few places beyond a {@link Limiter}'s capacity, under its lock.
 *
 * <p>A slow reader's machine says nothing for many seconds, just as a stopped one's does. To cut it
 * would be wrong, and so would be to keep a newcomer waiting for one that has stopped. So it gives
 * its place to the newcomer, and goes on in one of these. Only when they are full is anybody cut,
 * and then whoever has stalled longest.
 */
final class SparePlaces<T> {
  /** A reader that is silent for longer has stopped. */
  private static final long LONGEST_PAUSE_NANOS = Duration.ofMinutes(1).toNanos();

  /** An address gets no more places, and a client that holds more than this in all gets none. */
  private static final int FEW = 8;

  private final int places;
  private final Map<T, Holder> holders = new LinkedHashMap<>();

  SparePlaces(int places) {
    this.places = places;
  }

  /** Whether it would get a place, and not be evicted for this newcomer. */
  boolean isFor(Claim<?> claim, long clientHolds, Origin newcomer) {
    return places > 0
        && clientHolds <= FEW
        && claim.state() == State.STALLED
        && claim.waitedNanos() < LONGEST_PAUSE_NANOS
        && !claim.origin().equals(newcomer);
  }

  /** Gives whoever must now be evicted, which may be the same. It keeps its place until removed. */
  Optional<T> add(T owner, Holder holder) {
    holders.put(owner, holder);
    List<Claim<T>> all = claims();
    String address = holder.origin().address();
    List<Claim<T>> own = all.stream().filter(it -> it.origin().address().equals(address)).toList();
    boolean hasTooMany = own.size() > FEW;
    if (!hasTooMany && all.size() <= places) {
      return Optional.empty();
    }
    return (hasTooMany ? own : all)
        .stream()
            .filter(it -> it.state() == State.STALLED)
            .max(comparingLong(Claim::waitedNanos))
            .map(Claim::owner)
            .or(() -> Optional.of(owner));
  }

  boolean remove(T owner) {
    return holders.remove(owner) != null;
  }

  /** The first that has read again. It should have the next ordinary place that is free. */
  Optional<T> firstReader() {
    return claims().stream()
        .filter(it -> it.state() != State.STALLED)
        .map(Claim::owner)
        .findFirst();
  }

  private List<Claim<T>> claims() {
    return holders.entrySet().stream().map(it -> Claim.of(it.getKey(), it.getValue(), 1)).toList();
  }
}
