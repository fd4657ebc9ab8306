package skytile.filter;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import java.util.stream.LongStream;
import skytile.filter.Term.Whole;

/**
 * Says that a condition is true only in rows for which some probe gives one of these keys.
 *
 * <p>A key's high half is the hash of an id or of a cell of the sky. Its low half is marks, which
 * say where in the cell: a row's key matches if its marks are among the condition's. Keys may match
 * in vain, so the condition itself must test the rows that they find.
 */
record Keys(List<Probe> probes, long[] keys) implements Shape {
  /** Here, and in a {@link KeyTable} that is five sixths full. */
  private static final int BYTES_PER_KEY = 32;

  /** Gives each row a key, of a value whose lowest bits may be marks. */
  record Probe(Whole value, int markBits) {
    Form form() {
      return value.form();
    }

    long keyOf(long value) {
      long hash =
          HashCommon.murmurHash3((value >> markBits) + HashCommon.mix((long) form().hashCode()));
      return hash << Integer.SIZE | (value & ((1L << markBits) - 1));
    }
  }

  static Keys of(Whole term, LongStream values) {
    Probe probe = new Probe(term, 0);
    return new Keys(List.of(probe), values.map(probe::keyOf).toArray());
  }

  static int hashOf(long key) {
    return (int) (key >> Integer.SIZE);
  }

  static int marksOf(long key) {
    return (int) key;
  }

  int size() {
    return keys.length;
  }

  long memoryBytes() {
    return (long) BYTES_PER_KEY * keys.length;
  }
}
