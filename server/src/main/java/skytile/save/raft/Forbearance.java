package skytile.save.raft;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import skytile.cluster.Timeouts;
import skytile.world.Futures;

/**
 * How long a voter bears with a silent leader. On starved processors every leader falls silent for
 * a second now and then, and each election throws its work away. So a voter learns from false
 * alarms, which are elections for a silence after which the old leader still answers.
 *
 * <p>A starved leader's machine still takes connections. One that does not has died or is cut off,
 * and is borne with only if the false alarms were of that kind too. Any thread may use it.
 */
final class Forbearance {
  /** By the number of false alarms in a row. One may be a stray pause. */
  private static final Duration[] LEEWAY = {
    Duration.ZERO, Duration.ZERO, Timeouts.SILENT, Timeouts.ANSWER
  };

  /** A row of them ends after so long without one. */
  private static final Duration MEMORY = Duration.ofMinutes(2);

  /** A leader that has paused for so much longer than it worked costs more than an election. */
  private static final Duration MAX_EXCESS = Timeouts.SLOW;

  /** A knock begins after so long a silence, and has ended by the time that a voter would stand. */
  private static final Duration KNOCK = RatisSettings.LEAST_SILENCE.dividedBy(2);

  private static final int NOBODY = -1;

  private final int self;
  private final IntFunction<CompletableFuture<?>> ping;
  private final BiFunction<Integer, Duration, CompletableFuture<Boolean>> knocker;
  private final LongSupplier nanoTime;
  private int leader = NOBODY;
  private long term;
  private int alarms;
  private long lastAlarmNanos;

  /** Those of the alarms in which the leader seemed gone, as when its whole machine pauses. */
  private int alarmsOfTheGone;

  /** That of the present silence. */
  private Optional<CompletableFuture<Boolean>> knock = Optional.empty();

  /** How much longer this leader has lately paused than worked. */
  private long excessNanos;

  Forbearance(
      int self,
      IntFunction<CompletableFuture<?>> ping,
      BiFunction<Integer, Duration, CompletableFuture<Boolean>> knocker,
      LongSupplier nanoTime) {
    this.knocker = knocker;
    this.self = self;
    this.ping = ping;
    this.nanoTime = nanoTime;
  }

  /** It does not block. A hand-over has too short a silence to count. */
  void elected(int next, long nextTerm, Duration silence) {
    boolean seemedGone = seemsGone();
    int deposed = follow(next, nextTerm);
    if (deposed != NOBODY && silence.compareTo(RatisSettings.LEAST_SILENCE) >= 0) {
      Futures.listen(ping.apply(deposed), _ -> falseAlarm(seemedGone), _ -> {});
    }
  }

  private synchronized int follow(int next, long nextTerm) {
    int deposed = nextTerm > term && leader != self ? leader : NOBODY;
    leader = next;
    excessNanos = nextTerm > term ? 0 : excessNanos; // Ratis names a leader anew after each pause
    term = nextTerm;
    knock = Optional.empty();
    return deposed;
  }

  private synchronized void falseAlarm(boolean seemedGone) {
    alarms = recent(alarms) + 1;
    alarmsOfTheGone = recent(alarmsOfTheGone) + (seemedGone ? 1 : 0);
    lastAlarmNanos = nanoTime.getAsLong();
  }

  /** Called many times a second. It does not block. */
  synchronized void tick(Duration silence) {
    if (knock.isEmpty() && leader != NOBODY && leader != self && silence.compareTo(KNOCK) >= 0) {
      knock = Optional.of(knocker.apply(leader, KNOCK));
    }
  }

  private synchronized boolean seemsGone() {
    return knock.filter(it -> !it.getNow(true)).isPresent();
  }

  /** Notes a message from the leader. Its first may end a long silence that was not its own. */
  synchronized void heardAfter(Duration silence) {
    long nanos = Math.min(silence.toNanos(), Timeouts.ANSWER.toNanos());
    boolean paused = silence.compareTo(RatisSettings.LEAST_SILENCE) >= 0;
    excessNanos = Math.max(0, excessNanos + (paused ? nanos : -nanos));
    knock = Optional.empty();
  }

  /** Whether this candidate gets no pre-vote yet. A leader that has resigned knows that it has. */
  synchronized boolean bars(int candidate, Duration silence) {
    int alike = recent(seemsGone() ? alarmsOfTheGone : alarms);
    boolean bars =
        candidate != leader
            && leader != self
            && excessNanos < MAX_EXCESS.toNanos()
            && silence.compareTo(LEEWAY[Math.min(alike, LEEWAY.length - 1)]) < 0;
    if (bars && silence.compareTo(RatisSettings.LEAST_SILENCE) >= 0) {
      lastAlarmNanos = nanoTime.getAsLong(); // this would have been another
    }
    return bars;
  }

  private int recent(int count) {
    return nanoTime.getAsLong() - lastAlarmNanos < MEMORY.toNanos() ? count : 0;
  }
}
