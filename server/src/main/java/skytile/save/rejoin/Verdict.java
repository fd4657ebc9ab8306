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
   * @param breaks the {@link Descent} that it takes part in
   * @param givesUp whether its log is a rival's, and must first be put away whole
   */
  record Enter(
      Grounds grounds,
      long term,
      LogPosition commitBound,
      long starts,
      List<Voter> voters,
      List<Descent.Break> breaks,
      boolean givesUp)
      implements Verdict {
    public Descent descent() {
      return new Descent(breaks);
    }
  }

  /** It asks again. The reason is for an operator. */
  record Wait(String reason) implements Verdict {}

  /**
   * It is no voter. It is certain once a leader has committed that, and then the log is deleted.
   *
   * @param givenUp whether that leader follows a go-on, and may lack what the log holds. It is then
   *     kept for the operator
   */
  record Idle(boolean certain, boolean givenUp) implements Verdict {}
}
