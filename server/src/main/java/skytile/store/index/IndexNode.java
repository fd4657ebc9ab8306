package skytile.store.index;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * One node of an index: keys, each with the place and checksum of a value. The values lie end to
 * end in the file, and are the nodes below or, in format 1, stored data.
 *
 * <pre>
 * position of the first value  8
 * keys                         8 each
 * ends, from that position     4 each
 * CRC-32C of each value        4 each     (all little-endian)
 * </pre>
 */
public final class IndexNode implements SortedKeys {
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  static final IndexNode EMPTY = new IndexNode(new byte[bytesFor(0)]);

  private final byte[] bytes;
  private final int size;

  public IndexNode(byte[] bytes) {
    this.bytes = bytes;
    this.size = (bytes.length - 8) / 16;
  }

  public IndexNode(byte[] bytes, int offset, int length) {
    this(Arrays.copyOfRange(bytes, offset, offset + length));
  }

  public static int bytesFor(int entries) {
    return 8 + 16 * entries;
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public long key(int entry) {
    return (long) LONG.get(bytes, 8 + 8 * entry);
  }

  public long position(int entry) {
    return (long) LONG.get(bytes, 0) + start(entry);
  }

  public int length(int entry) {
    return start(entry + 1) - start(entry);
  }

  public int checksum(int entry) {
    return (int) INT.get(bytes, 8 + 12 * size + 4 * entry);
  }

  private int start(int entry) {
    return entry == 0 ? 0 : (int) INT.get(bytes, 4 + 8 * size + 4 * entry);
  }

  public static final class Builder {
    private final LongArrayList keys = new LongArrayList();
    private final IntArrayList ends = new IntArrayList();
    private final IntArrayList checksums = new IntArrayList();
    private int valueBytes;

    public void add(long key, int length, int checksum) {
      valueBytes = Math.addExact(valueBytes, length);
      keys.add(key);
      ends.add(valueBytes);
      checksums.add(checksum);
    }

    int size() {
      return keys.size();
    }

    /** Makes the block, whose values end at the given position, and starts afresh. */
    public byte[] take(long endOfValues) {
      int size = size();
      ByteBuffer block = ByteBuffer.allocate(bytesFor(size)).order(ByteOrder.LITTLE_ENDIAN);
      block.putLong(endOfValues - valueBytes).asLongBuffer().put(keys.elements(), 0, size);
      block
          .position(8 + 8 * size)
          .asIntBuffer()
          .put(ends.elements(), 0, size)
          .put(checksums.elements(), 0, size);
      keys.clear();
      ends.clear();
      checksums.clear();
      valueBytes = 0;
      return block.array();
    }
  }
}
