package skytile.save.access;

import static skytile.save.log.ReplicatedLog.TERMS_A_GO_ON;

import skytile.save.log.ReplicatedLog;

/**
 * An epoch is a stretch of the log's history in which it is certain to have lost nothing.
 *
 * <p>An epoch's number has two parts. The high bits count the losses that an operator has accepted
 * with {@code go-on}. The low bits are random, and tell a log from an older copy of itself, whose
 * terms and positions repeat. A leader announces its epoch and its Raft term as one number. {@link
 * EpochStanding} lists how a node moves between epochs.
 */
final class Epochs {
  private static final int RANDOM_BITS = 22;
  private static final long GO_ONS_A_CUT = 16;

  private Epochs() {}

  /** The number of a new epoch that begins in this term. */
  static int begun(long logTerm, int random) {
    int epoch =
        ReplicatedLog.goOns(logTerm) << RANDOM_BITS | random >>> (Integer.SIZE - RANDOM_BITS);
    return epoch & Integer.MAX_VALUE;
  }

  /**
   * Adds the ledger's cuts to the count of losses that a term carries. There are two kinds of loss:
   * a go-on without a leader raises the term itself, and one with a leader cuts exposures off the
   * ledger. A cut weighs 16, so that a log with one more cut and an older copy with one more go-on
   * get different counts.
   */
  static long afterCuts(long logTerm, int cuts) {
    return logTerm + cuts * GO_ONS_A_CUT * TERMS_A_GO_ON;
  }

  /** The count of losses in an epoch's number. */
  static int goOns(int epoch) {
    return epoch >> RANDOM_BITS;
  }

  /** Whether the epoch can go on in this term: false if a loss was accepted since it began. */
  static boolean mayHold(int epoch, long logTerm) {
    return goOns(epoch) == goOns(begun(logTerm, 0));
  }

  /** The epoch and the term in one number. */
  static long announced(int epoch, long logTerm) {
    return epoch * TERMS_A_GO_ON + logTerm % TERMS_A_GO_ON;
  }

  /** The epoch in an announced number. */
  static int of(long announced) {
    return (int) (announced / TERMS_A_GO_ON);
  }

  /** Whether the first announced term is the earlier. After a loss, terms may have begun again. */
  static boolean isBefore(long announced, long other) {
    return announced % TERMS_A_GO_ON < other % TERMS_A_GO_ON;
  }
}
