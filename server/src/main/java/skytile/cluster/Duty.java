package skytile.cluster;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import skytile.world.Futures;
import skytile.world.Scheduler;

/**
 * One job of this node, and how its tries have lately ended. It is <em>failing</em> once they have
 * failed for some seconds with no success between, and until one succeeds or the tries stop. Any
 * thread may use it.
 */
public final class Duty {
  /** The most urgent first. */
  public enum Kind {
    /** A leader's, without which no alert is published. */
    LEAD,
    /** Any node's, without which it cannot keep its share of the data. */
    DISK,
    /** A leader's, which only some subscribers depend on. */
    OUTPUT
  }

  /** A duty that has been failing for so long, and its last error. */
  public record Failure(Kind kind, String job, String why, long millis) {
    /** What follows "it" or a node's name. */
    public String words() {
      return "fails to " + job + ": " + why;
    }
  }

  private static final Duration FIRST_REST = Duration.ofMinutes(1);
  private static final int MAX_DOUBLINGS = 4;

  private final Scheduler clock;
  private final Kind kind;
  private final String job;
  private Optional<String> lastError = Optional.empty();
  private long firstNanos;
  private long lastNanos;
  private int timesGivenUp;
  private long givenUpNanos;

  Duty(Scheduler clock, Kind kind, String job) {
    this.clock = clock;
    this.kind = kind;
    this.job = job;
  }

  /**
   * It ends a rest only after the first minute, since a try from before the hand-over may succeed
   * too late to be of use.
   */
  public synchronized void succeeded() {
    lastError = Optional.empty();
    timesGivenUp = clock.hasPassed(FIRST_REST, givenUpNanos) ? 0 : timesGivenUp;
  }

  /**
   * Call it after each try that fails, and at least every {@link Timeouts#LOST} while one hangs.
   */
  public void failed(String why) {
    failed(why, clock.nanoTime());
  }

  /** The same for a caller that has waited long enough itself, so that it is failing at once. */
  public void overdue(String why) {
    failed(why, clock.nanoTime() - Timeouts.ANSWER.toNanos());
  }

  /** Notes how a try that starts now ends. If it fails, all the time that it took counts. */
  public <T> CompletableFuture<T> watch(CompletableFuture<T> attempt) {
    long startNanos = clock.nanoTime();
    Futures.listen(
        attempt, _ -> succeeded(), why -> failed(String.valueOf(why.getMessage()), startNanos));
    return attempt;
  }

  private synchronized void failed(String why, long startNanos) {
    if (lastError.isEmpty() || startNanos - lastNanos >= Timeouts.LOST.toNanos()) {
      firstNanos = startNanos;
    }
    lastError = Optional.of(why);
    lastNanos = clock.nanoTime();
  }

  Kind kind() {
    return kind;
  }

  synchronized Optional<Failure> failure() {
    return lastError
        .filter(_ -> lastNanos - firstNanos >= Timeouts.ANSWER.toNanos())
        .filter(_ -> !clock.hasPassed(Timeouts.LOST, lastNanos))
        .map(why -> new Failure(kind, job, why, (lastNanos - firstNanos) / 1_000_000));
  }

  /** Whether it is failing, and the node has not given way over it since it last worked. */
  synchronized boolean isFailingAnew() {
    return timesGivenUp == 0 && failure().isPresent();
  }

  /** Notes that the lead is being handed over, which counts if this duty is failing. */
  synchronized void giveUp() {
    if (failure().isPresent()) {
      timesGivenUp += isResting() ? 0 : 1;
      givenUpNanos = clock.nanoTime();
    }
  }

  /**
   * Whether the node has lately given up the lead over this duty. The rest doubles each time that
   * it does so with no success between, so the lead settles where all nodes fail alike.
   */
  synchronized boolean isResting() {
    return timesGivenUp > 0
        && !clock.hasPassed(
            FIRST_REST.multipliedBy(1L << Math.min(timesGivenUp - 1, MAX_DOUBLINGS)), givenUpNanos);
  }
}
