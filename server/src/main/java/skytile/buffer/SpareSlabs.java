package skytile.buffer;

import java.nio.ByteBuffer;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import skytile.limit.MemoryShare;

/**
 * The process's memory of released {@link Slab}s, in powers of two. It is kept because the first
 * touch of new memory costs more than building the alerts in it.
 */
final class SpareSlabs {
  private static final int LEAST_BYTES = 1 << 10;
  private static final long SHARE_BYTES =
      MemoryShare.LIVE_ALERTS.bytes() + MemoryShare.REPLAY_ALERTS.bytes();

  private static final List<Deque<ByteBuffer>> BY_POWER =
      Stream.<Deque<ByteBuffer>>generate(ConcurrentLinkedDeque::new).limit(Integer.SIZE).toList();

  /** Spare or in use. */
  private static final AtomicLong ALL_BYTES = new AtomicLong();

  private SpareSlabs() {}

  static ByteBuffer take(int bytes) {
    int power = Integer.SIZE - Integer.numberOfLeadingZeros(Math.max(bytes, LEAST_BYTES) - 1);
    ByteBuffer spare = BY_POWER.get(power).pollLast();
    if (spare != null) {
      return spare;
    }
    ALL_BYTES.addAndGet(1L << power);
    dropExcess(Math.max(Slab.USUAL_BYTES, 2L << power));
    return ByteBuffer.allocateDirect(1 << power);
  }

  static void keep(ByteBuffer memory) {
    BY_POWER.get(Integer.numberOfTrailingZeros(memory.capacity())).addLast(memory);
  }

  /** Past the alerts' share, spares of sizes that nobody asks for make way for a new slab. */
  private static void dropExcess(long mostBytes) {
    long left = Math.min(mostBytes, ALL_BYTES.get() - SHARE_BYTES);
    for (Deque<ByteBuffer> spares : BY_POWER.reversed()) {
      for (ByteBuffer spare; left > 0 && (spare = spares.pollFirst()) != null; ) {
        left -= spare.capacity();
        ALL_BYTES.addAndGet(-spare.capacity());
      }
    }
  }
}
