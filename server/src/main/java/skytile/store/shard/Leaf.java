package skytile.store.shard;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import skytile.wire.BitPacking;

/**
 * The lowest node of a packed run's index. It has an entry for each block of a light curve, or each
 * visit. Those values lie end to end in the file. In a run without {@link CurveBlock#SHARED_TIMES}
 * their {@link TimeTable} follows them, and the leaf lacks its position.
 *
 * <pre>
 * position of the first value 8, entries 4                                      (little-endian)
 * the time table's length 4, CRC-32C 4 and position 8
 * a {@link BitPacking} block for each {@link Field}
 * only if it has extras, for each {@link Side}: its {@link SideIndex}'s position 8, length 4, CRC-32C 4
 * </pre>
 */
@SuppressWarnings("EnumOrdinal") // the fields are stored in the order of their constants
final class Leaf implements SortedKeys {
  enum Field {
    KEY,
    /** Where the value ends, from the first one's position. */
    END,
    CHECKSUM,
    /** 1 if the next entry has the same key. */
    CONTINUES,
    DETECTIONS,
    RECORD_BYTES,
    LAST_ID,
    EAST_SUM,
    NORTH_SUM
  }

  private static final int FIELDS = Field.values().length;
  private static final int HEADER_BYTES = 28;
  private static final int TIMES_AT = 12;

  private final long position;
  private final int size;
  private final int timesLength;
  private final int timesChecksum;
  private final long timesPosition;
  private volatile @Nullable Times times;
  private final BitPacking.View[] fields = new BitPacking.View[FIELDS];

  /** What follows the fields. */
  private final ByteBuffer sides;

  /** Unpacked, since seeks look at most of them, and padded by a stride. */
  private final long[] keys;

  Leaf(byte[] bytes, boolean sharesTimes) {
    ByteBuffer header = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    position = header.getLong();
    size = header.getInt();
    timesLength = header.getInt();
    timesChecksum = header.getInt();
    long shared = sharesTimes ? header.getLong() : 0;
    for (int field = 0, at = header.position(); field < FIELDS; at = fields[field++].end(size)) {
      fields[field] = BitPacking.View.at(bytes, at);
    }
    sides = header.position(fields[FIELDS - 1].end(size));
    timesPosition = sharesTimes ? shared : position(size);
    keys = column(Field.KEY, size + STRIDE);
    Arrays.fill(keys, size, size + STRIDE, Long.MAX_VALUE);
  }

  long get(Field field, int entry) {
    return fields[field.ordinal()].get(entry);
  }

  /** One field of every entry. */
  long[] column(Field field) {
    return column(field, size);
  }

  private long[] column(Field field, int length) {
    BitPacking.View packed = fields[field.ordinal()];
    long[] values = new long[length];
    BitPacking.unpackBits(
        packed.in(), packed.start(), packed.least(), packed.width(), values, size);
    return values;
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

  /** The least key that the next leaf may begin with. */
  long nextKey() {
    return keys[size - 1] + 1 - get(Field.CONTINUES, size - 1);
  }

  /** That of the entry after the last is where the values end. */
  long position(int entry) {
    return position + (entry == 0 ? 0 : get(Field.END, entry - 1));
  }

  int length(int entry) {
    return (int) (position(entry + 1) - position(entry));
  }

  int checksum(int entry) {
    return (int) get(Field.CHECKSUM, entry);
  }

  /** Read at its first use. Two threads may both do so, and get the same. */
  Times times(RunFile file) {
    Times known = times;
    if (known == null) {
      known = file.times(timesPosition, timesLength, timesChecksum);
      times = known;
    }
    return known;
  }

  long timesPosition() {
    return timesPosition;
  }

  int timesLength() {
    return timesLength;
  }

  int timesChecksum() {
    return timesChecksum;
  }

  boolean hasExtras() {
    return sides.hasRemaining();
  }

  SideIndex.Place side(Side side) {
    int at = sides.position() + side.at * SideIndex.Place.BYTES;
    return hasExtras()
        ? new SideIndex.Place(sides.getLong(at), sides.getInt(at + 8), sides.getInt(at + 12))
        : SideIndex.Place.NONE;
  }

  /** Finishes a leaf whose position counted from the given one. */
  static byte[] placed(byte[] leaf, long from, SideIndex.Place history, SideIndex.Place others) {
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
  static void setTimes(byte[] leaf, long position, int length, int checksum) {
    ByteBuffer.wrap(leaf)
        .order(ByteOrder.LITTLE_ENDIAN)
        .position(TIMES_AT)
        .putInt(length)
        .putInt(checksum)
        .putLong(position);
  }

  static final class Builder {
    private final long[][] fields;
    private int size;
    private long valueBytes;

    Builder(int capacity) {
      fields = new long[FIELDS][capacity];
    }

    /** Starts an entry, whose other fields are zero until they are set. */
    void add(long key, int length, int checksum) {
      for (long[] field : fields) {
        field[size] = 0;
      }
      size++;
      valueBytes += length;
      set(Field.KEY, key);
      set(Field.END, valueBytes);
      set(Field.CHECKSUM, checksum);
    }

    void set(Field field, long value) {
      fields[field.ordinal()][size - 1] = value;
    }

    int size() {
      return size;
    }

    /** Makes the leaf, whose values end at the given position, and starts afresh. */
    byte[] take(long endOfValues) {
      byte[] bytes = new byte[HEADER_BYTES + FIELDS * BitPacking.maxBytes(size)];
      ByteBuffer.wrap(bytes)
          .order(ByteOrder.LITTLE_ENDIAN)
          .putLong(endOfValues - valueBytes)
          .putInt(size);
      int at = HEADER_BYTES;
      for (long[] field : fields) {
        at = BitPacking.pack(field, size, bytes, at);
      }
      size = 0;
      valueBytes = 0;
      return Arrays.copyOf(bytes, at);
    }
  }
}
