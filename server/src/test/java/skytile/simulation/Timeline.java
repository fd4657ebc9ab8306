package skytile.simulation;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;

/** All that happens in one simulation, in order, on one thread and from one seed. */
final class Timeline {
  private record Event(long nanos, long sequence, Runnable task) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return nanos != other.nanos
          ? Long.compare(nanos, other.nanos)
          : Long.compare(sequence, other.sequence);
    }
  }

  static final long MILLI = 1_000_000;
  static final long SECOND = 1000 * MILLI;

  final SplittableRandom random;

  /** The sum of all processes' clock jumps, each of which is time that has passed for one. */
  long jumpedNanos;

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final StringBuilder story = new StringBuilder();
  private final List<Throwable> uncaught = new ArrayList<>();
  private long now;
  private long sequence;
  private long trace;

  Timeline(long seed) {
    random = new SplittableRandom(seed);
  }

  long now() {
    return now;
  }

  void after(long nanos, Runnable task) {
    events.add(new Event(now + nanos, sequence++, task));
  }

  /** Mostly a small part of the bound, and now and then nearly all of it. */
  long delay(long boundNanos) {
    double draw = random.nextDouble();
    return (long) (boundNanos * draw * draw * draw);
  }

  /** Runs events until the condition holds, and says whether it came to within the limit. */
  boolean runUntil(BooleanSupplier condition, Duration limit) {
    Thread thread = Thread.currentThread();
    Thread.UncaughtExceptionHandler before = thread.getUncaughtExceptionHandler();
    thread.setUncaughtExceptionHandler((_, bug) -> uncaught.add(bug));
    try {
      return runEvents(condition, now + limit.toNanos());
    } finally {
      thread.setUncaughtExceptionHandler(before);
    }
  }

  private boolean runEvents(BooleanSupplier condition, long end) {
    while (!condition.getAsBoolean()) {
      if (events.isEmpty() || events.peek().nanos() > end) {
        return false;
      }
      Event event = events.remove();
      now = event.nanos();
      trace = trace * 31 + now;
      event.task().run();
      if (!uncaught.isEmpty()) {
        throw new AssertionError("a callback threw, which stops a node", uncaught.getFirst());
      }
    }
    return true;
  }

  void rest(Duration time) {
    runUntil(() -> false, time);
  }

  /** Differs between any two runs that did not take the same steps at the same times. */
  long trace() {
    return trace;
  }

  /** Adds a line to what a failure prints. */
  void note(String what) {
    story.append(String.format(Locale.ROOT, "%8.3f %s%n", now / 1e9, what));
  }

  String story() {
    return story.toString();
  }
}
