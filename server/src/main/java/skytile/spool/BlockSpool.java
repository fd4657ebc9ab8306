package skytile.spool;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.LongToDoubleFunction;
import skytile.buffer.SlabRanges;

/**
 * Keeps {@link SpooledBlock blocks} until the readers have passed them. They may take half of the
 * memory, and what the histories leave of the rest. Past that the longest idle goes. It goes to a
 * file if readers in earlier exposures have wanted it ever since it was built, since writing costs
 * a tenth of reading the store again. So streams that are on time, and a lone replay, have nothing
 * written. Any thread may use it.
 */
final class BlockSpool {
  /** This part of the memory may wait for a file. Past that, blocks go without one. */
  private static final int WAITING_PART = 4;

  /** This part may hold blocks that all have passed, for readers that go back a little. */
  private static final int PASSED_PART = 16;

  /** A file is written once this part waits. */
  private static final int FILE_PART = 32;

  private final SpoolFiles files;
  private final long memoryBytes;
  private final long heapBytes;
  private final LongSupplier roomBytes;
  private final LongToDoubleFunction demand;

  /** The longest idle first. */
  private final SequencedSet<SpooledBlock> recent = new LinkedHashSet<>();

  private final AtomicLong filedRows = new AtomicLong();
  private List<SpooledBlock> waiting = new ArrayList<>();
  private volatile long recentBytes;

  /** With those that are being written. */
  private long waitingBytes;

  private boolean isWriting;

  /**
   * Makes an empty one.
   *
   * @param heapBytes for finding the rows that lie in files
   * @param roomBytes gives what the histories leave of the memory
   * @param demand gives how many readings of an exposure those want who are in it or about to come
   */
  BlockSpool(
      SpoolFiles files,
      long memoryBytes,
      long heapBytes,
      LongSupplier roomBytes,
      LongToDoubleFunction demand) {
    this.files = files;
    this.memoryBytes = memoryBytes;
    this.heapBytes = heapBytes;
    this.roomBytes = roomBytes;
    this.demand = demand;
  }

  long memoryBytes() {
    return recentBytes;
  }

  synchronized void add(SpooledBlock block) {
    block.wasAwaited = isAwaitedFromBehind(block.exposureId);
    recent.add(block);
    recentBytes += block.weight;
  }

  /** Notes that a block is in use. */
  synchronized void touch(SpooledBlock block) {
    if (recent.contains(block)) {
      recent.addLast(block);
    }
  }

  void trim() {
    synchronized (this) {
      while (!recent.isEmpty() && mustGo(recent.getFirst())) {
        evict(recent.removeFirst());
      }
      if (isWriting || waiting.isEmpty() || waitingBytes < memoryBytes / FILE_PART) {
        return;
      }
      isWriting = true;
    }
    files.inBackground(this::writeWaiting);
  }

  private boolean mustGo(SpooledBlock idlest) {
    boolean isFull = recentBytes > roomBytes.getAsLong();
    return (isFull && recentBytes > memoryBytes / 2)
        || (recentBytes > memoryBytes / PASSED_PART
            && demand.applyAsDouble(idlest.exposureId) == 0);
  }

  private synchronized void evict(SpooledBlock block) {
    recentBytes -= block.weight;
    if (!block.isInFile()
        && waitingBytes + block.weight <= memoryBytes / WAITING_PART
        && (block.isWanted || (block.wasAwaited && isAwaitedFromBehind(block.exposureId)))) {
      waiting.add(block);
      waitingBytes += block.weight;
    } else {
      block.leaveMemory();
    }
  }

  boolean isAwaitedFromBehind(long exposureId) {
    return demand.applyAsDouble(exposureId - 1) >= 1;
  }

  private synchronized List<SpooledBlock> takeWaiting() {
    List<SpooledBlock> all = waiting;
    waiting = new ArrayList<>();
    return all;
  }

  private void writeWaiting() {
    List<SpooledBlock> all = takeWaiting();
    List<SlabRanges> rows = all.stream().flatMap(it -> Arrays.stream(it.rows())).toList();
    long lastId = all.stream().mapToLong(it -> it.exposureId).max().orElse(0);
    try {
      files.write(
          rows,
          () -> filedRows.get() * SpooledBlock.FILED_ROW_BYTES > heapBytes,
          () -> demand.applyAsDouble(lastId) >= 1,
          written -> noteFiled(all, written));
    } finally {
      rows.forEach(SlabRanges::release);
      synchronized (this) {
        free(all);
        isWriting = false;
      }
    }
    trim();
  }

  /** Gives what undoes it. */
  private Runnable noteFiled(List<SpooledBlock> all, SpoolFiles.Written written) {
    int first = 0;
    for (SpooledBlock block : all) {
      block.noteFiled(written, first);
      first += block.size;
    }
    int rows = first;
    filedRows.addAndGet(rows);
    return () -> {
      all.forEach(SpooledBlock::leaveFile);
      filedRows.addAndGet(-rows);
    };
  }

  private synchronized void free(List<SpooledBlock> taken) {
    for (SpooledBlock block : taken) {
      block.leaveMemory();
      waitingBytes -= block.weight;
    }
  }

  /** Drops all that is in memory. */
  synchronized void clear() {
    recent.forEach(SpooledBlock::leaveMemory);
    recent.clear();
    recentBytes = 0;
    free(takeWaiting());
  }
}
