package skytile.publish.stream;

import java.time.Duration;
import java.util.List;
import skytile.publish.range.StreamRange;

/**
 * Whether a subscriber keeps up, and so belongs in the live lane. It need never reach the newest
 * exposure: when they come fast, all subscribers may trail by a few, and the replays' small budget
 * would only leave them further behind. It is enough to reach what was the newest a while ago. One
 * thread at a time may move it, and any may ask.
 */
final class SubscriberLag {
  static final long LIVE_FOR_NANOS = Duration.ofSeconds(60).toNanos();

  /** A subscriber that comes over from a failed node may have missed this many exposures. */
  private static final int NEARLY_CURRENT = 2;

  private final boolean startsAsReplay;

  /** The newest exposure at {@link #goalNanos}. */
  private long goal;

  private long goalNanos;

  /** The subscriber has reached all that was published at this time. */
  private volatile long currentNanos;

  /**
   * Classes a new stream by how many exposures it starts behind. Ids may have gaps, so they are no
   * measure of that.
   *
   * @param ahead the ids of the exposures from its start on, or more than {@link
   *     StreamRange#REPLAY_EXPOSURES} of them
   * @param firstRecent the first exposure that a subscriber may have missed while it moved here
   */
  SubscriberLag(List<Long> ahead, long lastPublished, long firstRecent, long nowNanos) {
    startsAsReplay = countBefore(ahead, lastPublished) > StreamRange.REPLAY_EXPOSURES;
    goal = startsAsReplay ? lastPublished : Math.min(lastPublished, firstRecent);
    goalNanos = nowNanos;
    currentNanos = nowNanos - (countBefore(ahead, goal) <= NEARLY_CURRENT ? 0 : LIVE_FOR_NANOS);
  }

  private static long countBefore(List<Long> exposureIds, long end) {
    return exposureIds.stream().filter(id -> id < end).count();
  }

  boolean startsAsReplay() {
    return startsAsReplay;
  }

  void reach(long exposureId, long lastPublished, long nowNanos) {
    if (exposureId >= Math.min(goal, lastPublished)) {
      currentNanos = exposureId >= lastPublished ? nowNanos : goalNanos;
      goal = lastPublished;
      goalNanos = nowNanos;
    }
  }

  boolean isLive(long nowNanos) {
    return nowNanos - currentNanos < LIVE_FOR_NANOS;
  }
}
