package skytile.buffer;

import static java.util.Comparator.comparingLong;

import java.lang.ref.Cleaner;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skytile.limit.MemoryShare;

/**
 * The memory of released {@link Slab}s, in powers of two. It is kept because the first touch of new
 * memory costs more than building the alerts in it. Any thread may use it.
 */
final class SpareSlabs {
  /** Alerts that are being built, or that wait for a file, are in no share. */
  private static final long PASSING_BYTES = 64 << 20;

  static final SpareSlabs OF_PROCESS =
      new SpareSlabs(
          MemoryShare.LIVE_ALERTS.bytes() + MemoryShare.REPLAY_ALERTS.bytes() + PASSING_BYTES);

  private static final Cleaner CLEANER = Cleaner.create();

  private static final int LEAST_BYTES = 1 << 10;

  /**
   * This part of the share may be spare however much is in use. A busy node uses more than the
   * share, and would otherwise drop each size to make another. What is dropped is only freed by the
   * collector, which then stops the node for it several times a second.
   */
  private static final int ALWAYS_KEPT = 16;

  private static final class OfOneSize {
    final Deque<ByteBuffer> spares = new ConcurrentLinkedDeque<>();
    final LongAdder bytes = new LongAdder();

    /** How many have been dropped and subtracted, and are yet to be collected. */
    final AtomicInteger dropped = new AtomicInteger();

    @Nullable ByteBuffer take() {
      ByteBuffer spare = spares.pollLast();
      if (spare != null) {
        bytes.add(-spare.capacity());
      }
      return spare;
    }
  }

  private final long shareBytes;
  private final List<OfOneSize> byPower =
      Stream.generate(OfOneSize::new).limit(Integer.SIZE).toList();

  /** Spare or in use. */
  private final AtomicLong allBytes = new AtomicLong();

  SpareSlabs(long shareBytes) {
    this.shareBytes = shareBytes;
  }

  ByteBuffer take(int bytes) {
    int power = Integer.SIZE - Integer.numberOfLeadingZeros(Math.max(bytes, LEAST_BYTES) - 1);
    ByteBuffer spare = byPower.get(power).take();
    if (spare != null) {
      return spare;
    }
    long excessBytes = allBytes.addAndGet(1L << power) - shareBytes;
    if (excessBytes > 0) {
      drop(Math.min(excessBytes, Math.max(Slab.USUAL_BYTES, 2L << power)));
    }
    try {
      ByteBuffer fresh = ByteBuffer.allocateDirect(1 << power);
      CLEANER.register(fresh, () -> collected(power));
      return fresh;
    } catch (OutOfMemoryError full) {
      allBytes.addAndGet(-(1L << power));
      throw full;
    }
  }

  /** By how much those in use are past a bound; or 0. */
  long usedBeyond(long boundBytes) {
    long beyond = allBytes.get() - boundBytes;
    return beyond <= 0 ? 0 : Math.max(0, beyond - spareBytes());
  }

  void keep(ByteBuffer memory) {
    OfOneSize size = byPower.get(Integer.numberOfTrailingZeros(memory.capacity()));
    size.spares.addLast(memory);
    size.bytes.add(memory.capacity());
  }

  /** Past the share, the sizes with the most to spare make way for a new slab. */
  private void drop(long mostBytes) {
    for (long left = Math.min(mostBytes, spareBytes() - shareBytes / ALWAYS_KEPT); left > 0; ) {
      OfOneSize size = Collections.max(byPower, comparingLong(it -> it.bytes.sum()));
      ByteBuffer spare = size.take();
      if (spare == null) {
        return;
      }
      size.dropped.incrementAndGet();
      left -= spare.capacity();
      allBytes.addAndGet(-spare.capacity());
    }
  }

  /** One that was never released is subtracted only now. */
  private void collected(int power) {
    if (byPower.get(power).dropped.getAndUpdate(it -> Math.max(0, it - 1)) == 0) {
      allBytes.addAndGet(-(1L << power));
    }
  }

  private long spareBytes() {
    return byPower.stream().mapToLong(it -> it.bytes.sum()).sum();
  }
}
