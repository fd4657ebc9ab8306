package skytile.export;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import skytile.export.Layout.Bits;
import skytile.export.Layout.Field;
import skytile.sky.RadixSort;
import skytile.world.Invariants;

/** Up to so many rows of one {@link Layout}, end to end. For one thread at a time. */
final class Rows {
  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final int width;
  private final int capacity;
  private byte[] bytes = {};
  private int size;

  Rows(Layout layout, int capacity) {
    width = layout.rowBytes();
    this.capacity = capacity;
  }

  int size() {
    return size;
  }

  int room() {
    return capacity - size;
  }

  void clear() {
    Arrays.fill(bytes, 0, size * width, (byte) 0);
    size = 0;
  }

  /** Adds rows of zeros and nulls, and gives the first. */
  int add(int count) {
    Invariants.check(count <= room(), "rows stay within their bound");
    size += count;
    if (size * width > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.min(capacity, 2 * size) * width);
    }
    return size - count;
  }

  void addCopy(Rows from, int row) {
    int to = add(1);
    System.arraycopy(from.bytes, row * width, bytes, to * width, width);
  }

  /** Gives a row its value in a column where it has none yet. */
  void set(int row, Field field, long value) {
    set(row, field.value(), value);
    if (field.isOptional()) {
      set(row, field.present(), 1);
    }
  }

  void set(int row, Bits bits, long value) {
    int at = row * width + Long.BYTES * bits.word();
    WORD.set(bytes, at, (long) WORD.get(bytes, at) | (value & bits.mask()) << bits.shift());
  }

  long get(int row, Bits bits) {
    return (long) WORD.get(bytes, row * width + Long.BYTES * bits.word()) >>> bits.shift()
        & bits.mask();
  }

  /** The first word. In a HATS catalog it is the row's cell of order 29. */
  long key(int row) {
    return (long) WORD.get(bytes, row * width);
  }

  /** The rows by rising key, and then in their order. */
  int[] byKey() {
    long[] keys = new long[size];
    Arrays.setAll(keys, this::key);
    return RadixSort.order(keys);
  }

  /** A view of the rows from this one on. */
  ByteBuffer from(int row) {
    return ByteBuffer.wrap(bytes).slice(row * width, (size - row) * width);
  }
}
