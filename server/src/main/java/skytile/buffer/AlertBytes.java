package skytile.buffer;

import java.nio.ByteBuffer;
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
 * Encoded alerts outside the heap, from where sockets send them. Each row is contiguous, and
 * follows a zero byte, which picks the alert's branch of a union with progress records. Any thread
 * may read them until the last release.
 */
public final class AlertBytes implements Enclosure {
  /** The zero byte before each row. */
  public static final int TAG_BYTES = 1;

  private static final int LEAST_FURTHER_BYTES = 16 << 10;

  private final int size;
  private final Slab[] slabs;
  private final int[] starts;
  private final int[] lengths;
  private final List<Slab> held;
  private final AtomicInteger references = new AtomicInteger(1);

  private AlertBytes(Builder built) {
    size = built.size;
    slabs = built.slabs;
    starts = built.starts;
    lengths = built.lengths;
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

  /** The slab that holds a row. */
  public Slab slab(int row) {
    return slabs[row];
  }

  /** Where in its slab a row's alert starts. Its tag lies just before. */
  public int start(int row) {
    return starts[row];
  }

  /** An alert, uncopied. Nobody may change it. */
  public ByteBuffer view(int row) {
    return slabs[row].view(starts[row], lengths[row]);
  }

  /** Appends an alert to a buffer. */
  public void copy(int row, ByteBuffer out) {
    slabs[row].copy(starts[row], lengths[row], out);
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
    private Slab[] slabs;
    private int[] starts;
    private int[] lengths;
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
      lengths = new int[rows];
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
      start = out.put((byte) 0).position();
      return out;
    }

    public void end() {
      writtenBytes += TAG_BYTES + out.position() - start;
      addRow(Objects.requireNonNull(filling), start, out.position() - start);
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
      share(source.slabs[row], source.starts[row], source.lengths[row]);
    }

    private void share(Slab slab, int from, int length) {
      if (held.add(slab)) {
        slab.retain();
      }
      addRow(slab, from, length);
    }

    public AlertBytes build() {
      return new AlertBytes(this);
    }

    /** The rows from this one on, which outlast the builder. */
    public AlertBytes since(int firstRow) {
      Builder some = new Builder(size - firstRow, 0);
      for (int row = firstRow; row < size; row++) {
        some.share(slabs[row], starts[row], lengths[row]);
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

    private void addRow(Slab slab, int from, int length) {
      if (size == slabs.length) {
        slabs = Arrays.copyOf(slabs, 2 * size + 1);
        starts = Arrays.copyOf(starts, slabs.length);
        lengths = Arrays.copyOf(lengths, slabs.length);
      }
      slabs[size] = slab;
      starts[size] = from;
      lengths[size++] = length;
    }
  }
}
