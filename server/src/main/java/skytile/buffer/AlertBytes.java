package skytile.buffer;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import skytile.world.Enclosure;
import skytile.world.Invariants;

/**
 * Encoded alerts outside the heap, from where sockets send them. Each row follows a zero byte,
 * which picks the alert's branch of a union with progress records. A row is one <em>piece</em> of a
 * slab, or several if its history lies elsewhere. Any thread may read them until the last release.
 */
public final class AlertBytes implements Enclosure {
  /** The zero byte before each row. */
  public static final int TAG_BYTES = 1;

  private static final int LEAST_FURTHER_BYTES = 16 << 10;

  private final int size;
  private final int[] lengths;

  /** Each row's first piece, which begins with its tag, and then the number of pieces. */
  private final int[] firstPieces;

  private final Slab[] slabs;
  private final int[] starts;
  private final int[] ends;
  private final List<Slab> held;
  private final AtomicInteger references = new AtomicInteger(1);

  private AlertBytes(Builder built) {
    size = built.size;
    slabs = built.slabs;
    starts = built.starts;
    ends = built.ends;
    lengths = built.lengths;
    firstPieces = built.firstPieces;
    held = List.copyOf(built.held);
  }

  public int size() {
    return size;
  }

  /** Without its tag. */
  public int length(int row) {
    return lengths[row];
  }

  /** Of a range of rows, without their tags. */
  public long length(int from, int to) {
    long sum = 0;
    for (int row = from; row < to; row++) {
      sum += lengths[row];
    }
    return sum;
  }

  /** An alert, which nobody may change. It is copied only if it lies in several pieces. */
  public ByteBuffer view(int row) {
    int piece = firstPieces[row];
    return firstPieces[row + 1] == piece + 1
        ? slabs[piece].view(starts[piece] + TAG_BYTES, lengths[row])
        : ByteBuffer.wrap(bytes(row)).order(ByteOrder.LITTLE_ENDIAN);
  }

  /** The first bytes of an alert, which end at the latest where its history begins. */
  public byte[] start(int row, int mostBytes) {
    int piece = firstPieces[row];
    int from = starts[piece] + TAG_BYTES;
    ByteBuffer start = ByteBuffer.allocate(Math.min(mostBytes, ends[piece] - from));
    slabs[piece].copy(from, start.capacity(), start);
    return start.array();
  }

  /** Appends an alert to a buffer. */
  public void copy(int row, ByteBuffer out) {
    int skipped = TAG_BYTES;
    for (int piece = firstPieces[row]; piece < firstPieces[row + 1]; piece++, skipped = 0) {
      slabs[piece].copy(starts[piece] + skipped, ends[piece] - starts[piece] - skipped, out);
    }
  }

  /** Appends a range of rows where they lie, with their tags or without. */
  public void share(int from, int to, boolean withTags, SlabRanges out) {
    for (int piece = firstPieces[from], row = from; piece < firstPieces[to]; piece++) {
      int start = starts[piece];
      if (withTags) {
        while (piece + 1 < firstPieces[to] && adjoinsNext(piece)) {
          piece++;
        }
      } else if (piece == firstPieces[row]) {
        start += TAG_BYTES;
        row++;
      }
      out.share(slabs[piece], start, ends[piece] - start);
    }
  }

  private boolean adjoinsNext(int piece) {
    return ends[piece] == starts[piece + 1] && slabs[piece].equals(slabs[piece + 1]);
  }

  public byte[] bytes(int row) {
    ByteBuffer out = ByteBuffer.allocate(lengths[row]);
    copy(row, out);
    return out.array();
  }

  /** The memory that they keep alive outside the heap. */
  public long weight() {
    return held.stream().mapToLong(Slab::capacity).sum();
  }

  /** The part of that which {@link Pages} count. */
  public long pageBytes() {
    return held.stream().filter(Slab::isPage).mapToLong(Slab::capacity).sum();
  }

  public AlertBytes retain() {
    Invariants.check(references.getAndIncrement() > 0, "only alerts that are held are retained");
    return this;
  }

  @Override
  public void release() {
    int left = references.decrementAndGet();
    Invariants.check(left >= 0, "alerts are released once for each hold");
    if (left == 0) {
      held.forEach(Slab::release);
    }
  }

  /** Takes rows in order, from one thread. It ends with {@link #build} or {@link #discard}. */
  public static final class Builder {
    private final Set<Slab> held = new LinkedHashSet<>();
    private int[] lengths;
    private int[] firstPieces;
    private Slab[] slabs;
    private int[] starts;
    private int[] ends;
    private int pieces;
    private int size;
    private final long expectedBytes;
    private long writtenBytes;
    private @Nullable Slab filling;
    private ByteBuffer out = ByteBuffer.allocate(0);
    private int start;

    /** Both figures are estimates, of the rows and of the bytes that will be written. */
    public Builder(int rows, long expectedBytes) {
      slabs = new Slab[rows];
      starts = new int[rows];
      ends = new int[rows];
      lengths = new int[rows];
      firstPieces = new int[rows + 1];
      this.expectedBytes = expectedBytes + (long) rows * TAG_BYTES;
    }

    /**
     * Begins a row. The caller writes it at the buffer's position, and leaves that at its end.
     *
     * @param maxBytes how much the caller may write, which may be past the row's end
     * @return a direct, little-endian buffer
     */
    public ByteBuffer begin(int maxBytes) {
      if (out.remaining() < TAG_BYTES + maxBytes) {
        long rest =
            writtenBytes < expectedBytes
                ? expectedBytes - writtenBytes
                : Math.max(LEAST_FURTHER_BYTES, writtenBytes - expectedBytes);
        filling = Slab.of(Math.max(TAG_BYTES + maxBytes, (int) Math.min(rest, Slab.USUAL_BYTES)));
        held.add(filling);
        out = filling.view(0, filling.capacity());
      }
      start = out.position();
      return out.put((byte) 0);
    }

    /** Goes on with the first bytes of others where they lie, and then at the buffer's position. */
    public void insert(SlabRanges others, int bytes) {
      endPiece();
      int left = bytes;
      for (SlabRanges.Range range : others.ranges()) {
        if (left > 0) {
          share(range.slab(), range.from(), range.from() + Math.min(left, range.length()));
        }
        left -= range.length();
      }
    }

    public void end() {
      endPiece();
      endRow();
    }

    private void endPiece() {
      writtenBytes += out.position() - start;
      addPiece(Objects.requireNonNull(filling), start, out.position());
      start = out.position();
    }

    /**
     * Adds rows of some of these lengths, and gives their memory, which the caller fills with each
     * row after its tag.
     */
    public ByteBuffer reserve(int[] rowLengths, int from, int to) {
      int bytes = Arrays.stream(rowLengths, from, to).sum() + (to - from) * TAG_BYTES;
      ByteBuffer all = begin(bytes - TAG_BYTES).slice(start, bytes);
      for (int row = from; row < to; row++) {
        out.position(start + TAG_BYTES + rowLengths[row]);
        end();
      }
      return all;
    }

    public void add(byte[] alert) {
      begin(alert.length).put(alert);
      end();
    }

    /** Adds a copy of another's row. */
    public void copy(AlertBytes source, int row) {
      source.copy(row, begin(source.length(row)));
      end();
    }

    /** Adds another's row where it lies, which keeps its whole slab alive. */
    public void share(AlertBytes source, int row) {
      for (int piece = source.firstPieces[row]; piece < source.firstPieces[row + 1]; piece++) {
        share(source.slabs[piece], source.starts[piece], source.ends[piece]);
      }
      endRow();
    }

    private void share(Slab slab, int from, int to) {
      if (held.add(slab)) {
        slab.retain();
      }
      addPiece(slab, from, to);
    }

    public AlertBytes build() {
      return new AlertBytes(this);
    }

    /** The rows from this one on, which outlast the builder. */
    public AlertBytes since(int firstRow) {
      Builder some = new Builder(size - firstRow, 0);
      for (int row = firstRow; row < size; row++) {
        for (int piece = firstPieces[row]; piece < firstPieces[row + 1]; piece++) {
          some.share(slabs[piece], starts[piece], ends[piece]);
        }
        some.endRow();
      }
      return some.build();
    }

    public int size() {
      return size;
    }

    public void discard() {
      held.forEach(Slab::release);
      held.clear();
    }

    private void addPiece(Slab slab, int from, int to) {
      if (pieces == slabs.length) {
        slabs = Arrays.copyOf(slabs, 2 * pieces + 8);
        starts = Arrays.copyOf(starts, slabs.length);
        ends = Arrays.copyOf(ends, slabs.length);
      }
      slabs[pieces] = slab;
      starts[pieces] = from;
      ends[pieces++] = to;
    }

    private void endRow() {
      if (size == lengths.length) {
        lengths = Arrays.copyOf(lengths, 2 * size + 1);
        firstPieces = Arrays.copyOf(firstPieces, lengths.length + 1);
      }
      int length = -TAG_BYTES;
      for (int piece = firstPieces[size]; piece < pieces; piece++) {
        length += ends[piece] - starts[piece];
      }
      lengths[size++] = length;
      firstPieces[size] = pieces;
    }
  }
}
