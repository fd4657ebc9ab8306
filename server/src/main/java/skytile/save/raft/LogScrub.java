package skytile.save.raft;

import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.stream.IntStream;

/**
 * Rereads the snapshot and the log, to find rot while peers can still mend it. While no leader is
 * refilling this voter, it also rereads what was set aside, which may be the last copy.
 */
final class LogScrub implements Runnable {
  private static final long MIN_REST_NANOS = Duration.ofSeconds(10).toNanos();
  private static final long MAX_REST_NANOS = Duration.ofMinutes(10).toNanos();

  /** It rests this many times as long as it worked. */
  private static final int REST_FACTOR = 100;

  private final Session session;

  LogScrub(Session session) {
    this.session = session;
  }

  @Override
  public void run() {
    for (long restNanos = MIN_REST_NANOS; session.rest(Duration.ofNanos(restNanos)); ) {
      long start = System.nanoTime();
      // One listing may miss a segment that is being renamed or trimmed, so three must fail.
      if (IntStream.range(0, 3).noneMatch(_ -> isSound())) {
        session.end("the scrub could not read the whole log");
      } else if (canRefillItself()) {
        session.end("entries that were set aside can be read again");
      }
      restNanos =
          Math.clamp(REST_FACTOR * (System.nanoTime() - start), MIN_REST_NANOS, MAX_REST_NANOS);
    }
  }

  private boolean isSound() {
    try {
      return session.ending().isDone()
          || session.context().folder().isSoundThrough(session.log().getLastCommittedIndex());
    } catch (UncheckedIOException _) {
      return false;
    }
  }

  private boolean canRefillItself() {
    try {
      return session.isLeaderless()
          && session.isBelowCommitBound()
          && session.context().folder().holdsAsideBeyond(session.last());
    } catch (UncheckedIOException | IllegalStateException | IllegalArgumentException _) {
      return false; // a folder that cannot be listed, or a log that has just closed
    }
  }
}
