package skytile.filter;

import java.util.BitSet;
import skytile.alert.AlertColumns;

/** Chooses alerts by their scalar fields. Immutable, and safe on any thread. */
public interface Filter {
  /** A new set of the rows whose alerts pass. */
  BitSet passing(AlertColumns alerts);

  /** About how much heap this filter holds. */
  long memoryBytes();

  /** The rows whose alerts pass, rising. */
  default int[] select(AlertColumns alerts) {
    BitSet passing = passing(alerts);
    int[] rows = new int[passing.cardinality()];
    for (int i = 0, row = -1; i < rows.length; i++) {
      row = passing.nextSetBit(row + 1);
      rows[i] = row;
    }
    return rows;
  }

  /** Passes what both pass. */
  default Filter and(Filter other) {
    Filter first = this;
    return new Filter() {
      @Override
      public BitSet passing(AlertColumns alerts) {
        BitSet passing = first.passing(alerts);
        if (!passing.isEmpty()) {
          passing.and(other.passing(alerts));
        }
        return passing;
      }

      @Override
      public long memoryBytes() {
        return first.memoryBytes() + other.memoryBytes();
      }
    };
  }
}
