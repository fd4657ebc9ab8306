package skytile.heads;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import skytile.wire.BitPacking;

/**
 * A column of 64-bit values, any one of which can be read without the others. It is the size of its
 * dictionary (4 bytes), that dictionary unless the size is 0, and then the values or their places
 * in the dictionary. Both are blocks of {@link BitPacking}.
 */
final class HeadColumn {
  /** Narrower values gain too little from a dictionary. */
  private static final int LEAST_CODED_BITS = 9;

  /** A dictionary is given up once it has this many values more than half of the rows so far. */
  private static final int SPARE_VALUES = 64;

  private final BitPacking.@Nullable View dictionary;
  private final BitPacking.View values;
  private final int end;

  /** Of the column that starts at an offset, and has so many rows. */
  HeadColumn(byte[] bytes, int offset, int rows) {
    int distinct = ByteBuffer.wrap(bytes).getInt(offset);
    dictionary = distinct == 0 ? null : BitPacking.View.at(bytes, offset + Integer.BYTES);
    values =
        BitPacking.View.at(
            bytes, dictionary == null ? offset + Integer.BYTES : dictionary.end(distinct));
    end = values.end(rows);
  }

  /** The room that {@link #pack} needs. */
  static int maxBytes(int rows) {
    return Integer.BYTES + BitPacking.maxBytes(rows) + BitPacking.maxBytes(0);
  }

  /** Writes the smaller form at an offset, and gives where it ends. */
  static int pack(long[] values, byte[] out, int offset) {
    int rows = values.length;
    int width = BitPacking.width(values, rows, BitPacking.least(values, rows));
    long[] codes = new long[width < LEAST_CODED_BITS ? 0 : rows];
    long[] distinct = codes.length == 0 ? codes : code(values, codes);
    int codeBits = Integer.SIZE - Integer.numberOfLeadingZeros(distinct.length - 1);
    long codedBits = (long) distinct.length * width + (long) rows * codeBits;
    if (distinct.length == 0 || codedBits + 2 * Long.SIZE >= (long) rows * width) {
      ByteBuffer.wrap(out).putInt(offset, 0);
      return BitPacking.pack(values, rows, out, offset + Integer.BYTES);
    }
    ByteBuffer.wrap(out).putInt(offset, distinct.length);
    int at = BitPacking.pack(distinct, distinct.length, out, offset + Integer.BYTES);
    return BitPacking.pack(codes, rows, out, at);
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

  /** The offset after it. */
  int end() {
    return end;
  }

  long get(int row) {
    return dictionary == null ? values.get(row) : dictionary.get((int) values.get(row));
  }

  /** A new array of its first rows. */
  long[] all(int rows) {
    long[] all = new long[rows];
    BitPacking.unpackBits(values.in(), values.start(), values.least(), values.width(), all, rows);
    for (int row = 0; dictionary != null && row < rows; row++) {
      all[row] = dictionary.get((int) all[row]);
    }
    return all;
  }
}
