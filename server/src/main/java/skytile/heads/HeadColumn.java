package skytile.heads;

import it.unimi.dsi.fastutil.HashCommon;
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

  /** Packs column after column of one length. For one thread. */
  static final class Packer {
    private final byte[] room;
    private final long[] codes;
    private final long[] distinct;

    /** An open table of the distinct values' places, plus one. It is at most half full. */
    private final char[] places;

    Packer(int rows) {
      room = new byte[Integer.BYTES + 2 * BitPacking.maxBytes(rows)];
      codes = new long[rows];
      distinct = new long[Math.min(rows / 2 + SPARE_VALUES, Character.MAX_VALUE)];
      places = new char[HashCommon.nextPowerOfTwo(2 * distinct.length)];
    }

    /** The smaller form of the values. */
    byte[] pack(long[] values) {
      int rows = values.length;
      long least = BitPacking.least(values, rows);
      int width = BitPacking.width(values, rows, least);
      int size = width < LEAST_CODED_BITS ? 0 : code(values, codes, distinct, places);
      int codeBits = Integer.SIZE - Integer.numberOfLeadingZeros(size - 1);
      long codedBits = (long) size * width + (long) rows * codeBits + 2 * Long.SIZE;
      if (size == 0 || codedBits >= (long) rows * width) {
        ByteBuffer.wrap(room).putInt(0);
        return upTo(BitPacking.pack(values, rows, least, width, room, Integer.BYTES));
      }
      ByteBuffer.wrap(room).putInt(size);
      int at = BitPacking.pack(distinct, size, least, width, room, Integer.BYTES);
      return upTo(BitPacking.pack(codes, rows, 0, codeBits, room, at));
    }

    private byte[] upTo(int end) {
      Arrays.fill(room, end, end + Long.BYTES, (byte) 0);
      return Arrays.copyOf(room, end + Long.BYTES);
    }

    /** Fills in the codes and their dictionary, and gives its size, or 0 if most values differ. */
    private static int code(long[] values, long[] codes, long[] distinct, char[] places) {
      Arrays.fill(places, (char) 0);
      int size = 0;
      for (int row = 0; row < values.length; row++) {
        int slot = (int) HashCommon.mix(values[row]) & (places.length - 1);
        while (places[slot] != 0 && distinct[places[slot] - 1] != values[row]) {
          slot = (slot + 1) & (places.length - 1);
        }
        if (places[slot] == 0) {
          if (size == Math.min(row / 2 + SPARE_VALUES, distinct.length)) {
            return 0;
          }
          distinct[size++] = values[row];
          places[slot] = (char) size;
        }
        codes[row] = places[slot] - 1L;
      }
      return size;
    }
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

  /**
   * The bytes of a column with just some rows. It looks for no new dictionary.
   *
   * @param runs where each run of those rows starts, and where it ends
   */
  byte[] select(int[] rows, int[] runs) {
    if (width == 0) {
      return bytes;
    }
    if (dictionary.length > rows.length / 2) {
      byte[] some = new byte[Integer.BYTES + BitPacking.maxBytes(rows.length)];
      long[] values = new long[rows.length];
      Arrays.setAll(values, at -> get(rows[at]));
      int end = BitPacking.pack(values, rows.length, some, Integer.BYTES);
      return Arrays.copyOf(some, end + Long.BYTES);
    }
    byte[] some = new byte[start + Math.ceilDiv(width * rows.length, Byte.SIZE) + Long.BYTES];
    System.arraycopy(bytes, 0, some, 0, start);
    for (int run = 0, to = Byte.SIZE * start; run < runs.length; run += 2) {
      int from = Byte.SIZE * start + width * runs[run];
      for (int left = width * (runs[run + 1] - runs[run]); left > 0; ) {
        int taken = Math.min(left, Long.SIZE - Byte.SIZE);
        long bits = (long) LONG.get(bytes, from >>> 3) >>> (from & 7) & ~(-1L << taken);
        LONG.set(some, to >>> 3, (some[to >>> 3] & 0xff) | bits << (to & 7));
        from += taken;
        to += taken;
        left -= taken;
      }
    }
    return some;
  }
}
