package skytile.spool;

import static java.util.Comparator.naturalOrder;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import skytile.buffer.SlabRanges;
import skytile.spool.Demand.Level;

/**
 * Keeps {@link SpooledBlock blocks} until the readers have passed them. They may take half of the
 * memory, and what the histories leave of the rest. Past that the longest idle goes. It goes to a
 * file if readers have yet to come to it, since writing costs a tenth of reading the store again.
 * So streams that keep up, and a lone replay, have nothing written. Any thread may use it.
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
  private final Supplier<Demand> demand;

  /** The longest idle first. */
  private final SequencedSet<SpooledBlock> recent = new LinkedHashSet<>();

  private final AtomicLong filedRows = new AtomicLong();
  private List<SpooledBlock> waiting = new ArrayList<>();
  private volatile long recentBytes;
  private long nextSweepBytes;

  /** With those that are being written. */
  private long waitingBytes;

  private boolean isWriting;

  /**
   * Makes an empty one.
   *
   * @param heapBytes for finding the rows that lie in files
   * @param roomBytes gives what the histories leave of the memory
   */
  BlockSpool(
      SpoolFiles files,
      long memoryBytes,
      long heapBytes,
      LongSupplier roomBytes,
      Supplier<Demand> demand) {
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
      if (recentBytes > Math.min(nextSweepBytes, mostBytes())) {
        sweep(demand.get());
      }
      if (isWriting || waiting.isEmpty() || waitingBytes < memoryBytes / FILE_PART) {
        return;
      }
      isWriting = true;
    }
    files.inBackground(this::writeWaiting);
  }

  private long mostBytes() {
    return Math.max(roomBytes.getAsLong(), memoryBytes / 2);
  }

  /** It frees a file's worth more than it must, since finding the demand is dear. */
  private void sweep(Demand now) {
    long mostBytes = mostBytes() - memoryBytes / FILE_PART;
    List<SpooledBlock> passed =
        recent.stream().filter(it -> demandOf(it, now) == Level.NONE).toList();
    long passedBytes = passed.stream().mapToLong(it -> it.weight).sum();
    for (SpooledBlock block : passed) {
      if (passedBytes > memoryBytes / PASSED_PART || recentBytes > mostBytes) {
        passedBytes -= block.weight;
        evict(block, now);
      }
    }
    while (recentBytes > mostBytes) {
      evict(recent.getFirst(), now);
    }
    nextSweepBytes = recentBytes + memoryBytes / FILE_PART;
  }

  private static Level demandOf(SpooledBlock block, Demand demand) {
    return demand.of(block.exposureId, block.objectId);
  }

  private synchronized void evict(SpooledBlock block, Demand now) {
    recent.remove(block);
    recentBytes -= block.weight;
    if (block.isInFile() || !(block.isWanted || demandOf(block, now).isAtLeast(Level.PERHAPS))) {
      block.leaveMemory();
    } else if (waitingBytes + block.weight <= memoryBytes / WAITING_PART) {
      waiting.add(block);
      waitingBytes += block.weight;
    } else {
      block.leaveMemory();
      noteLoss(block, now);
    }
  }

  private void noteLoss(SpooledBlock block, Demand now) {
    if (demandOf(block, now) == Level.SOON) {
      files.noteRefusal();
    }
  }

  private synchronized List<SpooledBlock> takeWaiting() {
    List<SpooledBlock> all = waiting;
    waiting = new ArrayList<>();
    return all;
  }

  private void writeWaiting() {
    List<SpooledBlock> all = takeWaiting();
    List<SlabRanges> rows = all.stream().flatMap(it -> Arrays.stream(it.rows())).toList();
    try {
      files.write(
          rows,
          () -> filedRows.get() * SpooledBlock.FILED_ROW_BYTES > heapBytes,
          () -> {
            Demand now = demand.get();
            return all.stream().map(it -> demandOf(it, now)).max(naturalOrder()).orElse(Level.NONE);
          },
          written -> noteFiled(all, written));
    } finally {
      rows.forEach(SlabRanges::release);
      if (!all.stream().allMatch(SpooledBlock::isInFile)) {
        Demand now = demand.get();
        all.forEach(it -> noteLoss(it, now));
      }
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
    nextSweepBytes = 0;
    free(takeWaiting());
  }
}
