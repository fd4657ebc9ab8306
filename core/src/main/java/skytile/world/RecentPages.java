package skytile.world;

import java.util.BitSet;
import java.util.function.LongSupplier;

/** The pages of one file that were noted within the last second or less. Any thread may use it. */
final class RecentPages {
  private static final long KEPT_NANOS = 1_000_000_000;

  private final LongSupplier nanoTime;
  private final BitSet pages = new BitSet();
  private long sinceNanos;

  RecentPages(LongSupplier nanoTime) {
    this.nanoTime = nanoTime;
    sinceNanos = nanoTime.getAsLong();
  }

  /** Whether it has all from the first up to, but not including, the end. */
  boolean has(int first, int end) {
    long now = nanoTime.getAsLong();
    // The readers of all shards meet here for a flush file, so it looks at these pages only.
    synchronized (this) {
      if (now - sinceNanos >= KEPT_NANOS) {
        sinceNanos = now;
        pages.clear();
      }
      return pages.get(first, end).cardinality() == end - first;
    }
  }

  synchronized void add(int first, int end) {
    pages.set(first, end);
  }
}
