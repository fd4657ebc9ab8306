package skytile.store.objects;

import static skytile.alert.ObjectRows.NULL;

import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import skytile.wire.BitPacking;

/**
 * One column of a block, as a guess and the exceptions to it. The guess is the column's usual cell,
 * or another column. So an object that was seen once pays for few columns.
 *
 * <pre>
 * the usual cell (8), and the number of exceptions (4)
 * their rows, unless they are none or all: packed if they are few, or else as a bitmap
 * the number that stands for null (8), and the length of a dictionary (4)
 * that dictionary if there is one, and the exceptions or their places in it, each packed
 * </pre>
 */
@SuppressWarnings("ByteBufferBackingArray") // Its buffers wrap whole arrays.
final class CellCodec {
  /** About the bits of a packed row. */
  private static final int ROW_BITS = 13;

  private CellCodec() {}

  /** The room that a column of so many rows may need. */
  static int maxBytes(int rows) {
    return 64 + 2 * BitPacking.maxBytes(rows);
  }

  /**
   * Appends a column.
   *
   * @param mayRepeat whether a dictionary is worth a try
   */
  static void write(long[] cells, long @Nullable [] like, boolean mayRepeat, ByteBuffer out) {
    long usual = like == null ? usual(cells) : 0;
    long[] bitmap = new long[Math.ceilDiv(cells.length, Long.SIZE)];
    for (int row = 0; row < cells.length; row++) {
      long difference = cells[row] ^ (like == null ? usual : like[row]);
      bitmap[row >>> 6] |= (difference | -difference) >>> 63 << row;
    }
    int count = Arrays.stream(bitmap).mapToInt(Long::bitCount).sum();
    boolean isDense = count > cells.length - cells.length / 8;
    out.putLong(usual).putInt(isDense ? cells.length : count);
    if (isDense || count == cells.length) {
      writeValues(cells.clone(), mayRepeat, out);
    } else if (count > 0) {
      long[] values = new long[count];
      for (int word = 0, next = 0; word < bitmap.length; word++) {
        for (long bits = bitmap[word]; bits != 0; bits &= bits - 1) {
          values[next++] = (long) word * Long.SIZE + Long.numberOfTrailingZeros(bits);
        }
      }
      if (areFew(count, cells.length)) {
        pack(values, count, out);
      } else {
        Arrays.stream(bitmap).forEach(out::putLong);
      }
      for (int each = 0; each < count; each++) {
        values[each] = cells[(int) values[each]];
      }
      writeValues(values, mayRepeat, out);
    }
  }

  static long[] read(ByteBuffer in, int rows, @Nullable Supplier<long[]> like) {
    long usual = in.getLong();
    int count = in.getInt();
    if (count == rows) {
      return readValues(in, count);
    }
    long[] cells = like == null ? new long[rows] : like.get().clone();
    if (usual != 0) {
      Arrays.fill(cells, usual);
    }
    if (count == 0) {
      return cells;
    }
    if (areFew(count, rows)) {
      long[] places = unpack(in, count);
      long[] values = readValues(in, count);
      for (int each = 0; each < count; each++) {
        cells[(int) places[each]] = values[each];
      }
      return cells;
    }
    long[] bitmap = new long[Math.ceilDiv(rows, Long.SIZE)];
    Arrays.setAll(bitmap, _ -> in.getLong());
    long[] values = readValues(in, count);
    for (int word = 0, next = 0; word < bitmap.length; word++) {
      for (long bits = bitmap[word]; bits != 0; bits &= bits - 1) {
        cells[word * Long.SIZE + Long.numberOfTrailingZeros(bits)] = values[next++];
      }
    }
    return cells;
  }

  /**
   * What {@link #read} gives for a few rising rows, without unpacking the others.
   *
   * @param like gives the cells of those rows
   */
  static long[] pick(ByteBuffer in, int rows, int[] wanted, @Nullable Supplier<long[]> like) {
    long usual = in.getLong();
    int count = in.getInt();
    long[] cells = like == null || count == rows ? new long[wanted.length] : like.get().clone();
    if (usual != 0) {
      Arrays.fill(cells, usual);
    }
    if (count == 0) {
      return cells;
    }
    int[] places = count == rows ? wanted : placesAmongExceptions(in, rows, count, wanted);
    long forNull = in.getLong();
    int entries = in.getInt();
    BitPacking.View distinct = view(in, entries == 0 ? count : entries);
    BitPacking.View codes = entries == 0 ? null : view(in, count);
    for (int each = 0; each < places.length; each++) {
      if (places[each] >= 0) {
        long value = distinct.get(codes == null ? places[each] : (int) codes.get(places[each]));
        cells[each] = value == forNull ? NULL : value;
      }
    }
    return cells;
  }

  /** A row that is no exception gets a number below 0. */
  private static int[] placesAmongExceptions(ByteBuffer in, int rows, int count, int[] wanted) {
    int[] places = new int[wanted.length];
    if (areFew(count, rows)) {
      long[] exceptions = unpack(in, count);
      Arrays.setAll(places, each -> Arrays.binarySearch(exceptions, wanted[each]));
      return places;
    }
    for (int first = 0, before = 0, each = 0; first < rows; first += Long.SIZE) {
      long bits = in.getLong();
      for (; each < wanted.length && wanted[each] < first + Long.SIZE; each++) {
        long own = 1L << wanted[each];
        places[each] = (bits & own) == 0 ? -1 : before + Long.bitCount(bits & (own - 1));
      }
      before += Long.bitCount(bits);
    }
    return places;
  }

  private static BitPacking.View view(ByteBuffer in, int count) {
    BitPacking.View view = BitPacking.View.at(in.array(), in.position());
    in.position(view.end(count));
    return view;
  }

  private static boolean areFew(int count, int rows) {
    return count * ROW_BITS < rows;
  }

  /** The cell that most of a sample have, if there is one (the vote of Boyer and Moore). */
  private static long usual(long[] cells) {
    long leader = NULL;
    for (int row = 0, lead = 0; row < cells.length; row += 1 + cells.length / 256) {
      leader = lead == 0 ? cells[row] : leader;
      lead += cells[row] == leader ? 1 : -1;
    }
    return leader;
  }

  /** It overwrites them. A null becomes a neighbour of the others, so that it widens nothing. */
  private static void writeValues(long[] values, boolean mayRepeat, ByteBuffer out) {
    long forNull = Long.MAX_VALUE;
    for (long value : values) {
      forNull = Math.min(forNull, value - 1); // a null wraps around
    }
    for (int each = 0; each < values.length; each++) {
      values[each] = Math.max(values[each], forNull);
    }
    long[] dictionary = mayRepeat ? replaceByPlaces(values) : new long[0];
    out.putLong(forNull).putInt(dictionary.length);
    if (dictionary.length > 0) {
      pack(dictionary, dictionary.length, out);
    }
    pack(values, values.length, out);
  }

  /** Gives the dictionary. It is empty, and nothing is replaced, if it would save too little. */
  private static long[] replaceByPlaces(long[] values) {
    long[] dictionary = new long[values.length / 2];
    Long2IntMap places = new Long2IntOpenHashMap(dictionary.length);
    for (long value : values) {
      if (!places.containsKey(value)) {
        if (places.size() == dictionary.length) {
          return new long[0];
        }
        dictionary[places.size()] = value;
        places.put(value, places.size());
      }
    }
    Arrays.setAll(values, each -> places.get(values[each]));
    return Arrays.copyOf(dictionary, places.size());
  }

  private static long[] readValues(ByteBuffer in, int count) {
    long forNull = in.getLong();
    int entries = in.getInt();
    long[] distinct = unpack(in, entries == 0 ? count : entries);
    for (int each = 0; each < distinct.length; each++) {
      if (distinct[each] == forNull) {
        distinct[each] = NULL;
      }
    }
    if (entries == 0) {
      return distinct;
    }
    long[] values = unpack(in, count);
    for (int each = 0; each < count; each++) {
      values[each] = distinct[(int) values[each]];
    }
    return values;
  }

  private static void pack(long[] values, int count, ByteBuffer out) {
    out.position(BitPacking.pack(values, count, out.array(), out.position()));
  }

  private static long[] unpack(ByteBuffer in, int count) {
    long[] values = new long[count];
    in.position(BitPacking.unpack(in.array(), in.position(), values, count));
    return values;
  }
}
