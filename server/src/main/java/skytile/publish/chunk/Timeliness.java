package skytile.publish.chunk;

/** How late the stream is for which alerts are built. */
public enum Timeliness {
  ON_TIME,
  /** It is live, but some seconds late, so that others may come to its alerts much later. */
  TRAILING,
  /** It gives way to live streams. */
  BEHIND;

  boolean isLive() {
    return this != BEHIND;
  }
}
