package skytile.rejoin;

import java.util.List;

/**
 * What a node's log folder holds. It may be less than the node once promised.
 *
 * @param log the end of its log, all of it synced
 * @param floor how far it knows that the cluster's log may have been committed
 * @param voters the newest in its log; during a change, both the old and the new
 * @param starts how often it has been let in
 */
public record Standing(
    int node, long term, Position log, Position floor, List<Voter> voters, long starts) {

  public boolean hasLog() {
    return !log.equals(Position.NONE);
  }

  /** The same, on a machine that remembers this commit. */
  public Standing knowing(Position committed) {
    return new Standing(node, term, log, floor.max(committed), voters, starts);
  }

  public boolean counts(int voter) {
    return voters.stream().anyMatch(each -> each.id() == voter);
  }
}
