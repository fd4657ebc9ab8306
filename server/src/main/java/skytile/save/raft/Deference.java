package skytile.save.raft;

import java.time.Duration;
import java.util.List;
import skytile.cluster.Timeouts;

/**
 * Which voters should leave the lead to others, as the last leader said. Such a voter still votes.
 * It only stands late, so a majority never goes without a leader for more than a few seconds on its
 * account. Any thread may use it.
 */
final class Deference {
  /** Any other voter has stood by now. */
  private static final Duration HEAD_START = Timeouts.SILENT.plus(Timeouts.LATE);

  private final int self;
  private volatile List<Integer> yielding = List.of();
  private volatile boolean isNeeded;

  Deference(int self) {
    this.self = self;
  }

  void hear(List<Integer> voters) {
    yielding = voters;
    isNeeded = false;
  }

  boolean yields(int voter) {
    return yielding.contains(voter);
  }

  /** This voter's log is longer than a candidate's, so it may be the only one that can win. */
  void sawShorterLog() {
    isNeeded = true;
  }

  /** Whether this voter stays out of an election, so long after its leader's last call. */
  boolean holdsBack(Duration silence) {
    return yields(self) && !isNeeded && silence.compareTo(HEAD_START) < 0;
  }
}
