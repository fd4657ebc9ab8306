package skytile.publish.stream;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import skytile.world.Scheduler;

/**
 * The exposures that a node's foremost live streams have lately reached. On a node that is late,
 * those are not the newest. Any thread may use it.
 */
final class Front {
  private record Reached(long first, long nanos) {}

  private final Scheduler loop;
  private final Duration lately;
  private final Deque<Reached> reached = new ArrayDeque<>();
  private long furthest;

  Front(Scheduler loop, Duration lately) {
    this.loop = loop;
    this.lately = lately;
  }

  /** Notes that a live stream has the heads of some of these exposures' alerts. */
  synchronized void reach(long first, long last) {
    if (last > furthest) {
      furthest = last;
      forgetOld();
      reached.add(new Reached(first, loop.nanoTime()));
    }
  }

  /** Whether an exposure is among them, or later. */
  synchronized boolean isNear(long exposureId) {
    forgetOld();
    return !reached.isEmpty() && reached.getFirst().first <= exposureId;
  }

  private void forgetOld() {
    while (!reached.isEmpty() && loop.hasPassed(lately, reached.getFirst().nanos)) {
      reached.remove();
    }
  }
}
