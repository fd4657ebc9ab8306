package skytile.store.index;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import skytile.association.SearchArea;
import skytile.wire.BitPacking;

/**
 * The lowest node of a packed run's index. It has an entry for each piece of a light curve, or each
 * visit. They lie in <em>values</em>, which are end to end in the file: a visit, or a block that
 * has one piece or several short ones.
 *
 * <pre>
 * position of the first value 8, entries 4                              (little-endian)
 * its {@code TimeTable}'s length 4, CRC-32C 4 and position 8
 * values 4
 * a {@link BitPacking} block for each {@link Field}
 * only if it has extras, for each {@link Side}: its {@link SideIndex}'s position 8, length 4, CRC-32C 4
 * </pre>
 *
 * <p>In a run without {@code CurveBlock.SHARING}, each entry has a value of its own, and the time
 * table follows the values. Its leaves lack what says so here: the table's position, the number of
 * values, and the last three fields.
 */
@SuppressWarnings("EnumOrdinal")
public // the fields are stored in the order of their constants
final class Leaf implements SortedKeys {
  public enum Field {
    KEY,
    /** Of a value: where it ends, from the first one's position. */
    END,
    /** Of a value. */
    CHECKSUM,
    /** 1 if the next entry has the same key. */
    CONTINUES,
    DETECTIONS,
    RECORD_BYTES,
    LAST_ID,
    EAST_SUM,
    NORTH_SUM,
    /** The entry's number less its value's. */
    VALUE_LAG,
    /** Where its piece starts in that block. */
    FIRST_ROW,
    /** Of a value: the detections of all its pieces. */
    ROWS;

    int count(int entries, int values) {
      return this == END || this == CHECKSUM || this == ROWS ? values : entries;
    }
  }

  private static final Field[] FIELDS = Field.values();
  private static final BitPacking.View ZEROS = new BitPacking.View(new byte[0], 0, 0, 0);
  private static final int HEADER_BYTES = 32;
  private static final int TIMES_AT = 12;

  private final long position;
  private final int size;
  private final LeafLinks links;
  private final BitPacking.View[] fields = new BitPacking.View[FIELDS.length];

  /** Unpacked, since seeks look at most of them, and padded by a stride. */
  private final long[] keys;

  public Leaf(byte[] bytes, int offset, int length, boolean shares, LeafRoom room) {
    ByteBuffer header = ByteBuffer.wrap(bytes, offset, length).order(ByteOrder.LITTLE_ENDIAN);
    position = header.getLong();
    size = header.getInt();
    int timesLength = header.getInt();
    int timesChecksum = header.getInt();
    long shared = shares ? header.getLong() : 0;
    int values = shares ? header.getInt() : size;
    int stored = shares ? FIELDS.length : Field.VALUE_LAG.ordinal();
    int at = header.position();
    for (int field = 0; field < stored; field++) {
      fields[field] = BitPacking.View.at(bytes, at);
      at = fields[field].end(FIELDS[field].count(size, values));
    }
    if (!shares) {
      Arrays.fill(fields, stored, fields.length, ZEROS);
      fields[Field.ROWS.ordinal()] = fields[Field.DETECTIONS.ordinal()];
    }
    header.position(at);
    links =
        new LeafLinks(
            size,
            shares ? shared : position(size),
            timesLength,
            timesChecksum,
            nextSide(header),
            nextSide(header));
    keys = room.keys(size + STRIDE);
    BitPacking.View packed = fields[Field.KEY.ordinal()];
    BitPacking.unpackBits(bytes, packed.start(), packed.least(), packed.width(), keys, size);
    Arrays.fill(keys, size, size + STRIDE, Long.MAX_VALUE);
  }

  private static SideIndex.Place nextSide(ByteBuffer rest) {
    return rest.hasRemaining()
        ? new SideIndex.Place(rest.getLong(), rest.getInt(), rest.getInt())
        : SideIndex.Place.NONE;
  }

  public long get(Field field, int entry) {
    return fields[field.ordinal()].get(entry);
  }

  /** The entries whose objects an area holds. */
  public int[] entriesIn(SearchArea area) {
    return area.find(keys, size);
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public long key(int entry) {
    return keys[entry];
  }

  /**
   * Counts the lesser keys of a stride at a time, since a branch on each could not be predicted.
   */
  @Override
  public int ceiling(long key, int from) {
    int entry = from;
    for (int lesser = STRIDE; lesser == STRIDE; entry += lesser) {
      lesser = 0;
      for (int i = 0; i < STRIDE; i++) {
        lesser += (int) ((keys[entry + i] - key) >>> 63);
      }
    }
    return entry;
  }

  /**
   * Finds those of a range of rising ids that it has, from an entry on, and counts them. None is
   * past its last key.
   *
   * @param pairs gets each one's place among the ids and its first entry, in the high and the low
   *     half
   */
  public int match(int fromEntry, long[] ids, int from, int to, long[] pairs) {
    int count = 0;
    for (int at = from, entry = fromEntry; at < to; at++) {
      entry = ceiling(ids[at], entry);
      pairs[count] = (long) at << Integer.SIZE | entry;
      count += (int) ((keys[entry] - ids[at] - 1) >>> 63);
    }
    return count;
  }

  /** The least key that the next leaf may begin with. */
  public long nextKey() {
    return keys[size - 1] + 1 - get(Field.CONTINUES, size - 1);
  }

  /** The number of the value that an entry lies in. */
  public int value(int entry) {
    return entry - (int) get(Field.VALUE_LAG, entry);
  }

  /** That of the value after the last is where they end. */
  public long position(int value) {
    return position + (value == 0 ? 0 : get(Field.END, value - 1));
  }

  public int length(int value) {
    return (int) (position(value + 1) - position(value));
  }

  public int checksum(int value) {
    return (int) get(Field.CHECKSUM, value);
  }

  public LeafLinks links() {
    return links;
  }

  /** Finishes a leaf whose position counted from the given one. */
  public static byte[] placed(
      byte[] leaf, long from, SideIndex.Place history, SideIndex.Place others) {
    List<SideIndex.Place> places =
        history.isEmpty() && others.isEmpty() ? List.of() : List.of(history, others);
    ByteBuffer out =
        ByteBuffer.allocate(leaf.length + places.size() * SideIndex.Place.BYTES)
            .order(ByteOrder.LITTLE_ENDIAN)
            .put(leaf);
    places.forEach(it -> out.putLong(it.position()).putInt(it.length()).putInt(it.checksum()));
    return out.putLong(0, from + out.getLong(0)).array();
  }

  /** Tells a leaf that is being written where its time table went. */
  public static void setTimes(byte[] leaf, long position, int length, int checksum) {
    ByteBuffer.wrap(leaf)
        .order(ByteOrder.LITTLE_ENDIAN)
        .position(TIMES_AT)
        .putInt(length)
        .putInt(checksum)
        .putLong(position);
  }

  public static final class Builder {
    private final long[][] fields;
    private byte[] room = {};
    private int size;
    private int values;
    private long valueBytes;

    public Builder(int capacity) {
      fields = new long[FIELDS.length][capacity];
    }

    /**
     * Starts an entry that lies in the next value. Its other fields are zero until they are set.
     */
    public void addEntry(long key) {
      size++;
      set(Field.KEY, key);
      set(Field.VALUE_LAG, size - 1L - values);
    }

    public void set(Field field, long value) {
      fields[field.ordinal()][size - 1] = value;
    }

    /** It follows its entries. */
    public void addValue(int length, int checksum, int rows) {
      valueBytes += length;
      fields[Field.END.ordinal()][values] = valueBytes;
      fields[Field.CHECKSUM.ordinal()][values] = checksum;
      fields[Field.ROWS.ordinal()][values++] = rows;
    }

    public int size() {
      return size;
    }

    /** Makes the leaf, whose values end at the given position, and starts afresh. */
    public byte[] take(long endOfValues) {
      if (room.length < HEADER_BYTES + FIELDS.length * BitPacking.maxBytes(size)) {
        room = new byte[HEADER_BYTES + FIELDS.length * BitPacking.maxBytes(size)];
      }
      ByteBuffer.wrap(room)
          .order(ByteOrder.LITTLE_ENDIAN)
          .putLong(endOfValues - valueBytes)
          .putInt(size)
          .putInt(HEADER_BYTES - Integer.BYTES, values);
      int at = HEADER_BYTES;
      for (Field field : FIELDS) {
        at = BitPacking.pack(fields[field.ordinal()], field.count(size, values), room, at);
        Arrays.fill(fields[field.ordinal()], 0, size, 0);
      }
      size = 0;
      values = 0;
      valueBytes = 0;
      return Arrays.copyOf(room, at);
    }
  }
}
