package skytile.save.raft;

import java.util.Arrays;

/**
 * Whether a leader holds the others up, judged from its indexes ten times a second.
 *
 * <p>Its <b>disk</b> is slow when a follower keeps syncing entries before it does. Its <b>link</b>
 * may be slow when entries that it synced 0.3 s ago, which is more than a round trip between any
 * two sites, are committed at under ten a second. That is also how slow followers look, and then no
 * other leader would do better. So a voter that has stepped aside does not do so again until a
 * minute has passed with no such wait.
 */
final class SlowLeaderDetector {
  enum Cause {
    NONE,
    DISK,
    LINK
  }

  private static final int MAX_DISK_TICKS = 20;
  private static final int MAX_LINK_TICKS = 30;
  private static final int CALM_TICKS = 600;

  /** What it had synced at each of the last ticks, the oldest first. */
  private final long[] flushedEarlier = new long[3];

  private long flushed;
  private long othersHeld;
  private long committed;
  private int diskTicks;
  private long linkTicks;
  private int calmTicksOwed;

  /** A tick in which this voter is not the leader, or has no followers. */
  void idle() {
    flushed = 0;
    Arrays.fill(flushedEarlier, 0);
    othersHeld = 0;
    diskTicks = 0;
    linkTicks = 0;
    calmTicksOwed = Math.max(0, calmTicksOwed - 1);
  }

  /** A tick as the leader, with the most that it and that any follower have synced. */
  Cause leading(long nowFlushed, long nowOthersHeld, long nowCommitted) {
    if (nowFlushed < othersHeld) {
      diskTicks++;
    } else if (nowFlushed > flushed && diskTicks > 0) {
      diskTicks--;
    }
    boolean waited = nowCommitted == committed && nowCommitted < flushedEarlier[0];
    System.arraycopy(flushedEarlier, 1, flushedEarlier, 0, flushedEarlier.length - 1);
    flushedEarlier[flushedEarlier.length - 1] = nowFlushed;
    linkTicks = waited ? linkTicks + 1 : Math.max(0, linkTicks - (nowCommitted - committed));
    if (calmTicksOwed > 0) {
      calmTicksOwed = linkTicks > MAX_LINK_TICKS / 2 ? CALM_TICKS : calmTicksOwed - 1;
      linkTicks = Math.min(linkTicks, MAX_LINK_TICKS);
    }
    flushed = nowFlushed;
    othersHeld = nowOthersHeld;
    committed = nowCommitted;
    if (diskTicks > MAX_DISK_TICKS) {
      diskTicks = 0;
      return Cause.DISK;
    }
    if (linkTicks > MAX_LINK_TICKS) {
      calmTicksOwed = CALM_TICKS;
      return Cause.LINK;
    }
    return Cause.NONE;
  }
}
