package skytile.table;

import de.siegmar.fastcsv.reader.CsvCallbackHandler;
import de.siegmar.fastcsv.reader.RecordType;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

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

  CsvRows(CsvHeader header, long linesToSkip, Row row) {
    separator = header.separator();
    width = header.columns().size();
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
    // No row may vanish because it starts with a #.
    if (skipping || length == 0) {
      return;
    }
    String text = new String(chars, offset, length);
    if (error.reset(text).lookingAt()) {
      commentProblem = "its first value is a spreadsheet's error; correct it, or remove the row";
    } else if (row.takesAnyText(0) && mayBeARow("#" + text)) { // such as one with the name #1
      commentProblem = "it may be a comment or a row; remove it, or quote its first value";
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
