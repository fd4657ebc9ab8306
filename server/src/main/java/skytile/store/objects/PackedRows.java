package skytile.store.objects;

import static skytile.alert.ObjectRows.FIRST_MARKS;
import static skytile.alert.ObjectRows.FIRST_SUMS;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.OptionalInt;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import skytile.alert.ObjectColumn;
import skytile.alert.ObjectRows;
import skytile.alert.ObjectSchema;
import skytile.filter.Extremes;
import skytile.wire.Checksum;

/**
 * A <em>block</em>: some objects' rows, packed by column, in memory or in a file. A column is read
 * and checked only when it is wanted.
 *
 * <pre>
 * for each column: where it ends (4), its checksum (4), its lowest and highest value (8, 8)
 * each column but the positions, as {@link CellCodec} has it
 * </pre>
 */
public record PackedRows(Label label, Bytes bytes) {
  /**
   * What it takes to read a block.
   *
   * @param columns with the marks, and with the sums if it has them
   * @param checksum of its first part
   */
  public record Label(int rows, int columns, int length, int checksum, boolean hasSums) {
    int firstColumn() {
      return hasSums ? FIRST_SUMS : FIRST_MARKS;
    }
  }

  /** Where a block lies. */
  public interface Bytes {
    /** Some of them, and then a spare word, which makes unpacking faster. */
    byte[] read(int offset, int length);
  }

  /** A block in memory. */
  public record Held(byte[] all) implements Bytes {
    @Override
    public byte[] read(int offset, int length) {
      return Arrays.copyOfRange(all, offset, offset + length + Long.BYTES);
    }
  }

  static final PackedRows NONE =
      new PackedRows(new Label(0, 0, 0, 0, false), new Held(new byte[0]));

  private static final int ENTRY_BYTES = 24;

  /** Picking one cell costs about as much as unpacking so many. */
  private static final int UNPACKED_PER_PICK = 16;

  private static final int ONE_READ_BYTES = 1 << 20;

  /** It leaves out the sums. */
  public static PackedRows of(ObjectRows rows) {
    return of(rows, FIRST_MARKS);
  }

  static PackedRows withSums(ObjectRows rows) {
    return of(rows, FIRST_SUMS);
  }

  private static PackedRows of(ObjectRows rows, int first) {
    if (rows.size() == 0) {
      return NONE;
    }
    int columns = rows.schema().columns().size() - first;
    ByteBuffer entries = ByteBuffer.allocate(columns * ENTRY_BYTES);
    ByteArrayOutputStream block = new ByteArrayOutputStream(entries.capacity() + 32 * rows.size());
    block.writeBytes(entries.array());
    ByteBuffer packed = ByteBuffer.allocate(CellCodec.maxBytes(rows.size()));
    for (int column = first; column < columns + first; column++) {
      ObjectColumn.Type type =
          column < 0 ? ObjectColumn.Type.LONG : rows.schema().columns().get(column).type();
      long[] cells = ObjectSchema.isPosition(column) ? new long[0] : rows.cellsOnce(column);
      OptionalInt like = ObjectSchema.likeOf(column);
      CellCodec.write(
          cells,
          like.isPresent() ? rows.cells(like.getAsInt()) : null,
          type == ObjectColumn.Type.DOUBLE,
          packed.clear());
      block.write(packed.array(), 0, packed.position());
      entries.putInt(block.size()).putInt(Checksum.of(packed.array(), 0, packed.position()));
      putExtremes(type, cells, entries);
    }
    byte[] all = block.toByteArray();
    entries.get(0, all, 0, entries.capacity());
    int checksum = Checksum.of(all, 0, entries.capacity());
    Label label = new Label(rows.size(), columns, all.length, checksum, first == FIRST_SUMS);
    return new PackedRows(label, new Held(all));
  }

  private static void putExtremes(ObjectColumn.Type type, long[] cells, ByteBuffer entries) {
    long belowLowest = Long.MAX_VALUE;
    long highest = ObjectRows.NULL;
    for (long cell : cells) {
      belowLowest = Math.min(belowLowest, cell - 1); // a null wraps around
      highest = Math.max(highest, cell);
    }
    entries
        .putDouble(ObjectRows.realOf(type, belowLowest + 1))
        .putDouble(ObjectRows.realOf(type, highest));
  }

  int rows() {
    return label.rows();
  }

  int heapBytes() {
    return bytes instanceof Held ? label.length() : 0;
  }

  /** For a reader of all its columns, who would otherwise wait for the disk for each. */
  PackedRows readAhead() {
    return bytes instanceof Held || label.length() > ONE_READ_BYTES
        ? this
        : new PackedRows(label, new Held(bytes.read(0, label.length())));
  }

  /** A column that was declared after the block was made is null, and so are sums that it lacks. */
  public Reader open(ObjectSchema schema) {
    return new Reader(this, schema);
  }

  private ByteBuffer checked(int offset, int length, int checksum) {
    byte[] read = bytes.read(offset, length);
    if (Checksum.of(read, 0, length) != checksum) {
      throw new StretchFile.Unusable("a block fails its checksum");
    }
    return ByteBuffer.wrap(read);
  }

  /** One thread's reading of a block. */
  public static final class Reader implements Extremes {
    private final PackedRows block;
    private final ByteBuffer entries;
    private final ObjectRows rows;

    private Reader(PackedRows block, ObjectSchema schema) {
      this.block = block;
      entries = block.checked(0, block.label.columns() * ENTRY_BYTES, block.label.checksum());
      rows = new ObjectRows(schema, block.rows(), this::cells);
    }

    public ObjectRows rows() {
      return rows;
    }

    @Override
    public double lowest(int column) {
      return has(column) ? entries.getDouble(entryOf(column) + 8) : Double.NaN;
    }

    @Override
    public double highest(int column) {
      return has(column) ? entries.getDouble(entryOf(column) + 16) : Double.NaN;
    }

    /** As {@link ObjectRows#select(BitSet)}, but a few rows are unpacked alone. */
    ObjectRows select(BitSet chosen) {
      return UNPACKED_PER_PICK * chosen.cardinality() < block.rows()
          ? new Picked(chosen.stream().toArray()).some
          : rows.select(chosen);
    }

    private final class Picked {
      final ObjectRows some;
      private final int[] wanted;

      Picked(int[] wanted) {
        this.wanted = wanted;
        some = new ObjectRows(rows.schema(), wanted.length, this::cells);
      }

      private long[] cells(int column) {
        return has(column)
            ? CellCodec.pick(packed(column), block.rows(), wanted, like(column, some))
            : nulls(wanted.length);
      }
    }

    private long[] cells(int column) {
      return has(column)
          ? CellCodec.read(packed(column), block.rows(), like(column, rows))
          : nulls(block.rows());
    }

    private static long[] nulls(int count) {
      long[] nulls = new long[count];
      Arrays.fill(nulls, ObjectRows.NULL);
      return nulls;
    }

    private static @Nullable Supplier<long[]> like(int column, ObjectRows of) {
      OptionalInt like = ObjectSchema.likeOf(column);
      return like.isPresent() ? () -> of.cells(like.getAsInt()) : null;
    }

    private ByteBuffer packed(int column) {
      int entry = entryOf(column);
      int start =
          entry == 0 ? block.label.columns() * ENTRY_BYTES : entries.getInt(entry - ENTRY_BYTES);
      return block.checked(start, entries.getInt(entry) - start, entries.getInt(entry + 4));
    }

    private boolean has(int column) {
      int index = column - block.label.firstColumn();
      return index >= 0 && index < block.label.columns();
    }

    private int entryOf(int column) {
      return (column - block.label.firstColumn()) * ENTRY_BYTES;
    }
  }
}
