package skytile.store.index;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import skytile.store.index.LeafValues.Field;

/**
 * What is remembered of a leaf, so that it need not be read again: a Bloom filter of its keys and,
 * if all its light curves are short, a bound on the length of each. It never changes.
 */
public final class LeafFilter {
  /** Two bytes for each key of a full leaf, with which under 1% of other keys pass. */
  private static final int WORDS = 64;

  private static final int CELLS = 256;
  private static final int UNIT_BYTES = 8;

  static final int MEMORY_BYTES = 64 + WORDS * Long.BYTES + CELLS;

  /** The longest piece that a cell can bound, and so the most by which a bound is too high. */
  static final int SHORT_BYTES = 255 * UNIT_BYTES;

  public final long lastKey;
  private final long[] words = new long[WORDS];

  /** In units, the longest piece of the keys that hash to each cell. */
  private final byte[] lengths;

  LeafFilter(SortedKeys keys) {
    lastKey = keys.key(keys.size() - 1);
    byte[] longest = new byte[CELLS];
    boolean areShort = keys instanceof Leaf;
    for (int entry = 0; entry < keys.size(); entry++) {
      long hash = HashCommon.murmurHash3(keys.key(entry));
      words[wordOf(hash)] |= bitsOf(hash);
      if (areShort && keys instanceof Leaf leaf) {
        int bytes = (int) leaf.get(Field.RECORD_BYTES, entry);
        areShort = bytes <= SHORT_BYTES && leaf.get(Field.CONTINUES, entry) == 0;
        int cell = cellOf(hash);
        longest[cell] =
            (byte) Math.max(Byte.toUnsignedInt(longest[cell]), Math.ceilDiv(bytes, UNIT_BYTES));
      }
    }
    lengths = areShort ? longest : ByteArrays.EMPTY_ARRAY;
  }

  /** False only if the leaf lacks the key. */
  boolean mayHave(long key) {
    return missingBits(HashCommon.murmurHash3(key)) == 0;
  }

  public boolean hasLengths() {
    return lengths.length > 0;
  }

  /** At least the length of the key's piece as Avro records, if the filter has lengths. */
  public int mostBytes(long key) {
    long hash = HashCommon.murmurHash3(key);
    // No branch could predict whether it is there.
    int isThere = Long.numberOfLeadingZeros(missingBits(hash)) / Long.SIZE;
    return isThere * Byte.toUnsignedInt(lengths[cellOf(hash)]) * UNIT_BYTES;
  }

  private long missingBits(long hash) {
    return ~words[wordOf(hash)] & bitsOf(hash);
  }

  private static int wordOf(long hash) {
    return (int) (hash >>> Integer.SIZE) & (WORDS - 1);
  }

  private static int cellOf(long hash) {
    return (int) (hash >>> 48) & (CELLS - 1);
  }

  private static long bitsOf(long hash) {
    return 1L << hash | 1L << (hash >>> 6) | 1L << (hash >>> 12) | 1L << (hash >>> 18);
  }
}
