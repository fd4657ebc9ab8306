package skytile.publish.send;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledDirectByteBuf;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A node's memory for alerts outside the heap, in pages of one size, so that it cannot fragment and
 * a stalled connection keeps alive only the pages that it has queued. There is one budget: what
 * connections have queued, the live cache gives up. Any thread may use it.
 */
final class PagePool {
  private final int pageBytes;
  private final long budgetBytes;
  private final AtomicLong queuedBytes = new AtomicLong();

  /** Kept because the first touch of new memory costs more than building the alerts in it. */
  private final Deque<ByteBuf> spare = new ArrayDeque<>();

  /** The memory of the pages that are out. */
  private final Set<ByteBuf> taken = Collections.newSetFromMap(new IdentityHashMap<>());

  PagePool(int pageBytes, long budgetBytes) {
    this.pageBytes = pageBytes;
    this.budgetBytes = budgetBytes;
  }

  int pageBytes() {
    return pageBytes;
  }

  /** A page, which comes back once it and all its slices are released. */
  ByteBuf take() {
    ByteBuf reused;
    synchronized (this) {
      reused = spare.pollLast();
    }
    ByteBuf memory = reused != null ? reused : Unpooled.directBuffer(pageBytes, pageBytes);
    synchronized (this) {
      taken.add(memory);
    }
    return new UnpooledDirectByteBuf(memory.alloc(), memory.nioBuffer(0, pageBytes), pageBytes) {
      @Override
      protected void deallocate() {
        takeBack(memory);
      }
    };
  }

  /** Takes the whole budget from the system now, so that no exposure waits for that. */
  void claim() {
    for (long bytes = pageBytes; bytes <= budgetBytes; bytes += pageBytes) {
      keep(Unpooled.directBuffer(pageBytes, pageBytes).setZero(0, pageBytes));
    }
  }

  synchronized long takenBytes() {
    return (long) taken.size() * pageBytes;
  }

  /** What is left for the live cache. */
  long cacheBytes() {
    return Math.max(budgetBytes / 8, budgetBytes - queuedBytes.get());
  }

  /** Notes a change in what connections have queued. */
  void queue(long bytes) {
    queuedBytes.addAndGet(bytes);
  }

  /** Whether connections have queued so much that each must do with one block. */
  boolean isTight() {
    return queuedBytes.get() > budgetBytes / 4;
  }

  /**
   * Whether further blocks go to the {@link Overflow}. Readers thus cannot hold the last quarter of
   * the budget, in which blocks are made.
   */
  boolean isShort() {
    return queuedBytes.get() > budgetBytes / 4 * 3;
  }

  /** What a connection holds of its overflow. The buffers of connections have room for that. */
  int pieceBytes() {
    return Math.clamp(budgetBytes / 4096, 16 << 10, 128 << 10);
  }

  /** Whether they have queued all of the budget, so that each further block needs a turn. */
  boolean isExhausted() {
    return queuedBytes.get() > budgetBytes;
  }

  /** What they must free to be well within the budget again. */
  long excessBytes() {
    return queuedBytes.get() - budgetBytes / 2;
  }

  /** Gives all memory back to the system, also that of pages which nobody may now read again. */
  synchronized void close() {
    taken.forEach(ByteBuf::release);
    taken.clear();
    spare.forEach(ByteBuf::release);
    spare.clear();
  }

  private synchronized void takeBack(ByteBuf memory) {
    if (taken.remove(memory)) {
      keep(memory);
    }
  }

  private synchronized void keep(ByteBuf memory) {
    spare.addLast(memory);
    trim();
  }

  /** TLS has its own copy of what is queued. A full cache keeps spares for chunks on their way. */
  private void trim() {
    long room = Math.max(budgetBytes / 16, budgetBytes - takenBytes() - queuedBytes.get());
    while (spare.size() > room / pageBytes) {
      spare.removeFirst().release();
    }
  }
}
