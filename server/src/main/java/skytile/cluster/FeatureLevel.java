package skytile.cluster;

/**
 * What a release understands. Each node reports its level, and the leader raises the map's to the
 * lowest of all members'. A release that adds a request, a command or a component that older nodes
 * must not skip takes the next level, and uses the addition only once {@link ClusterMap#has} that
 * level. So two releases can share a cluster. The map's level never falls. A map from format 1 has
 * level 0, and releases 2 and 3 have level 1.
 */
public final class FeatureLevel {
  /** Release 4: recipe 3, riders, the check of receipts in the log, and the record of losses. */
  public static final int EDITIONS = 2;

  /** Release 4.1: what keeps the answers right after a retry, a loss and a resend. */
  public static final int RECOVERY = 3;

  /**
   * Release 5: timelines, declarations, recipe 4, and all else that a member of 4.1 must not skip.
   */
  public static final int TIMELINES = 4;

  /** Release 5.1: the requests, commands and fields that a member of 5.0 must not skip. */
  public static final int CORRECTIONS = 5;

  /**
   * The lowest level at which this release serves. Below it only the log and the heartbeats run, so
   * that a cluster which was stopped under any release can replay its log and rise. The leader
   * raises the map to this level once most voters have it, and any earlier member then stops
   * itself.
   */
  public static final int OLDEST_SERVED = RECOVERY;

  /** That of this release. */
  public static final int OWN = CORRECTIONS;

  private FeatureLevel() {}

  /** The recipe of a new exposure. A replay of the log asks too, so no answer may ever change. */
  public static int recipeAt(int level) {
    return level >= TIMELINES ? 4 : level >= EDITIONS ? 3 : 2;
  }
}
