package skytile.buffer;

import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.atomic.AtomicLong;
import skytile.world.Invariants;

/**
 * Cuts slabs into small pages, for what grows slowly and is kept long. A slab goes back with its
 * last page. Any thread may use it.
 */
public final class Pages {
  public static final int BYTES = 4 << 10;

  private static final int IN_A_SLAB = Slab.USUAL_BYTES / BYTES;

  private static final class Cut {
    final Slab slab = Slab.of(Slab.USUAL_BYTES);
    final BitSet taken = new BitSet(IN_A_SLAB);
  }

  private final SequencedSet<Cut> withRoom = new LinkedHashSet<>();
  private final AtomicLong slabBytes = new AtomicLong();

  /** One thread at a time may use it, until it is freed. */
  public final class Page {
    private final Cut cut;
    private final int start;
    private int length;

    private Page(Cut cut, int start) {
      this.cut = cut;
      this.start = start;
    }

    public int length() {
      return length;
    }

    public void append(byte[] bytes, int from, int to) {
      Invariants.check(length + to - from <= BYTES, "what is added to a page fits it");
      cut.slab.put(start + length, ByteBuffer.wrap(bytes, from, to - from));
      length += to - from;
    }

    /** Appends it to a buffer. */
    public void copy(ByteBuffer out) {
      cut.slab.copy(start, length, out);
    }

    public void free() {
      Pages.this.free(cut, start / BYTES);
    }
  }

  /** An empty one. */
  public synchronized Page take() {
    if (withRoom.isEmpty()) {
      withRoom.add(new Cut());
      slabBytes.addAndGet(Slab.USUAL_BYTES);
    }
    Cut cut = withRoom.getFirst();
    int index = cut.taken.nextClearBit(0);
    cut.taken.set(index);
    if (cut.taken.cardinality() == IN_A_SLAB) {
      withRoom.remove(cut);
    }
    return new Page(cut, index * BYTES);
  }

  private synchronized void free(Cut cut, int index) {
    Invariants.check(cut.taken.get(index), "a page is freed once");
    cut.taken.clear(index);
    if (cut.taken.isEmpty()) {
      withRoom.remove(cut);
      cut.slab.release();
      slabBytes.addAndGet(-Slab.USUAL_BYTES);
    } else {
      withRoom.add(cut);
    }
  }

  /** The memory that its pages keep alive. */
  public long slabBytes() {
    return slabBytes.get();
  }
}
