package skytile.save.raft;

import java.time.Duration;
import skytile.cluster.Timeouts;

/** What a leader can tell of a follower from the timing of its replies. Any thread may use it. */
final class Contact {
  private static final Duration IN_TOUCH = Timeouts.ANSWER.plus(Timeouts.LATE);

  /**
   * How long one slow reply makes a follower count as slow. A full link that loses packets has long
   * silences.
   */
  private static final Duration SLOW_FOR = Timeouts.LASTING;

  /**
   * The limit for a follower whose replies have lately been slow. If the leader resigned sooner,
   * the voter behind the slow link might win the election.
   */
  private static final Duration SLOWLY_IN_TOUCH = Timeouts.LOST;

  private long heardNanos;
  private long slowUntilNanos;

  Contact(long nowNanos) {
    heardNanos = nowNanos;
    slowUntilNanos = nowNanos;
  }

  synchronized void replied(long sentNanos, long nowNanos) {

    heardNanos = nowNanos;
    if (nowNanos - sentNanos >= Timeouts.SILENT.toNanos()) {
      slowUntilNanos = nowNanos + SLOW_FOR.toNanos();
    }
  }

  /** Since its last reply, or since this node began to lead. */
  synchronized Duration silence(long nowNanos) {
    return Duration.ofNanos(nowNanos - heardNanos);
  }

  boolean isInTouch(long nowNanos) {
    return staysInTouch(nowNanos).isPositive();
  }

  /** For how much longer, without another reply. */
  synchronized Duration staysInTouch(long nowNanos) {
    boolean wasSlow = heardNanos - slowUntilNanos < 0;
    return (wasSlow ? SLOWLY_IN_TOUCH : IN_TOUCH).minus(silence(nowNanos));
  }
}
