package skytile.save.access;

import java.time.Duration;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import skytile.world.Scheduler;

/** When this node heard of the latest decided exposures. Any thread may use it. */
public final class DecisionTimes {
  /** A backlog's worth. */
  private static final int RECENT = 40;

  /** At a fast pace, all that came within this time are recent too. */
  private static final Duration JUST_NOW = Duration.ofSeconds(5);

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
    long justNow =
        nanosById.reversed().values().stream()
            .takeWhile(nanos -> !loop.hasPassed(JUST_NOW, nanos))
            .count();
    return nanosById.reversed().entrySet().stream()
        .limit(Math.max(RECENT, justNow))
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
