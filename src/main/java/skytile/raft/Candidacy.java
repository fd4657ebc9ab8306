package skytile.raft;

/**
 * Counts the elections that this voter has called since there last was a leader. Ratis drops a vote
 * that comes after the election's timeout, and asks again in a new term, which the voter must sync
 * again. So where a needed vote takes longer than that, as from a slow disk, nobody is ever
 * elected.
 */
final class Candidacy {
  /** Split votes hardly ever come so often in a row. */
  private static final int MAX_ELECTIONS = 5;

  private long lastTerm;
  private int elections;

  /** Only a candidate that a majority has encouraged gets this far. */
  synchronized void stoodIn(long term) {
    if (term > lastTerm) {
      lastTerm = term;
      elections++;
    }
  }

  synchronized void leaderElected() {
    elections = 0;
  }

  synchronized boolean isFruitless() {
    return elections > MAX_ELECTIONS;
  }
}
