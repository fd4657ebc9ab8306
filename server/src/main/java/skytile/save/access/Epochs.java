package skytile.save.access;

import static skytile.save.log.ReplicatedLog.TERMS_A_GO_ON;

import skytile.save.log.ReplicatedLog;

/**
 * An epoch is a stretch of the log's history in which it is certain to have lost nothing. Its
 * number has the count of go-on orders in its high bits, and random low bits. The random bits tell
 * a log from an older copy of itself, whose terms and positions repeat.
 *
 * <p>A leader announces its epoch and its term as one number, the epoch in place of that count.
 * {@link EpochStanding} lists how a node moves between epochs.
 */
final class Epochs {
  private static final int CHANCE_BITS = 22;
  private static final long GO_ONS_A_CUT = 16;

  private Epochs() {}

  static int begun(long logTerm, int chance) {
    int epoch =
        ReplicatedLog.goOns(logTerm) << CHANCE_BITS | chance >>> (Integer.SIZE - CHANCE_BITS);
    return epoch & Integer.MAX_VALUE;
  }

  /** A term as if each cut of the ledger had been so many go-ons that no go-on is taken for one. */
  static long afterCuts(long logTerm, int cuts) {
    return logTerm + cuts * GO_ONS_A_CUT * TERMS_A_GO_ON;
  }

  static int goOns(int epoch) {
    return epoch >> CHANCE_BITS;
  }

  /** False if an operator has gone on since the epoch began. */
  static boolean mayHold(int epoch, long logTerm) {
    return goOns(epoch) == goOns(begun(logTerm, 0));
  }

  static long announced(int epoch, long logTerm) {
    return epoch * TERMS_A_GO_ON + logTerm % TERMS_A_GO_ON;
  }

  static int of(long announced) {
    return (int) (announced / TERMS_A_GO_ON);
  }

  /** Whether a leader is older than another, unless the log has lost entries between them. */
  static boolean isBefore(long announced, long other) {
    return announced % TERMS_A_GO_ON < other % TERMS_A_GO_ON;
  }
}
