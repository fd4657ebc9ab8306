package skytile.table.text;

import de.siegmar.fastcsv.reader.CsvCallbackHandler;
import de.siegmar.fastcsv.reader.RecordType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.text.StringEscapeUtils;
import org.jspecify.annotations.Nullable;
import skytile.table.Evidence;
import skytile.table.Row;
import skytile.world.BadInput;

/** Takes the CSV parser's fields straight into a {@link Row}, passing over lines with no data. */
final class CsvRows extends CsvCallbackHandler<Row> {
  /** What follows the # of a spreadsheet's error, as in #DIV/0!, #NAME? and #N/A. */
  private static final Pattern SPREADSHEET_ERROR =
      Pattern.compile("(N/A|[A-Z/0]{3,8}[!?])[,;|\\s]");

  static final String ZERO_BYTE =
      "it holds a zero byte, so the file is damaged, is not text, or is UTF-16 without its mark";

  /** A value that runs over several lines. */
  private record LongValue(int column, String text) {}

  private final Matcher number = CsvShape.NUMBER.matcher("");
  private final Matcher error = SPREADSHEET_ERROR.matcher("");
  private final char separator;
  private final int width;
  private final long namesLine;
  private final long linesToSkip;
  private final long linesBefore;
  private final Row row;
  private final @Nullable Evidence evidence;
  private long line;
  private boolean skipping;
  private int fields;
  private int lastFilledField;
  private @Nullable String commentProblem;
  private final CsvShape shape;
  private final BitSet jsonColumns;
  private final List<LongValue> longValues = new ArrayList<>();
  private final Totals totals;
  private final LaterHeaders laterHeaders;
  private final WordedLine worded;
  private final RowNames rowNames;
  private boolean isBelowARow;
  private boolean isHeaderAComment;
  private int gaps;
  private int fieldsBeforeGap;
  private long firstRowLine;

  /** Why rows may be missing or misread, which no skipping of bad rows can mend. */
  private @Nullable String damage;

  private long damagedLine;

  CsvRows(
      CsvHeader header,
      HeaderUnits units,
      Set<String> preamble,
      BitSet jsonColumns,
      long linesToSkip,
      Row row) {
    this.jsonColumns = jsonColumns;
    shape = header.shape();
    laterHeaders = new LaterHeaders(shape, units, preamble);
    worded = new WordedLine(units.columns());
    rowNames = new RowNames(shape, linesToSkip > 0, row.mayBeSaved());
    totals = new Totals(shape, row);
    separator = header.separator();
    width = header.columns().size();
    namesLine = header.namesLine();
    this.linesToSkip = linesToSkip;
    isBelowARow = linesToSkip == 0;
    linesBefore = row.line();
    this.row = row;
    evidence = row.evidence();
  }

  @Override
  protected RecordType getRecordType() {
    return RecordType.DATA;
  }

  @Override
  protected int getFieldCount() {
    return width;
  }

  @Override
  protected void beginRecord(long line) {
    skipping = line <= linesToSkip;
    fields = 0;
    lastFilledField = 0;
    commentProblem = null;
    gaps = 0;
    longValues.clear();
    worded.clear();
    this.line = line;
  }

  @Override
  protected void addField(char[] chars, int offset, int length, boolean quoted) {
    if (length == 0 && separator == ' ' && !quoted) {
      gaps++;
      fieldsBeforeGap = fields;
      return;
    }
    int column = fields++;
    boolean isFilled = false;
    boolean hasControls = false;
    for (int at = offset; at < offset + length; at++) {
      isFilled |= chars[at] > ' ';
      hasControls |= chars[at] < ' ';
    }
    if (hasControls) {
      String text = new String(chars, offset, length);
      noteZeros(text);
      if (text.contains("\n") || text.contains("\r")) {
        longValues.add(new LongValue(column, text));
      }
    }
    worded.add(chars, offset, length);
    if (skipping) {
      return;
    }
    if (column == 0 && isFilled && !rowNames.hasSeenEnough()) {
      rowNames.seeFirstCell(new String(chars, offset, length), quoted);
    }
    if (!rowNames.hasSeenEnough()) {
      rowNames.seeCell(column, chars, offset, length);
    }
    totals.see(column, chars, offset, length);
    int slot = row.slotOf(column);
    if (slot != Row.ABSENT && jsonColumns.get(column)) {
      row.parse(slot, fromJson(new String(chars, offset, length)));
    } else if (slot != Row.ABSENT) {
      row.parse(slot, chars, offset, length);
    }
    if (isFilled) {
      lastFilledField = fields;
    }
  }

  /** A string's text. Numbers, and what is not valid JSON, are read as they are written. */
  private static String fromJson(String cell) {
    if (cell.length() < 2 || !cell.startsWith("\"") || !cell.endsWith("\"")) {
      return cell.equals("null") ? "" : cell;
    }
    try {
      return StringEscapeUtils.unescapeJson(cell.substring(1, cell.length() - 1));
    } catch (IllegalArgumentException badEscape) {
      return cell;
    }
  }

  @Override
  protected void setComment(char[] chars, int offset, int length) {
    String text = new String(chars, offset, length);
    noteZeros(text);
    if (laterHeaders.isPastLimit()) {
      return;
    }
    if (skipping) {
      isHeaderAComment |= line == namesLine;
      laterHeaders.seeAboveHeader(line, UnitLine.inComment(shape, text));
    }
    if (skipping || length == 0) {
      return;
    }
    if (text.stripLeading().startsWith("%ECSV")) {
      damage("another ECSV table begins here; send the tables apart");
    }
    boolean isOfAHeader = laterHeaders.see(line, text, isBelowARow || isHeaderAComment);
    if (evidence != null && !isOfAHeader) {
      evidence.seeComment(text, isBelowARow);
    }
    // No row may vanish because it starts with a #.
    if (error.reset(text).lookingAt()) {
      commentProblem = "its first value is a spreadsheet's error; correct it, or remove the row";
    } else if (!isOfAHeader && row.takesAnyText(0) && mayBeARow("#" + text)) {
      // Such as one with the name #1.
      commentProblem = "it may be a comment or a row; remove it, or quote its first value";
    }
  }

  /**
   * Fails if what has been read so far may have lost rows.
   *
   * @param linesAbove counts the file's lines before this piece of it
   */
  void requireWhole(LongSupplier linesAbove) {
    if (laterHeaders.isPastLimit()) {
      throw new BadInput.TooLarge(
          "the comments that seem to name columns are past the limit of 2 MiB; remove them");
    }
    if (damage != null) {
      throw new BadInput("line " + (linesAbove.getAsLong() + damagedLine) + ": " + damage);
    }
  }

  /** Says that a row has come, or that another piece of the file follows. */
  void noteMoreRows() {
    damage(laterHeaders.beforeARow());
    if (evidence != null) {
      evidence.seeMoreRows();
    }
  }

  /** Says that the rows that could show it have been seen. */
  void noteRowNames() {
    if (rowNames.arePresent()) {
      damage(
          firstRowLine,
          "the rows have one value more than the header has names; %s, and otherwise end the header as the rows end"
              .formatted(RowNames.REMEDY));
    }
  }

  private void damage(LaterHeaders.@Nullable Problem problem) {
    if (problem != null) {
      damage(problem.line(), problem.text());
    }
  }

  private void damage(String what) {
    damage(line, what);
  }

  private void damage(long atLine, String what) {
    if (damage == null) {
      damage = what;
      damagedLine = atLine;
    }
  }

  private void noteZeros(String text) {
    if (text.indexOf(0) >= 0) {
      damage(ZERO_BYTE);
    }
  }

  private void noteStrayQuotes() {
    // As a bad row it could be skipped, and with it any number of lines.
    boolean isMisshapen = !skipping && (lastFilledField > width || !shape.isUsualCount(fields));
    for (LongValue value : longValues) {
      // A quote in the header makes names of a row's last cells, so its width is no guide.
      boolean isInAName = line == namesLine && skipping && shape.hasANumberBelow(value.text);
      if (isMisshapen || isInAName || shape.holdsRows(value.text, value.column, fields != width)) {
        damage(
            "a value in quotes runs on over what looks like further rows; remove the stray \" mark,"
                + " or the line breaks in the value");
      }
    }
  }

  /** A header is a bad row, but if that were skipped, the rows under it would be misread. */
  private void noteOtherHeader() {
    boolean hasName = false;
    boolean differs = false;
    for (int column : row.wantedColumns()) {
      int slot = row.slotOf(column);
      if (column < fields && !row.takesAnyText(column)) {
        if (!row.isText(slot)) {
          return;
        }
        hasName |= shape.mayBeAName(row.text(slot));
        differs |= !shape.isNameOf(column, row.text(slot));
      }
    }
    if (hasName && differs) {
      damage(LaterHeaders.OTHER_NAMES);
    }
  }

  private boolean mayBeARow(String line) {
    int cells = 0;
    // Any sentence has spaces, so between those only a number in a wanted column suggests a row.
    boolean isLikely = separator != ' ';
    for (int from = 0, to; from <= line.length(); from = to + 1) {
      to = endOfCell(line, from);
      if (cells >= width && !line.substring(from, to).isBlank()) {
        return false;
      }
      if (separator != ' ' || to > from) {
        isLikely =
            isLikely
                || (!row.takesAnyText(cells) && number.reset(line).region(from, to).lookingAt());
        cells++;
      }
    }
    return cells >= width && isLikely;
  }

  private int endOfCell(String line, int from) {
    int at = from;
    while (line.startsWith("\"", at) && line.indexOf('"', at + 1) > 0) {
      at = line.indexOf('"', at + 1) + 1;
    }
    int end = line.indexOf(separator, at);
    return end < 0 ? line.length() : end;
  }

  @Override
  protected void setEmpty() {
    lastFilledField = 0;
  }

  @Override
  protected @Nullable Row buildRecord() {
    row.moveToLine(linesBefore + line);
    if (!longValues.isEmpty()) {
      noteStrayQuotes();
    }
    if (commentProblem != null) {
      return row.complete(commentProblem);
    }
    if (skipping && worded.lacksMeasurements()) {
      laterHeaders.seeAboveHeader(line, UnitLine.inCells(shape, separator, worded.cells()));
    }
    if (lastFilledField == 0) {
      return null;
    }
    isBelowARow = true;
    if (!worded.lacksMeasurements() || !laterHeaders.see(line, worded.cells())) {
      noteMoreRows();
      noteOtherHeader();
      if (evidence != null && worded.lacksMeasurements()) {
        // It is a bad row, and may be skipped.
        evidence.seeComment(String.join(" ", worded.cells()), true);
      }
    }
    if (!rowNames.hasSeenEnough()) {
      firstRowLine = firstRowLine == 0 ? line : firstRowLine;
      rowNames.endRow(
          fields,
          lastFilledField,
          gaps,
          gaps > 0 && fieldsBeforeGap > 0 && fieldsBeforeGap < fields);
      if (rowNames.hasSeenEnough()) {
        noteRowNames();
      }
    }
    boolean isTotal = totals.endRow();
    if (fields < width || lastFilledField > width) {
      return row.complete(
          "the header names "
              + width
              + " columns, and this row has "
              + fields
              + (fields == width + 1 && rowNames.maySeeOne() ? "; " + RowNames.REMEDY : ""));
    }
    return row.complete(isTotal ? "it holds the totals of the rows above; remove it" : null);
  }
}
