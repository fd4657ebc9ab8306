package skytile.cluster;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import skytile.world.Futures;
import skytile.world.Scheduler;

/**
 * Finds a replica that is slow whatever the cause, by now and then giving one of its calls to
 * another replica too. Any thread may use it.
 *
 * <p>A long call alone shows nothing, since its work may be large, or wait for something that all
 * replicas wait for. So a node is <em>outrun</em> only if, twice in a row, it has not answered in
 * three times as long as a rival took for the very same request. A rival that is as busy, or must
 * first read what the node has in memory, does not win so. Each race that it fails to win doubles
 * the rest before the next, which bounds the repeated work.
 */
final class Races {
  /** A call that ends within this is not worth a race. */
  private static final Duration HEAD_START = Timeouts.HEARTBEAT;

  private static final int MARGIN = 3;
  private static final int DEFEATS_IN_A_ROW = 2;

  /** A node is raced once its long calls have taken this much more than a quarter of the time. */
  private static final long KEPT_NANOS = Timeouts.SILENT.toNanos();

  private static final long MOST_KEPT_NANOS = Timeouts.LOST.toNanos();
  private static final long LEAST_REST_NANOS = Timeouts.ANSWER.toNanos();
  private static final long MOST_REST_NANOS = Timeouts.LASTING.multipliedBy(2).toNanos();

  private final Scheduler loop;
  private final PeerHealth health;
  private final Map<Integer, Standing> byNode = new ConcurrentHashMap<>();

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
  void follow(int node, CompletableFuture<?> call, CompletableFuture<?> answer, Runnable askRival) {
    long startNanos = loop.nanoTime();
    Standing standing = byNode.computeIfAbsent(node, _ -> new Standing());
    AtomicBoolean isRace = new AtomicBoolean();
    Runnable race =
        () -> {
          isRace.set(true);
          askRival.run();
        };
    if (standing.keepsWaiting()) {
      Futures.unlessDone(loop, HEAD_START, call, () -> raceInTurn(node, standing, race));
    }
    Futures.whenDone(call, () -> standing.noteCall(startNanos));
    Futures.whenDone(
        answer,
        () -> {
          if (isRace.get() && !answer.isCompletedExceptionally()) {
            judge(node, standing, call, Duration.ofNanos(loop.nanoTime() - startNanos));
          } else {
            call.cancel(false);
          }
        });
  }

  /** A rival of a node that is reading a cold field would only read the same again. */
  private void raceInTurn(int node, Standing standing, Runnable race) {
    if (standing.takeTurn()) {
      health.unlessItsDiskStreams(node, race);
    }
  }

  private void judge(int node, Standing standing, CompletableFuture<?> call, Duration firstTook) {
    Futures.unlessDone(
        loop,
        firstTook.multipliedBy(MARGIN - 1),
        call,
        () -> {
          call.cancel(false);
          if (standing.noteDefeat() >= DEFEATS_IN_A_ROW) {
            health.wasOutrun(node);
          }
        });
  }

  /** How one node's calls have lately gone. */
  private final class Standing {
    private long keptNanos;
    private long countedToNanos = loop.nanoTime();
    private long nextRaceNanos = loop.nanoTime();
    private long restNanos = LEAST_REST_NANOS;
    private int defeats;
    private boolean lostLastRace;

    /** Time in which several calls were open counts once. */
    synchronized void noteCall(long startNanos) {
      if (loop.hasPassed(HEAD_START, startNanos)) {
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

    synchronized boolean keepsWaiting() {
      return keptAt(loop.nanoTime()) >= KEPT_NANOS;
    }

    /** Until {@link #noteDefeat} says otherwise, the node counts as having held its own. */
    synchronized boolean takeTurn() {
      if (loop.nanoTime() - nextRaceNanos < 0) {
        return false;
      }
      defeats = lostLastRace ? defeats : 0;
      lostLastRace = false;
      nextRaceNanos = loop.nanoTime() + restNanos;
      restNanos = Math.min(2 * restNanos, MOST_REST_NANOS);
      return true;
    }

    /** Gives how many there have been in a row. Its next long call is raced too. */
    synchronized int noteDefeat() {
      lostLastRace = true;
      keptNanos = MOST_KEPT_NANOS;
      countedToNanos = loop.nanoTime();
      nextRaceNanos = loop.nanoTime();
      restNanos = LEAST_REST_NANOS;
      return ++defeats;
    }
  }
}
