package skytile.publish.stream;

/** How well a stream is making up for its worst lag. Any thread may use it. */
final class Recovery {
  /** One that takes longer than so many seconds to gain one is not recovering. */
  private static final int SECONDS_TO_GAIN_ONE = 10;

  private long worstNanos;
  private long sinceNanos;

  Recovery(long nowNanos) {
    sinceNanos = nowNanos;
  }

  /** Notes its lag, and gives how much more it could have and still be recovering. */
  synchronized long slackNanos(long lagNanos, long nowNanos) {
    worstNanos = Math.max(lagNanos, worstNanos - (nowNanos - sinceNanos) / SECONDS_TO_GAIN_ONE);
    sinceNanos = nowNanos;
    return worstNanos - lagNanos;
  }
}
