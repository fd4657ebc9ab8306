package skytile.save.raft;

import skytile.save.rejoin.LogPosition;

/**
 * The last pre-vote that this voter has granted since it had a leader. Ratis takes its own grant
 * for a sign of the leader, and so refuses all others for a timeout. With two of five voters lost,
 * only the longest log can win, and it would have to stand twice. So a longer log is granted a
 * pre-vote too, and so is an equal one with no higher id, which the others give way to. That binds
 * nobody: Ratis alone judges the real vote. Any thread may call.
 */
final class GrantedPreVote {
  private static final long NO_TERM = -1;

  private long term = NO_TERM;
  private int candidate;
  private LogPosition log = LogPosition.NONE;

  synchronized void note(long inTerm, int node, LogPosition candidates) {
    candidate = node;
    term = inTerm;
    log = candidates;
  }

  /** A leader has been heard. */
  synchronized void forget() {
    term = NO_TERM;
  }

  synchronized boolean isOutdoneBy(long inTerm, int node, LogPosition candidates) {
    return term == inTerm
        && (log.isBelow(candidates) || (log.equals(candidates) && node <= candidate));
  }
}
