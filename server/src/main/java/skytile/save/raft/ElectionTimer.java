package skytile.save.raft;

import skytile.save.rejoin.LogPosition;

/**
 * Tells a follower when to stand: 0.6 to 0.7 s after its leader's last call. Ratis looks only once
 * in each timeout, so it takes up to 1.8 s. Its timer remains for every other election.
 *
 * <p>Time is counted in the watchdog's ticks, so a pause of this process counts as one. All
 * followers fall due within a tick of each other. To avoid a split vote, one that is standing gives
 * way only to a longer log or a lower id. Any thread may call.
 */
final class ElectionTimer {
  private static final int FIRST_TICK = 7;

  /** The others may have heard the leader a little later, and then refuse the first pre-vote. */
  private static final int LAST_TICK = FIRST_TICK + 3;

  private final int self;
  private long quietTicks = LAST_TICK + 1;

  ElectionTimer(int self) {
    this.self = self;
  }

  /** A leader's call has arrived. It may yet have to wait for this node's disk. */
  synchronized void reset() {
    quietTicks = 0;
  }

  /** Whether to ask for pre-votes now. */
  synchronized boolean tick() {
    quietTicks++;
    return isStanding();
  }

  /**
   * Whether a candidate's pre-vote is to be refused. Otherwise, if it could win, this one waits.
   */
  synchronized boolean outranks(int candidate, LogPosition theirs, LogPosition own) {
    if (isStanding() && theirs.equals(own) && self < candidate) {
      return true;
    }
    if (!theirs.isBelow(own) && quietTicks >= FIRST_TICK - 1) {
      quietTicks = LAST_TICK + 1;
    }
    return false;
  }

  private boolean isStanding() {
    return quietTicks >= FIRST_TICK && quietTicks <= LAST_TICK;
  }
}
