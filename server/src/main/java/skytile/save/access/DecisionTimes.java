package skytile.save.access;

import java.time.Duration;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import skytile.world.Scheduler;

/** When this node heard of the latest decided exposures. Any thread may use it. */
public final class DecisionTimes {
  /** Six seconds' worth at 20 a second. */
  private static final int RECENT = 120;

  /** Most of a night. */
  private static final int KEPT = 1024;

  private final Scheduler loop;
  private final NavigableMap<Long, Long> nanosById = new TreeMap<>();

  public DecisionTimes(Scheduler loop) {
    this.loop = loop;
  }

  synchronized void add(long exposureId) {
    nanosById.put(exposureId, loop.nanoTime());
    if (nanosById.size() > KEPT) {
      nanosById.pollFirstEntry();
    }
  }

  /** The first of the newest few that came within this time. */
  public synchronized OptionalLong firstWithin(Duration time) {
    return nanosById.reversed().entrySet().stream()
        .limit(RECENT)
        .filter(arrival -> !loop.hasPassed(time, arrival.getValue()))
        .mapToLong(Map.Entry::getKey)
        .min();
  }

  /** How long ago the first exposure past this one came, of those that it remembers; or zero. */
  public synchronized Duration ageOfFirstAfter(long exposureId) {
    Map.Entry<Long, Long> next = nanosById.higherEntry(exposureId);
    return next == null ? Duration.ZERO : Duration.ofNanos(loop.nanoTime() - next.getValue());
  }
}
