package skytile.store.index;

import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * A directory of a run's index, as it is kept between reads. It has a filter of each leaf in which
 * an object has been looked up. A new object is in no level, and finding that out would otherwise
 * cost a leaf of each. Any thread may use it.
 */
final class Directory {
  static final Directory EMPTY = new Directory(IndexNode.EMPTY);

  final IndexNode leaves;
  private final AtomicReferenceArray<@Nullable LeafFilter> filters;

  Directory(IndexNode leaves) {
    this.leaves = leaves;
    filters = new AtomicReferenceArray<>(leaves.size());
  }

  /** False only if that leaf lacks the key. */
  boolean mayHave(int leaf, long key) {
    LeafFilter filter = filters.get(leaf);
    return filter == null || filter.mayHave(key);
  }

  void learn(int leaf, SortedKeys keys) {
    if (filters.get(leaf) == null) {
      filters.set(leaf, new LeafFilter(keys));
    }
  }

  /** Once it has all its filters. */
  long memoryBytes() {
    return 256 + (20L + LeafFilter.MEMORY_BYTES) * leaves.size();
  }
}
