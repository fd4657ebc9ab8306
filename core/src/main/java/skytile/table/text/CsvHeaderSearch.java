package skytile.table.text;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvRecord;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;
import org.jspecify.annotations.Nullable;
import skytile.table.FileFormat;
import skytile.table.NameHints;
import skytile.table.SegmentStream;
import skytile.table.Table.Column;
import skytile.world.BadInput;

/**
 * Looks for a text table's header under each separator. All above the header is passed over as a
 * title, so the header is never below a line that may be a row.
 */
final class CsvHeaderSearch {
  private static final int MAX_LINE = 4096;
  static final List<Character> SEPARATORS = List.of(',', ';', '\t', '|', ' ');

  /** SExtractor names each column on a numbered line. */
  private static final Pattern SEXTRACTOR = Pattern.compile("# +1 +[A-Z]");

  private static final Pattern DECIMAL = Pattern.compile("[-+]?+[0-9]*+\\.?+[0-9]*+([eE].{1,4})?");

  private static final Pattern PROSE = Pattern.compile(".*[:,]|[-+]?+[0-9][-+0-9.:]*+");

  /** A remark loses to any other line. Of two that have as many known names, the first. */
  private static final BinaryOperator<Line> BETTER =
      BinaryOperator.maxBy(
          Comparator.comparing((Line line) -> !line.isRemark()).thenComparingInt(Line::knownNames));

  private record Line(long number, boolean isComment, List<String> cells, CsvShape shape) {
    int knownNames() {
      return shape.knownNames();
    }

    /** A header may name an aperture or a wavelength by its number, but has no little words. */
    boolean isRemark() {
      List<String> words =
          shape.columns().stream()
              .flatMap(it -> Stream.of(StringUtils.split(it.name().toLowerCase(Locale.ROOT))))
              .toList();
      return isComment
          && (words.stream().anyMatch(CsvShape.LITTLE_WORDS::contains)
              || (words.stream().anyMatch(PROSE.asMatchPredicate())
                  && NameHints.measurements(shape.columns()) < CsvShape.NEEDED_NAMES));
    }
  }

  /** A header under one separator, and its first row, if one was seen. */
  private record Find(Line header, long firstRow) {}

  private final MemorySegment start;
  private final Predicate<Column> isKnown;
  private final List<Line> seen = new ArrayList<>();

  CsvHeaderSearch(MemorySegment start, Predicate<Column> isKnown) {
    this.start = start;
    this.isKnown = isKnown;
  }

  /**
   * The first line that names enough known columns, or the comment that does and fits the rows, as
   * NumPy writes it. Failing both, the likeliest line is returned for the caller to find wanting.
   *
   * @param goesOn whether the text is longer than what is searched
   */
  CsvHeader find(boolean goesOn) {
    Optional<Line> found = search(CsvShape.ENOUGH);
    if (found.isEmpty() || found.get().isComment) {
      refuseSExtractor();
      refuseLongComments(goesOn, found.isPresent());
    }
    Line header =
        found
            .or(() -> search(1)) // such as a list of ids
            .or(() -> best(line -> line.knownNames() > 0))
            .or(() -> best(line -> !line.isComment))
            .orElseThrow(() -> new BadInput("there is no header line that names the columns"));
    for (Line line : seen) {
      if (!line.isComment && line.number < header.number && mayBeARow(line, header.shape)) {
        throw new BadInput(
            "line %s looks like a row, but the header is on line %s; put the header first"
                .formatted(line.number, header.number));
      }
      if (header.isComment && isRival(line, header)) {
        throw new BadInput(
            "the comments on lines %s and %s could each be the header; remove the one that is not"
                .formatted(
                    Math.min(line.number, header.number), Math.max(line.number, header.number)));
      }
    }
    return new CsvHeader(header.shape, header.number, header.number, header.shape.columns());
  }

  /** ECSV's names are never in a comment, though its description of them may look so. */
  private void refuseLongComments(boolean goesOn, boolean oneHasNames) {
    List<String> lines =
        FileFormat.startAsText(start, CsvHeader.MAX_OFFSET_BYTES)
            .lines()
            .limit(MAX_LINE + 1)
            .toList();
    BadInput.require(
        !(goesOn || lines.size() > MAX_LINE)
            || (oneHasNames && !lines.getFirst().contains("%ECSV"))
            || !lines.stream()
                .limit(MAX_LINE)
                .allMatch(line -> line.isBlank() || line.startsWith("#") || line.startsWith("\\")),
        "its comments or metadata are too long: the line that names the columns must lie within the first %s KiB and %s lines"
            .formatted(CsvHeader.MAX_OFFSET_BYTES >> 10, MAX_LINE));
  }

  private Optional<Line> search(int enoughNames) {
    seen.clear();
    List<Find> finds = new ArrayList<>();
    long lastLine = MAX_LINE;
    for (char separator : SEPARATORS) {
      Find find = search(separator, enoughNames, lastLine);
      if (find != null) {
        finds.add(find);
        if (!find.header.isComment && find.header.number == 1) {
          break;
        }
        lastLine = Math.min(lastLine, find.header.isComment ? find.firstRow : find.header.number);
      }
    }
    long firstRow = finds.stream().mapToLong(Find::firstRow).min().orElse(0);
    List<Line> headers =
        finds.stream().map(Find::header).filter(header -> header.number < firstRow).toList();
    return headers.stream()
        .filter(header -> !header.isComment)
        .findFirst()
        .or(() -> headers.stream().reduce(BETTER));
  }

  private @Nullable Find search(char separator, int enoughNames, long lastLine) {
    NavigableMap<Integer, Line> byWidth = new TreeMap<>();
    Line plain = null;
    try {
      for (CsvRecord record : CsvHeader.dialect(separator).ofCsvRecord(new SegmentStream(start))) {
        if (record.getStartingLineNumber() > lastLine) {
          break;
        }
        Line line = lineOf(separator, record);
        seen.add(line);
        Optional<Line> fitting =
            byWidth.subMap(line.shape.width(), true, line.cells.size(), true).values().stream()
                .filter(header -> !line.isComment && header.shape.mayBeARow(line.cells))
                .reduce(BETTER);
        if (fitting.isPresent()) {
          return new Find(fitting.get(), line.number);
        }
        if (plain == null && line.knownNames() >= enoughNames) {
          if (!line.isComment) {
            plain = line;
            byWidth.clear();
          }
          byWidth.merge(line.shape.width(), line, BETTER);
        }
      }
    } catch (CsvParseException expected) {
      // Quotes that do not pair up rule this separator out, or are reported with the rows.
    }
    return plain == null ? null : new Find(plain, Long.MAX_VALUE);
  }

  private Line lineOf(char separator, CsvRecord record) {
    long number = record.getStartingLineNumber();
    if (record.isComment()) {
      CsvShape shape = CsvShape.ofComment(separator, record.getField(0), isKnown);
      return new Line(number, true, shape.columns().stream().map(Column::title).toList(), shape);
    }
    List<String> cells =
        record.getFields().stream().filter(cell -> separator != ' ' || !cell.isEmpty()).toList();
    return new Line(number, false, cells, new CsvShape(separator, cells, isKnown));
  }

  private Optional<Line> best(Predicate<Line> kind) {
    return seen.stream().filter(kind).reduce(BETTER);
  }

  /** A row of this table, or the bare numbers of any other. */
  private static boolean mayBeARow(Line line, CsvShape header) {
    if (line.shape.separator() != header.separator()) {
      return false;
    }
    String[] values = StringUtils.split(String.join(" ", line.cells), ",;\t| ");
    return header.mayBeARow(line.cells)
        || (Arrays.stream(values).allMatch(DECIMAL.asMatchPredicate())
            && Arrays.stream(values).filter(value -> value.contains(".")).count()
                >= CsvShape.ENOUGH);
  }

  /** A remark has few known names, but a header that has as few cannot be told from it. */
  private static boolean isRival(Line line, Line header) {
    return line.isComment
        && line.shape.separator() == header.shape.separator()
        && line.shape.width() == header.shape.width()
        && line.knownNames()
            >= Math.clamp(header.knownNames() - 1, CsvShape.ENOUGH, CsvShape.NEEDED_NAMES)
        && (header.isRemark() || !line.isRemark())
        && !line.shape.agreesWith(header.shape);
  }

  private void refuseSExtractor() {
    if (SEXTRACTOR.matcher(FileFormat.start(start, FileFormat.MAGIC_BYTES)).lookingAt()
        && namingComments().allMatch(line -> line.cells.getFirst().matches("[0-9].*"))) {
      throw new BadInput(
          "this is a SExtractor ASCII_HEAD catalog, which is not read; set CATALOG_TYPE to FITS_1.0"
              + " or FITS_LDAC");
    }
  }

  private Stream<Line> namingComments() {
    return seen.stream().filter(line -> line.isComment && line.knownNames() >= CsvShape.ENOUGH);
  }
}
