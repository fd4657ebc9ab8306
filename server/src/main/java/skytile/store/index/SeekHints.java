package skytile.store.index;

import skytile.sky.Ranges;

/** The keys that a cursor is going to seek. It is only a hint, and changes no answer. */
@FunctionalInterface
public interface SeekHints {
  long NONE = Long.MIN_VALUE;
  SeekHints UNKNOWN = _ -> NONE;
  SeekHints ALL = key -> key + 1;

  /** The first of them past this key, or {@link #NONE}. */
  long after(long key);

  /** Whether they are single keys, which a leaf's filter can rule out. */
  default boolean areKeys() {
    return false;
  }

  static SeekHints keys(long[] rising) {
    return new SeekHints() {
      @Override
      public long after(long key) {
        int next = Ranges.boundsUpTo(rising, key);
        return next == rising.length ? NONE : rising[next];
      }

      @Override
      public boolean areKeys() {
        return true;
      }
    };
  }

  /** Those in pairs of a start and an exclusive end. */
  static SeekHints ranges(long[] bounds) {
    SeekHints starts = keys(bounds);
    return key -> Ranges.contains(bounds, key) ? key + 1 : starts.after(key);
  }
}
