package skytile.publish.stream;

import java.time.Duration;

/** How well a stream is making up for its worst lag. Any thread may use it. */
final class Recovery {
  /** One that takes longer than so many seconds to gain one is not recovering. */
  private static final int SECONDS_TO_GAIN_ONE = 10;

  /** Ground that has been gained may be given up again only this far. */
  private static final long MOST_SLACK_NANOS = Duration.ofSeconds(10).toNanos();

  private long worstNanos;
  private long sinceNanos;

  Recovery(long nowNanos) {
    sinceNanos = nowNanos;
  }

  /** Notes its lag, and gives how much more it could have and still be recovering. */
  synchronized long slackNanos(long lagNanos, long nowNanos) {
    long dueNanos = worstNanos - (nowNanos - sinceNanos) / SECONDS_TO_GAIN_ONE;
    worstNanos = Math.clamp(dueNanos, lagNanos, lagNanos + MOST_SLACK_NANOS);
    sinceNanos = nowNanos;
    return worstNanos - lagNanos;
  }
}
