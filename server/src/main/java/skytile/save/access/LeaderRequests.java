package skytile.save.access;

import java.util.List;
import java.util.Optional;
import skytile.cluster.ClusterMap;
import skytile.cluster.Member;
import skytile.cluster.Request;
import skytile.exposure.DecidedExposure;
import skytile.exposure.ExposureRecord;
import skytile.exposure.HistoryDigest;
import skytile.save.ledger.Lineage;
import skytile.save.ledger.Payload;

/** What any node may ask of the leader, beside saving an exposure and reporting. */
public final class LeaderRequests {
  private LeaderRequests() {}

  /** The status, after a quorum read. */
  public record GetStatus() implements Request<ClusterStatus> {}

  /** The watermarks and one node's health, after a quorum read. */
  public record GetStatusOf(int node) implements Request<ClusterStatus> {}

  /** The map, after a quorum read. */
  public record GetMap() implements Request<ClusterMap> {}

  /** The last decided exposure, after a quorum read. */
  public record GetDecided() implements Request<Long> {}

  /** A page of the register, after a quorum read. */
  public record GetExposures(long fromId, double fromMjd, double untilMjd, int limit)
      implements Request<List<ExposureRecord>> {}

  /**
   * The same from any voter, with no quorum read. Its ledger must continue that history, and have
   * published that exposure.
   */
  public record PeekAtExposures(long fromId, int limit, Lineage within, long published)
      implements Request<List<ExposureRecord>> {}

  /** The next decided exposures past this one; none if there are none for a while. */
  public record AwaitDecided(long after) implements Request<List<DecidedExposure>> {
    @Override
    public boolean isLongPoll() {
      return true;
    }
  }

  /**
   * The digest as of an id, after a quorum read; empty if the id is past the last decided, or if
   * the log does not continue {@code within}.
   */
  public record GetDigest(long asOf, Lineage within) implements Request<Optional<HistoryDigest>> {}

  /** The last published exposures, oldest first, after a quorum read. */
  public record GetLatestPublished(int limit) implements Request<List<ExposureRecord>> {}

  /** Adds a member, or changes one. */
  public record PutMember(Member member) implements Request<Boolean> {}

  /** Forgets a member that has no shards and no vote any more. */
  public record DropMember(int node) implements Request<Boolean> {}

  /** Logs that a node has started or found damage. It is told the files that it keeps. */
  public record RecordRejoin(int node) implements Request<List<Payload.InFile>> {}

  /** The operator's order to go on without files that no node has, or only these silent ones. */
  public record GiveUpLostFiles(List<Integer> without) implements Request<String> {}
}
