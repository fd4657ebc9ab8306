package skytile.save.access;

/**
 * Exposures that may have reached a mirror later than the promise allows. It cannot know, since the
 * cluster may have saved them at any time while it was behind.
 *
 * @param after the last exposure that it had before them
 * @param seconds the longest that any of them can have taken
 */
public record Lapse(long after, long through, double seconds) {
  /** One that covers this and a later one, and anything between them. */
  public Lapse and(Lapse later) {
    return new Lapse(after, later.through, Math.max(seconds, later.seconds));
  }
}
