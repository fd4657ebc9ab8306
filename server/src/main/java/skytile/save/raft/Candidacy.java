package skytile.save.raft;

import java.time.Duration;
import skytile.cluster.Timeouts;

/**
 * Counts the elections that this voter has called, or promptly voted in, since there last was a
 * leader. Ratis drops a vote that comes after the election's timeout, and asks again in a new term,
 * which the voter must sync again. So where a needed vote takes longer than that, as from a slow
 * disk, nobody is elected. {@link Ballots} gets round that, and longer timeouts are the last
 * resort.
 *
 * <p>A voter whose vote was that slow backs its candidate for a while: it neither stands nor grants
 * another a pre-vote. Every new term would void the vote, and cost its disk the same syncs again.
 */
final class Candidacy {
  /** More elections in a row than this are very unlikely to be split votes. */
  private static final int MAX_ELECTIONS = 5;

  private static final Duration SLOW_VOTE = Timeouts.HEARTBEAT.multipliedBy(2);

  /** Long enough for the candidate to restart its log, and to stand with longer timeouts. */
  private static final Duration BACKING = Timeouts.SLOW;

  private int backed;
  private long backingUntilNanos = System.nanoTime();
  private long lastTerm;
  private int elections;

  /** Counts a real election. A candidate reaches one only after winning the pre-vote. */
  synchronized void stoodIn(long term) {
    if (term > lastTerm) {
      lastTerm = term;
      elections++;
    }
  }

  synchronized void leaderElected() {
    elections = 0;
    backingUntilNanos = System.nanoTime();
  }

  /**
   * A fast voter counts the election too, so that it also lengthens its timeouts. With short ones
   * it would keep interrupting a candidate that waits for a slow vote.
   */
  synchronized void votedFor(int candidate, long term, Duration took) {
    if (took.compareTo(SLOW_VOTE) > 0) {
      backed = candidate;
      backingUntilNanos = System.nanoTime() + BACKING.toNanos();
    } else if (!backsAnyone()) {
      stoodIn(term);
    }
  }

  synchronized boolean backsAnotherThan(int candidate) {
    return candidate != backed && backsAnyone();
  }

  private boolean backsAnyone() {
    return System.nanoTime() - backingUntilNanos < 0;
  }

  /** Whether an election has failed since there last was a leader. */
  synchronized boolean hasStood() {
    return elections > 0;
  }

  synchronized boolean isFruitless() {
    return elections > MAX_ELECTIONS;
  }
}
