package skytile.serve.feed;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Tells the pages of a short copy from those of a long one, by a leaky bucket of their times. A
 * mirror fills a short absence with a few, and its subscribers wait for the last of them. Rests
 * between those would spare this node's subscribers little, and would add up along a chain of
 * mirrors. Any thread may use it.
 */
final class ShortCopies {
  /** What such pages take in all, on a busy node that has just started. */
  private static final long SHORT_NANOS = Duration.ofSeconds(2).toNanos();

  /** It leaks at this fraction of the time, which is half of what a copy that rests takes. */
  private static final int LEAK_DIVISOR = 16;

  private final LongSupplier nanoTime;
  private long lastPageNanos;
  private long levelNanos;

  ShortCopies(LongSupplier nanoTime) {
    this.nanoTime = nanoTime;
    lastPageNanos = nanoTime.getAsLong();
  }

  /** Hears of every page as it ends, and says whether the recent ones were short together. */
  synchronized boolean admit(long pageNanos) {
    long nowNanos = nanoTime.getAsLong();
    long leftNanos = Math.max(0, levelNanos - (nowNanos - lastPageNanos) / LEAK_DIVISOR);
    levelNanos = Math.min(leftNanos + pageNanos, 2 * SHORT_NANOS);
    lastPageNanos = nowNanos;
    return levelNanos <= SHORT_NANOS;
  }
}
