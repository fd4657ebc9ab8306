package skytile.buffer;

import java.lang.ref.Cleaner;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Cuts large slabs into small ones, for what grows slowly and is kept long. A large one goes back
 * with its last page. Any thread may use it.
 */
public final class Pages {
  public static final int BYTES = 16 << 10;

  private static final int IN_A_SLAB = Slab.USUAL_BYTES / BYTES;
  private static final Cleaner CLEANER = Cleaner.create();

  private static final class Cut {
    final Slab slab = Slab.of(Slab.USUAL_BYTES);
    final BitSet taken = new BitSet(IN_A_SLAB);
  }

  private final SequencedSet<Cut> withRoom = new LinkedHashSet<>();
  private long takenBytes;

  /** It counts until its last release. As with any slab, the collector takes one that has none. */
  public synchronized Slab take() {
    if (withRoom.isEmpty()) {
      withRoom.add(new Cut());
    }
    Cut cut = withRoom.getFirst();
    int index = cut.taken.nextClearBit(0);
    cut.taken.set(index);
    if (cut.taken.cardinality() == IN_A_SLAB) {
      withRoom.remove(cut);
    }
    takenBytes += BYTES;
    ByteBuffer memory = cut.slab.view(index * BYTES, BYTES);
    Cleaner.Cleanable freeing = CLEANER.register(memory, () -> free(cut, index));
    return new Slab(memory, _ -> freeing.clean());
  }

  private synchronized void free(Cut cut, int index) {
    cut.taken.clear(index);
    takenBytes -= BYTES;
    if (cut.taken.isEmpty()) {
      withRoom.remove(cut);
      cut.slab.release();
    } else {
      withRoom.add(cut);
    }
  }

  /** Of the pages that anybody holds. */
  public synchronized long takenBytes() {
    return takenBytes;
  }
}
