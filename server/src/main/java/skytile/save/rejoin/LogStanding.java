package skytile.save.rejoin;

import java.util.List;
import java.util.Optional;

/**
 * What a node's log folder holds. It may be less than the node once promised.
 *
 * @param log the end of its log, all of it synced
 * @param commitBound how far it knows that the cluster's log may have been committed
 * @param voters the newest in its log; during a change, both the old and the new
 * @param starts how often it has been let in
 * @param cutShort whether part of the log cannot be read, or is known to be missing
 * @param unread whether that is because a read failed, so that the entries may still be there
 * @param promised a bound on every entry that it has acknowledged, if it can prove one
 * @param breaks its {@link Descent}
 */
public record LogStanding(
    int node,
    long term,
    LogPosition log,
    LogPosition commitBound,
    List<Voter> voters,
    long starts,
    boolean cutShort,
    boolean unread,
    Optional<LogPosition> promised,
    List<Descent.Break> breaks) {

  public Descent descent() {
    return new Descent(breaks);
  }

  /** Whether its log names it as the only voter. */
  public boolean isLoneVoter() {
    return voters.size() == 1 && counts(node);
  }

  public boolean hasLog() {
    return !log.equals(LogPosition.NONE);
  }

  /**
   * The same, with what the node's machine remembers. Only a current high-water mark bounds its
   * promises.
   */
  public LogStanding with(HighWaterMark highWater, boolean isCurrent) {
    return new LogStanding(
        node,
        term,
        log,
        commitBound.max(highWater.committed()),
        voters,
        starts,
        cutShort || (isCurrent && log.isBelow(highWater.held())),
        unread,
        isCurrent ? Optional.of(highWater.held()) : promised,
        breaks);
  }

  public boolean counts(int voter) {
    return voters.stream().anyMatch(each -> each.id() == voter);
  }
}
