package skytile.buffer;

import java.io.OutputStream;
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

    private boolean isSmall() {
      return length < slab.capacity() / 2;
    }
  }

  /** Copies lie in slabs of at most this size, so that little of the last is wasted. */
  private static final int PIECE_BYTES = 32 << 10;

  private final List<Range> ranges = new ArrayList<>();
  private final List<Slab> held = new ArrayList<>();

  /** Where copies go. */
  private @Nullable Slab own;

  private int ownUsed;
  private int copiedBytes;
  private int length;

  public static SlabRanges copyOf(byte[] bytes) {
    return copyOf(List.of(ByteBuffer.wrap(bytes)));
  }

  /** Of what remains in these buffers. */
  public static SlabRanges copyOf(List<ByteBuffer> parts) {
    SlabRanges copy = new SlabRanges();
    int length = parts.stream().mapToInt(ByteBuffer::remaining).sum();
    parts.forEach(part -> copy.copy(part, length - copy.length));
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

  /** Appends bytes that another keeps alive, unless it has let go of some. */
  public boolean tryShare(List<Range> others) {
    int alive = 0;
    while (alive < others.size() && others.get(alive).slab.tryRetain()) {
      alive++;
    }
    for (Range range : others.subList(0, alive)) {
      if (alive == others.size()) {
        share(range.slab, range.from, range.length);
      }
      range.slab.release();
    }
    return alive == others.size();
  }

  /** Appends a copy of what remains in a buffer. */
  public void copy(ByteBuffer bytes) {
    copy(bytes, bytes.remaining());
  }

  /** Appends another's bytes, and copies those that would keep a far larger slab alive. */
  public void keep(SlabRanges other) {
    int end = length + other.ranges.stream().filter(Range::isSmall).mapToInt(Range::length).sum();
    for (Range range : other.ranges) {
      if (range.isSmall()) {
        copy(range.view(), end - length);
      } else {
        share(range.slab, range.from, range.length);
        end += range.length;
      }
    }
  }

  /** Appends a copy of all that is written to it, which should be about so many bytes. */
  public OutputStream copier(int expectedBytes) {
    int end = length + expectedBytes;
    return new OutputStream() {
      @Override
      public void write(byte[] bytes, int from, int count) {
        copy(ByteBuffer.wrap(bytes, from, count), Math.max(count, end - length));
      }

      @Override
      public void write(int one) {
        write(new byte[] {(byte) one}, 0, 1);
      }
    };
  }

  private void copy(ByteBuffer bytes, int comingBytes) {
    for (int done = 0, count; done < bytes.remaining(); done += count) {
      Slab into = own;
      if (into == null || ownUsed == into.capacity()) {
        into = Slab.of(Math.min(Math.max(comingBytes - done, copiedBytes / 2), PIECE_BYTES));
        own = into;
        ownUsed = 0;
      } else {
        into.retain();
      }
      count = Math.min(bytes.remaining() - done, into.capacity() - ownUsed);
      into.put(ownUsed, bytes.slice(bytes.position() + done, count));
      share(into, ownUsed, count);
      into.release();
      ownUsed += count;
      copiedBytes += count;
    }
  }

  /** Where its last bytes lie. */
  public List<Range> last(int bytes) {
    List<Range> lastFirst = new ArrayList<>();
    for (int left = bytes; left > 0; left -= lastFirst.getLast().length) {
      Range range = ranges.get(ranges.size() - 1 - lastFirst.size());
      int count = Math.min(left, range.length);
      lastFirst.add(new Range(range.slab, range.from + range.length - count, count));
    }
    return List.copyOf(lastFirst.reversed());
  }

  /** Appends some of its bytes to a buffer. */
  public void copyTo(int from, int bytes, ByteBuffer out) {
    int start = 0;
    for (Range range : ranges) {
      int skipped = Math.max(0, from - start);
      int count = Math.min(range.length, from + bytes - start) - skipped;
      if (count > 0) {
        range.slab.copy(range.from + skipped, count, out);
      }
      start += range.length;
    }
  }

  public byte[] toArray() {
    ByteBuffer joined = ByteBuffer.allocate(length);
    copyTo(0, length, joined);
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
