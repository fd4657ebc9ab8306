package skytile.filter;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import skytile.alert.AlertColumns;
import skytile.alert.ObjectRows;
import skytile.alert.Wholes;

/**
 * The rows that a term is worked out for, numbered from 0.
 *
 * @param rows their rows among the alerts, or null if they lie side by side from {@code first} on
 * @param objects if the rows are objects'. The alerts then have at most their positions
 */
record TestedRows(
    AlertColumns alerts, int first, int @Nullable [] rows, int size, @Nullable ObjectRows objects) {
  /** For terms that read no field. */
  static final TestedRows NO_FIELDS = of(AlertColumns.of(Map.of(), Map.of(), 1));

  static TestedRows of(AlertColumns alerts) {
    return new TestedRows(alerts, 0, null, alerts.size(), null);
  }

  boolean hasAllAlerts() {
    return size == alerts.size();
  }

  int alertRow(int row) {
    return rows == null ? first + row : rows[row];
  }

  TestedRows select(BitSet chosen) {
    int count = chosen.cardinality();
    if (count == size) {
      return this;
    }
    int[] some = new int[count];
    for (int each = 0, row = -1; each < count; each++) {
      row = chosen.nextSetBit(row + 1);
      some[each] = alertRow(row);
    }
    return new TestedRows(alerts, 0, some, count, objects);
  }

  /** Its part of a column of all the alerts. */
  double[] partOf(double[] column) {
    if (rows == null) {
      return hasAllAlerts() ? column : Arrays.copyOfRange(column, first, first + size);
    }
    double[] part = new double[size];
    for (int row = 0; row < size; row++) {
      part[row] = column[rows[row]];
    }
    return part;
  }

  Wholes partOf(Wholes column) {
    BitSet least = new BitSet(0);
    for (int row = 0; row < size && !column.least().isEmpty(); row++) {
      least.set(row, column.least().get(alertRow(row)));
    }
    return new Wholes(partOf(column.values()), least);
  }

  long[] partOf(long[] column) {
    if (rows == null) {
      return hasAllAlerts() ? column : Arrays.copyOfRange(column, first, first + size);
    }
    long[] part = new long[size];
    for (int row = 0; row < size; row++) {
      part[row] = column[rows[row]];
    }
    return part;
  }
}
