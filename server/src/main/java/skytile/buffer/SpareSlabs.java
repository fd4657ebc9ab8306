package skytile.buffer;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import skytile.limit.MemoryShare;

/**
 * The process's memory of released {@link Slab}s. It is kept because the first touch of new memory
 * costs more than building the alerts in it.
 */
final class SpareSlabs {
  private static final int LEAST_BYTES = 1 << 10;

  private static final Map<Integer, Deque<ByteBuffer>> BY_SIZE = new HashMap<>();
  private static long spareBytes;

  private SpareSlabs() {}

  static ByteBuffer take(int bytes) {
    int size = Integer.highestOneBit(Math.max(bytes, LEAST_BYTES) - 1) << 1;
    synchronized (SpareSlabs.class) {
      ByteBuffer spare = ofSize(size).pollLast();
      if (spare != null) {
        spareBytes -= size;
        return spare;
      }
    }
    return ByteBuffer.allocateDirect(size);
  }

  static synchronized void keep(ByteBuffer memory) {
    if (spareBytes < MemoryShare.LIVE_ALERTS.bytes() / 2) {
      spareBytes += memory.capacity();
      ofSize(memory.capacity()).addLast(memory);
    }
  }

  private static Deque<ByteBuffer> ofSize(int size) {
    return BY_SIZE.computeIfAbsent(size, _ -> new ArrayDeque<>());
  }
}
