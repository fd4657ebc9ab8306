package skytile.store.write;

import it.unimi.dsi.fastutil.io.FastByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import skytile.store.block.PackedSide;
import skytile.store.index.Leaf;
import skytile.store.index.PieceGroup;
import skytile.store.index.SideIndex;
import skytile.wire.Checksum;

/**
 * Lays out what a run's leaves refer to. The side that no history needs is written as it comes. The
 * rest is held back for some leaves, and then written kind by kind: each {@link PieceGroup}'s
 * values, and then the side of histories. So long curves are read in few stretches, however much
 * junk and however many other columns there are.
 */
final class RunBody {
  /** A leaf whose positions are final. */
  interface Placed {
    void accept(long lastKey, byte[] leaf);
  }

  /** The positions of its groups and of its side of histories count from what is held of each. */
  private record Waiting(
      long lastKey,
      byte[] leaf,
      long[] positions,
      SideIndex.Place history,
      SideIndex.Place others) {}

  private final RunOutput output;
  private final int heldLimit;
  private final Placed placed;
  private final FastByteArrayOutputStream[] groups =
      new FastByteArrayOutputStream[PieceGroup.COUNT];
  private final FastByteArrayOutputStream history = new FastByteArrayOutputStream(0);
  private final SideIndex.Builder historyIndex = new SideIndex.Builder();
  private final SideIndex.Builder othersIndex = new SideIndex.Builder();
  private final List<Waiting> waiting = new ArrayList<>();
  private long[] leafPositions = new long[PieceGroup.COUNT];
  private long valueBytes;
  private long leafStart;

  RunBody(RunOutput output, int heldLimit, Placed placed) {
    this.output = output;
    this.heldLimit = heldLimit;
    this.placed = placed;
    Arrays.setAll(groups, _ -> new FastByteArrayOutputStream(0));
  }

  long heldBytes() {
    return valueBytes + history.length;
  }

  /** Whether the present leaf should end, to bound what is held. */
  boolean isLeafFull() {
    return heldBytes() - leafStart >= heldLimit;
  }

  void addValue(PieceGroup group, byte[] value, int length) {
    groups[group.at].write(value, 0, length);
    valueBytes += length;
  }

  /** Of the present leaf's entry of this number. */
  void addSides(int entry, PackedSide ofHistory, PackedSide others) {
    history.write(ofHistory.bytes(), ofHistory.offset(), ofHistory.length());
    historyIndex.add(entry, ofHistory);
    output.write(others.bytes(), others.offset(), others.length());
    othersIndex.add(entry, others);
  }

  void endLeaf(Leaf.Builder leaf) {
    byte[] ofHistory = historyIndex.take(leaf.size());
    byte[] ofOthers = othersIndex.take(leaf.size());
    waiting.add(
        new Waiting(
            leaf.lastKey(),
            leaf.take(),
            leafPositions,
            place(history.length, ofHistory),
            place(output.position(), ofOthers)));
    history.write(ofHistory, 0, ofHistory.length);
    output.write(ofOthers);
    leafPositions = new long[PieceGroup.COUNT];
    Arrays.setAll(leafPositions, group -> groups[group].length);
    leafStart = heldBytes();
    if (heldBytes() >= heldLimit) {
      release();
    }
  }

  private static SideIndex.Place place(long position, byte[] index) {
    return index.length == 0
        ? SideIndex.Place.NONE
        : new SideIndex.Place(position, index.length, Checksum.of(index, 0, index.length));
  }

  /** Writes what is held, between two leaves. */
  void release() {
    long[] starts = new long[PieceGroup.COUNT];
    for (int group = 0; group < starts.length; group++) {
      starts[group] = writeOut(groups[group]);
    }
    long historyStart = writeOut(history);
    for (Waiting it : waiting) {
      Arrays.setAll(it.positions(), group -> starts[group] + it.positions()[group]);
      SideIndex.Place ofHistory = it.history().movedBy(historyStart);
      placed.accept(it.lastKey(), Leaf.placed(it.leaf(), it.positions(), ofHistory, it.others()));
    }
    waiting.clear();
    Arrays.fill(leafPositions, 0);
    valueBytes = 0;
    leafStart = 0;
  }

  /** Gives the position at which they start. */
  private long writeOut(FastByteArrayOutputStream held) {
    long start = output.position();
    output.write(held.array, 0, held.length);
    held.reset();
    return start;
  }

  /** Frees its memory, when nothing is held. */
  void trim() {
    Arrays.stream(groups).forEach(FastByteArrayOutputStream::trim);
    history.trim();
  }
}
