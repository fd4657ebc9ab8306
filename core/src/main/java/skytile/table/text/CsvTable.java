package skytile.table.text;

import de.siegmar.fastcsv.reader.CsvParseException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.apache.commons.lang3.Strings;
import skytile.table.AstropyHeader;
import skytile.table.Defaults;
import skytile.table.FileFormat;
import skytile.table.FileText;
import skytile.table.FormatErrors;
import skytile.table.KnownColumns;
import skytile.table.Mapping;
import skytile.table.NameHints;
import skytile.table.ReadBudget;
import skytile.table.Row;
import skytile.table.SegmentStream;
import skytile.table.Table;
import skytile.world.BadInput;

/** A table of separated values with a header. */
public final class CsvTable implements Table {
  /** No less than the header's greatest offset, so that the first piece holds the header. */
  private static final long MIN_PIECE_BYTES = CsvHeader.MAX_OFFSET_BYTES;

  private static final int MAX_PIECES = 60;

  private final MemorySegment bytes;
  private final CsvHeader header;
  private final BitSet jsonColumns = new BitSet();
  private final Set<String> preamble = new HashSet<>();
  private final Mapping mapping;

  /** With what Astropy's header says of them. */
  private List<Column> described;

  private Metadata metadata;

  private CsvTable(
      MemorySegment bytes, Mapping mapping, FileText text, Predicate<Column> isAPosition) {
    metadata = Metadata.of(List.of(), text);
    this.bytes = bytes;
    this.mapping = mapping;
    // Zeros that hide the header would otherwise be reported as a missing column.
    String start = FileFormat.startAsText(bytes, CsvHeader.MAX_OFFSET_BYTES);
    int zero = start.indexOf(0);
    if (zero >= 0) {
      throw new BadInput(
          "line " + start.substring(0, zero + 1).lines().count() + ": " + CsvRows.ZERO_BYTE);
    }
    header =
        CsvHeader.find(
            bytes, isAPosition.or(name -> KnownColumns.knownNames(List.of(name), mapping) > 0));
    described = header.columns();
    // They would hide the name of a column that may be left out, such as the chip's.
    BadInput.require(
        columns().stream().noneMatch(column -> column.title().contains("\u001b[")),
        "the header holds a terminal's colour codes; save the table without them");
  }

  /** Opens CSV, or ECSV, which is CSV under Astropy's header. */
  public static Table open(MemorySegment bytes, Mapping mapping, FileText text, ReadBudget budget) {
    CsvTable table = new CsvTable(bytes, mapping, text, _ -> false);
    List<String> above =
        FileFormat.startAsText(bytes, table.header.namesLine() > 1 ? CsvHeader.MAX_OFFSET_BYTES : 0)
            .lines()
            .limit(table.header.namesLine() - 1)
            .toList();
    if (!FileFormat.startAsText(bytes, FileFormat.MAGIC_BYTES).contains("%ECSV")) {
      above.forEach(text::add);
      above.forEach(line -> table.preamble.add(Strings.CS.removeStart(line, "#")));
      return table;
    }
    StringJoiner yaml = new StringJoiner("\n");
    for (String line : above) {
      if (line.startsWith("# ") && !line.contains("%ECSV") && !line.matches("# +#.*")) {
        yaml.add(line.substring(2));
      } else {
        text.add(line);
      }
    }
    AstropyHeader astropy = AstropyHeader.parseEcsv(yaml.toString(), text, budget);
    // Where no names showed the separator, the columns' UCDs may.
    return described(
        table.header.shape().knownNames() >= CsvShape.ENOUGH
            ? table
            : new CsvTable(
                bytes,
                mapping,
                text,
                name -> NameHints.isPosition(astropy.describe(List.of(name)).getFirst())),
        astropy);
  }

  private static Table described(CsvTable table, AstropyHeader astropy) {
    for (int at = 0; at < table.columns().size(); at++) {
      Column column = table.columns().get(at);
      table.jsonColumns.set(at, astropy.isJson(column));
      BadInput.require(
          astropy.lists(column),
          "the ECSV header does not describe the column " + Row.quote(column.title()));
    }
    table.described = astropy.describe(table.columns());
    table.metadata = Metadata.of(astropy.parameters(), table.metadata.text());
    return table;
  }

  @Override
  public List<Column> columns() {
    return described;
  }

  @Override
  public Metadata metadata() {
    return metadata;
  }

  @Override
  public List<Piece> pieces() {
    // A cut could part a repeated header from its units.
    List<MemorySegment> cuts = header.hasUnitLine() ? List.of(bytes) : cutAtLineFeeds();
    // A line feed inside quotes ends no row, and only reading from the start can tell.
    if (cuts.size() > 1 && cuts.stream().skip(1).anyMatch(CsvTable::needsContext)) {
      cuts = List.of(bytes);
    }
    List<Piece> pieces = new ArrayList<>();
    for (MemorySegment cut : cuts) {
      long linesToSkip = pieces.isEmpty() ? header.line() : 0;
      pieces.add((row, visitor) -> scan(cut, linesToSkip, row, visitor));
    }
    return pieces;
  }

  /** One thread needs no pieces, and so no search for the quotes that would forbid them. */
  @Override
  public void scan(Row row, Consumer<Row> visitor) {
    scan(bytes, header.line(), row, visitor);
    Defaults.requireSafe(List.of(row));
  }

  private List<MemorySegment> cutAtLineFeeds() {
    long size = bytes.byteSize();
    long pieceBytes = Math.max(MIN_PIECE_BYTES, size / MAX_PIECES);
    List<MemorySegment> cuts = new ArrayList<>();
    for (long from = 0, to; from < size; from = to) {
      to = Math.min(size, from + pieceBytes);
      while (to < size && bytes.get(ValueLayout.JAVA_BYTE, to - 1) != '\n') {
        to++;
      }
      cuts.add(bytes.asSlice(from, to - from));
    }
    return cuts;
  }

  /** Whether the bytes hold a quote, or a zero, which is the sign of UTF-16. */
  private static boolean needsContext(MemorySegment piece) {
    long ones = 0x0101_0101_0101_0101L;
    long found = 0;
    long at = 0;
    for (; at + Long.BYTES <= piece.byteSize(); at += Long.BYTES) {
      long word = piece.get(ValueLayout.JAVA_LONG_UNALIGNED, at);
      long quotes = word ^ (ones * '"');
      // Subtracting one borrows into a byte's top bit only if some byte of the word is zero.
      found |= ((word - ones) & ~word) | ((quotes - ones) & ~quotes);
    }
    for (; at < piece.byteSize(); at++) {
      byte last = piece.get(ValueLayout.JAVA_BYTE, at);
      found |= last == '"' || last == 0 ? -1 : 0;
    }
    return (found & (ones << 7)) != 0;
  }

  private long linesBefore(long offset) {
    long lines = 0;
    byte previous = 0;
    for (long at = 0; at < offset; at++) {
      byte next = bytes.get(ValueLayout.JAVA_BYTE, at);
      lines += next == '\r' || (next == '\n' && previous != '\r') ? 1 : 0;
      previous = next;
    }
    return lines;
  }

  private void scan(MemorySegment piece, long linesToSkip, Row row, Consumer<Row> visitor) {
    CsvRows rows =
        new CsvRows(
            header,
            new HeaderUnits(header.shape(), described, mapping, row),
            preamble,
            jsonColumns,
            linesToSkip,
            row);
    LongSupplier linesAbove = () -> linesBefore(piece.address() - bytes.address());
    try {
      for (Row read :
          CsvHeader.dialect(header.separator())
              .skipEmptyLines(false)
              .build(rows, new SegmentStream(piece))) {
        rows.requireWhole(linesAbove);
        visitor.accept(read);
      }
      rows.noteRowNames();
      if (piece.address() + piece.byteSize() < bytes.address() + bytes.byteSize()) {
        rows.noteMoreRows();
      }
      rows.requireWhole(linesAbove);
    } catch (CsvParseException e) {
      throw FormatErrors.of("CSV", e.getCause() instanceof CsvParseException cause ? cause : e);
    }
  }
}
