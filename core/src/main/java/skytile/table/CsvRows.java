package skytile.table;

import de.siegmar.fastcsv.reader.CsvCallbackHandler;
import de.siegmar.fastcsv.reader.RecordType;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.commons.lang3.StringUtils;
import org.jspecify.annotations.Nullable;

/** Takes the CSV parser's fields straight into a {@link Row}, passing over lines with no data. */
final class CsvRows extends CsvCallbackHandler<Row> {
  /** What follows the # of a spreadsheet's error, as in #DIV/0!, #NAME? and #N/A. */
  private static final Pattern SPREADSHEET_ERROR =
      Pattern.compile("(N/A|[A-Z/0]{3,8}[!?])[,;|\\s]");

  private static final Pattern NUMBER = Pattern.compile("\"?[-+\u2212]?\\.?[0-9]");

  private final char separator;
  private final Pattern cell;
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
    cell = Pattern.compile("((?:\"[^\"]*+\")*+[^%1$c]*+)[%1$c]".formatted(separator));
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
    if (SPREADSHEET_ERROR.matcher(text).lookingAt()) {
      commentProblem = "its first value is a spreadsheet's error; correct it, or remove the row";
    } else if (row.takesAnyText(0) && mayBeARow("#" + text)) { // such as one with the name #1
      commentProblem = "it may be a comment or a row; remove it, or quote its first value";
    }
  }

  private boolean mayBeARow(String line) {
    if (StringUtils.countMatches(line, separator) < width - 1) {
      return false;
    }
    List<String> cells = new ArrayList<>();
    for (Matcher each = cell.matcher(line + separator); each.find(); ) {
      if (separator != ' ' || !each.group(1).isEmpty()) {
        cells.add(each.group(1));
      }
    }
    // Any sentence has spaces, so between those only a number in a wanted column suggests a row.
    return cells.size() >= width
        && cells.subList(width, cells.size()).stream().allMatch(String::isBlank)
        && (separator != ' '
            || IntStream.range(0, width)
                .anyMatch(
                    at -> !row.takesAnyText(at) && NUMBER.matcher(cells.get(at)).lookingAt()));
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
