package skytile.publish.pull;

import java.util.concurrent.atomic.AtomicLong;

/** The heap that all of a node's pulls hold. Any thread may use it. */
final class PullMemory {
  /** What one batch may hold, but for its last item. */
  private static final int USUAL_BYTES = 256 << 10;

  /** What it may hold however full the share is, so that stopped readers only slow the others. */
  static final int LEAST_BYTES = 8 << 10;

  private final long shareBytes;
  private final AtomicLong heldBytes = new AtomicLong();

  PullMemory(long shareBytes) {
    this.shareBytes = shareBytes;
  }

  void count(long moreBytes) {
    heldBytes.addAndGet(moreBytes);
  }

  /** Counts them only if the share has room for all. */
  boolean tryCount(long moreBytes) {
    long before = heldBytes.getAndUpdate(it -> it + (it + moreBytes <= shareBytes ? moreBytes : 0));
    return before + moreBytes <= shareBytes;
  }

  int bytesOfOne() {
    return heldBytes.get() < shareBytes ? USUAL_BYTES : LEAST_BYTES;
  }
}
