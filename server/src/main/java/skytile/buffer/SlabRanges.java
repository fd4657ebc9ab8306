package skytile.buffer;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A sequence of bytes that lies in ranges of slabs, which it keeps alive until it is released. One
 * thread at a time may change it.
 */
public final class SlabRanges {
  public record Range(Slab slab, int from, int length) {
    public ByteBuffer view() {
      return slab.view(from, length);
    }
  }

  private final List<Range> ranges = new ArrayList<>();
  private final List<Slab> held = new ArrayList<>();

  /** Where copies go. */
  private @Nullable Slab own;

  private int ownUsed;
  private int copiedBytes;
  private int length;

  public static SlabRanges copyOf(byte[] bytes) {
    SlabRanges copy = new SlabRanges();
    copy.copy(ByteBuffer.wrap(bytes));
    return copy;
  }

  public int length() {
    return length;
  }

  public List<Range> ranges() {
    return ranges;
  }

  /** Those that it keeps alive. One may be named several times. */
  public List<Slab> slabs() {
    return held;
  }

  /** At least the memory that it keeps alive. */
  public long weight() {
    long sum = 0;
    for (Slab slab : held) {
      sum += slab.capacity();
    }
    return sum;
  }

  /** Appends bytes where they lie. */
  public void share(Slab slab, int from, int bytes) {
    length += bytes;
    Range last = ranges.isEmpty() ? null : ranges.getLast();
    if (last == null || !last.slab.equals(slab)) {
      held.add(slab.retain());
    } else if (last.from + last.length == from) {
      ranges.set(ranges.size() - 1, new Range(slab, last.from, last.length + bytes));
      return;
    }
    ranges.add(new Range(slab, from, bytes));
  }

  public void share(SlabRanges other) {
    other.ranges.forEach(range -> share(range.slab, range.from, range.length));
  }

  /** Appends a copy of what remains in a buffer. */
  public void copy(ByteBuffer bytes) {
    copy(bytes, bytes.remaining());
  }

  public void copy(SlabRanges other) {
    int end = length + other.length;
    other.ranges.forEach(range -> copy(range.view(), end - length));
  }

  private void copy(ByteBuffer bytes, int comingBytes) {
    for (int done = 0, count; done < bytes.remaining(); done += count) {
      int free = own == null ? 0 : own.capacity() - ownUsed;
      count = Math.min(bytes.remaining() - done, free > 0 ? free : Slab.USUAL_BYTES);
      ByteBuffer piece =
          count == bytes.remaining() ? bytes : bytes.slice(bytes.position() + done, count);
      Range _ = copyInOnePiece(piece, comingBytes - done);
    }
  }

  /**
   * Appends a contiguous copy, and says where it lies.
   *
   * @param comingBytes about how much will be copied from here on
   */
  public Range copyInOnePiece(ByteBuffer bytes, int comingBytes) {
    int count = bytes.remaining();
    Slab into = own;
    if (into == null || into.capacity() - ownUsed < count) {
      int wanted = Math.min(Math.max(comingBytes, copiedBytes / 2), Slab.USUAL_BYTES);
      into = Slab.of(Math.max(count, wanted));
      own = into;
      ownUsed = 0;
      share(into, 0, count);
      into.release();
    } else {
      share(into, ownUsed, count);
    }
    Range copy = new Range(into, ownUsed, count);
    into.put(ownUsed, bytes);
    ownUsed += count;
    copiedBytes += count;
    return copy;
  }

  public byte[] toArray() {
    ByteBuffer joined = ByteBuffer.allocate(length);
    ranges.forEach(range -> range.slab.copy(range.from, range.length, joined));
    return joined.array();
  }

  /** Leaves it empty. */
  public void release() {
    held.forEach(Slab::release);
    held.clear();
    ranges.clear();
    own = null;
    copiedBytes = 0;
    length = 0;
  }
}
