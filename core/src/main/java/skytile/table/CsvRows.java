package skytile.table;

import de.siegmar.fastcsv.reader.CsvCallbackHandler;
import de.siegmar.fastcsv.reader.RecordType;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.lang3.StringUtils;
import org.jspecify.annotations.Nullable;
import skytile.world.BadInput;

/** Takes the CSV parser's fields straight into a {@link Row}, passing over lines with no data. */
final class CsvRows extends CsvCallbackHandler<Row> {
  /** What follows the # of a spreadsheet's error, as in #DIV/0!, #NAME? and #N/A. */
  private static final Pattern SPREADSHEET_ERROR =
      Pattern.compile("(N/A|[A-Z/0]{3,8}[!?])[,;|\\s]");

  private static final Pattern NUMBER = Pattern.compile("\"?[-+\u2212]?\\.?[0-9]");

  private final Matcher number = NUMBER.matcher("");
  private final Matcher error = SPREADSHEET_ERROR.matcher("");
  private final char separator;
  private final int width;
  private final long linesToSkip;
  private final long linesBefore;
  private final Row row;
  private long line;
  private boolean skipping;
  private int fields;
  private int lastFilledField;
  private @Nullable String commentProblem;
  private final List<String> titles;

  /** Why rows may be missing, which no skipping of bad rows can mend. */
  private @Nullable String damage;

  CsvRows(CsvHeader header, long linesToSkip, Row row) {
    separator = header.separator();
    width = header.columns().size();
    titles = header.columns().stream().map(Table.Column::title).toList();
    this.linesToSkip = linesToSkip;
    linesBefore = row.line();
    this.row = row;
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
    this.line = line;
  }

  @Override
  protected void addField(char[] chars, int offset, int length, boolean quoted) {
    noteZeros(chars, offset, length);
    if (quoted && !skipping && holdsRows(chars, offset, length)) {
      damage(
          "a value in quotes runs on over what looks like further rows; remove the stray \" mark");
    }
    if (skipping || (length == 0 && separator == ' ' && !quoted)) {
      return;
    }
    int slot = row.slotOf(fields++);
    if (slot != Row.ABSENT) {
      row.parse(slot, chars, offset, length);
    }
    for (int at = offset; at < offset + length; at++) {
      if (chars[at] > ' ') {
        lastFilledField = fields;
        break;
      }
    }
  }

  @Override
  protected void setComment(char[] chars, int offset, int length) {
    noteZeros(chars, offset, length);
    // No row may vanish because it starts with a #.
    if (skipping || length == 0) {
      return;
    }
    String text = new String(chars, offset, length);
    if (isAnotherHeader(text)) {
      damage(
          "this comment names the columns in another way than the header; send the tables apart");
    } else if (error.reset(text).lookingAt()) {
      commentProblem = "its first value is a spreadsheet's error; correct it, or remove the row";
    } else if (row.takesAnyText(0) && mayBeARow("#" + text)) { // such as one with the name #1
      commentProblem = "it may be a comment or a row; remove it, or quote its first value";
    }
  }

  /** Fails if what has been read so far may have lost rows. */
  void requireWhole() {
    if (damage != null) {
      throw new BadInput(damage);
    }
  }

  private void damage(String what) {
    damage = damage == null ? "line " + (linesBefore + line) + ": " + what : damage;
  }

  private void noteZeros(char[] chars, int offset, int length) {
    for (int at = offset; at < offset + length; at++) {
      if (chars[at] == 0) {
        damage("it holds a zero byte, which is no text, so the file is damaged");
        return;
      }
    }
  }

  /** Whether, past its first line, a value has a row's separators and two numbers. */
  private boolean holdsRows(char[] chars, int offset, int length) {
    int end = offset + length;
    int at = offset;
    while (at < end && chars[at] != '\n' && chars[at] != '\r') {
      at++;
    }
    if (at == end) {
      return false;
    }
    String rest = new String(chars, at, end - at);
    return StringUtils.countMatches(new String(chars, offset, length), separator) >= width - 1
        && Arrays.stream(StringUtils.split(rest, separator + "\r\n"))
                .filter(CsvHeader::isNumber)
                .count()
            >= 2;
  }

  /** Joined files repeat a header that is a comment, which is fine while it stays the same. */
  private boolean isAnotherHeader(String comment) {
    if (width < 2 || !comment.contains(titles.get(0)) || !comment.contains(titles.get(1))) {
      return false;
    }
    List<String> names =
        Arrays.stream(StringUtils.split(StringUtils.stripStart(comment, "#"), separator))
            .map(String::strip)
            .filter(name -> !name.isEmpty())
            .toList();
    return !names.equals(titles)
        && names.size() >= width
        && Set.copyOf(names).containsAll(titles)
        && names.size() < 2 * width;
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
    if (commentProblem != null) {
      return row.complete(commentProblem);
    }
    if (lastFilledField == 0) {
      return null;
    }
    if (fields < width || lastFilledField > width) {
      return row.complete("the header names " + width + " columns, and this row has " + fields);
    }
    return row.complete(null);
  }
}
