package skytile.save.chips;

import java.time.Duration;
import java.util.Optional;
import java.util.function.LongSupplier;
import skytile.cluster.Timeouts;

/**
 * How long one exposure's writers have been silent. Time counts only while the leader runs and a
 * sender waits for its answer, since in any other time a chip may have been ready and had no way
 * in.
 *
 * <p>When the time is up, the leader calls the roll. The deadline has passed once a sender has
 * shown that it is still there, and each of the {@link Watchers} has looked and found no more.
 * Anything that takes the count back voids the call.
 */
final class Deadline {
  /** A node asks again this often for each request whose sender is still there. */
  static final Duration POLL = Timeouts.LATE.dividedBy(2);

  /** It takes this long to notice that none is. */
  static final Duration SENDERS_GONE = POLL.plus(Timeouts.LATE);

  /** A longer gap between two steps is a stall of the leader. */
  private static final long STALL_NANOS = Timeouts.LATE.dividedBy(2).toNanos();

  private static final long MAX_STEP_NANOS = Timeouts.HEARTBEAT.toNanos();

  /** What remains at least after a stall, for the requests that wait in the sockets. */
  private static final long AFTER_A_STALL_NANOS = Timeouts.SILENT.toNanos();

  /** What remains at least for senders that come back, and may bring more. */
  private static final long AFTER_AN_ABSENCE_NANOS = Timeouts.LATE.toNanos();

  /** A roll call, and when it was made. No other has its number. */
  record Call(long number, long nanos) {}

  private final LongSupplier numbers;
  private long steppedNanos;
  private long countedNanos;
  private boolean wasAwaited;
  private Optional<Call> call = Optional.empty();

  Deadline(LongSupplier numbers, long nowNanos) {
    this.numbers = numbers;
    steppedNanos = nowNanos;
  }

  /**
   * Counts the time since the last step.
   *
   * @param limit the camera's deadline
   * @param quiet since anything new came or was expected, by the clock
   * @param hasEnough whether the exposure could be saved as it is
   */
  void step(long nowNanos, Duration limit, Duration quiet, boolean isAwaited, boolean hasEnough) {
    long gapNanos = nowNanos - steppedNanos;
    steppedNanos = nowNanos;
    if (gapNanos > STALL_NANOS) {
      leaveAtMost(limit.toNanos() - AFTER_A_STALL_NANOS);
    } else if (isAwaited) {
      countedNanos += Math.min(gapNanos, MAX_STEP_NANOS);
    } else {
      long unnoticedNanos = wasAwaited ? SENDERS_GONE.toNanos() : 0;
      leaveAtMost(
          Math.max(
              0,
              Math.min(countedNanos - unnoticedNanos, limit.toNanos() - AFTER_AN_ABSENCE_NANOS)));
    }
    wasAwaited = isAwaited;
    leaveAtMost(Math.max(0, quiet.toNanos()));
    call =
        hasEnough && countedNanos >= limit.toNanos()
            ? call.or(() -> Optional.of(new Call(numbers.getAsLong(), nowNanos)))
            : Optional.empty();
  }

  private void leaveAtMost(long nanos) {
    countedNanos = Math.min(countedNanos, nanos);
  }

  /** Empty unless the time is up. */
  Optional<Call> call() {
    return call;
  }
}
