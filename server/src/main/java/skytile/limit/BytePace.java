package skytile.limit;

/** Holds some clients to a rate of bytes between them, by telling them how long to wait. */
public final class BytePace {
  private static final double NANOS_A_SECOND = 1e9;

  private final double nanosAByte;
  private final long burstNanos;

  /** When all that has been charged is paid for. */
  private long paidNanos;

  /** After a rest, so many bytes may come at once. */
  public BytePace(double bytesASecond, long burstBytes) {
    nanosAByte = NANOS_A_SECOND / bytesASecond;
    burstNanos = (long) (burstBytes * nanosAByte);
    paidNanos = System.nanoTime() - burstNanos;
  }

  /** The most to use at once, so that each wait is short: a tenth of a second's worth. */
  public int stepBytes() {
    return Math.clamp((long) (NANOS_A_SECOND / 10 / nanosAByte), 1, Integer.MAX_VALUE);
  }

  /** How long until more may be used. */
  public synchronized long waitNanos() {
    return Math.max(0, paidNanos - System.nanoTime());
  }

  /** Notes bytes that have been used, and gives the wait that follows. */
  public synchronized long charge(long bytes) {
    long nowNanos = System.nanoTime();
    paidNanos =
        nowNanos + Math.max(paidNanos - nowNanos, -burstNanos) + (long) (bytes * nanosAByte);
    return waitNanos();
  }
}
