package skytile.save.raft;

import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * Keeps a vote that is lent to a newcomer from being cast twice. Ratis refuses a candidate that its
 * own log does not name, though Raft needs that vote from a voter that missed a change. So Ratis is
 * asked in a name that it knows, this voter's own if it can be, and can then no longer tell the
 * newcomer from that voter or from a second newcomer. Any thread may use it.
 */
final class LentVote {
  /** Ratis may refuse a later borrower, and stay in the term of an earlier one. */
  private final NavigableSet<Long> lentTerms = new TreeSet<>();

  private long stoodTerm;
  private long lentTerm;
  private int borrower;

  /** Whether the vote of this term may go to the newcomer, which may then ask for it again. */
  synchronized boolean lend(int newcomer, long term, long currentTerm) {
    if (term > Math.max(currentTerm, Math.max(stoodTerm, lentTerm))) {
      lentTerms.headSet(currentTerm).clear();
      lentTerms.add(term);
      lentTerm = term;
      borrower = newcomer;
    }
    return term == lentTerm && newcomer == borrower;
  }

  synchronized boolean isLent(long term) {
    return lentTerms.contains(term);
  }

  /** Whether this voter may ask for votes in this term, in which case its own is spent. */
  synchronized boolean keep(long term) {
    stoodTerm = Math.max(stoodTerm, term);
    return term > lentTerm;
  }
}
