package skytile.table.votable;

import static java.nio.charset.StandardCharsets.UTF_16BE;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import skytile.table.Row;
import skytile.world.BadInput;

/** Decodes the rows of a VOTable in BINARY or BINARY2, in time that follows their bytes. */
final class BinaryRows {
  private static final Map<String, Integer> BITS =
      Map.ofEntries(
          Map.entry("bit", 1),
          Map.entry("boolean", 8),
          Map.entry("unsignedByte", 8),
          Map.entry("char", 8),
          Map.entry("unicodeChar", 16),
          Map.entry("short", 16),
          Map.entry("int", 32),
          Map.entry("float", 32),
          Map.entry("long", 64),
          Map.entry("double", 64),
          Map.entry("floatComplex", 64),
          Map.entry("doubleComplex", 128));

  /**
   * A cell that is wanted, or whose size must be read.
   *
   * @param skipBytes the other cells before it
   * @param bits its size, or that of each of the items that a count before it announces
   */
  private record Cell(long skipBytes, int column, String type, long bits, boolean isCounted) {}

  private final List<Cell> cells = new ArrayList<>();
  private final byte[] nullFlags;
  private final Row row;
  private long lastSkipBytes;

  /**
   * @param hasNullFlags whether each row opens with a bit for each field, as in BINARY2
   */
  BinaryRows(List<VoElement> fields, boolean hasNullFlags, Row row) {
    this.row = row;
    nullFlags = new byte[hasNullFlags ? Math.ceilDiv(fields.size(), Byte.SIZE) : 0];
    long rowBits = 0;
    for (int column = 0; column < fields.size(); column++) {
      String type = fields.get(column).attribute("datatype");
      String size = fields.get(column).attribute("arraysize");
      long bits = bits(type, size);
      boolean isCounted = size.endsWith("*");
      rowBits += isCounted ? Integer.SIZE : bits;
      if (isCounted || row.slotOf(column) != Row.ABSENT) {
        cells.add(new Cell(lastSkipBytes, column, type, bits, isCounted));
        lastSkipBytes = 0;
      } else {
        lastSkipBytes += Math.ceilDiv(bits, Byte.SIZE);
      }
    }
    BadInput.require(rowBits > 0, "the VOTable has binary rows, but no field that takes any bytes");
  }

  private static long bits(String type, String size) {
    Integer itemBits = BITS.get(type);
    if (itemBits == null || !size.matches("([0-9]{1,9}x){0,9}([0-9]{1,9}|[0-9]{0,9}\\*)|")) {
      throw new BadInput(
          "the VOTable has a field of unknown size: " + Row.quote(type + " " + size));
    }
    long bits = itemBits;
    for (String side : size.split("x", -1)) {
      long length = side.isEmpty() || side.endsWith("*") ? 1 : Long.parseLong(side);
      bits = Math.min(bits * length, Integer.MAX_VALUE);
    }
    return bits;
  }

  void scan(InputStream bytes, Consumer<Row> visitor) throws IOException {
    PushbackInputStream rows = new PushbackInputStream(bytes);
    DataInputStream in = new DataInputStream(rows);
    try {
      for (int first; (first = rows.read()) >= 0; ) {
        rows.unread(first);
        in.readFully(nullFlags);
        for (Cell cell : cells) {
          read(cell, in);
        }
        in.skipNBytes(lastSkipBytes);
        visitor.accept(row.complete(null));
      }
    } catch (EOFException e) {
      throw new BadInput("the VOTable is cut short within row " + (row.number() + 1));
    }
  }

  private void read(Cell cell, DataInputStream in) throws IOException {
    in.skipNBytes(cell.skipBytes);
    long bits = cell.bits * (cell.isCounted ? Integer.toUnsignedLong(in.readInt()) : 1);
    long size = Math.ceilDiv(bits, Byte.SIZE);
    int slot = row.slotOf(cell.column);
    boolean isText = cell.type.equals("char") || cell.type.equals("unicodeChar");
    if (slot == Row.ABSENT) {
      in.skipNBytes(size);
    } else if (nullFlags.length > 0
        && (nullFlags[cell.column / 8] & (0x80 >> (cell.column % 8))) != 0) {
      in.skipNBytes(size);
      row.setEmpty(slot);
    } else if (isText && size <= Row.MAX_TEXT_BYTES) {
      byte[] text = new byte[(int) size];
      in.readFully(text);
      row.parse(
          slot, new String(text, cell.type.equals("char") ? UTF_8 : UTF_16BE).split("\0", 2)[0]);
    } else {
      readScalar(bits == BITS.getOrDefault(cell.type, 0) ? cell.type : "", size, in, slot);
    }
  }

  private void readScalar(String type, long size, DataInputStream in, int slot) throws IOException {
    switch (type) {
      case "double" -> row.setReal(slot, in.readDouble());
      case "float" -> row.setReal(slot, in.readFloat());
      case "long" -> row.setInteger(slot, in.readLong());
      case "int" -> row.setInteger(slot, in.readInt());
      case "short" -> row.setInteger(slot, in.readShort());
      case "unsignedByte" -> row.setInteger(slot, in.readUnsignedByte());
      case "boolean" ->
          VoTableRows.setBoolean(row, slot, Character.toString(in.readUnsignedByte()));
      case "bit" -> row.setBoolean(slot, in.readByte() != 0);
      default -> {
        in.skipNBytes(size);
        row.parse(slot, "an array");
      }
    }
  }
}
