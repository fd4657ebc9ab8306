package skytile.save.access;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import skytile.cluster.ClusterMap;
import skytile.cluster.FeatureLevel;
import skytile.cluster.GivenUp;
import skytile.cluster.Member;
import skytile.cluster.Peers;
import skytile.cluster.ReplicaCalls;
import skytile.cluster.Request;
import skytile.cluster.ShardReach;
import skytile.cluster.Timeouts;
import skytile.exposure.Exposure;
import skytile.exposure.ExposureRecord;
import skytile.exposure.HistoryDigest;
import skytile.exposure.Rider;
import skytile.save.access.NodeReport.Timeliness;
import skytile.save.files.FileSettings;
import skytile.save.files.QuorumWrites;
import skytile.save.ledger.Admission;
import skytile.save.ledger.DeclarationService;
import skytile.save.ledger.Lineage;
import skytile.save.ledger.LoggedWithdrawal;
import skytile.save.ledger.Outlook;
import skytile.save.ledger.OutlookService;
import skytile.save.ledger.Payload;
import skytile.save.ledger.RequestIds;
import skytile.save.ledger.SurveyDeclarations;
import skytile.save.ledger.Terms;
import skytile.save.ledger.TimelineService;
import skytile.save.ledger.Timelines;
import skytile.save.ledger.Watermarks;
import skytile.world.Futures;
import skytile.world.Scheduler;
import skytile.world.Unavailable;
import skytile.world.World;

/** The cluster's ledger, as any node reaches it: through the leader of the log. */
public final class ClusterLedger implements LedgerClient {

  private final Scheduler loop;
  private final Peers peers;
  private final Heartbeat heartbeat;
  private final LeaderCalls leader;
  private final ReplicaCalls voters;
  private final DecidedExposures decided;
  private final Saves saves;
  private final ShardReach reach;
  private volatile Outlook lastOutlook = Outlook.EARLIER;

  public ClusterLedger(
      World world, Peers peers, Heartbeat heartbeat, QuorumWrites writes, FileSettings settings) {
    this.loop = world.loop();
    this.peers = peers;
    this.heartbeat = heartbeat;
    this.reach = new ShardReach(loop, peers.health(), heartbeat::map);
    heartbeat.onAnswer(reach::check);
    this.leader = new LeaderCalls(world.loop(), peers, heartbeat);
    this.voters = new ReplicaCalls(loop, peers, heartbeat::map);
    this.saves =
        new Saves(
            world,
            peers,
            leader,
            writes,
            new UploadReceipts(loop, this),
            settings,
            () -> map().filter(it -> it.has(FeatureLevel.TIMELINES)).isPresent());
    this.decided =
        new DecidedExposures(
            world.loop(),
            after -> leader.call(new LeaderRequests.AwaitDecided(after), Timeouts.ANSWER));
  }

  public CompletableFuture<Admission> save(Exposure exposure, long previous, boolean jump) {
    return save(exposure, previous, jump, Terms.NONE);
  }

  /**
   * An exposure that is saved comes with its receipt. After a failure, it may or may not be saved.
   */
  public CompletableFuture<Admission> save(
      Exposure exposure, long previous, boolean jump, Terms terms) {
    Optional<String> mixUp = terms.mixUp(exposure.id(), previous);
    if (mixUp.isPresent()) {
      return completedFuture(new Admission.Conflict(mixUp.get()));
    }
    long id = exposure.id();
    return saves
        .save(exposure, previous, jump, terms)
        .thenApply(
            answer -> {
              if (answer instanceof Admission.Saved) {
                loop.execute(() -> heartbeat.acknowledged(id));
              }
              return answer;
            });
  }

  /** The answer to content that is known to be saved under this id. */
  public CompletableFuture<Admission> repeat(long exposureId, Terms terms) {
    return new UploadReceipts(loop, this)
        .complete(
            exposureId, terms, new Admission.AlreadySaved(Optional.empty(), RequestIds.UNKNOWN));
  }

  /** Puts a request that is safe to repeat to whichever node leads. */
  public <R> CompletableFuture<R> askLeader(Request<R> request) {
    return leader.call(request, Timeouts.SLOW);
  }

  /** Logs a rider, which takes effect with the next exposure that is saved as new. */
  public CompletableFuture<Outlook> add(Rider rider) {
    return add(List.of(rider));
  }

  /** Logs all of these that are not logged yet, or none. */
  public CompletableFuture<Outlook> add(List<Rider> riders) {
    return leader.call(new OutlookService.AddRiders(riders), Timeouts.SLOW);
  }

  /** Lets uploads without a receipt in again after a fork, and gives the timelines before that. */
  public CompletableFuture<Timelines> reopen() {
    return askOfTimelines(new TimelineService.ReopenSurvey(), Timeouts.SLOW);
  }

  @Override
  public CompletableFuture<Timelines> timelines() {
    return askOfTimelines(new TimelineService.GetTimelines(), Timeouts.ANSWER);
  }

  private CompletableFuture<Timelines> askOfTimelines(Request<Timelines> request, Duration limit) {
    return allHave(FeatureLevel.TIMELINES)
        .thenCompose(
            have -> have ? leader.call(request, limit) : completedFuture(Timelines.EARLIER));
  }

  @Override
  public Optional<Long> lastTimeline() {
    return heartbeat.timeline();
  }

  @Override
  public void onTimeline(Runnable listener) {
    loop.execute(() -> heartbeat.onAnswer(listener));
  }

  /** Logs a declaration or its removal, and gives all that there are then. */
  public CompletableFuture<SurveyDeclarations> declare(DeclarationService.Declare order) {
    return allHave(FeatureLevel.TIMELINES)
        .thenCompose(
            have ->
                have
                    ? leader.call(order, Timeouts.SLOW)
                    : Futures.unavailable(
                        "this needs release 5 on every node; give the order again once all have"
                            + " it"));
  }

  @Override
  public CompletableFuture<Outlook> outlook() {
    Outlook known = lastOutlook;
    return leader
        .call(new OutlookService.GetOutlook(known.mark()), Timeouts.ANSWER)
        .thenApply(
            answer -> {
              Outlook whole = answer.completedBy(known);
              lastOutlook = whole;
              return whole;
            });
  }

  @Override
  public CompletableFuture<List<LoggedWithdrawal>> withdrawals(long first, long last) {
    return leader.call(new OutlookService.GetWithdrawals(first, last), Timeouts.ANSWER);
  }

  @Override
  public int nextRecipe() {
    return FeatureLevel.recipeAt(map().map(ClusterMap::featureLevel).orElse(FeatureLevel.OWN));
  }

  /** The operator's order to go on without files that no node has. Says what was given up. */
  public CompletableFuture<String> giveUpLostFiles(GivenUp without) {
    return leader.call(new LeaderRequests.GiveUpLostFiles(without.nodes()), Timeouts.SLOW);
  }

  /** Voids this node's receipts, and gives the files that it must hold. */
  CompletableFuture<List<Payload.InFile>> rejoin() {
    return leader.call(new LeaderRequests.RecordRejoin(peers.self()), Timeouts.SLOW);
  }

  @Override
  public CompletableFuture<ClusterStatus> status() {
    return leader.call(new LeaderRequests.GetStatus(), Timeouts.ANSWER);
  }

  @Override
  public CompletableFuture<ClusterStatus> ownStatus() {
    return leader.call(new LeaderRequests.GetStatusOf(peers.self()), Timeouts.ANSWER);
  }

  @Override
  public ClusterStatus lastStatus() {
    Optional<ClusterMap> map = map();
    Map<Integer, List<Integer>> shards = map.map(ClusterMap::shardsByNode).orElse(Map.of());
    List<ClusterStatus.Node> nodes =
        map.map(ClusterMap::members).orElseGet(peers::known).stream()
            .map(
                member ->
                    new ClusterStatus.Node(
                        member,
                        map.isPresent() && map.get().voters().contains(member.id()),
                        shards.getOrDefault(member.id(), List.of()).size(),
                        peers.health().heardWithin(member.id(), Timeouts.SILENT),
                        member.id() == peers.self() ? heartbeat.logWaitingFor() : "",
                        Optional.of(heartbeat.version()).filter(_ -> member.id() == peers.self())))
            .toList();
    double waitSeconds = heartbeat.timeliness().map(Timeliness::oldestWaitSeconds).orElse(0.0);
    return new ClusterStatus(
        heartbeat.ownWatermarks(),
        lastLeader(),
        nodes,
        map.map(
                known ->
                    ClusterStatus.Tiles.of(
                        known, (node, _) -> peers.health().heardWithin(node, Timeouts.SILENT)))
            .orElse(new ClusterStatus.Tiles(0, 0, 0)),
        new ClusterStatus.Flow(waitSeconds, waitSeconds, true),
        "",
        lastLeader() == Heartbeat.NOBODY ? List.of(ClusterStatus.whyNoLeader(nodes)) : List.of());
  }

  @Override
  public int lastLeader() {
    return heartbeat.answeredWithin(Timeouts.SILENT) ? heartbeat.leader() : Heartbeat.NOBODY;
  }

  @Override
  public Watermarks lastWatermarks() {
    return heartbeat.watermarks();
  }

  @Override
  public Optional<QuorumContact> lastWord() {
    return heartbeat
        .sinceAnswer()
        .filter(_ -> !isCutOff())
        .map(
            age -> {
              long last = heartbeat.watermarks().lastDecided();
              Lineage known = decided.lineage();
              return new QuorumContact(
                  known.exposureId() >= last ? known : Lineage.unstamped(last), age.toMillis());
            });
  }

  @Override
  public void requireFitToStream(long until) {
    if (!heartbeat.answeredWithin(IN_TOUCH)) {
      throw new Unavailable("this node has lost touch with the cluster");
    }
    if (heartbeat.isBehind()) {
      throw new Unavailable("this node has fallen behind the others; try another");
    }
    requireReach(Timeouts.SLOW);
  }

  @Override
  public void requireAsFitAsAny() {
    requireFitToStream(Long.MAX_VALUE);
    if (isCutOff()) {
      throw new Unavailable("this node hears neither a leader nor most voters");
    }
    requireReach(Timeouts.LATE);
  }

  private void requireReach(Duration grace) {
    Optional<List<Integer>> lost = reach.lostFor(grace);
    if (lost.isPresent()) {
      throw new Unavailable(
          "this node cannot reach any of the nodes %s, which hold a shard; try another"
              .formatted(lost.get()));
    }
  }

  /** In an election most voters still answer. A leader that is cut off still answers itself. */
  @Override
  public boolean isCutOff() {
    if (heartbeat.leader() != peers.self() && heartbeat.answeredWithin(Timeouts.LATE)) {
      return false;
    }
    List<Integer> voters = map().map(ClusterMap::voters).orElse(List.of());
    return 2 * voters.stream().filter(it -> peers.health().heardWithin(it, Timeouts.LATE)).count()
        <= voters.size();
  }

  @Override
  public CompletableFuture<Long> freshDecided() {
    return leader.call(new LeaderRequests.GetDecided(), Timeouts.ANSWER);
  }

  @Override
  public CompletableFuture<List<ExposureRecord>> exposures(
      long fromId, double fromMjd, double untilMjd, int limit) {
    return leader.call(
        new LeaderRequests.GetExposures(fromId, fromMjd, untilMjd, limit), Timeouts.ANSWER);
  }

  @Override
  public CompletableFuture<List<ExposureRecord>> peekAtExposures(long fromId, int limit) {
    long published = heartbeat.watermarks().lastPublished();
    return map().filter(it -> it.has(FeatureLevel.TIMELINES)).isPresent()
        ? voters.askVoter(
            new ReplicaCalls.Patience(Timeouts.SILENT, Timeouts.ANSWER),
            new LeaderRequests.PeekAtExposures(fromId, limit, decided.lineage(), published))
        : exposures(fromId, 0, limit);
  }

  @Override
  public CompletableFuture<Optional<HistoryDigest>> digestAsOf(long exposureId, Lineage within) {
    return leader.call(new LeaderRequests.GetDigest(exposureId, within), Timeouts.ANSWER);
  }

  @Override
  public CompletableFuture<List<ExposureRecord>> latestPublished(int limit) {
    return leader.call(new LeaderRequests.GetLatestPublished(limit), Timeouts.ANSWER);
  }

  /** Adds or changes a member. Shards and votes then move by themselves. */
  public CompletableFuture<Boolean> putMember(Member member) {
    return leader.call(new LeaderRequests.PutMember(member), Timeouts.SLOW);
  }

  /** Forgets a member. Fails as {@code BadInput} while it still has shards or a vote. */
  public CompletableFuture<Boolean> dropMember(int node) {
    return leader.call(new LeaderRequests.DropMember(node), Timeouts.SLOW);
  }

  @Override
  public CompletableFuture<ClusterMap> freshMap() {
    return leader.call(new LeaderRequests.GetMap(), Timeouts.ANSWER);
  }

  @Override
  public Optional<ClusterMap> map() {
    return heartbeat.map();
  }

  @Override
  public DecidedExposures decided() {
    return decided;
  }
}
