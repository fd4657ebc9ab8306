package skytile.publish.stream;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import skytile.publish.range.StreamPoint;
import skytile.world.Scheduler;

/**
 * Keeps the live filters of a node that is late with its foremost whole stream. Ahead of it, they
 * have their rows built apart, which slows the whole streams, so the gap only grows. See
 * journal/bugs/overload-lowers-the-rate.md.
 *
 * <p>A wait costs the filters nothing while they are right behind the heads, or while they are
 * still gaining on the present. All other waiting is lost, and has a bound. Any thread may use it.
 */
final class Pacing {
  /** Filters that have lost this much go on alone. */
  static final Duration MOST_LOST = Duration.ofSeconds(10);

  /** The loss is forgotten once no filter has had a reason to wait for this long. */
  static final Duration CALM = Duration.ofMinutes(1);

  /** Filters that were keeping up by themselves never wait past this lag. */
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
   * @param awaitHeads whether they would have to wait for heads within a few sheets anyway
   */
  record Standing(Duration lag, long slackNanos, Duration wholeLag, BooleanSupplier awaitHeads) {}

  private record Wait(
      StreamPoint end, Standing filters, long sinceNanos, CompletableFuture<Void> over) {}

  private final Scheduler loop;
  private final Set<Pacer> pacers = ConcurrentHashMap.newKeySet();
  private final List<Wait> waits = new ArrayList<>();
  private long lostNanos;
  private long wantedNanos;

  /** Whether the filters were far less late than the whole streams when they first had to wait. */
  private boolean wereKeepingUp;

  private boolean willTick;

  Pacing(Scheduler loop) {
    this.loop = loop;
    wantedNanos = loop.nanoTime() - 2 * CALM.toNanos();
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
      Wait wait = new Wait(end, filters, wantedNanos, new CompletableFuture<>());
      if (isTooDear(wait)) {
        return Slipstream.NOW;
      }
      waits.add(wait);
      tickSoon();
      return wait.over;
    }
  }

  private boolean isAwaited(StreamPoint end) {
    return pacers.stream().noneMatch(it -> it.hasReached(end))
        && pacers.stream().anyMatch(it -> it.approaches(end));
  }

  private boolean isTooDear(Wait wait) {
    return (lostNanos >= MOST_LOST.toNanos() && !isGaining(wait))
        || (wereKeepingUp && loop.hasPassed(MOST_LAG.minus(wait.filters.lag), wait.sinceNanos));
  }

  private boolean isGaining(Wait wait) {
    return loop.nanoTime() - wait.sinceNanos < wait.filters.slackNanos;
  }

  private void tickSoon() {
    if (!willTick && !waits.isEmpty()) {
      willTick = true;
      long sinceNanos = loop.nanoTime();
      loop.schedule(TICK, () -> tick(sinceNanos));
    }
  }

  private void tick(long sinceNanos) {
    synchronized (this) {
      if (waits.stream().anyMatch(it -> !isGaining(it) && !it.filters.awaitHeads.getAsBoolean())) {
        lostNanos += loop.nanoTime() - sinceNanos;
      }
      willTick = false;
      tickSoon();
    }
    release(it -> isTooDear(it) || !isAwaited(it.end));
  }

  private void release(Predicate<Wait> isOver) {
    List<Wait> ended = new ArrayList<>();
    synchronized (this) {
      waits.removeIf(it -> isOver.test(it) && ended.add(it));
    }
    ended.forEach(it -> it.over.complete(null));
  }
}
