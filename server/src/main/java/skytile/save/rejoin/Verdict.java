package skytile.save.rejoin;

import java.util.List;

/** The guard's answer to a node that is not taking part in Raft. */
public sealed interface Verdict {
  enum Grounds {
    OTHERS_WENT_ON,
    ALL_VOUCHED,
    ONLY_THE_PROCESS_RESTARTED,
    OPERATOR
  }

  /**
   * It records all this, counts itself as having voted in the term, and then takes part. It never
   * stands while its log is below the commit bound, and never votes for a log below it.
   *
   * @param voters the newest that it heard of, for a node whose own log is lost
   */
  record Enter(Grounds grounds, long term, LogPosition commitBound, long starts, List<Voter> voters)
      implements Verdict {}

  /** It asks again. The reason is for an operator. */
  record Wait(String reason) implements Verdict {}

  /**
   * It is no voter. It is certain once a leader has committed that, and then the log is deleted.
   */
  record Idle(boolean certain) implements Verdict {}
}
