package skytile.world;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.channels.FileChannel;
import java.util.BitSet;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells the kernel which parts of a file are about to be read. It then fetches just those, all at
 * once. Left to guess, it takes a field's stretch of a run for the start of a scan, and reads as
 * far beyond it as the disk's settings allow, which may be megabytes.
 *
 * <p>Java gives out no file descriptors, so the advice goes through a mapping that is never
 * touched. Advice changes no data, so a race with {@link #close} is harmless, and a refusal is only
 * logged.
 */
final class ReadAhead implements AutoCloseable {
  /**
   * Reading through this much costs a disk about as much as a seek, at 250 MB and 10,000 reads a
   * second.
   */
  private static final int GAP_BYTES = 24 << 10;

  /** Linux may cut one piece of advice short at its read-ahead size, which by default is this. */
  private static final int PIECE_BYTES = 128 << 10;

  /**
   * Advice must start at the start of one of the kernel's pages, which may be as large as 64 KiB.
   */
  static final long PAGE_BYTES = pageBytes();

  private static final int WILL_NEED = 3;
  private static final int PAGE_OUT = 21;
  private static final int POPULATE = 22;
  private static final MethodHandle ADVISE =
      Libc.function(
          "posix_madvise", FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));

  private static final Logger LOG = LoggerFactory.getLogger(ReadAhead.class);

  /** How often this process's advice was refused. Only the first time is logged. */
  static final AtomicLong REFUSALS = new AtomicLong();

  private final Arena arena;
  private final MemorySegment mapping;
  private final long size;

  /** Many subscribers read a field within a moment, and advice costs almost as much as a read. */
  private final RecentPages advised = new RecentPages(System::nanoTime);

  @SuppressWarnings("MustBeClosedChecker") // The arena is closed with this.
  ReadAhead(FileChannel file, long size) {
    arena = Arena.ofShared();
    mapping = map(file, size, arena);
    this.size = mapping.byteSize();
  }

  /** Empty if the file system or the kernel's limits allow none. Then no advice is given. */
  private static MemorySegment map(FileChannel file, long size, Arena arena) {
    try {
      return file.map(FileChannel.MapMode.READ_ONLY, 0, size, arena);
    } catch (IOException e) {
      if (REFUSALS.getAndIncrement() == 0) {
        LOG.warn("a file cannot be mapped ({}), so cold fields will be slow", e.getMessage());
      }
      return MemorySegment.NULL;
    }
  }

  void fetch(Extents extents) {
    for (int first = 0; first < extents.size(); ) {
      int last = extents.lastNear(first, GAP_BYTES, Long.MAX_VALUE);
      int firstPage = (int) (extents.position(first) / PAGE_BYTES);
      int endPage = (int) Math.ceilDiv(Math.min(size, extents.end(last)), PAGE_BYTES);
      if (firstPage < endPage && !advised.has(firstPage, endPage)) {
        long end = Math.min(size, endPage * PAGE_BYTES);
        for (long at = firstPage * PAGE_BYTES; at < end; at += PIECE_BYTES) {
          int error = advise(mapping.address() + at, Math.min(PIECE_BYTES, end - at));
          if (error != 0 && arena.scope().isAlive() && REFUSALS.getAndIncrement() == 0) {
            LOG.warn(
                "the kernel refuses to read ahead (errno {}), so cold fields will be slow", error);
          }
        }
        advised.add(firstPage, endPage);
      }
      first = last + 1;
    }
  }

  /** Asks the kernel, and touches no page. The file must be open. */
  boolean isCached(long position, int length) {
    return size > 0 && mapping.asSlice(position, length).isLoaded();
  }

  /** The pages among these bytes that are not cached. The file must be open. */
  BitSet coldPages(long position, int length) {
    BitSet cold = new BitSet();
    long end = Math.min(size, position + length);
    if (position < end && !isCached(position, (int) (end - position))) {
      for (long at = position / PAGE_BYTES * PAGE_BYTES; at < end; at += PAGE_BYTES) {
        cold.set((int) (at / PAGE_BYTES), !isCached(at, (int) Math.min(PAGE_BYTES, size - at)));
      }
    }
    return cold;
  }

  void evict(BitSet pages) {
    for (int first = pages.nextSetBit(0); first >= 0; ) {
      int end = pages.nextClearBit(first);
      evict(first * PAGE_BYTES, end * PAGE_BYTES);
      first = pages.nextSetBit(end);
    }
  }

  /**
   * Linux reclaims only what the mapping holds, so it is asked to map the pages first. Before 5.14
   * it refuses, and they stay until their turn.
   */
  void evict(long from, long to) {
    long length = Math.min(size, to) - from;
    if (length > 0 && advise(mapping.address() + from, length, POPULATE) == 0) {
      int _ = advise(mapping.address() + from, length, PAGE_OUT);
    }
  }

  /** Gives 0, or the number of the kernel's error. */
  static int advise(long start, long length) {
    return advise(start, length, WILL_NEED);
  }

  private static int advise(long start, long length, int advice) {
    try {
      return (int) ADVISE.invokeExact(start, length, advice);
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }

  private static int pageBytes() {
    try {
      return (int) Libc.function("getpagesize", FunctionDescriptor.of(JAVA_INT)).invokeExact();
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }

  @Override
  public synchronized void close() {
    if (arena.scope().isAlive()) {
      arena.close();
    }
  }
}
