package skytile.raft;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** Reads the snapshot and the log again and again, to find rot while peers can still mend it. */
final class Scrub implements Runnable {
  private static final long MIN_REST_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** It works for at most one part in this many of the time. */
  private static final int REST_FACTOR = 100;

  private final Session session;

  Scrub(Session session) {
    this.session = session;
  }

  @Override
  public void run() {
    for (long restNanos = MIN_REST_NANOS; rest(restNanos); ) {
      long start = System.nanoTime();
      // One reading may meet a segment that is being renamed or trimmed; rot stays.
      if (IntStream.range(0, 3).noneMatch(_ -> isSound())) {
        session.end("the scrub found damage");
      }
      restNanos =
          Math.clamp(
              REST_FACTOR * (System.nanoTime() - start), MIN_REST_NANOS, TimeUnit.HOURS.toNanos(1));
    }
  }

  /** False once the session has ended. */
  private boolean rest(long nanos) {
    return session
        .ending()
        .thenApply(_ -> false)
        .completeOnTimeout(true, nanos, TimeUnit.NANOSECONDS)
        .join();
  }

  private boolean isSound() {
    try {
      return session.ending().isDone()
          || session.parts().folder().isSoundThrough(session.log().getLastCommittedIndex());
    } catch (IOException | UncheckedIOException _) {
      return false;
    }
  }
}
