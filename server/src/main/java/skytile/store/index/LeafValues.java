package skytile.store.index;

import java.nio.ByteBuffer;
import java.util.Arrays;
import skytile.exposure.Ids;
import skytile.wire.BitPacking;

/**
 * What a {@link Leaf} says of one {@link PieceGroup}: the fields of its entries, and of the
 * <em>values</em> that they lie in. A value is a block or a visit, and a group's are end to end. A
 * <em>slot</em> is an entry's number within its group.
 *
 * <pre>
 * values 4                                                              (little-endian)
 * by how many bits LAST_ID is shifted down 1. Those bits read as ones
 * a {@link BitPacking} block for each {@link Field}
 * </pre>
 */
// The fields are stored in the order of their constants, and the buffers wrap whole arrays.
@SuppressWarnings({"EnumOrdinal", "ByteBufferBackingArray"})
public final class LeafValues {
  public enum Field {
    /** Of a value: where it ends, from the first one's position. */
    END,
    /** Of a value. */
    CHECKSUM,
    /** 1 if the leaf's next entry has the same key. */
    CONTINUES,
    DETECTIONS,
    RECORD_BYTES,
    /** No id in the piece is higher, and all in the object's later pieces are. */
    LAST_ID,
    EAST_SUM,
    NORTH_SUM,
    /** The slot less its value's number. It is left 0 for singles, which have one value. */
    VALUE_LAG,
    /** Where its piece starts in that block. It is left 0 for singles, since it is the slot. */
    FIRST_ROW,
    /** Of a value: the detections of all its pieces. */
    ROWS;

    int count(int entries, int values) {
      return this == END || this == CHECKSUM || this == ROWS ? values : entries;
    }
  }

  private static final Field[] FIELDS = Field.values();
  private static final BitPacking.View ZEROS = new BitPacking.View(new byte[0], 0, 0, 0);
  private static final int KEY_BITS = Long.bitCount(Ids.lastOf(0));

  private final PieceGroup group;
  private final long position;
  private final int size;
  private final int idShift;
  private final BitPacking.View[] fields = new BitPacking.View[FIELDS.length];

  /** Moves the buffer past its fields, of which the first so many are stored. */
  private LeafValues(
      PieceGroup group,
      long position,
      int entries,
      int size,
      int idShift,
      int stored,
      ByteBuffer in) {
    this.group = group;
    this.position = position;
    this.size = size;
    this.idShift = idShift;
    int at = in.position();
    for (int field = 0; field < stored; field++) {
      fields[field] = BitPacking.View.at(in.array(), at);
      at = fields[field].end(FIELDS[field].count(entries, size));
    }
    in.position(at);
  }

  static LeafValues read(PieceGroup group, long position, int entries, ByteBuffer in) {
    return new LeafValues(group, position, entries, in.getInt(), in.get(), FIELDS.length, in);
  }

  static LeafValues readFormat2(long position, int entries, int size, ByteBuffer in) {
    return new LeafValues(PieceGroup.LONG, position, entries, size, 0, FIELDS.length, in);
  }

  /**
   * Of format 2 before release 4: each entry has a value of its own, and the last fields are
   * absent.
   */
  static LeafValues readUnshared(long position, int entries, ByteBuffer in) {
    int stored = Field.VALUE_LAG.ordinal();
    var all = new LeafValues(PieceGroup.LONG, position, entries, entries, 0, stored, in);
    Arrays.fill(all.fields, stored, FIELDS.length, ZEROS);
    all.fields[Field.ROWS.ordinal()] = all.fields[Field.DETECTIONS.ordinal()];
    return all;
  }

  public PieceGroup group() {
    return group;
  }

  /** The number of values. */
  public int size() {
    return size;
  }

  /** That of the value after the last is where they end. */
  public long position(int value) {
    return position + (value == 0 ? 0 : stored(Field.END, value - 1));
  }

  public int length(int value) {
    return (int) (position(value + 1) - position(value));
  }

  public int checksum(int value) {
    return (int) stored(Field.CHECKSUM, value);
  }

  public int rows(int value) {
    return (int) stored(Field.ROWS, value);
  }

  public long get(Field field, int slot) {
    long stored = stored(field, slot);
    if (field == Field.LAST_ID) {
      return ((stored + 1) << idShift) - 1;
    }
    boolean isSlot =
        group == PieceGroup.SINGLE && (field == Field.VALUE_LAG || field == Field.FIRST_ROW);
    return isSlot ? slot : stored;
  }

  private long stored(Field field, int index) {
    return fields[field.ordinal()].get(index);
  }

  static final class Builder {
    private final PieceGroup group;
    private final long[][] fields;
    private int entries;
    private int values;
    private int valueRows;
    private long valueBytes;
    private boolean anyContinues;

    Builder(PieceGroup group) {
      this.group = group;
      fields = new long[FIELDS.length][0];
    }

    static int maxBytes(int entries) {
      return Integer.BYTES + 1 + FIELDS.length * BitPacking.maxBytes(entries);
    }

    /** It lies in the next value. */
    void addEntry(Leaf.Piece piece) {
      if (entries == fields[0].length) {
        Arrays.setAll(fields, field -> Arrays.copyOf(fields[field], 4 * entries + 16));
      }
      boolean isSingle = group == PieceGroup.SINGLE;
      set(Field.CONTINUES, entries, piece.continues() ? 1 : 0);
      set(Field.DETECTIONS, entries, piece.detections());
      set(Field.RECORD_BYTES, entries, piece.recordBytes());
      set(Field.LAST_ID, entries, piece.lastId());
      set(Field.EAST_SUM, entries, piece.eastSum());
      set(Field.NORTH_SUM, entries, piece.northSum());
      set(Field.VALUE_LAG, entries, isSingle ? 0 : entries - values);
      set(Field.FIRST_ROW, entries++, isSingle ? 0 : valueRows);
      valueRows += piece.detections();
      anyContinues |= piece.continues();
    }

    /** It follows its entries. */
    void addValue(int length, int checksum) {
      valueBytes += length;
      set(Field.END, values, valueBytes);
      set(Field.CHECKSUM, values, checksum);
      set(Field.ROWS, values++, valueRows);
      valueRows = 0;
    }

    private void set(Field field, int index, long value) {
      fields[field.ordinal()][index] = value;
    }

    /** Writes nothing if it has no entry, and starts afresh. */
    void take(ByteBuffer out) {
      if (entries == 0) {
        return;
      }
      // An object's next piece is then in a later level, so the exposure alone is a true bound.
      int idShift = anyContinues ? 0 : KEY_BITS;
      for (int slot = 0; slot < entries; slot++) {
        fields[Field.LAST_ID.ordinal()][slot] >>>= idShift;
      }
      int at = out.putInt(values).put((byte) idShift).position();
      for (Field field : FIELDS) {
        at =
            BitPacking.pack(fields[field.ordinal()], field.count(entries, values), out.array(), at);
      }
      out.position(at);
      entries = 0;
      values = 0;
      valueBytes = 0;
      anyContinues = false;
    }
  }
}
