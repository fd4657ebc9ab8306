package skytile.store;

import skytile.sky.Ranges;

/** The keys that a cursor is going to seek. It is only a hint, and changes no answer. */
@FunctionalInterface
interface Wanted {
  long NONE = Long.MIN_VALUE;
  Wanted UNKNOWN = _ -> NONE;
  Wanted ALL = key -> key + 1;

  /** The first of them past this key, or {@link #NONE}. */
  long after(long key);

  static Wanted keys(long[] rising) {
    return key -> {
      int next = Ranges.boundsUpTo(rising, key);
      return next == rising.length ? NONE : rising[next];
    };
  }

  /** Those in pairs of a start and an exclusive end. */
  static Wanted ranges(long[] bounds) {
    Wanted starts = keys(bounds);
    return key -> Ranges.contains(bounds, key) ? key + 1 : starts.after(key);
  }
}
