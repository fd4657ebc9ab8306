package skytile.table.text;

import de.siegmar.fastcsv.reader.CommentStrategy;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import skytile.table.Declaration.Aspect;
import skytile.table.KnownColumns;
import skytile.table.Mapping;
import skytile.table.SegmentStream;
import skytile.table.Table.Column;

/**
 * The line of a text table that names its columns. It is known by the names that the reader wants,
 * which also settles the separator, and what is a title above the table.
 *
 * @param line the header's last line, after which the rows begin
 */
record CsvHeader(CsvShape shape, long namesLine, long line, List<Column> columns) {
  /** The header is within so many bytes of the start. */
  static final int MAX_OFFSET_BYTES = 128 << 10;

  private static final int MAX_FIELD_CHARS = 1 << 20;
  static final Pattern RULE = Pattern.compile("(?=.*---)[- ]+");
  private static final Pattern NUMBER = Pattern.compile("[-+ ]*+[0-9.][-+0-9.:eE hdms]*+");

  static CsvHeader find(MemorySegment bytes, Predicate<Column> isKnown) {
    MemorySegment start = bytes.asSlice(0, Math.min(bytes.byteSize(), MAX_OFFSET_BYTES));
    CsvHeader names = new CsvHeaderSearch(start, isKnown).find(start.byteSize() < bytes.byteSize());
    CsvHeader ruled = names.withRule(start);
    return ruled.hasUnitLine() ? ruled : ruled.withUnitLine(start);
  }

  char separator() {
    return shape.separator();
  }

  /** Takes in a line of dashes below the names, and the units that VizieR puts between the two. */
  private CsvHeader withRule(MemorySegment start) {
    List<CsvRecord> below;
    try {
      below =
          dialect(separator()).ofCsvRecord(new SegmentStream(start)).stream()
              .filter(record -> record.getStartingLineNumber() > line && !record.isComment())
              .limit(2)
              .toList();
    } catch (CsvParseException reportedWithTheRows) {
      return this;
    }
    int rule =
        below.stream()
            .map(record -> RULE.matcher(String.join(" ", record.getFields())).matches())
            .toList()
            .indexOf(true);
    List<String> units = rule == 1 ? below.getFirst().getFields() : List.of();
    // A row of data above the dashes has digits, and spaces cannot show whose unit is empty.
    if (rule < 0 || (rule == 1 && separator() == ' ') || isRow(units)) {
      return this;
    }
    return withUnits(below.get(rule).getStartingLineNumber(), units);
  }

  /** Takes in the next line, be it a comment, if it has a unit or none for each column. */
  private CsvHeader withUnitLine(MemorySegment start) {
    Optional<CsvRecord> next;
    try {
      next =
          dialect(separator()).ofCsvRecord(new SegmentStream(start)).stream()
              .filter(record -> record.getStartingLineNumber() > line)
              .findFirst();
    } catch (CsvParseException reportedWithTheRows) {
      return this;
    }
    return next.flatMap(
            record ->
                (record.isComment()
                        ? UnitLine.inComment(shape, record.getField(0))
                        : UnitLine.inCells(shape, separator(), record.getFields())
                            .or(() -> UnitLine.ofNone(record.getFields())))
                    .map(units -> withUnits(record.getStartingLineNumber(), units)))
        .orElse(this);
  }

  boolean hasUnitLine() {
    return !columns.equals(shape.columns());
  }

  private CsvHeader withUnits(long lastLine, List<String> units) {
    return new CsvHeader(
        shape,
        namesLine,
        lastLine,
        IntStream.range(0, columns.size())
            .mapToObj(
                at -> columns.get(at).with(Aspect.UNIT, at < units.size() ? units.get(at) : null))
            .toList());
  }

  /** The unit of a column that is not read may look like a number, as 10-15 and 0.01s do. */
  private boolean isRow(List<String> cells) {
    return IntStream.range(0, Math.min(cells.size(), columns.size()))
        .filter(at -> NUMBER.matcher(cells.get(at)).matches())
        .anyMatch(at -> KnownColumns.knownNames(List.of(columns.get(at)), Mapping.NONE) > 0);
  }

  static CsvReader.CsvReaderBuilder dialect(char separator) {
    return CsvReader.builder()
        .fieldSeparator(separator)
        .detectBomHeader(true)
        .commentStrategy(CommentStrategy.READ)
        .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
        .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
        .allowUnclosedQuote(false)
        .maxBufferSize(MAX_FIELD_CHARS);
  }
}
