package skytile.store;

/**
 * The part of a shard that a layer holds in full: a range of keys, for the exposures {@code (after,
 * through]}. An object's key is its id. Visits come after all objects, at {@link #VISITS} plus
 * their exposure's id.
 *
 * @param toKey exclusive
 */
public record Region(long fromKey, long toKey, long after, long through) {
  public static final long VISITS = 1L << 62;
  public static final long END = Long.MAX_VALUE;

  /** All that some exposures added. */
  public static Region ofExposures(long after, long through) {
    return new Region(0, END, after, through);
  }

  public Region withKeys(long from, long to) {
    return new Region(from, to, after, through);
  }

  /** With the keys from the first to the last of these, which rise. */
  public Region around(long[] keys) {
    return keys.length == 0 ? withKeys(0, 0) : withKeys(keys[0], keys[keys.length - 1] + 1);
  }

  /** Where its objects' ids end. */
  public long toObjectId() {
    return Math.min(toKey, VISITS);
  }

  public long firstVisit() {
    return Math.max(after + 1, fromKey - VISITS);
  }

  public long lastVisit() {
    return Math.min(through, toKey - 1 - VISITS);
  }

  public boolean holds(long key) {
    return fromKey <= key && key < toKey;
  }

  public boolean overlaps(Region other) {
    return fromKey < other.toKey
        && other.fromKey < toKey
        && after < other.through
        && other.after < through;
  }
}
