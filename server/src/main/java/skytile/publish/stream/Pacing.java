package skytile.publish.stream;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import skytile.world.Scheduler;

/**
 * Keeps the live filters of a node that is late with its foremost whole stream. Ahead of it, they
 * have their rows built apart, which slows the whole streams, so the gap only grows. See
 * journal/bugs/overload-lowers-the-rate.md.
 *
 * <p>A wait costs the filters nothing while the owners are busy with the heads that follow, or
 * while they are still gaining on the present. All other waiting is lost, and has a bound. Any
 * thread may use it.
 */
final class Pacing {
  /** Filters that have lost this much go on alone. */
  static final Duration MOST_LOST = Duration.ofSeconds(10);

  /** The loss is forgotten once no filter has had a reason to wait for this long. */
  static final Duration CALM = Duration.ofMinutes(1);

  /** Past this lag, filters that were keeping up by themselves lose all the time that they wait. */
  static final Duration MOST_LAG = Duration.ofSeconds(30);

  private static final Duration TICK = Duration.ofMillis(50);

  /** A stream that takes every alert with its history. */
  interface Pacer {
    /** Whether its chunks up to there have been built, in the live lane. */
    boolean hasReached(StreamPoint point);

    /** Whether it is live, not far short of there, and has been held up only by the node. */
    boolean approaches(StreamPoint point);
  }

  /**
   * Where some filters stand.
   *
   * @param slackNanos how long they can wait, and still {@linkplain Recovery be gaining}
   * @param wholeLag that of the foremost whole stream
   */
  record Standing(Duration lag, long slackNanos, Duration wholeLag) {}

  private record Wait(
      StreamPoint end, long dueNanos, boolean isUrgent, CompletableFuture<Void> over) {}

  private final Scheduler loop;
  private final LongPredicate headsComeAfter;
  private final Set<Pacer> pacers = ConcurrentHashMap.newKeySet();
  private final List<Wait> waits = new ArrayList<>();
  private long lostNanos;
  private long wantedNanos;

  /** Whether the filters were far less late than the whole streams when they first had to wait. */
  private boolean wereKeepingUp;

  private boolean willTick;

  Pacing(Scheduler loop, LongPredicate headsComeAfter) {
    this.loop = loop;
    wantedNanos = loop.nanoTime() - 2 * CALM.toNanos();
    this.headsComeAfter = headsComeAfter;
  }

  void add(Pacer pacer) {
    pacers.add(pacer);
  }

  void remove(Pacer pacer) {
    pacers.remove(pacer);
  }

  boolean hasPacers() {
    return !pacers.isEmpty();
  }

  /** Notes that a pacer {@linkplain Pacer#hasReached has reached} a point. */
  void reach(StreamPoint point) {
    release(it -> it.end.compareTo(point) <= 0);
  }

  /** Is done if filters may take what lies before a point. If not, they ask again once it is. */
  CompletableFuture<?> clear(StreamPoint end, Standing filters) {
    if (!isAwaited(end)) {
      return Slipstream.NOW;
    }
    synchronized (this) {
      if (loop.hasPassed(CALM, wantedNanos)) {
        lostNanos = 0;
        wereKeepingUp = filters.lag.multipliedBy(3).compareTo(filters.wholeLag.multipliedBy(2)) < 0;
      }
      wantedNanos = loop.nanoTime();
      if (isSpent() && filters.slackNanos <= 0) {
        return Slipstream.NOW;
      }
      boolean isUrgent = wereKeepingUp && filters.lag.compareTo(MOST_LAG) > 0;
      waits.add(
          new Wait(end, wantedNanos + filters.slackNanos, isUrgent, new CompletableFuture<>()));
      tickSoon();
      return waits.getLast().over;
    }
  }

  private boolean isAwaited(StreamPoint end) {
    return pacers.stream().noneMatch(it -> it.hasReached(end))
        && pacers.stream().anyMatch(it -> it.approaches(end));
  }

  private boolean isSpent() {
    return lostNanos >= MOST_LOST.toNanos();
  }

  private void tickSoon() {
    if (!willTick && !waits.isEmpty()) {
      willTick = true;
      long sinceNanos = loop.nanoTime();
      loop.schedule(TICK, () -> tick(sinceNanos));
    }
  }

  private void tick(long sinceNanos) {
    long nowNanos = loop.nanoTime();
    Predicate<Wait> isOverdue = it -> nowNanos - it.dueNanos > 0;
    synchronized (this) {
      if (waits.stream()
          .anyMatch(
              isOverdue.and(it -> it.isUrgent || !headsComeAfter.test(it.end.exposureId())))) {
        lostNanos += nowNanos - sinceNanos;
      }
      willTick = false;
      tickSoon();
    }
    release(it -> (isSpent() && isOverdue.test(it)) || !isAwaited(it.end));
  }

  private void release(Predicate<Wait> isOver) {
    List<Wait> ended = new ArrayList<>();
    synchronized (this) {
      waits.removeIf(it -> isOver.test(it) && ended.add(it));
    }
    ended.forEach(it -> it.over.complete(null));
  }
}
