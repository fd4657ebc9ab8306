package skytile.publish.send;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import skytile.publish.stream.ChunkBytes;

/**
 * The alerts that one connection has gathered for its next block. A long run of them is slices of
 * its chunk's pages, and anything else is copied.
 */
final class OpenBlock {
  /**
   * A block's alerts, for the receiver to release.
   *
   * @param weight the memory that they keep alive
   */
  record Body(List<ByteBuf> slices, long weight) {}

  /** A shorter run of alerts is cheaper to copy than to send as a buffer of its own. */
  private static final int LEND_BYTES = 16 << 10;

  private final int pageBytes;
  private final Pages copies;
  private final BlockShelf shelf;
  private List<ByteBuf> slices = new ArrayList<>();
  private int copiesLent;
  private long weight;

  /** What the shelf knows it to hold. */
  private long heldBytes;

  /** Has what comes before the slices. */
  private BlockShelf.@Nullable Place shelved;

  OpenBlock(PagePool pool, BlockShelf shelf) {
    this.shelf = shelf;
    pageBytes = pool.pageBytes();
    copies = new Pages(pool);
  }

  /** Adds a range of rows, each after so many bytes of tag. */
  void add(ChunkBytes alerts, int from, int to, int tagBytes) {
    for (int row = from; row < to; row++) {
      add(alerts.bytes(row), tagBytes);
    }
  }

  void add(byte[] alert, int tagBytes) {
    copies.append(Pages.ZERO, 0, tagBytes);
    copies.append(alert);
  }

  /** Says that the block stays unfinished for now. If memory is short, it then holds none. */
  void pause() {
    long more = weight + copies.capacity() - heldBytes;
    heldBytes += more;
    if (more > 0 && !shelf.hold(more)) {
      shelved = shelved == null ? shelf.takePlace() : shelved;
      List<ByteBuf> held = takeHeld().slices();
      try {
        shelved.append(held);
      } finally {
        held.forEach(ByteBuf::release);
      }
    }
  }

  /** Gives what was added, and starts again. */
  Body take() {
    if (shelved == null) {
      return takeHeld();
    }
    byte[] start = shelved.read(0, shelved.length());
    leaveShelf();
    Body rest = takeHeld();
    rest.slices().addFirst(Unpooled.wrappedBuffer(start));
    return new Body(rest.slices(), rest.weight() + start.length);
  }

  void discard() {
    takeHeld().slices().forEach(ByteBuf::release);
    leaveShelf();
  }

  private void leaveShelf() {
    try (var _ = shelved) {
      shelved = null;
    }
  }

  private Body takeHeld() {
    shelf.hold(-heldBytes);
    heldBytes = 0;
    if (slices.isEmpty() && copies.length() < LEND_BYTES) {
      // A page for each small block would let a crowd of narrow filters fill a small node.
      ByteBuffer small = ByteBuffer.allocate(copies.length());
      copies.copy(0, copies.length(), small);
      slices.add(Unpooled.wrappedBuffer(small.array()));
      weight = copies.length();
    } else {
      lendCopies();
      weight += copies.capacity();
    }
    Body body = new Body(slices, weight);
    copies.release();
    copiesLent = 0;
    slices = new ArrayList<>();
    weight = 0;
    return body;
  }

  private void lendCopies() {
    copies.lend(copiesLent, copies.length(), slices::add);
    copiesLent = copies.length();
  }
}
