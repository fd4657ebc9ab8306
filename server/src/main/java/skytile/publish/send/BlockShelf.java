package skytile.publish.send;

import io.netty.buffer.ByteBuf;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import skytile.limit.SpillFiles;
import skytile.world.Unavailable;

/**
 * Bounds the memory of all streams' unfinished blocks. A filtered stream may take a whole exposure
 * to fill one, and can neither send it early nor wait for others to finish theirs. So past the
 * budget they lie in one of the {@link SpillFiles}, as does each connection's {@link Overflow}. Any
 * thread may use it.
 */
final class BlockShelf {
  /** More than any block. The file is sparse. */
  private static final long PLACE_BYTES = 64 << 20;

  private final long budgetBytes;
  private final long reserveBytes;
  private final AtomicLong heldBytes = new AtomicLong();
  private final BitSet taken = new BitSet();

  /** It exists while a place is taken. */
  private @Nullable FileChannel shared;

  BlockShelf(long budgetBytes, long reserveBytes) {
    this.budgetBytes = budgetBytes;
    this.reserveBytes = reserveBytes;
  }

  /** Whether the disk has more than its reserve free, for blocks that could stay in memory. */
  boolean hasRoomToSpare() {
    return SpillFiles.spareBytes() >= reserveBytes;
  }

  /** Notes a change in what unfinished blocks hold in memory, and says whether all of it fits. */
  boolean hold(long bytes) {
    return heldBytes.addAndGet(bytes) <= budgetBytes;
  }

  synchronized Place takePlace() {
    try {
      if (shared == null) {
        shared = SpillFiles.open();
      }
    } catch (IOException e) {
      throw failure(e);
    }
    int index = taken.nextClearBit(0);
    taken.set(index);
    return new Place(shared, index);
  }

  /** The start of one block, or what one connection has yet to take, for one thread. */
  final class Place implements AutoCloseable {
    private final FileChannel file;
    private final int index;
    private int length;

    private Place(FileChannel file, int index) {
      this.file = file;
      this.index = index;
    }

    void append(List<ByteBuf> slices) {
      try {
        for (ByteBuf slice : slices) {
          if (length + (long) slice.readableBytes() > PLACE_BYTES) {
            throw new IOException("the block is past " + PLACE_BYTES + " bytes");
          }
          for (ByteBuffer bytes = slice.nioBuffer(); bytes.hasRemaining(); ) {
            length += file.write(bytes, index * PLACE_BYTES + length);
          }
        }
      } catch (IOException e) {
        throw failure(e);
      }
    }

    int length() {
      return length;
    }

    byte[] read(int from, int count) {
      ByteBuffer bytes = ByteBuffer.allocate(count);
      try {
        while (bytes.hasRemaining()) {
          if (file.read(bytes, index * PLACE_BYTES + from + bytes.position()) < 0) {
            throw new EOFException();
          }
        }
      } catch (IOException e) {
        throw failure(e);
      }
      return bytes.array();
    }

    @Override
    public void close() {
      synchronized (BlockShelf.this) {
        taken.clear(index);
        if (taken.isEmpty()) {
          shared = null;
          try {
            file.close();
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        }
      }
    }
  }

  private static Unavailable failure(IOException cause) {
    return new Unavailable("memory is short, and no file takes a block: " + cause);
  }
}
