package skytile.heads;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import skytile.wire.BitPacking;

/**
 * A column of 64-bit values, any one of which can be read without the others. It is the size of its
 * dictionary (4 bytes), that dictionary unless the size is 0, and then the values or their places
 * in the dictionary. Both are blocks of {@link BitPacking}. A spare word ends it, since whole words
 * are read.
 */
final class HeadColumn {
  /** Narrower values gain too little from a dictionary. */
  private static final int LEAST_CODED_BITS = 9;

  /** A dictionary is given up once it has this many values more than half of the rows so far. */
  private static final int SPARE_VALUES = 64;

  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final byte[] bytes;

  /** Empty if it has none. */
  private final long[] dictionary;

  // Those of the block of values, which unpacking a row reads in every column.
  private final int start;
  private final long least;
  private final int width;

  HeadColumn(byte[] bytes) {
    this.bytes = bytes;
    dictionary = new long[ByteBuffer.wrap(bytes).getInt()];
    int at =
        dictionary.length == 0
            ? Integer.BYTES
            : BitPacking.unpack(bytes, Integer.BYTES, dictionary, dictionary.length);
    BitPacking.View values = BitPacking.View.at(bytes, at);
    start = values.start();
    least = values.least();
    width = values.width();
  }

  /** The room that {@link #pack} and {@link #select} work in, for so many rows. */
  static byte[] room(int rows) {
    return new byte[Integer.BYTES + 2 * BitPacking.maxBytes(rows)];
  }

  /** The smaller form of some values. */
  static byte[] pack(long[] values, byte[] room) {
    int rows = values.length;
    int width = BitPacking.width(values, rows, BitPacking.least(values, rows));
    long[] codes = new long[width < LEAST_CODED_BITS ? 0 : rows];
    long[] distinct = codes.length == 0 ? codes : code(values, codes);
    int codeBits = Integer.SIZE - Integer.numberOfLeadingZeros(distinct.length - 1);
    long codedBits = (long) distinct.length * width + (long) rows * codeBits;
    return distinct.length == 0 || codedBits + 2 * Long.SIZE >= (long) rows * width
        ? write(LongArrays.EMPTY_ARRAY, values, room)
        : write(distinct, codes, room);
  }

  private static byte[] write(long[] dictionary, long[] values, byte[] room) {
    ByteBuffer.wrap(room).putInt(dictionary.length);
    int at = Integer.BYTES;
    if (dictionary.length > 0) {
      at = BitPacking.pack(dictionary, dictionary.length, room, at);
    }
    int end = BitPacking.pack(values, values.length, room, at);
    Arrays.fill(room, end, end + Long.BYTES, (byte) 0);
    return Arrays.copyOf(room, end + Long.BYTES);
  }

  /** Fills in the codes and gives their dictionary, or none if most values differ. */
  private static long[] code(long[] values, long[] codes) {
    Long2IntOpenHashMap known = new Long2IntOpenHashMap();
    known.defaultReturnValue(-1);
    for (int row = 0; row < values.length; row++) {
      int code = known.putIfAbsent(values[row], known.size());
      codes[row] = code < 0 ? known.size() - 1 : code;
      if (known.size() > row / 2 + SPARE_VALUES) {
        return new long[0];
      }
    }
    long[] distinct = new long[known.size()];
    known.long2IntEntrySet().fastForEach(it -> distinct[it.getIntValue()] = it.getLongKey());
    return distinct;
  }

  long get(int row) {
    return dictionary.length == 0 ? stored(row) : dictionary[(int) stored(row)];
  }

  private long stored(int row) {
    int bit = width * row;
    int at = start + (bit >>> 3);
    long excess = (long) LONG.get(bytes, at) >>> (bit & 7);
    if (width <= Long.SIZE - Byte.SIZE) {
      return least + (excess & ~(-1L << width));
    }
    excess |= (long) bytes[at + Long.BYTES] << 1 << (Long.SIZE - 1 - (bit & 7));
    return least + (excess & -1L >>> (Long.SIZE - width));
  }

  /** A new array of its first rows. */
  long[] all(int rows) {
    long[] all = new long[rows];
    BitPacking.unpackBits(bytes, start, least, width, all, rows);
    for (int row = 0; dictionary.length > 0 && row < rows; row++) {
      all[row] = dictionary[(int) all[row]];
    }
    return all;
  }

  /** The bytes of a column with just these rows. It looks for no new dictionary. */
  byte[] select(int[] rows, byte[] room) {
    if (width == 0) {
      return bytes;
    }
    boolean staysCoded = dictionary.length <= rows.length / 2;
    long[] some = new long[rows.length];
    for (int at = 0; at < rows.length; at++) {
      some[at] = staysCoded ? stored(rows[at]) : get(rows[at]);
    }
    return write(staysCoded ? dictionary : LongArrays.EMPTY_ARRAY, some, room);
  }
}
