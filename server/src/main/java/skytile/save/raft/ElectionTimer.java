package skytile.save.raft;

import skytile.save.rejoin.LogPosition;

/**
 * Tells a follower when to stand: 0.7 to 0.8 s after its leader's last call. Ratis looks only once
 * in each timeout, so it takes up to 1.8 s. Its timer remains for every other election.
 *
 * <p>Time is counted in the watchdog's ticks, so a pause of this process counts as one. All
 * followers fall due within a tick of each other. To avoid a split vote, one that is standing gives
 * way only to a longer log or a lower id. Any thread may call.
 */
final class ElectionTimer {
  /** Most collections are shorter than this, even on an overloaded machine. */
  private static final int FIRST_TICK = 8;

  /** The others may have heard the leader a little later, and then refuse the first pre-vote. */
  private static final int LAST_TICK = FIRST_TICK + 3;

  private final int self;
  private long quietTicks = LAST_TICK + 1;

  private boolean hasGivenWay;

  ElectionTimer(int self) {
    this.self = self;
  }

  /** A leader's call has arrived. It may yet have to wait for this node's disk. */
  synchronized void reset() {
    quietTicks = 0;
    hasGivenWay = false;
  }

  /** Whether to ask for pre-votes now. */
  synchronized boolean tick() {
    quietTicks++;
    return isStanding();
  }

  /** Whether a candidate's pre-vote is to be refused. Raft itself refuses a shorter log. */
  synchronized boolean outranks(int candidate, LogPosition theirs, LogPosition own) {
    return isStanding() && theirs.equals(own) && self < candidate;
  }

  /**
   * This voter has granted a vote or a pre-vote, so it does not stand until it has had a leader.
   */
  synchronized void stop() {
    quietTicks = LAST_TICK + 1;
    hasGivenWay = true;
  }

  /** Whether it has done that, so that pre-votes which are on their way to it no longer count. */
  synchronized boolean hasGivenWay() {
    return hasGivenWay;
  }

  private boolean isStanding() {
    return quietTicks >= FIRST_TICK && quietTicks <= LAST_TICK;
  }
}
