package skytile.store.index;

import it.unimi.dsi.fastutil.HashCommon;

/**
 * A Bloom filter of a leaf's keys, so that the leaf need not be read again for a key that it lacks.
 * It never changes.
 */
final class LeafFilter {
  /** Two bytes for each key of a full leaf, with which under 1% of other keys pass. */
  private static final int WORDS = 64;

  static final int MEMORY_BYTES = 48 + WORDS * Long.BYTES;

  private final long[] words = new long[WORDS];

  LeafFilter(SortedKeys keys) {
    for (int entry = 0; entry < keys.size(); entry++) {
      long hash = HashCommon.murmurHash3(keys.key(entry));
      words[wordOf(hash)] |= bitsOf(hash);
    }
  }

  /** False only if the leaf lacks the key. */
  boolean mayHave(long key) {
    long hash = HashCommon.murmurHash3(key);
    return (~words[wordOf(hash)] & bitsOf(hash)) == 0;
  }

  private static int wordOf(long hash) {
    return (int) (hash >>> Integer.SIZE) & (WORDS - 1);
  }

  private static long bitsOf(long hash) {
    return 1L << hash | 1L << (hash >>> 6) | 1L << (hash >>> 12) | 1L << (hash >>> 18);
  }
}
