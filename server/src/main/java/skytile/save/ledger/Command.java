package skytile.save.ledger;

import java.util.List;
import java.util.Optional;
import skytile.cluster.ClusterClock.Timestamp;
import skytile.cluster.ClusterMap;
import skytile.exposure.ContentHash;
import skytile.exposure.DecisionHash;
import skytile.exposure.ExposureRecord;
import skytile.exposure.HistoryDigest;
import skytile.exposure.Ids;
import skytile.exposure.Jumps;
import skytile.exposure.Rider;
import skytile.save.consumers.CoordinatorState;
import skytile.save.files.Receipt;
import skytile.wire.Tag;

/**
 * What the log records. Each command names the state that it expects, and has no effect in any
 * other. So a repeated command, or one from a deposed leader, does no harm.
 */
public sealed interface Command {
  /**
   * Starts the cluster.
   *
   * @param base where the register that was loaded onto the nodes ends. If format 1 loaded them,
   *     the {@link FoundingBulk} has its rows instead
   * @param restored the backup's
   * @param forks empty before release 5
   * @param commits of Kafka's consumers, after a restore or a promotion
   */
  record Found(
      ClusterMap map,
      Optional<Register.Base> base,
      Optional<Outlook> restored,
      Optional<Forks> forks,
      List<CoordinatorState.Entry> commits)
      implements Command {
    public Found(ClusterMap map, Optional<Register.Base> base) {
      this(map, base, Optional.empty());
    }

    public Found(ClusterMap map, Optional<Register.Base> base, Optional<Outlook> restored) {
      this(map, base, restored, Optional.empty(), List.of());
    }

    public Found with(Forks first) {
      return new Found(map, base, restored, Optional.of(first), commits);
    }

    public Found with(List<CoordinatorState.Entry> copied) {
      return new Found(map, base, restored, forks, copied);
    }
  }

  /**
   * Replaces the map whose version is one lower, to change its members or its feature level. Format
   * 1 changed voters and replicas in this way too.
   */
  record Remap(ClusterMap map) implements Command {}

  /**
   * Replaces the map whose version is one lower, to change its voters or replicas.
   *
   * @param tiles from a {@link TileQuorum} of the replicas that stay, up to the watermark, where
   *     one is dropped
   * @param keepers new voters that hold the first {@code filesKept} logged files, as far as those
   *     are above the watermark and have no home. With the receipts that each file was logged with,
   *     they must be a majority
   * @param homes likewise for the files whose home drops a replica: all that stay must vouch
   */
  record Move(
      ClusterMap map,
      TileReceipts tiles,
      long filesKept,
      List<Receipt> keepers,
      List<HomeReceipt> homes)
      implements Command {
    public Move(ClusterMap map, TileReceipts tiles, long filesKept, List<Receipt> keepers) {
      this(map, tiles, filesKept, keepers, List.of());
    }
  }

  /** A node has started, or has found damage. Its earlier receipts are void. */
  record Rejoin(int node) implements Command {}

  /**
   * Asks to save an exposure.
   *
   * @param limitsLeaps false in entries of format 1, whose time could be any amount ahead. An entry
   *     must be admitted in a replay just as it was at first.
   * @param appendedAt for timing its wait. Admission never reads it.
   * @param rows its {@link ExposureFile}. Empty in format 1, where the chunks hold the rows
   * @param terms below the feature level of editions they are passed over, as release 3 does
   * @param requestId for {@link RequestIds}. Admission never reads it
   */
  record Save(
      ExposureRecord exposure,
      long previous,
      boolean jump,
      int maxBacklog,
      boolean limitsLeaps,
      Optional<Timestamp> appendedAt,
      Optional<Stored> rows,
      Optional<Terms> terms,
      long requestId)
      implements Command {
    public Save(ExposureRecord exposure, long previous, boolean jump, int maxBacklog) {
      this(exposure, previous, jump, maxBacklog, Optional.empty());
    }

    public Save(
        ExposureRecord exposure,
        long previous,
        boolean jump,
        int maxBacklog,
        Optional<Terms> terms) {
      this(
          exposure,
          previous,
          jump,
          maxBacklog,
          true,
          Optional.empty(),
          Optional.empty(),
          terms,
          RequestIds.UNKNOWN);
    }

    Terms given() {
      return terms.orElse(Terms.NONE);
    }

    public Save with(Stored stored, Timestamp time, long request) {
      return new Save(
          exposure,
          previous,
          jump,
          maxBacklog,
          limitsLeaps,
          Optional.of(time),
          Optional.of(stored),
          terms,
          request);
    }

    /**
     * Why an exposure whose id is not taken may not be saved now.
     *
     * @param last the last saved exposure
     */
    Optional<Admission> refusal(Optional<ExposureRecord> last, int backlog) {
      long lastSaved = last.map(ExposureRecord::id).orElse(0L);
      if (previous < lastSaved) {
        return conflict(
            "previous is %s, but exposure %s has been saved since, and ids only rise; the next id is %s"
                .formatted(previous, lastSaved, lastSaved + 1));
      }
      if (!jump && previous != 0 && exposure.id() - previous > Ids.MAX_STEP) {
        return conflict(
            "id %s is over %s past previous %s; add jump=true if that is meant"
                .formatted(exposure.id(), Ids.MAX_STEP, previous));
      }
      if (previous > lastSaved) {
        return Optional.of(new Admission.TooEarly(lastSaved));
      }
      double lastMjd = last.map(ExposureRecord::mjd).orElse(exposure.mjd());
      Optional<String> step = Jumps.inTime(lastMjd, exposure.mjd());
      if (!jump && step.isPresent() && (limitsLeaps || exposure.mjd() < lastMjd)) {
        return conflict(
            "mjd %s is %s %s, that of exposure %s; add jump=true if that is meant"
                .formatted(exposure.mjd(), step.get(), lastMjd, lastSaved));
      }
      return backlog >= maxBacklog
          ? Optional.of(new Admission.Backlogged(backlog, maxBacklog))
          : Optional.empty();
    }

    private static Optional<Admission> conflict(String reason) {
      return Optional.of(new Admission.Conflict(reason));
    }
  }

  /** As one entry for each, in this order. It needs the feature level of timelines. */
  record SaveAll(List<Save> saves) implements Command {}

  /**
   * Gives an exposure whose rows lie in a group the file that its resend has written, since no
   * resend can make a lost group again. It needs the feature level of timelines.
   */
  record Refile(long exposureId, ContentHash hash, Stored rows) implements Command {}

  /**
   * Records the decisions of the exposures past {@code after}, up to {@code through}, all or none.
   *
   * @param cuts the ledger's count of them when the work began
   * @param recipe which those without premises keep for ever. In format 1 the upload fixed it
   * @param decisions their {@link ExposureFile}s, one after another. Empty in format 1, where the
   *     chunks hold one little-endian object id for each detection
   * @param sizes the bytes of each exposure's decision
   * @param hashes of each exposure's decision, which the digest chains
   * @param newObjects how many objects each exposure founds. Empty before release 3
   * @param follows the digest as of {@code after} that they were worked out on. Empty before
   *     release 4
   */
  record Decide(
      long after,
      long through,
      int cuts,
      int recipe,
      Optional<Stored> decisions,
      int[] sizes,
      List<DecisionHash> hashes,
      int[] newObjects,
      Optional<HistoryDigest> follows)
      implements Command {}

  /**
   * Every shard has a replica that has applied the exposures up to this one.
   *
   * @param waits those that are known. One of an exposure that is already published is ignored.
   */
  record Publish(long through, List<Wait> waits) implements Command {}

  /**
   * Says when unpublished exposures were acknowledged, so that any later leader can time them. It
   * needs the feature level of timelines.
   */
  record NoteAcknowledged(List<Ledger.Appended> times) implements Command {}

  /** How long an exposure took from acknowledgment to publication. */
  record Wait(long exposureId, double seconds) {}

  /**
   * Raises the delete watermark to the exposure that the replicas have synced.
   *
   * @param byMajority whether a {@link TileQuorum} of each shard will do, as when disks are nearly
   *     full. Otherwise all its replicas must have synced it
   * @param givenUp the nodes that the leader has given up for dead
   */
  @Tag("RaiseMark")
  record RaiseWatermark(TileReceipts tiles, boolean byMajority, List<Integer> givenUp)
      implements Command {}

  /** Format 1's way to raise the watermark, when every replica had synced this exposure. */
  record Trim(long through) implements Command {}

  /**
   * An operator gives up files that no node has.
   *
   * @param cuts the ledger's count of them before this one
   * @param deleteWatermark the watermark rises over lost files whose exposures every shard has on
   *     some replica
   * @param lastKept the exposures past this one, if there are any, are forgotten
   */
  record Cut(int cuts, @Tag("mark") long deleteWatermark, long lastKept) implements Command {}

  /**
   * Records a loss as release 4 does, if there has been a go-on or a cut since the last note, and
   * no timeline has begun. This command and those below need the feature level of editions.
   *
   * @param goOns how many the log has had
   * @param goOnsAtStart how many it had when the leader's process started. The first note after an
   *     upgrade takes those for long past
   * @param mjd now
   */
  record NoteLoss(int goOns, int goOnsAtStart, double mjd) implements Command {}

  /** Release 4's word of an operator that the last loss took the exposures up to this one. */
  record LostThrough(long exposureId) implements Command {}

  /** Adds riders to those that await the next exposure: all that are not logged yet, or none. */
  record Ride(List<Rider> riders) implements Command {}

  /** Takes effect if its number is the next. It needs the feature level of timelines. */
  record Declare(LoggedDeclaration declaration) implements Command {}

  /**
   * Forks the survey, unless its timelines account for these breaks. In a log of release 4, the
   * first one gives that release's losses their forks instead. It needs the level of timelines.
   *
   * @param id random
   * @param millis now
   */
  record BeginTimeline(long id, long millis, Forks.Breaks breaks) implements Command {}

  /** Lets uploads without a receipt in again, if the survey is still on this timeline. */
  record Reopen(long timeline) implements Command {}

  /** A claim or a write of the consumer groups' coordinator. It needs the level of timelines. */
  record Coordinate(CoordinatorState.Write write) implements Command {}
}
