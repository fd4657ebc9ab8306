package skytile.store.migration.proof;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skytile.wire.Checksum;
import skytile.world.Disk;

/**
 * Lists of small entries that grow side by side, and are then read. They share one file, as blocks
 * that each hold their own length, a checksum and whole entries of one list. For one thread.
 */
final class ScratchLists implements AutoCloseable {
  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  private final Disk disk;
  private final String name;
  private final int blockBytes;
  private final byte[][] blocks;
  private final ByteBuffer[] open;
  private final LongArrayList[] offsets;
  private final Disk.Output output;
  private Disk.@Nullable Input input;
  private long size;

  ScratchLists(Disk disk, String name, int lists, int blockBytes) {
    this.disk = disk;
    this.name = name;
    this.blockBytes = blockBytes;
    blocks = new byte[lists][blockBytes];
    open = new ByteBuffer[lists];
    Arrays.setAll(open, list -> ByteBuffer.wrap(blocks[list]).position(HEADER_BYTES));
    offsets = Stream.generate(LongArrayList::new).limit(lists).toArray(LongArrayList[]::new);
    output = disk.create(name);
  }

  /** Gives the block to put a list's next entry in. */
  ByteBuffer room(int list, int entryBytes) {
    if (open[list].remaining() < entryBytes) {
      write(list);
    }
    return open[list];
  }

  private void write(int list) {
    ByteBuffer block = open[list];
    int length = block.position() - HEADER_BYTES;
    if (length > 0) {
      block
          .putInt(0, length)
          .putInt(Integer.BYTES, Checksum.of(blocks[list], HEADER_BYTES, length));
      output.append(blocks[list], 0, blockBytes);
      offsets[list].add(size);
      size += blockBytes;
      block.position(HEADER_BYTES);
    }
  }

  /** Ends the writing. */
  void finish() {
    for (int list = 0; list < open.length; list++) {
      write(list);
    }
    output.close();
    input = disk.open(name).orElseThrow(this::spoilt);
  }

  /** How many a list has written. So it is also the number of the one that is open. */
  int blocks(int list) {
    return offsets[list].size();
  }

  /** The entries of one block. A bad one is a failure of the disk, and no finding. */
  byte[] read(int list, int index) {
    if (input == null) {
      throw new IllegalStateException(name + " is still being written");
    }
    byte[] bytes = input.read(offsets[list].getLong(index), blockBytes);
    ByteBuffer block = ByteBuffer.wrap(bytes);
    int length = block.getInt();
    if (length <= 0
        || length > blockBytes - HEADER_BYTES
        || block.getInt() != Checksum.of(bytes, HEADER_BYTES, length)) {
      throw spoilt();
    }
    return Arrays.copyOfRange(bytes, HEADER_BYTES, HEADER_BYTES + length);
  }

  private UncheckedIOException spoilt() {
    return new UncheckedIOException(new IOException(name + " does not hold what was written"));
  }

  @Override
  public void close() {
    try {
      if (input == null) {
        output.close();
      } else {
        input.close();
      }
    } finally {
      disk.delete(name);
    }
  }
}
