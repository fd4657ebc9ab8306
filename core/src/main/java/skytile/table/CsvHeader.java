package skytile.table;

import de.siegmar.fastcsv.reader.CommentStrategy;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.ToIntFunction;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.commons.lang3.StringUtils;
import skytile.table.Declaration.Aspect;
import skytile.table.Table.Column;
import skytile.world.BadInput;

/**
 * The line of a text table that names its columns. It is known by the names that the reader wants,
 * which also settles the separator, and what is a title above the table.
 *
 * @param line the header's last line, after which the rows begin
 */
record CsvHeader(char separator, long line, List<Column> columns) {
  /** The header is within so many bytes of the start. */
  static final int MAX_OFFSET_BYTES = 128 << 10;

  private static final int MAX_LINE = 4096;
  private static final int MAX_FIELD_CHARS = 1 << 20;
  private static final List<Character> SEPARATORS = List.of(',', ';', '\t', '|', ' ');

  /** SExtractor names each column on a numbered line. */
  private static final Pattern SEXTRACTOR = Pattern.compile("# +1 +[A-Z]");

  private static final Pattern RULE = Pattern.compile("(?=.*---)[- ]+");
  private static final Pattern NUMBER = Pattern.compile("[-+ ]*+[0-9.][-+0-9.:eE hdms]*+");

  /** Every table here has a position, so a header names at least two wanted columns. */
  private static final int ENOUGH_NAMES = 2;

  /**
   * Finds the first line that names enough wanted columns, or else the last comment above the rows
   * that does, as NumPy writes it. Failing both, the likeliest line is returned for the caller to
   * find wanting.
   */
  static CsvHeader find(MemorySegment bytes, ToIntFunction<List<Column>> wantedNames) {
    MemorySegment start = bytes.asSlice(0, Math.min(bytes.byteSize(), MAX_OFFSET_BYTES));
    List<CsvHeader> comments = new ArrayList<>();
    List<CsvHeader> others = new ArrayList<>();
    for (char separator : SEPARATORS) {
      try {
        for (CsvRecord record : dialect(separator).ofCsvRecord(new SegmentStream(start))) {
          if (record.getStartingLineNumber() > MAX_LINE) {
            break;
          }
          CsvHeader candidate = of(separator, record);
          if (!record.isComment() && wantedNames.applyAsInt(candidate.columns) >= ENOUGH_NAMES) {
            return candidate.belowNoRow(rowLines(others)).withRule(start);
          }
          (record.isComment() ? comments : others).add(candidate);
        }
      } catch (CsvParseException expected) {
        // Quotes that do not pair up rule this separator out.
      }
    }
    if (SEXTRACTOR.matcher(FileFormat.start(start, FileFormat.MAGIC_BYTES)).lookingAt()
        && comments.stream()
            .allMatch(
                comment ->
                    wantedNames.applyAsInt(comment.columns) < ENOUGH_NAMES
                        || comment.isNumbered())) {
      throw new BadInput(
          "this is a SExtractor ASCII_HEAD catalog, which is not read; set CATALOG_TYPE to FITS_1.0"
              + " or FITS_LDAC");
    }
    NavigableMap<Integer, Long> rows = rowLines(others);
    List<CsvHeader> naming =
        comments.stream().filter(it -> wantedNames.applyAsInt(it.columns) >= ENOUGH_NAMES).toList();
    return naming.stream()
        .filter(comment -> comment.line < comment.firstRow(rows))
        .max(Comparator.comparingLong(CsvHeader::line))
        .or(() -> naming.stream().findFirst().map(comment -> comment.belowNoRow(rows)))
        .or(
            () ->
                others.stream()
                    .max(Comparator.comparingInt(h -> wantedNames.applyAsInt(h.columns))))
        .orElseThrow(() -> new BadInput("there is no header line that names the columns"));
  }

  /** For each count of values, the first line that has so many, half of them numbers. */
  private static NavigableMap<Integer, Long> rowLines(List<CsvHeader> lines) {
    NavigableMap<Integer, Long> first = new TreeMap<>();
    for (CsvHeader each : lines) {
      String text = each.columns.stream().map(Column::title).collect(Collectors.joining(" "));
      String[] values = StringUtils.split(text, ",;\t| ");
      long numbers = Arrays.stream(values).filter(CsvHeader::isNumber).count();
      if (numbers >= ENOUGH_NAMES && 2 * numbers >= values.length) {
        first.merge(values.length, each.line, Math::min);
      }
    }
    return first;
  }

  static boolean isNumber(String value) {
    return NUMBER.matcher(value).matches();
  }

  private long firstRow(NavigableMap<Integer, Long> rows) {
    return rows.tailMap(columns.size()).values().stream().reduce(Long.MAX_VALUE, Math::min);
  }

  /** What lies above a header is passed over as a title, so it may hold no row. */
  private CsvHeader belowNoRow(NavigableMap<Integer, Long> rows) {
    BadInput.require(
        line < firstRow(rows),
        "line %s looks like a row, but the header is on line %s; put the header first"
            .formatted(firstRow(rows), line));
    return this;
  }

  /** Takes in a line of dashes below the names, and the units that VizieR puts between the two. */
  private CsvHeader withRule(MemorySegment start) {
    List<CsvRecord> below;
    try {
      below =
          dialect(separator).ofCsvRecord(new SegmentStream(start)).stream()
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
    if (rule < 0
        || (rule == 1 && separator == ' ')
        || units.stream().anyMatch(unit -> NUMBER.matcher(unit).matches())) {
      return this;
    }
    return new CsvHeader(
        separator,
        below.get(rule).getStartingLineNumber(),
        IntStream.range(0, columns.size())
            .mapToObj(
                at -> columns.get(at).with(Aspect.UNIT, at < units.size() ? units.get(at) : null))
            .toList());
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

  private static CsvHeader of(char separator, CsvRecord record) {
    List<String> fields =
        record.isComment()
            ? List.of(
                StringUtils.stripStart(record.getField(0), "#")
                    .split(Pattern.quote(String.valueOf(separator)), -1))
            : record.getFields();
    List<String> names = new ArrayList<>();
    for (String field : fields) {
      if (separator != ' ' || !field.isEmpty()) {
        names.add(field.strip());
      }
    }
    while (!names.isEmpty() && names.getLast().isEmpty()) {
      names.removeLast();
    }
    return new CsvHeader(
        separator, record.getStartingLineNumber(), names.stream().map(Column::titled).toList());
  }

  private boolean isNumbered() {
    return Character.isDigit(columns.getFirst().title().chars().findFirst().orElse(' '));
  }
}
