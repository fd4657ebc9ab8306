package skytile.exposure;

import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;
import skytile.wire.BitPacking;
import skytile.wire.Wire;

/**
 * Packs the extras of a block of rows, for an exposure file or a run. The count of rows and the
 * block's length are kept elsewhere, and a block of nulls has no bytes. The first byte says which
 * of two forms follows: the shorter. Columns win from 4 to 16 rows on. For one thread.
 *
 * <pre>
 * 0  by rows: each one's {@link ExtraCells}, after their length (2, little-endian) unless it is the last
 * 1  by columns: for each that has a value, in a row's order:
 *      its number 1; its kind, plus 1 if it has nulls 1; if so, a bit for each row that has a value
 *      its least value 1, 4 or 8; a width in bits 1; each value's excess in so many bits
 * </pre>
 */
public final class ExtrasCodec {
  private static final byte BY_ROWS = 0;
  private static final byte BY_COLUMNS = 1;
  private static final int HAS_NULLS = 1;
  private static final int RANKS = 2 * Column.MAX_COUNT;

  /** Of a block of so many rows, those from the one to just before the other. */
  public record Rows(int count, int from, int to) {}

  /** One column of the block at hand. */
  private static final class Values {
    int number;
    int kind;
    int count;
    long[] packable = {};
    byte[] present = {};

    void start(int itsNumber, int itsKind, int rows) {
      number = itsNumber;
      kind = itsKind;
      count = 0;
      if (packable.length < rows) {
        packable = new long[2 * rows];
        present = new byte[bitmapBytes(2 * rows)];
      }
      Arrays.fill(present, 0, bitmapBytes(rows), (byte) 0);
    }

    /** Moves each value to its row's place, in the form of {@link ExtraCells#bits}. */
    Values spread(int rows) {
      Column.Type type = ExtraCells.typeOf(kind);
      for (int at = 0; at < count; at++) {
        packable[at] = unpacked(type, packable[at]);
      }
      for (int row = rows - 1, left = count; left > 0 && left <= row; row--) {
        packable[row] = packable[left - 1];
        left -= has(row) ? 1 : 0;
      }
      return this;
    }

    int countBefore(int row, int rows) {
      if (count == rows) {
        return row;
      }
      int before = 0;
      for (int bit = 0; bit < row; bit += Byte.SIZE) {
        before += Integer.bitCount(present[bit >> 3] & ~(-1 << Math.min(Byte.SIZE, row - bit)));
      }
      return before;
    }

    boolean has(int row) {
      return (present[row >> 3] >> (row & 7) & 1) != 0;
    }
  }

  private final Values[] byRank = new Values[RANKS];
  private final BitSet ranks = new BitSet();
  private final ExtrasBuffer fewRows = new ExtrasBuffer();
  private byte[] out = {};

  /** Packs the rows from the first to just before the second. */
  public byte[] pack(ExtraRows extras, int from, int to) {
    int cellBytes = extras.start(to) - extras.start(from);
    if (cellBytes == 0) {
      return Extras.NONE.bytes();
    }
    int byRows = 1 + cellBytes + Short.BYTES * (to - from - 1);
    int byColumns = to - from == 1 ? byRows : packColumns(extras, from, to);
    return byColumns < byRows ? Arrays.copyOf(out, byColumns) : packRows(extras, from, to, byRows);
  }

  private static byte[] packRows(ExtraRows extras, int from, int to, int length) {
    byte[] block = new byte[length];
    block[0] = BY_ROWS;
    for (int row = from, at = 1; row < to; at += extras.length(row++)) {
      if (row < to - 1) {
        block[at++] = (byte) extras.length(row);
        block[at++] = (byte) (extras.length(row) >> Byte.SIZE);
      }
      System.arraycopy(extras.bytes(), extras.start(row), block, at, extras.length(row));
    }
    return block;
  }

  private int packColumns(ExtraRows extras, int from, int to) {
    int rows = to - from;
    ranks.clear();
    for (int row = 0; row < rows; row++) {
      for (ExtraCells cell = extras.cells(from + row); cell.next(); ) {
        Values column = column(cell.number(), cell.kind(), rows);
        column.packable[column.count++] = packable(cell.type(), cell.bits());
        column.present[row >> 3] |= (byte) (1 << (row & 7));
      }
    }
    int most = 1 + ranks.cardinality() * (2 + bitmapBytes(rows) + BitPacking.maxBytes(rows));
    out = out.length < most ? new byte[2 * most] : out;
    out[0] = BY_COLUMNS;
    int at = 1;
    for (int rank = ranks.nextSetBit(0); rank >= 0; rank = ranks.nextSetBit(rank + 1)) {
      at = write(byRank[rank], rows, at);
    }
    return at;
  }

  private Values column(int number, int kind, int rows) {
    int rank = ExtraCells.rank(number, kind);
    if (!ranks.get(rank)) {
      ranks.set(rank);
      if (byRank[rank] == null) {
        byRank[rank] = new Values();
      }
      byRank[rank].start(number, kind, rows);
    }
    if (byRank[rank].kind != kind) {
      throw new Wire.Malformed("the column number " + number + " has two types");
    }
    return byRank[rank];
  }

  private int write(Values column, int rows, int offset) {
    int at = offset;
    out[at++] = (byte) column.number;
    out[at++] = (byte) (column.kind | (column.count < rows ? HAS_NULLS : 0));
    if (column.count < rows) {
      System.arraycopy(column.present, 0, out, at, bitmapBytes(rows));
      at += bitmapBytes(rows);
    }
    long least = BitPacking.least(column.packable, column.count);
    int width = BitPacking.width(column.packable, column.count, least);
    ExtraCells.write(least, out, at);
    at += ExtraCells.typeOf(column.kind).bytes();
    out[at++] = (byte) width;
    return BitPacking.packBits(column.packable, column.count, least, width, out, at);
  }

  /** Adds a block of so many rows to a buffer, from the given row of that on. */
  public void unpack(byte[] in, int offset, int length, int rows, ExtrasBuffer into, int firstRow) {
    unpack(in, offset, length, new Rows(rows, 0, rows), ExtrasWanted.EVERY_COLUMN, into, firstRow);
  }

  /**
   * The same for only some of its rows, which costs next to nothing for the others.
   *
   * @param only as {@link ExtrasWanted#only}
   */
  public void unpack(
      byte[] in, int offset, int length, Rows rows, int only, ExtrasBuffer into, int firstRow) {
    if (length == 0) {
      return;
    }
    switch (in[offset]) {
      case BY_ROWS -> unpackRows(in, offset + 1, offset + length, rows, into, firstRow);
      case BY_COLUMNS -> unpackColumns(in, offset + 1, offset + length, rows, only, into, firstRow);
      default -> throw new Wire.Malformed("a block of extras has the form " + in[offset]);
    }
  }

  /**
   * Opens a block of so many rows, to write a layout's columns from it until the codec's next use.
   * Packed columns are not turned into rows on the way.
   */
  public DetectionLayout.Cells cells(
      byte[] in, int offset, int length, int rows, DetectionLayout layout) {
    if (length == 0 || in[offset] != BY_COLUMNS) {
      fewRows.clear();
      unpack(in, offset, length, rows, fewRows, 0);
      return layout.cellsOf(fewRows);
    }
    readColumns(
        in, offset + 1, offset + length, new Rows(rows, 0, rows), ExtrasWanted.EVERY_COLUMN);
    @Nullable Values[] columns = new Values[layout.size()];
    for (int index = 0; index < columns.length; index++) {
      DetectionLayout.Field field = layout.fields().get(index);
      int rank = ExtraCells.rank(field.number(), ExtraCells.kindOf(field.column()));
      columns[index] = ranks.get(rank) ? byRank[rank].spread(rows) : null;
    }
    return (row, record, start) -> {
      int at = start;
      for (int index = 0; index < columns.length; index++) {
        Values column = columns[index];
        if (column != null && (column.count == rows || column.has(row))) {
          at = layout.write(index, column.packable[row], record, at);
        } else {
          record[at++] = DetectionLayout.NULL;
        }
      }
      return at;
    };
  }

  private static void unpackRows(
      byte[] in, int from, int to, Rows rows, ExtrasBuffer into, int firstRow) {
    for (int row = 0, at = from; row < rows.to; row++) {
      int length =
          row == rows.count - 1
              ? to - at
              : Byte.toUnsignedInt(in[at++]) + (Byte.toUnsignedInt(in[at++]) << Byte.SIZE);
      if (row >= rows.from) {
        into.add(firstRow + row, in, at, at + length);
      }
      at += length;
    }
  }

  private void readColumns(byte[] in, int from, int to, Rows rows, int only) {
    ranks.clear();
    byte[] padded = in.length < Long.BYTES ? Arrays.copyOf(in, Long.BYTES) : in;
    for (int at = from; at < to; ) {
      if (only == ExtrasWanted.EVERY_COLUMN || in[at] == only) {
        at = read(padded, at, rows);
      } else {
        int rank = ExtraCells.rank(in[at], in[at + 1]);
        at = read(padded, at, new Rows(rows.count, 0, 0));
        ranks.clear(rank);
      }
    }
  }

  private void unpackColumns(
      byte[] in, int from, int to, Rows rows, int only, ExtrasBuffer into, int firstRow) {
    readColumns(in, from, to, rows, only);
    Values[] columns = ranks.stream().mapToObj(rank -> byRank[rank]).toArray(Values[]::new);
    int[] taken = new int[columns.length];
    for (int row = rows.from; row < rows.to; row++) {
      for (int at = 0; at < columns.length; at++) {
        Values column = columns[at];
        if (column.count == rows.count || column.has(row)) {
          long bits = unpacked(ExtraCells.typeOf(column.kind), column.packable[taken[at]++]);
          into.put(firstRow + row, column.number, column.kind, bits);
        }
      }
    }
  }

  /** Takes the wanted rows' values of a column, and gives the offset after it. */
  private int read(byte[] in, int offset, Rows wanted) {
    int rows = wanted.count;
    Values column = column(in[offset], in[offset + 1] & 0xff & ~HAS_NULLS, rows);
    int at = offset + 2;
    if ((in[offset + 1] & HAS_NULLS) == 0) {
      column.count = rows;
    } else {
      for (int index = 0; index < bitmapBytes(rows); index++) {
        column.present[index] = in[at++];
        column.count += Integer.bitCount(column.present[index] & 0xff);
      }
    }
    int bytes = ExtraCells.typeOf(column.kind).bytes();
    long least = ExtraCells.read(in, at, bytes);
    int width = in[at + bytes];
    if (wanted.to - wanted.from == rows) {
      return BitPacking.unpackBits(in, at + bytes + 1, least, width, column.packable, column.count);
    }
    var packed = new BitPacking.View(in, at + bytes + 1, least, width);
    int first = column.countBefore(wanted.from, rows);
    for (int index = first, end = column.countBefore(wanted.to, rows); index < end; index++) {
      column.packable[index - first] = packed.get(index);
    }
    return packed.end(column.count);
  }

  private static int bitmapBytes(int rows) {
    return Math.ceilDiv(rows, Byte.SIZE);
  }

  /** With the sign as the lowest bit, reals of both signs cost one bit more, and not all. */
  private static long packable(Column.Type type, long bits) {
    return switch (type) {
      case FLOAT -> Integer.toUnsignedLong(Integer.rotateLeft((int) bits, 1));
      case DOUBLE -> Long.rotateLeft(bits, 1) ^ Long.MIN_VALUE;
      case BOOLEAN, INT, LONG -> bits;
    };
  }

  private static long unpacked(Column.Type type, long packable) {
    return switch (type) {
      case FLOAT -> Integer.rotateRight((int) packable, 1);
      case DOUBLE -> Long.rotateRight(packable ^ Long.MIN_VALUE, 1);
      case BOOLEAN, INT, LONG -> packable;
    };
  }
}
