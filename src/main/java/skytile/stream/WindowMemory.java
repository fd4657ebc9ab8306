package skytile.stream;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;

/**
 * The memory of a node's windows, outside the heap. Connections may borrow slices of it, but of so
 * few windows that stalled readers cannot keep much alive that the caches have dropped. Any thread
 * may use it.
 */
final class WindowMemory {
  /** Chunks of 16 MiB in a few arenas, and no cache for each thread, which would hoard windows. */
  private static final ByteBufAllocator POOL =
      new PooledByteBufAllocator(true, 0, 4, 8192, 11, 0, 0, false);

  private static final int MAX_SPARE_WINDOWS = 32;

  private final int windowBytes;
  private final long maxLentBytes;

  /** Windows leave in the order they came, so the pool would free and clear whole chunks. */
  private final Deque<ByteBuf> spare = new ArrayDeque<>();

  private final List<Area> lent = new ArrayList<>();

  private long lentBytes;

  WindowMemory(int windowBytes, long maxLentBytes) {
    this.windowBytes = windowBytes;
    this.maxLentBytes = maxLentBytes;
  }

  /** One window's bytes. */
  final class Area {
    private final ByteBuf bytes;
    private boolean isLent;
    private boolean isFreed;

    private Area(ByteBuf bytes) {
      this.bytes = bytes;
    }

    ByteBuf bytes() {
      return bytes;
    }

    /** A slice that outlives the window, for the caller to release; none if too much is lent. */
    Optional<ByteBuf> lend(int offset, int length) {
      synchronized (WindowMemory.this) {
        if (!isLent) {
          collect();
          if (lentBytes >= maxLentBytes) {
            return Optional.empty();
          }
          isLent = true;
          lentBytes += bytes.capacity();
          lent.add(this);
        }
        return Optional.of(bytes.retainedSlice(offset, length));
      }
    }

    void free() {
      synchronized (WindowMemory.this) {
        isFreed = true;
        if (!isLent) {
          recycle(bytes);
        }
      }
    }
  }

  Area take(int length) {
    if (length <= windowBytes / 2 || length > windowBytes) {
      return new Area(POOL.buffer(length, length));
    }
    ByteBuf reused;
    synchronized (this) {
      reused = spare.pollLast();
    }
    return new Area(reused != null ? reused : POOL.buffer(windowBytes, windowBytes));
  }

  /** Takes back the areas whose slices have all been released. */
  private void collect() {
    for (int i = lent.size() - 1; i >= 0; i--) {
      Area area = lent.get(i);
      if (area.bytes.refCnt() == 1) {
        lent.remove(i);
        area.isLent = false;
        lentBytes -= area.bytes.capacity();
        if (area.isFreed) {
          recycle(area.bytes);
        }
      }
    }
  }

  private void recycle(ByteBuf bytes) {
    if (bytes.capacity() == windowBytes && spare.size() < MAX_SPARE_WINDOWS) {
      spare.addLast(bytes);
    } else {
      bytes.release();
    }
  }
}
