package skytile.alert;

import java.util.BitSet;

/**
 * A column of whole numbers, each of which may be any long, or null. Nobody changes it.
 *
 * @param values in which the least long also stands for null
 * @param least the rows that really hold that number
 */
public record Wholes(long[] values, BitSet least) {
  private static final BitSet NO_ROWS = new BitSet(0);

  /** Of values in which the least long is always a null. */
  public static Wholes of(long[] values) {
    return new Wholes(values, NO_ROWS);
  }

  public boolean isNull(int row) {
    return values[row] == Long.MIN_VALUE && !least.get(row);
  }

  public int size() {
    return values.length;
  }
}
