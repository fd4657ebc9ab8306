package skytile.store;

/** How quickly exposures are coming, which says how much merging is worth its cost. */
public enum Pace {
  /** At any speed, while other replicas of the shard do nearly all of its reading. */
  UNREAD,
  /** One straight after another, so the disk and the cores are needed for them. */
  BACKLOG,
  /** At the survey's cadence: there is time to keep the reads of a much-visited field cheap. */
  LIVE,
  IDLE
}
