package skytile.spool;

/** What the readers still wanted at one moment. */
public interface Demand {
  /** How much some alerts are wanted by those who have yet to pass them. Later is more. */
  enum Level {
    NONE,

    /** By so few filters that these would rather read their own rows from the store. */
    SLIGHT,

    /** Wholly, if one counts those who have stopped reading or have left. */
    PERHAPS,

    SOON;

    public boolean isAtLeast(Level other) {
      return compareTo(other) >= 0;
    }
  }

  /** That of an object's alerts in an exposure. */
  Level of(long exposureId, long objectId);
}
