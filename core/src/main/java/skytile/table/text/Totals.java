package skytile.table.text;

import java.nio.CharBuffer;
import java.util.Arrays;
import java.util.regex.Pattern;
import skytile.table.NameHints;
import skytile.table.Row;

/**
 * Finds a spreadsheet's row of totals, whose sums may be a valid position. It takes both the label
 * and the sums, since a star may be called Total.
 */
final class Totals {
  private static final Pattern LABEL = Pattern.compile("(?i) ?((grand |sub)?totals?|sum):? ?");
  private static final int MIN_LABEL_CHARS = 3;
  private static final int MAX_LABEL_CHARS = 15;

  /** A spreadsheet saves its sums as it shows them. */
  private static final double ROUNDING = 0.01;

  private final Row row;
  private final int[] slots;
  private final double[] sums;
  private long rows;
  private boolean isLabelled;

  Totals(CsvShape header, Row row) {
    this.row = row;
    slots =
        Arrays.stream(row.wantedColumns())
            .filter(column -> NameHints.isPosition(header.columns().get(column)))
            .map(row::slotOf)
            .toArray();
    sums = new double[slots.length];
  }

  void see(int column, char[] chars, int offset, int length) {
    isLabelled |=
        length >= MIN_LABEL_CHARS
            && length <= MAX_LABEL_CHARS
            && "TtGgSs".indexOf(chars[offset + (chars[offset] == ' ' ? 1 : 0)]) >= 0
            && row.takesAnyText(column)
            && LABEL.matcher(CharBuffer.wrap(chars, offset, length)).matches();
  }

  /** Whether the row whose cells were just seen holds the totals of those above. */
  boolean endRow() {
    boolean isTotal = isLabelled && rows >= 2 && slots.length > 0;
    for (int at = 0; at < slots.length; at++) {
      double value = row.isText(slots[at]) ? Double.NaN : row.real(slots[at]);
      isTotal &= Math.abs(value - sums[at]) <= ROUNDING;
      sums[at] += value;
    }
    rows++;
    isLabelled = false;
    return isTotal;
  }
}
