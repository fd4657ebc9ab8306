package skytile.table.text;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.commons.lang3.StringUtils;
import org.jspecify.annotations.Nullable;
import skytile.table.ColumnNames;
import skytile.table.Conversion;
import skytile.table.Field;
import skytile.table.NameHints;
import skytile.table.Row;
import skytile.table.Table.Column;

/**
 * What the rows under a line of names look like. It tells whether text that would be passed over,
 * such as a title, a comment or a note, may be rows or the header of other rows.
 */
final class CsvShape {
  /** How a number or a sexagesimal angle begins. */
  static final Pattern NUMBER = Pattern.compile("\"?[-+\u2212]?\\.?[0-9]");

  /** A table with a position has two known names in its header, and two numbers in each row. */
  static final int ENOUGH = 2;

  /** A position, a flux and its error. */
  static final int NEEDED_NAMES = 4;

  /** These show a line to be a sentence. */
  static final Set<String> LITTLE_WORDS =
      Set.of(
          "after", "and", "are", "as", "at", "be", "before", "by", "for", "from", "has", "have",
          "in", "is", "not", "now", "of", "on", "or", "the", "then", "to", "was", "were", "with");

  private static final Pattern DATE =
      Pattern.compile("\"?([0-9]{4}-[0-9]{1,2}-|[0-9]{1,4}[/.][0-9]{1,2}[/.])[0-9]");

  private final char separator;
  private final List<Column> columns;
  private final Predicate<Column> isKnown;
  private final int[] known;
  private final int[] numeric;
  private final int ra;
  private final int dec;
  private final int cellCount;
  private int @Nullable [] measured;

  CsvShape(char separator, List<String> cells, Predicate<Column> isKnown) {
    this.separator = separator;
    this.isKnown = isKnown;
    columns = cells.stream().limit(filled(cells)).map(String::strip).map(Column::titled).toList();
    known = IntStream.range(0, width()).filter(at -> isKnown.test(columns.get(at))).toArray();
    numeric =
        Arrays.stream(known).filter(at -> !Field.BAND.isCalled(columns.get(at).name())).toArray();
    ra = columnOf(Field.RA);
    dec = columnOf(Field.DEC);
    cellCount = cells.size();
  }

  /** The first that has one of the field's names, or {@link Row#ABSENT}. */
  private int columnOf(Field field) {
    return Arrays.stream(known)
        .filter(at -> field.isCalled(columns.get(at).name()))
        .findFirst()
        .orElse(Row.ABSENT);
  }

  static CsvShape ofComment(char separator, String comment, Predicate<Column> isKnown) {
    String names = StringUtils.stripStart(comment, "#");
    return new CsvShape(separator, cellsOf(separator, names), isKnown);
  }

  /** The number of cells up to the last that is not blank. */
  private static int filled(List<String> cells) {
    int count = cells.size();
    while (count > 0 && cells.get(count - 1).isBlank()) {
      count--;
    }
    return count;
  }

  char separator() {
    return separator;
  }

  List<Column> columns() {
    return columns;
  }

  int width() {
    return columns.size();
  }

  int knownNames() {
    return known.length;
  }

  /** The known columns, but for those that have no unit, as a name or a chip has none. */
  int[] measuredColumns() {
    if (measured == null) {
      measured =
          Arrays.stream(known)
              .filter(
                  at ->
                      Arrays.stream(Field.values())
                          .noneMatch(it -> !it.hasUnits() && it.isCalled(columns.get(at).name())))
              .toArray();
    }
    return measured;
  }

  /** The known column of this name, or {@link Row#ABSENT}. */
  int knownColumn(String name) {
    return Arrays.stream(known)
        .filter(at -> columns.get(at).name().equalsIgnoreCase(name))
        .findFirst()
        .orElse(Row.ABSENT);
  }

  boolean endsWithASeparator() {
    return cellCount > width();
  }

  /** Whether a row may have so many fields, with the blank ones at its end. */
  boolean isUsualCount(int fields) {
    return fields >= width() && fields <= Math.max(cellCount, width() + 1);
  }

  boolean mayBeARow(List<String> cells) {
    return cells.size() >= width() && hasNumbers(cells);
  }

  /** Whether the known columns among these cells hold mostly numbers. */
  private boolean hasNumbers(List<String> cells) {
    int numbers = 0;
    int words = 0;
    boolean isAfterADate = false;
    for (int at = 0; at < numeric.length && numeric[at] < cells.size(); at++) {
      String cell = cells.get(numeric[at]).strip();
      boolean isTimeOfDay = isAfterADate && cell.contains(":");
      isAfterADate = DATE.matcher(cell).lookingAt();
      if (NUMBER.matcher(cell).lookingAt() && !isAfterADate && !isTimeOfDay) {
        numbers++;
      } else if (!cell.isEmpty() && !Row.meansNoValue(cell)) {
        // A row can do without anything but its position.
        words += numeric[at] == ra ? 2 : 1;
      }
    }
    return numbers > words && numbers >= Math.min(ENOUGH, numeric.length);
  }

  /**
   * Whether a quoted value of several lines reads as rows once its quotes are taken for text, as a
   * ditto mark or the mark for arcseconds is.
   *
   * @param isWidthInDoubt whether the record has more or fewer cells than the header
   */
  boolean holdsRows(String value, int column, boolean isWidthInDoubt) {
    if (breaksOnlyInBrackets(value)) {
      return false;
    }
    String[] lines = value.split("\r\n?|\n", -1);
    for (int at = 1; at < lines.length - 1; at++) {
      List<String> cells = cellsOf(separator, lines[at]);
      if (cells.size() >= width() && (hasNumbers(cells) || hasPosition(cells))) {
        return true;
      }
    }
    // The end of the first row and the start of the last have each column once between them.
    List<String> end = split(separator, lines[0]);
    List<String> start = cellsOf(separator, lines[lines.length - 1]);
    List<String> spliced = new ArrayList<>();
    for (int at = 0; at <= column; at++) {
      spliced.add(at < start.size() - 1 ? start.get(at) : "");
    }
    spliced.addAll(end.subList(1, end.size()));
    return (isWidthInDoubt || start.size() + end.size() > width())
        && (hasNumbers(spliced) || hasPosition(spliced));
  }

  /** Whether a value's later lines have a cell that is just a number. */
  boolean hasANumberBelow(String value) {
    return value
        .lines()
        .skip(1)
        .flatMap(line -> cellsOf(separator, line).stream())
        .anyMatch(cell -> Double.isFinite(Conversion.number(cell)));
  }

  /** Then it is a row, whatever its names and fluxes are. */
  private boolean hasPosition(List<String> cells) {
    return IntStream.of(ra, dec)
        .allMatch(
            at ->
                at != Row.ABSENT
                    && at < cells.size()
                    && NUMBER.matcher(cells.get(at).strip()).lookingAt());
  }

  /** As a printed matrix, list or dict does. Rows that a stray quote took in would not close it. */
  private static boolean breaksOnlyInBrackets(String value) {
    int depth = 0;
    for (int at = 0; at < value.length(); at++) {
      char next = value.charAt(at);
      depth += "([{".indexOf(next) >= 0 ? 1 : ")]}".indexOf(next) >= 0 ? -1 : 0;
      if (depth <= 0 && (next == '\n' || next == '\r')) {
        return false;
      }
    }
    return depth == 0 && StringUtils.containsAny(StringUtils.right(value.strip(), 1), ")]}");
  }

  boolean isKnown(Column column) {
    return isKnown.test(column);
  }

  /** Whether it is a known name, or one that suggests a position. */
  boolean mayBeAName(String cell) {
    Column column = Column.titled(cell);
    return isKnown(column) || (!cell.contains(" ") && NameHints.isPosition(column));
  }

  boolean isNameOf(int column, String cell) {
    return isSame(Column.titled(cell.replace("\ufeff", "")), columns.get(column));
  }

  /** The same, whatever units either has. */
  boolean hasNameOf(int column, String cell) {
    return ColumnNames.key(Column.titled(cell).name())
        .equals(ColumnNames.key(columns.get(column).name()));
  }

  /** Whether the other, which is as wide, has each of these known names in the same place. */
  boolean agreesWith(CsvShape other) {
    return Arrays.stream(known).allMatch(at -> hasNameOf(at, other.columns.get(at).title()));
  }

  private static boolean isSame(Column one, Column other) {
    return ColumnNames.key(one.name()).equals(ColumnNames.key(other.name()))
        && one.declarations().equals(other.declarations());
  }

  private static List<String> cellsOf(char separator, String line) {
    return split(separator, separator == ' ' ? line.stripLeading() : line);
  }

  private static List<String> split(char separator, String line) {
    return List.of(line.split(separator == ' ' ? " +" : "\\" + separator, -1));
  }
}
