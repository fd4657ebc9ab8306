package skytile.store.write;

import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import skytile.store.block.PackedSide;
import skytile.store.index.Leaf;
import skytile.store.index.SideIndex;
import skytile.wire.Checksum;

/**
 * Lays out what a run's leaves refer to. Without extras, each value is written as it comes. Once
 * there are extras, the side that no history needs is written as it comes, and the rest is held
 * back for some leaves: then their core columns lie together, and after them their sides of
 * histories. So however many other columns there are, a history is read in as few stretches.
 */
final class RunBody {
  /** A leaf whose positions are final. */
  interface Placed {
    void accept(long lastKey, byte[] leaf);
  }

  /** The positions of its values and of its side of histories count from what is held. */
  private record Waiting(
      long lastKey, byte[] leaf, SideIndex.Place history, SideIndex.Place others) {}

  private final RunOutput output;
  private final int heldLimit;
  private final Placed placed;
  private final ByteArrayOutputStream core = new ByteArrayOutputStream();
  private final ByteArrayOutputStream history = new ByteArrayOutputStream();
  private final SideIndex.Builder historyIndex = new SideIndex.Builder();
  private final SideIndex.Builder othersIndex = new SideIndex.Builder();
  private final List<Waiting> waiting = new ArrayList<>();
  private boolean holds;
  private long leafStart;

  RunBody(RunOutput output, int heldLimit, Placed placed) {
    this.output = output;
    this.heldLimit = heldLimit;
    this.placed = placed;
  }

  /** It takes extras only while it holds back, which changes only between leaves. */
  void hold(boolean fromNowOn) {
    release();
    holds = fromNowOn;
  }

  long heldBytes() {
    // Each size takes a lock, and this is asked for every piece.
    return holds ? (long) core.size() + history.size() : 0;
  }

  /** Whether the present leaf should end, to bound what is held. */
  boolean isLeafFull() {
    return heldBytes() - leafStart >= heldLimit;
  }

  void addValue(byte[] value, int length) {
    if (holds) {
      core.write(value, 0, length);
    } else {
      output.write(value, 0, length);
    }
  }

  /** Once for each entry, while it holds back. */
  void addSides(PackedSide ofHistory, PackedSide others) {
    history.write(ofHistory.bytes(), ofHistory.offset(), ofHistory.length());
    historyIndex.add(ofHistory);
    output.write(others.bytes(), others.offset(), others.length());
    othersIndex.add(others);
  }

  void endLeaf(long lastKey, Leaf.Builder leaf) {
    long endOfValues = holds ? core.size() : output.position();
    byte[] node = leaf.take(endOfValues);
    if (!holds) {
      placed.accept(lastKey, node);
      return;
    }
    byte[] ofHistory = historyIndex.take();
    byte[] ofOthers = othersIndex.take();
    waiting.add(
        new Waiting(
            lastKey, node, place(history.size(), ofHistory), place(output.position(), ofOthers)));
    history.writeBytes(ofHistory);
    output.write(ofOthers);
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
    long coreStart = output.position();
    output.write(core.toByteArray());
    long historyStart = output.position();
    output.write(history.toByteArray());
    for (Waiting it : waiting) {
      SideIndex.Place ofHistory = it.history().movedBy(historyStart);
      placed.accept(it.lastKey(), Leaf.placed(it.leaf(), coreStart, ofHistory, it.others()));
    }
    waiting.clear();
    core.reset();
    history.reset();
    leafStart = 0;
  }
}
