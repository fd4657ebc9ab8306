package skytile.publish.send;

import static java.util.Comparator.comparingLong;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import skytile.buffer.Slab;
import skytile.buffer.SlabRanges;

/**
 * Bounds the memory that a node's streams keep alive. Their unsent blocks are a cache: past the
 * budget, those whose readers have kept the node waiting the longest are dropped, and built again
 * when they can be sent. So nobody waits for memory, or is cut for it. Any thread may use it.
 */
final class SendMemory {
  private record Ranked(Outbox outbox, long rank) {}

  private final long budgetBytes;
  private final Set<Outbox> outboxes = ConcurrentHashMap.newKeySet();

  /** A slab counts once, however many streams have blocks in it. */
  private final AtomicLong unsentBytes = new AtomicLong();

  private final AtomicLong unfinishedBytes = new AtomicLong();
  private final AtomicLong numbers = new AtomicLong();

  SendMemory(long budgetBytes) {
    this.budgetBytes = budgetBytes;
  }

  /** Returns a number of its own, which breaks ties. */
  long enter(Outbox outbox) {
    outboxes.add(outbox);
    return numbers.incrementAndGet();
  }

  void leave(Outbox outbox) {
    outboxes.remove(outbox);
  }

  long unsentBytes() {
    return unsentBytes.get();
  }

  /** Whether blocks may wait that could be sent. */
  boolean isAmple() {
    return unsentBytes() < mostUnsentBytes() / 4 * 3;
  }

  void count(SlabRanges unsent) {
    for (Slab slab : unsent.slabs()) {
      if (slab.enqueue()) {
        unsentBytes.addAndGet(slab.capacity());
      }
    }
  }

  void uncount(SlabRanges unsent) {
    for (Slab slab : unsent.slabs()) {
      if (slab.dequeue()) {
        unsentBytes.addAndGet(-slab.capacity());
      }
    }
  }

  /** Notes a change in what unsent blocks hold beside slabs. */
  void countOther(long bytes) {
    unsentBytes.addAndGet(bytes);
  }

  /** Notes a change in what unfinished blocks hold, and says whether they leave the others room. */
  boolean countUnfinished(long bytes) {
    long all = bytes == 0 ? unfinishedBytes.get() : unfinishedBytes.addAndGet(bytes);
    return all <= budgetBytes / 3 * 2;
  }

  private long mostUnsentBytes() {
    return Math.max(budgetBytes / 3, budgetBytes - unfinishedBytes.get());
  }

  /** Called after counting more, and under no outbox's lock. */
  void trim() {
    if (unsentBytes() > mostUnsentBytes()) {
      sweep();
    }
  }

  private synchronized void sweep() {
    if (unsentBytes() > mostUnsentBytes()) {
      outboxes.stream()
          .map(outbox -> new Ranked(outbox, outbox.rankToDrop()))
          .sorted(comparingLong(Ranked::rank).thenComparingLong(it -> it.outbox.number))
          .takeWhile(_ -> unsentBytes() > mostUnsentBytes() / 4 * 3)
          .forEach(
              it -> {
                it.outbox.drop();
                it.outbox.wake();
              });
    }
  }
}
