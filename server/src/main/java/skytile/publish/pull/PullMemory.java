package skytile.publish.pull;

import java.util.concurrent.atomic.AtomicLong;

/** The heap that all of a node's pulls hold. Any thread may use it. */
final class PullMemory {
  /** What one pull may hold, but for its last item. */
  private static final int USUAL_BYTES = 256 << 10;

  /** The same while the share is full, so that readers who have stopped only slow the others. */
  private static final int LEAST_BYTES = 16 << 10;

  private final long shareBytes;
  private final AtomicLong heldBytes = new AtomicLong();

  PullMemory(long shareBytes) {
    this.shareBytes = shareBytes;
  }

  void count(long moreBytes) {
    heldBytes.addAndGet(moreBytes);
  }

  int bytesOfOne() {
    return heldBytes.get() < shareBytes ? USUAL_BYTES : LEAST_BYTES;
  }
}
