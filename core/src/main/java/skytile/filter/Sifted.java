package skytile.filter;

import java.util.BitSet;
import java.util.Collections;
import java.util.Map;
import skytile.filter.FilterIndex.Entry;

/** What a {@link Sieve} found in some alerts. Nobody changes it, and it keeps no filter alive. */
public final class Sifted {
  private static final int[] NO_ROWS = {};
  private static final int ENTRY_BYTES = 72;

  private final long version;
  private final Map<Entry, int[]> rows;
  private final BitSet broadNumbers;

  Sifted(long version, Map<Entry, int[]> rows, BitSet broadNumbers) {
    this.version = version;
    this.rows = Collections.unmodifiableMap(rows);
    this.broadNumbers = broadNumbers;
  }

  /** Whether the sieve held it. If not, this says nothing of it. */
  public boolean holds(Entry entry) {
    return entry.isIn(version);
  }

  /** Whether the sieve gave up on it. Then none of its rows are given, and it must run alone. */
  public boolean isBroad(Entry entry) {
    return holds(entry) && broadNumbers.get(entry.number);
  }

  /** Rising, for just the entries that pass any. */
  public Map<Entry, int[]> rows() {
    return rows;
  }

  public int[] rows(Entry entry) {
    return rows.getOrDefault(entry, NO_ROWS);
  }

  /** A new set of all the rows that are given. */
  public BitSet union() {
    BitSet union = new BitSet();
    for (int[] some : rows.values()) {
      for (int row : some) {
        union.set(row);
      }
    }
    return union;
  }

  public long heapBytes() {
    return broadNumbers.size() / Byte.SIZE
        + rows.values().stream()
            .mapToLong(it -> ENTRY_BYTES + (long) Integer.BYTES * it.length)
            .sum();
  }
}
