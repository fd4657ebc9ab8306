package skytile.publish.stream;

import java.time.Duration;
import java.util.List;
import skytile.publish.chunk.Timeliness;
import skytile.publish.range.StreamRange;

/**
 * How late a subscriber is by its own doing, which decides its lane: the time since the {@link
 * Rear} was where it is. It need never reach the rear: when exposures come fast, many may trail by
 * a few, and the replays' small budget would only leave them further behind. It is enough to reach
 * where the rear was a while ago. One thread at a time may move it, and any may ask.
 */
final class SubscriberLag {
  private static final long ON_TIME_FOR_NANOS = Duration.ofSeconds(5).toNanos();
  static final long LIVE_FOR_NANOS = Duration.ofSeconds(60).toNanos();

  /** A subscriber that comes over from a failed node may have missed this many exposures. */
  private static final int NEARLY_CURRENT = 2;

  private final boolean startsAsReplay;

  /** The rear's exposure at {@link #goalNanos}. */
  private long goal;

  private long goalNanos;

  /** The subscriber has reached where the rear was at this time. */
  private volatile long currentNanos;

  /** It counts as behind until this time, or until it reaches that exposure. */
  private volatile long givesWayUntilNanos;

  private long givesWayBefore;

  /**
   * Classes a new stream by how many exposures it starts behind. Ids may have gaps, so they are no
   * measure of that.
   *
   * @param ahead the ids of the exposures from its start on, or more than {@link
   *     StreamRange#REPLAY_EXPOSURES} of them
   * @param firstRecent the first exposure that a subscriber may have missed while it moved here
   */
  SubscriberLag(List<Long> ahead, long rear, long firstRecent, long nowNanos) {
    startsAsReplay = countBefore(ahead, rear) > StreamRange.REPLAY_EXPOSURES;
    goal = startsAsReplay ? rear : Math.min(rear, firstRecent);
    goalNanos = nowNanos;
    givesWayUntilNanos = nowNanos;
    currentNanos = nowNanos - (countBefore(ahead, goal) <= NEARLY_CURRENT ? 0 : LIVE_FOR_NANOS);
  }

  private static long countBefore(List<Long> exposureIds, long end) {
    return exposureIds.stream().filter(id -> id < end).count();
  }

  boolean startsAsReplay() {
    return startsAsReplay;
  }

  void reach(long exposureId, long rear, long nowNanos) {
    if (exposureId >= givesWayBefore) {
      givesWayUntilNanos = nowNanos;
    }
    if (exposureId >= Math.min(goal, rear)) {
      currentNanos = exposureId >= rear ? nowNanos : goalNanos;
      goal = rear;
      goalNanos = nowNanos;
    }
  }

  void giveWayUntil(long nanos, long exposureId) {
    givesWayBefore = exposureId;
    givesWayUntilNanos = nanos;
  }

  boolean isLive(long nowNanos) {
    return timeliness(nowNanos) != Timeliness.BEHIND;
  }

  Timeliness timeliness(long nowNanos) {
    long lagNanos = nowNanos - givesWayUntilNanos < 0 ? LIVE_FOR_NANOS : nowNanos - currentNanos;
    return lagNanos < ON_TIME_FOR_NANOS
        ? Timeliness.ON_TIME
        : lagNanos < LIVE_FOR_NANOS ? Timeliness.TRAILING : Timeliness.BEHIND;
  }
}
