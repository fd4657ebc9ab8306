package skytile.table.text;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Keeps the cells of a line until it shows itself to be a row, since otherwise it may be a header
 * or a line of units. A row costs no allocation.
 */
final class WordedLine {
  private static final int MAX_CELLS = 1 << 14;
  private static final int MAX_CELL_CHARS = 256;

  private final BitSet measured = new BitSet();
  private final int enough;
  private final StringBuilder text = new StringBuilder();
  private int[] ends = new int[16];
  private int count;
  private int numbers;

  /** A row has numbers in two of these columns. If there are none, every line is a row. */
  WordedLine(int[] measuredColumns) {
    Arrays.stream(measuredColumns).forEach(measured::set);
    enough = Math.min(CsvShape.ENOUGH, measuredColumns.length);
  }

  void clear() {
    text.setLength(0);
    count = 0;
    numbers = 0;
  }

  void add(char[] chars, int offset, int length) {
    if (!lacksMeasurements()) {
      return;
    }
    if (measured.get(count) && beginsAsANumber(chars, offset, offset + length)) {
      numbers++;
    }
    if (count == ends.length) {
      ends = Arrays.copyOf(ends, 2 * count);
    }
    ends[count++] = text.append(chars, offset, Math.min(length, MAX_CELL_CHARS)).length();
  }

  /** A sexagesimal angle does, and is one. So does 1e-3 Jy, and is none. */
  private static boolean beginsAsANumber(char[] chars, int from, int to) {
    int at = from;
    while (at < to && " \t\"+-.\u2212".indexOf(chars[at]) >= 0) {
      at++;
    }
    return at < to && chars[at] >= '0' && chars[at] <= '9' && chars[to - 1] != 'y';
  }

  boolean lacksMeasurements() {
    return numbers < enough && count < MAX_CELLS;
  }

  List<String> cells() {
    List<String> cells = new ArrayList<>();
    for (int at = 0; at < count; at++) {
      cells.add(text.substring(at == 0 ? 0 : ends[at - 1], ends[at]));
    }
    return cells;
  }
}
