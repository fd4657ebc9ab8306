package skytile.publish.stream;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import skytile.world.Futures;

/**
 * Keeps a filter behind the foremost whole stream, once it has missed the minute and is not gaining
 * by itself. However few its rows are, on a cold disk they cost nearly as much as all, and a crowd
 * of such filters leaves the node no time to recover. See journal/filters-in-tow.md.
 *
 * <p>Its cursor moves it. Any thread may ask whether it {@link #wants} picks.
 */
final class Tow {
  /** A filter has this long to show that it gains, alone or in tow. */
  static final Duration TRIAL = Duration.ofSeconds(10);

  /**
   * This often, those that do not gain in tow try alone. They do so all at once, or some would
   * always be slowing the whole streams.
   */
  static final Duration TERM = Duration.ofMinutes(1);

  /** Heads are worked out so many exposures ahead of the whole stream. */
  private static final int LEAD = 2;

  /** Where the foremost live whole stream is. */
  interface Tug {
    /** Whether there is one, and its reader is not what holds it up. */
    boolean pulls();

    /** Whether there is one, and it has yet to build some chunk before a point. */
    boolean isShortOf(StreamPoint point);

    CompletableFuture<?> nextMove();
  }

  private final Tug tug;
  private final Recovery recovery;
  private volatile boolean isOn;
  private boolean wasLate;
  private long sinceNanos;
  private long losingNanos;
  private long term;
  private CompletableFuture<?> wait = Slipstream.NOW;

  Tow(Tug tug, long nowNanos) {
    this.tug = tug;
    recovery = new Recovery(nowNanos);
  }

  boolean isOn() {
    return isOn;
  }

  /** Comes every second, unless it {@link #isIdle} and the filter keeps the minute. */
  void tick(Duration lag, boolean isLive, long nowNanos) {
    boolean isLate = lag.toNanos() > SubscriberLag.LIVE_FOR_NANOS;
    boolean isLosing = recovery.slackNanos(lag.toNanos(), nowNanos) == 0;
    losingNanos = isLosing ? nowNanos : losingNanos;
    long lastTerm = term;
    term = Math.floorDiv(nowNanos, TERM.toNanos());
    boolean goesOn;
    if (isOn) {
      boolean isDueATrial =
          term != lastTerm
              && nowNanos - sinceNanos >= TERM.toNanos() / 2
              && nowNanos - losingNanos < TRIAL.toNanos();
      goesOn = isLate ? !isDueATrial : !isLosing && lag.compareTo(Streams.LATE) > 0;
    } else {
      sinceNanos = wasLate ? sinceNanos : nowNanos;
      goesOn = isLate && isLosing && nowNanos - sinceNanos >= TRIAL.toNanos();
    }
    wasLate = isLate;
    if (isOn != (goesOn && isLive && tug.pulls())) {
      isOn = !isOn;
      sinceNanos = nowNanos;
      wait.complete(null);
    }
  }

  /** Whether it has nothing to note until its filter misses the minute. */
  boolean isIdle() {
    return !isOn && !wasLate;
  }

  /** Is done if the filter may order what lies before a point. If not, it asks again once it is. */
  CompletableFuture<?> clear(StreamPoint end) {
    if (!isOn) {
      return Slipstream.NOW;
    }
    // Asked for first, so that no move is missed.
    CompletableFuture<?> move = tug.nextMove();
    if (!tug.isShortOf(end)) {
      return Slipstream.NOW;
    }
    if (wait.isDone()) {
      CompletableFuture<?> over = new CompletableFuture<>();
      Futures.whenDone(move, () -> over.complete(null));
      wait = over;
    }
    return wait;
  }

  /** Whether picks from this point on are of use yet. */
  boolean wants(StreamPoint next) {
    return !isOn || !tug.isShortOf(StreamPoint.startOf(Math.max(0, next.exposureId() - LEAD)));
  }
}
