package skytile.store.index;

/** The keys of one node of an index, which never fall. */
interface SortedKeys {
  int STRIDE = 8;

  int size();

  long key(int entry);

  /** Whether some key is at or past this one. */
  default boolean reaches(long key) {
    return size() > 0 && key(size() - 1) >= key;
  }

  /** The first entry from the given one on whose key is at or past this one, which it reaches. */
  default int ceiling(long key, int from) {
    int entry = from;
    // Most look-ups move on by a few entries, where a scan beats a binary search.
    while (entry + STRIDE < size() && key(entry + STRIDE) < key) {
      entry += STRIDE;
    }
    while (key(entry) < key) {
      entry++;
    }
    return entry;
  }
}
