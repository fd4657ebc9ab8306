package skytile.save.access;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import skytile.alert.Recipe;
import skytile.cluster.ClusterMap;
import skytile.cluster.FeatureLevel;
import skytile.cluster.Timeouts;
import skytile.exposure.DecidedExposure;
import skytile.exposure.Edition;
import skytile.exposure.ExposureRecord;
import skytile.exposure.HistoryDigest;
import skytile.save.ledger.Lineage;
import skytile.save.ledger.LoggedWithdrawal;
import skytile.save.ledger.Outlook;
import skytile.save.ledger.SurveyDeclarations;
import skytile.save.ledger.Timelines;
import skytile.save.ledger.Watermarks;
import skytile.world.Unavailable;

/**
 * The ledger as its readers see it: a cluster's own, or a mirror's copy. Any thread may call.
 * Futures may complete on the control thread, so what follows them must be brief.
 *
 * <p>A quorum read fails as {@code Unavailable} when no leader has a majority. A mirror answers one
 * from its copy, as of the last exposure that all its shards hold.
 */
public interface LedgerClient {
  /** A node or mirror that has not heard from a quorum for this long has lost touch. */
  Duration IN_TOUCH = Timeouts.LOST;

  /** The status, after a quorum read. */
  CompletableFuture<ClusterStatus> status();

  /** The same, but it need hold no other node than this one, and no counts of tiles. */
  default CompletableFuture<ClusterStatus> ownStatus() {
    return status();
  }

  /** The watermarks as last heard, and the nodes that this one can reach itself. */
  ClusterStatus lastStatus();

  /** The leader that this status would name, for callers that ask often. */
  default int lastLeader() {
    return lastStatus().leader();
  }

  /** The watermarks as last heard. */
  Watermarks lastWatermarks();

  /** What was last heard from a quorum, if anything has been. */
  Optional<QuorumContact> lastWord();

  /**
   * Throws {@link Unavailable} if this node has lost the leader or fallen behind, so that
   * subscribers fail over.
   *
   * @param until where the stream ends. A mirror serves a range that it holds in any state
   */
  void requireFitToStream(long until);

  /**
   * Throws {@link Unavailable} also at the first signs that another node would serve live streams
   * better. No stream is cut for those yet, but subscribers who ask are told, so that they can
   * move.
   */
  default void requireAsFitAsAny() {
    requireFitToStream(Long.MAX_VALUE);
  }

  /** Whether the cluster may have long had more than a read gives. Only a mirror's can. */
  default boolean isBehind() {
    return false;
  }

  /** The same, for an answer that was begun as of this exposure and is sent only now. */
  default boolean isStale(long asOf) {
    return false;
  }

  /** The exposures that may have come late here, in order. Only a mirror has any. */
  default List<Lapse> lapses() {
    return List.of();
  }

  /** Whether all of the cluster's members are known to have a {@code FeatureLevel}. */
  default boolean surveyHas(int featureLevel) {
    return map().filter(it -> it.has(featureLevel)).isPresent();
  }

  /** Whether the cluster may have more than a read gives, if only for a moment, as for a mirror. */
  default boolean mayTrail() {
    return false;
  }

  /**
   * Says whether the cluster has saved an exposure that a read which ended with this one lacked. If
   * so, it waits briefly until a read has all of them. It fails as {@link Unavailable}.
   */
  default CompletableFuture<Boolean> catchUpPast(long exposureId) {
    return CompletableFuture.completedFuture(false);
  }

  /** Whether this node has just lost the rest of its cluster. */
  default boolean isCutOff() {
    return false;
  }

  /** The last decided exposure, after a quorum read: no node has published past it. */
  CompletableFuture<Long> freshDecided();

  /** The first saved exposures that are at or past both the id and the time. A quorum read. */
  default CompletableFuture<List<ExposureRecord>> exposures(
      long fromId, double fromMjd, int limit) {
    return exposures(fromId, fromMjd, Double.POSITIVE_INFINITY, limit);
  }

  /** The same, without those that are past another time. */
  CompletableFuture<List<ExposureRecord>> exposures(
      long fromId, double fromMjd, double untilMjd, int limit);

  /**
   * The first saved exposures at or past an id, but perhaps not the newest. Those that this node
   * has heard to be published have their waits. It spares the leader and the log.
   */
  default CompletableFuture<List<ExposureRecord>> peekAtExposures(long fromId, int limit) {
    return exposures(fromId, 0, limit);
  }

  /** The next decided exposures at or past this id, or none after a while. It does not fail. */
  default CompletableFuture<List<DecidedExposure>> awaitDecided(long fromId) {
    return decided().awaitFrom(fromId);
  }

  /**
   * The digest of the exposures up to this id, which need not be that of an exposure. It is empty
   * if the id is past the last decided exposure. A quorum read.
   */
  default CompletableFuture<Optional<HistoryDigest>> digestAsOf(long exposureId) {
    return digestAsOf(exposureId, Lineage.NONE);
  }

  /** The same, but also empty unless the log continues this history. */
  CompletableFuture<Optional<HistoryDigest>> digestAsOf(long exposureId, Lineage within);

  /** The last published exposures, oldest first. A quorum read. */
  CompletableFuture<List<ExposureRecord>> latestPublished(int limit);

  /** The outlook, after a quorum read. */
  CompletableFuture<Outlook> outlook();

  /** All that was declared before this call, by a quorum read. A mirror gives what it has heard. */
  default CompletableFuture<SurveyDeclarations> declarations() {
    return outlook().thenApply(it -> new SurveyDeclarations(it.declarations()));
  }

  /** A mirror's copy of the outlook, which needs no read. A node keeps none. */
  default Optional<DatedOutlook> heardOutlook() {
    return Optional.empty();
  }

  /** The withdrawals of the exposures in a range of ids, in order. A quorum read. */
  CompletableFuture<List<LoggedWithdrawal>> withdrawals(long first, long last);

  /**
   * Whether all members have this {@link FeatureLevel}. This node's map may be older than the
   * leader's, so a no takes a quorum read.
   */
  default CompletableFuture<Boolean> allHave(int level) {
    return map().filter(it -> it.has(level)).isPresent()
        ? CompletableFuture.completedFuture(true)
        : freshMap().thenApply(map -> map.has(level));
  }

  /** The timelines, after a quorum read. */
  CompletableFuture<Timelines> timelines();

  /**
   * The id of the current timeline as last heard, if any has been. It changes before any exposure
   * of another timeline can be read here.
   */
  Optional<Long> lastTimeline();

  /** Calls back on the control thread whenever that may have changed. */
  void onTimeline(Runnable listener);

  /** A saved exposure's edition. Unless it has no columns, this takes a quorum read. */
  default CompletableFuture<Edition> edition(ExposureRecord exposure) {
    if (exposure.columnsMark() == 0) {
      return CompletableFuture.completedFuture(new Edition(exposure.recipe(), List.of()));
    }
    return outlook()
        .thenApply(
            outlook ->
                outlook
                    .edition()
                    .backAt(exposure)
                    .orElseThrow(
                        () ->
                            new Unavailable(
                                "the columns of exposure "
                                    + exposure.id()
                                    + " are not known here yet")));
  }

  /** The recipe of the next new exposure, as last heard. */
  int nextRecipe();

  /** The same with its columns, after a quorum read. */
  default CompletableFuture<Recipe> freshRecipe() {
    return outlook()
        .thenApply(outlook -> outlook.edition().columns())
        .thenApply(it -> Recipe.of(new Edition(nextRecipe(), it)));
  }

  /** The map, after a quorum read. */
  CompletableFuture<ClusterMap> freshMap();

  /** The newest map that this node has heard of. */
  Optional<ClusterMap> map();

  default DecisionTimes arrivals() {
    return decided().times();
  }

  /** For the control thread alone. */
  DecidedExposures decided();
}
