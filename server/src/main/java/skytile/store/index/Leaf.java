package skytile.store.index;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import skytile.association.SearchArea;
import skytile.store.index.LeafValues.Field;
import skytile.wire.BitPacking;

/**
 * The lowest node of a packed run's index. It has an entry for each piece of a light curve, or each
 * visit, by rising key. Each is in one {@link PieceGroup}. It is for one thread.
 *
 * <pre>
 * first key 8, entries 4                                                (little-endian)
 * its time table's length 4, CRC-32C 4 and position 8
 * for each group: the position of its first value 8
 * a {@link BitPacking} block of each key less the one before
 * for each group: a bit for each entry, in words of 8; and if any is set, its {@link LeafValues}
 * only if it has extras, for each {@link Side}: its {@link SideIndex}'s position 8, length 4, CRC-32C 4
 * </pre>
 *
 * <p>Format 2 has one group, and whole keys. It begins with the first value's position in place of
 * the key, and has the number of values (4) in place of the groups' positions. The keys and the
 * fields follow. Before release 4 it lacked that number and the time table's position, since the
 * table followed the values.
 */
@SuppressWarnings("ByteBufferBackingArray") // its buffers wrap whole arrays
public final class Leaf implements SortedKeys {
  /** How a run's leaves are written. */
  public enum Layout {
    GROUPED,
    FORMAT_2,
    UNSHARED
  }

  /** The fields of an entry that is being written. Only an object's total sums have a meaning. */
  public record Piece(
      int detections,
      int recordBytes,
      long lastId,
      long eastSum,
      long northSum,
      boolean continues) {
    public static final Piece VISIT = new Piece(0, 0, 0, 0, 0, false);
  }

  private static final PieceGroup[] GROUPS = PieceGroup.values();
  private static final int TIMES_AT = 12;
  private static final int POSITIONS_AT = 28;
  private static final int HEADER_BYTES = POSITIONS_AT + PieceGroup.COUNT * Long.BYTES;

  private final int size;
  private final LeafLinks links;
  private final @Nullable LeafValues[] groups = new LeafValues[PieceGroup.COUNT];

  /** Unpacked, since seeks look at most of them, and padded by a stride. */
  private final long[] keys;

  /** For each 64 entries and each group: which of them it has, and how many it has before those. */
  private final long[] members;

  public Leaf(byte[] bytes, int offset, int length, Layout layout, LeafRoom room) {
    ByteBuffer in = ByteBuffer.wrap(bytes, offset, length).order(ByteOrder.LITTLE_ENDIAN);
    long start = in.getLong();
    size = in.getInt();
    int timesLength = in.getInt();
    int timesChecksum = in.getInt();
    long timesPosition = layout == Layout.UNSHARED ? 0 : in.getLong();
    keys = room.keys(size + STRIDE);
    members = room.members(2 * PieceGroup.COUNT * wordsFor(size));
    if (layout == Layout.GROUPED) {
      readGroups(start, offset, in);
    } else {
      LeafValues all = readFormat2(start, layout, in);
      timesPosition = layout == Layout.UNSHARED ? all.position(size) : timesPosition;
    }
    Arrays.fill(keys, size, size + STRIDE, Long.MAX_VALUE);
    links =
        new LeafLinks(size, timesPosition, timesLength, timesChecksum, nextSide(in), nextSide(in));
  }

  private void readGroups(long firstKey, int offset, ByteBuffer in) {
    unpackKeys(in.position(offset + HEADER_BYTES));
    long key = firstKey;
    for (int entry = 0; entry < size; entry++) {
      key += keys[entry];
      keys[entry] = key;
    }
    for (PieceGroup group : GROUPS) {
      int entries = 0;
      for (int word = 0; word < wordsFor(size); word++) {
        entries = setMembers(group, word, in.getLong(), entries);
      }
      if (entries > 0) {
        groups[group.at] =
            LeafValues.read(group, in.getLong(offset + positionAt(group)), entries, in);
      }
    }
  }

  private LeafValues readFormat2(long position, Layout layout, ByteBuffer in) {
    int values = layout == Layout.UNSHARED ? size : in.getInt();
    unpackKeys(in);
    for (PieceGroup group : GROUPS) {
      for (int word = 0, entries = 0; word < wordsFor(size); word++) {
        entries = setMembers(group, word, group == PieceGroup.LONG ? -1 : 0, entries);
      }
    }
    LeafValues all =
        layout == Layout.UNSHARED
            ? LeafValues.readUnshared(position, size, in)
            : LeafValues.readFormat2(position, size, values, in);
    groups[PieceGroup.LONG.at] = all;
    return all;
  }

  private void unpackKeys(ByteBuffer in) {
    in.position(BitPacking.unpack(in.array(), in.position(), keys, size));
  }

  /** Gives how many the group has up to the next word. */
  private int setMembers(PieceGroup group, int word, long bits, int before) {
    members[2 * (PieceGroup.COUNT * word + group.at)] = bits;
    members[2 * (PieceGroup.COUNT * word + group.at) + 1] = before;
    return before + Long.bitCount(bits);
  }

  private static SideIndex.Place nextSide(ByteBuffer rest) {
    return rest.hasRemaining()
        ? new SideIndex.Place(rest.getLong(), rest.getInt(), rest.getInt())
        : SideIndex.Place.NONE;
  }

  private static int wordsFor(int entries) {
    return Math.ceilDiv(entries, Long.SIZE);
  }

  private static int positionAt(PieceGroup group) {
    return POSITIONS_AT + Long.BYTES * group.at;
  }

  /** Those of the groups that have any entry. */
  public List<LeafValues> values() {
    return Arrays.stream(groups).filter(Objects::nonNull).toList();
  }

  /** Those of an entry's group. */
  public LeafValues valuesOf(int entry) {
    int word = 2 * PieceGroup.COUNT * (entry / Long.SIZE);
    int group = (int) ((members[word + 2] >>> entry & 1) + 2 * (members[word + 4] >>> entry & 1));
    return Objects.requireNonNull(groups[group]);
  }

  /** The entry's number within that group. */
  public int slot(LeafValues values, int entry) {
    int at = 2 * (PieceGroup.COUNT * (entry / Long.SIZE) + values.group().at);
    return (int) members[at + 1] + Long.bitCount(members[at] & ~(-1L << entry));
  }

  public long get(Field field, int entry) {
    LeafValues values = valuesOf(entry);
    return values.get(field, slot(values, entry));
  }

  /** The number of the value that an entry lies in, among those of its group. */
  public int value(int entry) {
    LeafValues values = valuesOf(entry);
    int slot = slot(values, entry);
    return slot - (int) values.get(Field.VALUE_LAG, slot);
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

  public LeafLinks links() {
    return links;
  }

  /**
   * Finishes a leaf.
   *
   * @param positions by group, where its first value went
   */
  public static byte[] placed(
      byte[] leaf, long[] positions, SideIndex.Place history, SideIndex.Place others) {
    List<SideIndex.Place> places =
        history.isEmpty() && others.isEmpty() ? List.of() : List.of(history, others);
    ByteBuffer out =
        ByteBuffer.allocate(leaf.length + places.size() * SideIndex.Place.BYTES)
            .order(ByteOrder.LITTLE_ENDIAN)
            .put(leaf);
    places.forEach(it -> out.putLong(it.position()).putInt(it.length()).putInt(it.checksum()));
    out.position(POSITIONS_AT).asLongBuffer().put(positions);
    return out.array();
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
    private final long[] steps;
    private final long[][] members;
    private final LeafValues.Builder[] groups =
        Arrays.stream(GROUPS).map(LeafValues.Builder::new).toArray(LeafValues.Builder[]::new);
    private byte[] room = {};
    private int size;
    private long firstKey;
    private long lastKey;

    public Builder(int capacity) {
      steps = new long[capacity];
      members = new long[PieceGroup.COUNT][wordsFor(capacity)];
    }

    /** It lies in its group's next value. */
    public void addEntry(long key, PieceGroup group, Piece piece) {
      firstKey = size == 0 ? key : firstKey;
      steps[size] = size == 0 ? 0 : key - lastKey;
      lastKey = key;
      members[group.at][size / Long.SIZE] |= 1L << size;
      groups[group.at].addEntry(piece);
      size++;
    }

    /** It follows its entries. */
    public void addValue(PieceGroup group, int length, int checksum) {
      groups[group.at].addValue(length, checksum);
    }

    public int size() {
      return size;
    }

    public long lastKey() {
      return lastKey;
    }

    /** Makes the leaf, which has yet to be {@link #placed}, and starts afresh. */
    public byte[] take() {
      int most =
          HEADER_BYTES
              + BitPacking.maxBytes(size)
              + LeafValues.Builder.maxBytes(size)
              + PieceGroup.COUNT * (Long.BYTES * wordsFor(size) + LeafValues.Builder.maxBytes(0));
      room = room.length < most ? new byte[most] : room;
      ByteBuffer out = ByteBuffer.wrap(room).order(ByteOrder.LITTLE_ENDIAN);
      out.putLong(firstKey).putInt(size).position(BitPacking.pack(steps, size, room, HEADER_BYTES));
      for (PieceGroup group : GROUPS) {
        for (int word = 0; word < wordsFor(size); word++) {
          out.putLong(members[group.at][word]);
        }
        Arrays.fill(members[group.at], 0);
        groups[group.at].take(out);
      }
      size = 0;
      return Arrays.copyOf(room, out.position());
    }
  }
}
