package skytile.exposure;

import java.util.Arrays;
import skytile.world.Invariants;

/**
 * Extras that are being put together, by rising row. A row that is passed over holds only nulls, so
 * rows without extras cost nothing. For one thread.
 */
public final class ExtrasBuffer implements ExtraRows {
  private static final int NO_GROUP = -1;

  private byte[] bytes;
  private int[] ends = Extras.NONE.ends();
  private int length;
  private int rows;

  // Where the last value that was put lies, for the next to join its group.
  private int groupAt = NO_GROUP;
  private int lastRank = -1;

  public ExtrasBuffer() {
    this(0);
  }

  /** It takes so many bytes of whole rows without growing. */
  public ExtrasBuffer(int expectedBytes) {
    bytes = expectedBytes == 0 ? Extras.NONE.bytes() : new byte[expectedBytes];
  }

  public void clear() {
    length = 0;
    rows = 0;
  }

  public boolean isEmpty() {
    return length == 0;
  }

  /** The bytes of all its rows. */
  public int length() {
    return length;
  }

  @Override
  public byte[] bytes() {
    return bytes;
  }

  @Override
  public int end(int row) {
    return row < rows ? ends[row] : length;
  }

  /** Copies a whole row. */
  public void add(int row, ExtraRows from, int fromRow) {
    add(row, from.bytes(), from.start(fromRow), from.end(fromRow));
  }

  /** Adds whole groups of {@link ExtraCells} to the last row, or to a later one. */
  public void add(int row, byte[] cells, int from, int to) {
    if (from < to) {
      moveTo(row, to - from);
      System.arraycopy(cells, from, bytes, length, to - from);
      length += to - from;
      ends[row] = length;
      groupAt = NO_GROUP;
    }
  }

  /**
   * Adds one value, as {@link ExtraCells#bits} has it. A row's columns come in the order of {@link
   * Column#inRowOrder}. Every NaN becomes the same one, as a flux's does.
   */
  public void put(int row, int number, Column column, long bits) {
    long value =
        switch (column.type()) {
          case FLOAT -> Float.floatToIntBits(Float.intBitsToFloat((int) bits));
          case DOUBLE -> Double.doubleToLongBits(Double.longBitsToDouble(bits));
          case BOOLEAN, INT, LONG -> bits;
        };
    put(row, number, ExtraCells.kindOf(column), value);
  }

  void put(int row, int number, int kind, long bits) {
    moveTo(row, 2 + Long.BYTES);
    int rank = ExtraCells.rank(number, kind);
    Invariants.check(rank > lastRank, "a row's columns come in order");
    if (groupAt != NO_GROUP && rank == lastRank + 1 && hasRoomFor(bytes[groupAt + 1], kind)) {
      bytes[groupAt + 1]++;
    } else {
      groupAt = length;
      bytes[length++] = (byte) number;
      bytes[length++] = (byte) kind;
    }
    ExtraCells.write(bits, bytes, length);
    length += ExtraCells.typeOf(kind).bytes();
    ends[row] = length;
    lastRank = rank;
  }

  private static boolean hasRoomFor(byte group, int kind) {
    return (group & 0xff & ~ExtraCells.MORE) == kind && (group & ExtraCells.MORE) < ExtraCells.MORE;
  }

  private void moveTo(int row, int moreBytes) {
    if (row != rows - 1) {
      Invariants.check(row >= rows, "rows of extras rise");
      if (row >= ends.length) {
        ends = Arrays.copyOf(ends, row + 1 + row / 2);
      }
      Arrays.fill(ends, rows, row, length);
      rows = row + 1;
      groupAt = NO_GROUP;
      lastRank = -1;
    }
    int needed = Math.addExact(length, moreBytes);
    if (needed > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(needed, needed + needed / 2));
    }
  }

  /** Gives its rows, and is then empty. */
  public Extras build() {
    if (isEmpty()) {
      return Extras.NONE;
    }
    Extras built =
        new Extras(
            length == bytes.length ? bytes : Arrays.copyOf(bytes, length),
            Arrays.copyOf(ends, rows));
    bytes = Extras.NONE.bytes();
    ends = Extras.NONE.ends();
    clear();
    return built;
  }
}
