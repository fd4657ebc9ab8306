package skytile.world;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * The one way in which a test waits for the state of real threads or processes. It asks on the
 * test's own thread, often at first and then less often, so a short wait ends promptly and a long
 * one costs little. Whatever the condition throws ends the wait at once.
 *
 * <p>Give a limit only where the time is what the test checks. Without one, the wait has a guard
 * against a hang that no slow machine should reach.
 */
public final class Await {
  private static final Duration HANG = Duration.ofMinutes(10);
  private static final long SHORTEST_PAUSE_NANOS = Duration.ofMillis(1).toNanos();
  private static final long LONGEST_PAUSE_NANOS = Duration.ofMillis(50).toNanos();

  /** A state that a test waits for. */
  public interface Condition<E extends Exception> {
    boolean holds() throws E;
  }

  /** Assertions that will come to pass. */
  public interface Check<E extends Exception> {
    void run() throws E;
  }

  private Await() {}

  public static <E extends Exception> void until(String what, Condition<E> condition)
      throws E, InterruptedException {
    until(what, HANG, condition);
  }

  public static <E extends Exception> void until(
      String what, Duration limit, Condition<E> condition) throws E, InterruptedException {
    long startNanos = System.nanoTime();
    while (!condition.holds()) {
      if (!pause(startNanos, limit)) {
        throw new AssertionError("waited %s ms for %s".formatted(limit.toMillis(), what));
      }
    }
  }

  /** At the limit it fails as the check last did, so the report shows the state that was seen. */
  public static <E extends Exception> void passing(Duration limit, Check<E> check)
      throws E, InterruptedException {
    long startNanos = System.nanoTime();
    while (true) {
      try {
        check.run();
        return;
      } catch (AssertionError notYet) {
        if (!pause(startNanos, limit)) {
          throw notYet;
        }
      }
    }
  }

  /** Returns false, without a pause, once the limit has passed. */
  private static boolean pause(long startNanos, Duration limit) throws InterruptedException {
    long waitedNanos = System.nanoTime() - startNanos;
    if (waitedNanos >= limit.toNanos()) {
      return false;
    }
    TimeUnit.NANOSECONDS.sleep(
        Math.clamp(waitedNanos / 10, SHORTEST_PAUSE_NANOS, LONGEST_PAUSE_NANOS));
    return true;
  }
}
