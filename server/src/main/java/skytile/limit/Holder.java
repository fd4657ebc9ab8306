package skytile.limit;

/** Whoever holds some of a {@link Limiter}'s capacity. Any thread may call it; no call blocks. */
public interface Holder {
  /** The node's own work, and requests with a token. It is never evicted. */
  Holder NODE = pinned(new Origin("", ""));

  /** From the first to be evicted to the last. */
  enum State {
    /** Has asked for nothing, and so loses nothing. */
    IDLE,
    /** Has kept the node waiting for some seconds. */
    STALLED,
    ACTIVE,
    /** Cannot be evicted. */
    PINNED
  }

  Origin origin();

  State state();

  /** How long it has been idle or stalled. */
  default long waitedNanos() {
    return 0;
  }

  /** Whether it asks again by itself, and goes on where it was, if its replay is ended. */
  default boolean takesTurns() {
    return false;
  }

  /** Makes it close its permits soon. */
  void evict();

  /** For work that cannot be stopped, and still counts towards its client's share. */
  static Holder pinned(Origin origin) {
    return new Holder() {
      @Override
      public Origin origin() {
        return origin;
      }

      @Override
      public State state() {
        return State.PINNED;
      }

      @Override
      public void evict() {
        throw new IllegalStateException("a pinned holder is never evicted");
      }
    };
  }
}
