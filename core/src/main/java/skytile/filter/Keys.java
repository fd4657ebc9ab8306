package skytile.filter;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import java.util.stream.LongStream;
import skytile.filter.Term.Whole;

/**
 * Says that a condition is true only in rows where one of the probes has one of some values: an id,
 * or a cell of the sky. Only hashes are kept, so the condition itself must test the rows that they
 * find.
 */
record Keys(List<Whole> probes, int[] hashes) implements Shape {
  /** Here, and in a {@link KeyTable} that is about half full. */
  private static final int BYTES_PER_KEY = 40;

  static Keys of(Whole probe, LongStream values) {
    return new Keys(List.of(probe), values.mapToInt(value -> hash(probe, value)).toArray());
  }

  static int hash(Whole probe, long value) {
    return (int) HashCommon.murmurHash3(value + HashCommon.mix((long) probe.form().hashCode()));
  }

  long memoryBytes() {
    return (long) BYTES_PER_KEY * hashes.length;
  }
}
