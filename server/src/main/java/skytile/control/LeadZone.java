package skytile.control;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import skytile.cluster.Timeouts;
import skytile.world.Scheduler;

/**
 * When a leader outside {@code lead-zone} offers the lead to a voter inside. Each node judges only
 * its own place, by its own settings, so nodes whose settings differ cannot pass the lead to and
 * fro. A zone that keeps losing the lead, or failing to take it, must be fit for twice as long each
 * time. This outlives a term, and the control thread owns it.
 */
final class LeadZone {
  private static final Duration FIRST_WAIT = Timeouts.SILENT;
  private static final int MAX_DOUBLINGS = 9;

  /** If the lead is not back here this long after an offer, that offer did its job. */
  private static final Duration SETTLED = Duration.ofMinutes(2);

  private final Scheduler loop;
  private final boolean includesSelf;
  private final Map<Integer, Long> fitSinceNanos = new HashMap<>();
  private int offers;
  private long lookedNanos;

  LeadZone(Scheduler loop, boolean includesSelf) {
    this.loop = loop;
    this.includesSelf = includesSelf;
  }

  /**
   * Those that have been fit for long enough. The leader calls it at each tick.
   *
   * @param fit the voters of the zone that could lead now
   */
  List<Integer> due(List<Integer> fit) {
    if (loop.hasPassed(Timeouts.LATE, lookedNanos)) {
      fitSinceNanos.clear();
    }
    // The other nodes take their turns at waiting too.
    if (loop.hasPassed(SETTLED.plus(nextWait().multipliedBy(4)), lookedNanos)) {
      offers = 0;
    }
    lookedNanos = loop.nanoTime();
    fitSinceNanos.keySet().retainAll(fit);
    return fit.stream()
        .filter(_ -> !includesSelf)
        .filter(
            it -> loop.hasPassed(nextWait(), fitSinceNanos.computeIfAbsent(it, _ -> lookedNanos)))
        .toList();
  }

  /** If they decline, they are asked again after the same wait. */
  void asked() {
    fitSinceNanos.clear();
  }

  void offered() {
    offers++;
  }

  private Duration nextWait() {
    return FIRST_WAIT.multipliedBy(1L << Math.min(offers, MAX_DOUBLINGS));
  }
}
