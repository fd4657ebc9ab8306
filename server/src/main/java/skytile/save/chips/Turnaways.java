package skytile.save.chips;

import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import skytile.save.access.ClusterStatus.WaitingExposure;
import skytile.save.ledger.Ledger;
import skytile.save.ledger.Skips;
import skytile.world.Scheduler;

/**
 * The exposures whose senders were lately told to come back, or said that they will. The control
 * thread owns it.
 */
final class Turnaways {
  private record Early(long previous, long firstNanos, long lastNanos) {}

  /** The lowest ids are kept, since their turn comes first. */
  private static final int MAX_EXPOSURES = 1024;

  /** A sender that has not come back for this long has given up. */
  private static final Duration GIVEN_UP = Duration.ofMinutes(1);

  private final Scheduler loop;
  private final NavigableMap<Long, Early> early = new TreeMap<>();
  private final NavigableMap<Long, Long> retryAtNanos = new TreeMap<>();

  Turnaways(Scheduler loop) {
    this.loop = loop;
  }

  void noteEarly(long exposureId, long previous) {
    long now = loop.nanoTime();
    early.values().removeIf(it -> loop.hasPassed(GIVEN_UP, it.lastNanos()));
    early.merge(
        exposureId,
        new Early(previous, now, now),
        (old, _) -> new Early(previous, old.firstNanos(), now));
    bound(early);
  }

  void noteRetry(long exposureId, Duration after) {
    retryAtNanos.values().removeIf(at -> loop.hasPassed(GIVEN_UP, at));
    retryAtNanos.merge(
        exposureId, loop.nanoTime() + after.toNanos(), (old, next) -> next - old > 0 ? next : old);
    bound(retryAtNanos);
  }

  private static void bound(NavigableMap<Long, ?> exposures) {
    if (exposures.size() > MAX_EXPOSURES) {
      exposures.pollLastEntry();
    }
  }

  Optional<Long> retryAtNanos(long exposureId) {
    return Optional.ofNullable(retryAtNanos.get(exposureId));
  }

  /** The first whose {@code previous} is still not saved. The others are behind that one. */
  List<WaitingExposure> waiting(Ledger ledger) {
    return early.tailMap(ledger.lastSaved(), false).entrySet().stream()
        .filter(it -> !loop.hasPassed(GIVEN_UP, it.getValue().lastNanos()))
        .filter(it -> Skips.refusal(ledger, it.getKey()).isEmpty())
        .map(it -> waitOf(ledger, it.getKey(), it.getValue()))
        .filter(it -> it.previous().orElseThrow() > ledger.lastSaved())
        .limit(1)
        .toList();
  }

  private static WaitingExposure waitOf(Ledger ledger, long exposureId, Early one) {
    return new WaitingExposure(
        exposureId,
        Optional.of(Skips.previousFor(ledger, one.previous())),
        "",
        false,
        Duration.ofNanos(one.lastNanos() - one.firstNanos()).toMillis() / 1e3,
        Optional.empty());
  }
}
