package skytile.save.access;

import java.util.List;
import java.util.Optional;
import skytile.cluster.ClusterClock.Timestamp;
import skytile.cluster.Duty;
import skytile.cluster.PeerHealth;
import skytile.cluster.Request;
import skytile.save.files.FileName;
import skytile.save.ledger.AlertCounts;
import skytile.save.ledger.Watermarks;

/**
 * A node's heartbeat to the leader.
 *
 * @param mapVersion the version of the map that it follows; 0 for none
 * @param logWaitingFor what its log waits for, or empty
 * @param incarnation the count of its rejoinings that it last heard of, which makes its replicas'
 *     positions receipts; -1 while it is unsure of the epoch
 * @param alertWaitSeconds how long it has been waiting for alerts that its live subscribers want
 * @param lateSeconds as in {@link ClusterStatus.Node}
 * @param failing the duties that it leaves to its peers
 * @param couldLead whether its log runs, and it has not lately failed as the leader
 * @param replicasWanted by its settings
 * @param isInLeadZone by its settings
 */
public record NodeReport(
    int node,
    long mapVersion,
    String logWaitingFor,
    long incarnation,
    Files files,
    List<Replica> replicas,
    int featureLevel,
    String version,
    int memoryMib,
    double alertWaitSeconds,
    double lateSeconds,
    List<Duty.Failure> failing,
    boolean couldLead,
    int replicasWanted,
    boolean isInLeadZone)
    implements Request<NodeReport.Bulletin> {
  @Override
  public boolean crossesEpochs() {
    return true;
  }

  /**
   * The state of its exposure files.
   *
   * @param waitingFor what keeps it from being reachable, or empty
   * @param isStuck whether that is a full disk or a file that it cannot get, which every node may
   *     share
   * @param refusesRows whether its disk is too full for uploads, or fails to write
   * @param unobtainable the first files that no node has given it for a long time
   * @param spareBytes how much of its disk further shards may take
   * @param firstMissing the number of the first logged file that it lacks or has not heard of; 0
   *     from a node that is no voter
   * @param missing how many of those that it has heard of it lacks
   */
  public record Files(
      String waitingFor,
      boolean isStuck,
      boolean isShortOfSpace,
      boolean refusesRows,
      List<FileName> unobtainable,
      long spareBytes,
      long firstMissing,
      int missing) {
    public static final Files WELL =
        new Files("", false, false, false, List.of(), Long.MAX_VALUE, 0, 0);

    /** The same if it waits for anything. Else it waits for this. */
    public Files orWaitingFor(String lack, boolean servesMeanwhile) {
      return lack.isEmpty() || !waitingFor.isEmpty()
          ? this
          : new Files(
              lack,
              servesMeanwhile,
              isShortOfSpace,
              refusesRows,
              unobtainable,
              spareBytes,
              firstMissing,
              missing);
    }
  }

  /**
   * One of its shards.
   *
   * @param synced 0 while the replica is damaged, since its disk then vouches for nothing
   * @param current whether it has caught up, and is whole
   * @param bytes on its disk
   */
  public record Replica(int shard, long applied, long synced, boolean current, long bytes) {}

  /**
   * The answer.
   *
   * @param term the term that the answering node announces as the leader, or 0, and then only the
   *     map counts
   * @param map the map, if it is newer than the reporter's. It is encoded once for all nodes
   * @param syncThrough replicas should sync this exposure soon, because a move or the watermark
   *     waits for that
   * @param incarnation the reporter's
   * @param absences all of them for a voter, which may be the next leader. Any other node gets
   *     those of the shards that have no replica left
   * @param leastMemoryMib of the nodes that vote or hold tiles, as far as they have reported it; or
   *     0
   * @param yielding the voters that hold less than another, and so should leave the lead to it
   * @param timeline the id of the current one
   */
  public record Bulletin(
      long term,
      Optional<byte[]> map,
      Watermarks watermarks,
      long syncThrough,
      long deleteWatermark,
      long incarnation,
      Timeliness timeliness,
      List<PeerHealth.Absence> absences,
      Timestamp answeredAt,
      int leastMemoryMib,
      List<Integer> yielding,
      long timeline) {}

  /**
   * How the cluster keeps its promise of a minute.
   *
   * @param oldestWaitSeconds as in {@link ClusterStatus.Flow}
   */
  public record Timeliness(AlertCounts alerts, double oldestWaitSeconds) {
    public static final Timeliness NONE = new Timeliness(AlertCounts.NONE, 0);
  }
}
