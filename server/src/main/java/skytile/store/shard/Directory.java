package skytile.store.shard;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * A directory of a run's index, as it is kept between reads. It has a Bloom filter of each leaf in
 * which an object has been looked up. A new object is in no level, and finding that out would
 * otherwise cost a leaf of each. Any thread may use it.
 */
final class Directory {
  static final Directory EMPTY = new Directory(Block.EMPTY);

  /** Two bytes for each key of a full leaf, with which under 1% of other keys pass. */
  private static final int FILTER_WORDS = 64;

  final Block leaves;
  private final AtomicReferenceArray<long @Nullable []> filters;

  Directory(Block leaves) {
    this.leaves = leaves;
    filters = new AtomicReferenceArray<>(leaves.size());
  }

  /** False only if that leaf lacks the key. */
  boolean mayHave(int leaf, long key) {
    long[] filter = filters.get(leaf);
    long hash = HashCommon.murmurHash3(key);
    return filter == null || (~filter[wordOf(hash)] & bitsOf(hash)) == 0;
  }

  void learn(int leaf, SortedKeys keys) {
    if (filters.get(leaf) == null) {
      long[] filter = new long[FILTER_WORDS];
      for (int entry = 0; entry < keys.size(); entry++) {
        long hash = HashCommon.murmurHash3(keys.key(entry));
        filter[wordOf(hash)] |= bitsOf(hash);
      }
      filters.set(leaf, filter);
    }
  }

  /** Once it has all its filters. */
  long memoryBytes() {
    return 256 + (40L + FILTER_WORDS * Long.BYTES) * leaves.size();
  }

  private static int wordOf(long hash) {
    return (int) (hash >>> Integer.SIZE) & (FILTER_WORDS - 1);
  }

  private static long bitsOf(long hash) {
    return 1L << hash | 1L << (hash >>> 6) | 1L << (hash >>> 12) | 1L << (hash >>> 18);
  }
}
