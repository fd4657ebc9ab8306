package skytile.cluster;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import skytile.world.Futures;
import skytile.world.Network.Lane;
import skytile.world.Scheduler;

/**
 * Gets round a replica that is slow whatever the cause, by giving its calls to a rival too for as
 * long as that pays. Any thread may use it.
 *
 * <p>A long call alone shows nothing, since its work may be large, or wait for something that all
 * replicas wait for. So a node <em>loses</em> a race only if it has not answered in three times as
 * long as the rival took for the very same request. A rival that is as busy, or must first read
 * what the node has in memory, does not win so. Each loss lets more calls be raced at once, and
 * each other outcome fewer. At none there is a rest, which doubles, and so bounds the repeated
 * work.
 *
 * <p>The node stays the first choice. So it has its work back as soon as it is well, and what is
 * found in one lane moves no work of another.
 */
final class Races {
  /** Most calls end within this, and are never raced. */
  private static final Duration HEAD_START = Timeouts.RETRY;

  /** A call that takes less keeps nobody waiting, and its race shows nothing. */
  private static final Duration LONG_CALL = Timeouts.HEARTBEAT;

  private static final int MARGIN = 3;
  private static final int MOST_LOSSES = 16;

  /** Races begin once long calls have taken this much more than a quarter of the time. */
  private static final long KEPT_NANOS = Timeouts.LATE.toNanos();

  /** The same for a node whose {@link Effort} is worth awaiting. Its calls are dear to repeat. */
  private static final long KEPT_IF_BUSY_NANOS = Timeouts.ANSWER.multipliedBy(2).toNanos();

  private static final long MOST_KEPT_NANOS = Timeouts.LOST.toNanos();
  private static final long LEAST_REST_NANOS = Timeouts.SILENT.toNanos();
  private static final long MOST_REST_NANOS = Timeouts.LASTING.multipliedBy(2).toNanos();

  private record Course(int node, Lane lane) {}

  private final Scheduler loop;
  private final PeerHealth health;
  private final Map<Course, Standing> standings = new ConcurrentHashMap<>();

  Races(Scheduler loop, PeerHealth health) {
    this.loop = loop;
    this.health = health;
  }

  /**
   * Follows a call to a first choice, and cancels it once it is of no more use.
   *
   * @param answer ends with the first reply of any replica
   * @param askRival asks the next replica as well
   */
  void follow(
      int node,
      Lane lane,
      CompletableFuture<?> call,
      CompletableFuture<?> answer,
      Runnable askRival) {
    long startNanos = loop.nanoTime();
    Course course = new Course(node, lane);
    Standing standing = standings.computeIfAbsent(course, _ -> new Standing());
    Futures.whenDone(call, () -> standing.noteCall(startNanos));
    Race race = new Race(standing, call, startNanos);
    if (standing.isInDoubt() && isWorthRacing(course, standing)) {
      Futures.unlessDone(
          loop,
          HEAD_START,
          call,
          () -> {
            if (race.begin()) {
              askRival.run();
            }
          });
    }
    Futures.listen(answer, _ -> race.end(/* isAnswered= */ true), _ -> race.end(false));
  }

  /** A rival of a node whose disk streams would only read the same again. */
  private boolean isWorthRacing(Course course, Standing standing) {
    long leastNanos = health.hasStreamed(course.node) ? KEPT_IF_BUSY_NANOS : KEPT_NANOS;
    return !health.hasDiskStreamed(course.node)
        && (standing.isLosing()
            || (standing.keptNanos() >= leastNanos && standsOut(course, standing)));
  }

  /** In a backlog every node keeps its askers waiting, and races would only add to the work. */
  private boolean standsOut(Course course, Standing standing) {
    long[] others =
        standings.entrySet().stream()
            .filter(it -> it.getKey().lane == course.lane && it.getKey().node != course.node)
            .mapToLong(it -> it.getValue().keptNanos())
            .sorted()
            .toArray();
    return others.length == 0 || standing.keptNanos() > MARGIN * others[others.length / 2];
  }

  private final class Race {
    private final Standing standing;
    private final CompletableFuture<?> call;
    private final long startNanos;
    private boolean isOn;
    private boolean isOver;

    Race(Standing standing, CompletableFuture<?> call, long startNanos) {
      this.standing = standing;
      this.call = call;
      this.startNanos = startNanos;
    }

    synchronized boolean begin() {
      isOn = !isOver && standing.takeTurn();
      return isOn;
    }

    private synchronized boolean close() {
      isOver = true;
      return isOn;
    }

    /** After a rival's answer the call stays open, until it has ended too or has lost. */
    void end(boolean isAnswered) {
      boolean wasOn = close();
      if (wasOn) {
        standing.giveTurnBack();
      }
      if (!wasOn || !isAnswered) {
        call.cancel(false);
        return;
      }
      long tookNanos = loop.nanoTime() - startNanos;
      long moreNanos = Math.max(MARGIN * tookNanos, LONG_CALL.toNanos()) - tookNanos;
      Futures.unlessDone(loop, Duration.ofNanos(moreNanos), call, () -> call.cancel(false));
      Futures.whenDone(call, () -> standing.noteRace(startNanos, call.isCancelled()));
    }
  }

  /** How one node's calls in one lane have lately gone. */
  private final class Standing {
    private long keptNanos;
    private long countedToNanos = loop.nanoTime();
    private long restsUntilNanos = loop.nanoTime();
    private long restNanos = LEAST_REST_NANOS;
    private long lostAtNanos;
    private int losses;
    private int racing;

    /** Time in which several calls were open counts once. */
    synchronized void noteCall(long startNanos) {
      if (loop.hasPassed(LONG_CALL, startNanos)) {
        long now = loop.nanoTime();
        long openNanos = Math.min(now - startNanos, now - countedToNanos);
        long before = keptAt(now - openNanos);
        restNanos = before == 0 ? LEAST_REST_NANOS : restNanos;
        keptNanos = Math.min(MOST_KEPT_NANOS, before + openNanos - openNanos / 4);
        countedToNanos = now;
      }
    }

    private long keptAt(long nanos) {
      return Math.max(0, keptNanos - (nanos - countedToNanos) / 4);
    }

    synchronized long keptNanos() {
      return keptAt(loop.nanoTime());
    }

    synchronized boolean isLosing() {
      return losses > 0;
    }

    synchronized boolean isInDoubt() {
      long now = loop.nanoTime();
      losses = losses > 0 && loop.hasPassed(Timeouts.LASTING, lostAtNanos) ? 0 : losses;
      return losses > 0 || (now - restsUntilNanos >= 0 && keptAt(now) >= KEPT_NANOS);
    }

    synchronized boolean takeTurn() {
      boolean hasTurn = isInDoubt() && racing <= 2 * losses;
      racing += hasTurn ? 1 : 0;
      return hasTurn;
    }

    synchronized void giveTurnBack() {
      racing--;
    }

    synchronized void noteRace(long startNanos, boolean isLost) {
      long now = loop.nanoTime();
      if (isLost) {
        losses = Math.min(MOST_LOSSES, losses + 1);
        lostAtNanos = now;
      } else if (loop.hasPassed(LONG_CALL, startNanos)) {
        losses = Math.max(0, losses - 1);
        if (losses == 0 && now - restsUntilNanos >= 0) {
          restsUntilNanos = now + restNanos;
          restNanos = Math.min(2 * restNanos, MOST_REST_NANOS);
        }
      }
    }
  }
}
