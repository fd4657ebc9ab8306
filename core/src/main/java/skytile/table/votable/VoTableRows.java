package skytile.table.votable;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.MemorySegment;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import skytile.table.Declaration.Aspect;
import skytile.table.Declarations;
import skytile.table.Field;
import skytile.table.FormatErrors;
import skytile.table.ReadBudget;
import skytile.table.Row;
import skytile.table.Table;
import skytile.table.fits.FitsFile;
import skytile.world.BadInput;

/** Reads the rows of a VOTable's tables. Read in order, they take one pass together. One thread. */
final class VoTableRows {
  private final MemorySegment document;
  private final ReadBudget budget;
  private final StringBuilder text = new StringBuilder();
  private XmlCursor xml;
  private int tablesBegun;

  VoTableRows(MemorySegment document, ReadBudget budget) {
    this.document = document;
    this.budget = budget;
    xml = new XmlCursor(document);
  }

  void scan(int table, List<VoElement> fields, Row row, Consumer<Row> visitor) {
    if (tablesBegun > table) {
      xml = new XmlCursor(document);
      tablesBegun = 0;
    }
    while (tablesBegun <= table) {
      xml.next();
      tablesBegun += xml.isAt("TABLE") ? 1 : 0;
    }
    String declaredRows = Objects.toString(xml.getAttributeValue(null, "nrows"), "");
    long before = row.number();
    try {
      scanWithin(fields, row, visitor);
    } catch (IOException e) {
      throw FormatErrors.of("VOTable", e);
    }
    long found = row.number() - before;
    if (declaredRows.matches("[0-9]{1,18}") && found < Long.parseLong(declaredRows)) {
      throw new BadInput(
          "the VOTable is cut short: it declares %s rows, and has %s"
              .formatted(declaredRows, found));
    }
  }

  private void scanWithin(List<VoElement> fields, Row row, Consumer<Row> visitor)
      throws IOException {
    String parent = xml.getLocalName();
    while (xml.nextChild()) {
      switch (xml.getLocalName()) {
        case "TR" -> visitor.accept(row.complete(readCells(fields, row)));
        case "STREAM" -> scanStream(parent, fields, row, visitor);
        case "TABLE" -> throw new BadInput("the VOTable has a table within a table");
        default -> scanWithin(fields, row, visitor);
      }
    }
  }

  /** Returns the row's defect, if it has one. */
  private @Nullable String readCells(List<VoElement> fields, Row row) {
    row.moveToLine(xml.getLocation().getLineNumber());
    int cells = 0;
    for (; xml.nextChild(); cells++) {
      int slot = row.slotOf(cells);
      readText(slot != Row.ABSENT);
      if (slot != Row.ABSENT) {
        set(row, slot, fields.get(cells).attribute("datatype"), text.toString().strip());
      }
    }
    return cells == fields.size()
        ? null
        : "it has " + cells + " cells, and the table " + fields.size() + " fields";
  }

  private void readText(boolean isWanted) {
    text.setLength(0);
    for (xml.next(); !xml.isEndElement(); xml.next()) {
      BadInput.require(!xml.isStartElement(), "the VOTable has an element within a cell");
      if (isWanted && xml.isText()) {
        text.append(xml.getTextCharacters(), xml.getTextStart(), xml.getTextLength());
        BadInput.require(
            text.length() <= Row.MAX_TEXT_BYTES, "the VOTable has a cell too long for a number");
      }
    }
  }

  private static void set(Row row, int slot, String datatype, String cell) {
    if (cell.startsWith("0x")
        && cell.matches("0x[0-9a-fA-F]{1,15}")
        && (slot != Field.NAME.slot || datatype.matches("unsignedByte|short|int|long"))) {
      row.setInteger(slot, Long.decode(cell));
    } else if (datatype.equals("boolean")) {
      setBoolean(row, slot, cell);
    } else {
      row.parse(slot, cell);
      if (datatype.equals("float") && !row.isText(slot) && !row.isEmpty(slot)) {
        row.narrow(slot);
      }
    }
  }

  static void setBoolean(Row row, int slot, String cell) {
    switch (cell.toLowerCase(Locale.ROOT)) {
      case "t", "true", "1" -> row.setBoolean(slot, true);
      case "f", "false", "0" -> row.setBoolean(slot, false);
      case "?", "", " ", "\0" -> row.setEmpty(slot);
      default -> row.parse(slot, "a boolean " + cell);
    }
  }

  private void scanStream(String encoding, List<VoElement> fields, Row row, Consumer<Row> visitor)
      throws IOException {
    BadInput.require(
        "base64".equals(xml.getAttributeValue(null, "encoding")),
        "the VOTable's STREAM is not in base64");
    InputStream letters = new Text();
    InputStream bytes = new BufferedInputStream(Base64.getMimeDecoder().wrap(letters));
    if (encoding.equals("FITS")) {
      List<Table> inner = FitsFile.tables(MemorySegment.ofArray(budget.readAll(bytes)), budget);
      BadInput.require(
          inner.size() == 1 && inner.getFirst().columns().size() == fields.size(),
          "the FITS file within the VOTable is not one table with its fields");
      // The VOTable's fields say what the values mean, but only the FITS header shows an array.
      for (int column : row.wantedColumns()) {
        Declarations declared =
            new Declarations(Field.NAME, inner.getFirst().columns().get(column), List.of(), null);
        declared.agreed(Aspect.UNSUPPORTED, "", _ -> null, "holds %s, which is not read");
      }
      inner.getFirst().scan(row, visitor);
    } else {
      new BinaryRows(fields, encoding.equals("BINARY2"), row).scan(bytes, visitor);
    }
    // The decoder stops at the first padding.
    for (int letter; (letter = letters.read()) >= 0; ) {
      BadInput.require(letter <= ' ', "the VOTable's STREAM goes on after the end of its base64");
    }
  }

  /** The present element's text, piece by piece, so that a large table needs no memory. */
  private final class Text extends InputStream {
    private String piece = "";
    private int at;

    @Override
    public int read() {
      while (at == piece.length()) {
        if (xml.isEndElement()) {
          return -1;
        }
        xml.next();
        BadInput.require(!xml.isStartElement(), "the VOTable has an element within a STREAM");
        piece = xml.isText() ? xml.getText() : "";
        at = 0;
      }
      return piece.charAt(at++) & 0xff;
    }

    @Override
    public int read(byte[] out, int offset, int length) {
      int next = length == 0 ? 0 : read();
      if (length > 0 && next >= 0) {
        out[offset] = (byte) next;
      }
      return next < 0 ? -1 : Math.min(1, length);
    }
  }
}
