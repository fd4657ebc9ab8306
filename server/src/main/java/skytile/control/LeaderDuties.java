package skytile.control;

import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.cluster.ClusterMap;
import skytile.cluster.FeatureLevel;
import skytile.cluster.GivenUp;
import skytile.cluster.Member;
import skytile.cluster.PeerHealth;
import skytile.cluster.Peers;
import skytile.cluster.Replication;
import skytile.cluster.ShardReach;
import skytile.cluster.Timeouts;
import skytile.save.access.ClusterStatus;
import skytile.save.access.NodeReport;
import skytile.save.access.NodeReport.Timeliness;
import skytile.save.files.LocalFiles;
import skytile.save.ledger.Command;
import skytile.save.ledger.Custody;
import skytile.save.ledger.Ledger;
import skytile.save.ledger.LedgerStateMachine;
import skytile.save.ledger.TileQuorum;
import skytile.save.log.ReplicatedLog;
import skytile.world.Futures;
import skytile.world.World;

/**
 * What the leader does in one term: it records the published watermark, raises the delete
 * watermark, moves shards and votes, and hands over to a voter that has what it lacks. Each duty is
 * derived from the ledger and the nodes' reports, so a new leader takes over unfinished work with
 * no hand-off. The control thread owns it.
 */
final class LeaderDuties {
  private enum Task {
    NOTE_ACKNOWLEDGED,
    PUBLISH,
    RAISE_WATERMARK,
    REMAP,
    CHANGE_VOTERS,
    SET_VOTERS,
    TRY_LINK,
    SHOW_LOG,
    HAND_OVER
  }

  private static final Logger LOG = LoggerFactory.getLogger(LeaderDuties.class);

  /** A link that carries this in a trial gets an ordinary exposure out in about half a second. */
  private static final int TRIAL_BYTES = 16 << 20;

  private final int self;
  private final Peers peers;
  private final OwnDuties ownDuties;
  private final Succession succession;
  private final Replication replication;
  private final long slackBytes;
  private final LostFiles lostFiles;
  private final long term;
  private final World world;
  private final LedgerStateMachine stateMachine;
  private final ReplicatedLog log;
  private final PublishTimer timer;
  private final Headway headway;
  private final NodeReports reports;
  private final Rebalancer rebalancer;
  private final HomeReceipts homeReceipts;
  private final Set<Task> underWay = new HashSet<>();
  private List<Member> votersOfLog = List.of();
  private int showings;

  /** The log counts a new voter before the others know of it, and could elect with it. */
  private List<Integer> joining = List.of();

  // Each of these takes a pass over the members, so heartbeats get them as of the last tick.
  private List<PeerHealth.Absence> absences;
  private List<PeerHealth.Absence> deadShardsAbsences = List.of();
  private List<Integer> yielding = List.of();
  private int leastMemoryMib;
  private double alertWaitSeconds;

  LeaderDuties(
      Peers peers,
      OwnDuties ownDuties,
      LocalFiles files,
      World world,
      LedgerStateMachine stateMachine,
      ReplicatedLog log,
      PublishTimer timer,
      Due due,
      Due longDue,
      LeadZone leadZone,
      Replication replication,
      Duration deadAfter,
      long slackBytes) {
    this.replication = replication;
    this.self = peers.self();
    this.peers = peers;
    this.ownDuties = ownDuties;
    this.slackBytes = slackBytes;
    this.term = stateMachine.term();
    this.world = world;
    this.stateMachine = stateMachine;
    this.log = log;
    this.timer = timer;
    Ledger ledger = stateMachine.ledger();
    this.headway =
        new Headway(
            world.loop(),
            ledger.lastPublished(),
            Duration.ofMillis((long) (1000 * timer.stalledSeconds(ledger))),
            ownDuties.hasStalledHere());
    this.reports = new NodeReports(world.loop(), peers, due);
    this.succession = new Succession(world.loop(), peers, files, log, reports, longDue, leadZone);
    this.homeReceipts = new HomeReceipts(world.loop(), peers, reports);
    this.rebalancer =
        new Rebalancer(world.background(), reports, homeReceipts::hasVouched, deadAfter);
    this.absences = peers.health().absences();
    this.lostFiles = new LostFiles(world.loop(), peers, stateMachine, reports);
  }

  long term() {
    return term;
  }

  long syncThrough() {
    Ledger ledger = stateMachine.ledger();
    long forWatermark =
        reports.isShortOfSpace(map())
            ? ledger.lastPublished()
            : Math.max(ledger.custody().deleteWatermark(), reports.lastWithoutFiles(ledger));
    return Math.max(forWatermark, Math.max(rebalancer.syncThrough(), lostFiles.syncThrough()));
  }

  CompletableFuture<String> giveUpLostFiles(GivenUp without) {
    return lostFiles.giveUp(without);
  }

  int leastMemoryMib() {
    return leastMemoryMib > 0 ? leastMemoryMib : map().leastMemoryMib();
  }

  List<PeerHealth.Absence> absencesFor(int node) {
    return map().voters().contains(node) ? absences : deadShardsAbsences;
  }

  boolean takesFiles(int node) {
    return reports
        .fresh(node)
        .map(last -> last.report().files())
        .filter(files -> files.waitingFor().isEmpty() && !files.isShortOfSpace())
        .isPresent();
  }

  List<Integer> yielding() {
    return yielding;
  }

  void hear(NodeReport report) {
    reports.add(report);
    reports.callBack(report.node());
    // At once, so that an upgraded cluster has its new recipe by the time that it is ready.
    if (report.featureLevel() > map().featureLevel()) {
      raiseFeatureLevel(map());
    }
    publish();
  }

  ClusterStatus status() {
    return statusOf(map().members(), ClusterStatus.Tiles.of(map(), reports::serves));
  }

  ClusterStatus statusOf(int node) {
    return statusOf(map().member(node).stream().toList(), new ClusterStatus.Tiles(0, 0, 0));
  }

  private ClusterStatus statusOf(List<Member> members, ClusterStatus.Tiles tiles) {
    Ledger ledger = stateMachine.ledger();
    List<Integer> inLog = log.voters().stream().filter(it -> !joining.contains(it)).toList();
    List<Integer> due = rebalancer.dueVoters(map());
    double forAlerts = reports.alertWaitSeconds(members);
    var statuses =
        new NodeStatuses(reports, map(), ledger.custody().deleteWatermark(), ledger.lastDecided());
    return new ClusterStatus(
        ledger.watermarks(),
        self,
        members.stream()
            .map(statuses::of)
            .map(
                node ->
                    (node.voter() || due.contains(node.member().id()))
                            && !inLog.contains(node.member().id())
                        ? node.waitingAlsoFor(
                            "the log has yet to take it in as a voter; if that lasts, check that"
                                + " the leader can call its port "
                                + node.member().logPort())
                        : node)
            .toList(),
        tiles,
        new ClusterStatus.Flow(
            Math.max(timer.oldestSeconds(ledger), forAlerts),
            Math.max(timer.stalledSeconds(ledger), forAlerts),
            reports.takesUploads(map())),
        peers.duties().failing().stream()
            .findFirst()
            .map(failure -> "Node %s leads, and %s".formatted(self, failure.words()))
            .orElse(""),
        hazards(map(), inLog, due));
  }

  private List<String> hazards(ClusterMap map, List<Integer> inLog, List<Integer> due) {
    return Stream.of(
            Hazards.tooFewReplicas(map, replication),
            Hazards.lowReplicasSetting(map, reports),
            Hazards.lostHalfOfTwo(map, log.voters(), reports)
                .or(() -> Hazards.votesYetToCome(inLog, due)),
            Hazards.zoneWithTooManyVotes(map),
            Hazards.misnamedGroup(stateMachine.ledger()),
            rebalancer.waitForRoom())
        .flatMap(Optional::stream)
        .toList();
  }

  Timeliness timeliness() {
    Ledger ledger = stateMachine.ledger();
    return new Timeliness(
        ledger.alertCounts(), Math.max(timer.oldestSeconds(ledger), alertWaitSeconds));
  }

  void tick() {
    ClusterMap map = map();
    if (!map.has(FeatureLevel.OLDEST_SERVED)) {
      giveWayToEarlierVoter();
      return;
    }
    absences = reports.noteAbsences(map);
    deadShardsAbsences = ShardReach.ofDeadShards(map, absences);
    leastMemoryMib = reports.leastMemoryMib(map);
    alertWaitSeconds = reports.alertWaitSeconds(map.members());
    yielding = succession.yielding(map);
    ownDuties.judge(reports.isInTouchWithMajority(map), succession.isOutdone(map));
    judgeHeadway(map);
    if (timer.oldestSeconds(stateMachine.ledger()) >= Timeouts.SLOW.toSeconds()
        && headway.hasMoved()) {
      start(Task.TRY_LINK, () -> tryLink(map));
    }
    showLogToNextAbsent(map);
    noteAcknowledged();
    raiseWatermark(map);
    // The map says who should vote, so a change that a deposed leader began is finished here.
    List<Member> voters = votersOfMap();
    if (!voters.equals(votersOfLog)) {
      start(Task.SET_VOTERS, () -> setVoters(voters));
    }
    homeReceipts.collect(stateMachine.ledger().custody(), map);
    if (!underWay.contains(Task.REMAP)) {
      nextMap(map).ifPresent(next -> start(Task.REMAP, () -> stateMachine.record(next)));
    }
    rebalancer
        .nextVoters(map)
        .ifPresent(
            next ->
                start(
                    Task.CHANGE_VOTERS,
                    () -> new VoterChange(world.loop(), peers, stateMachine, next).start()));
    if (!underWay.contains(Task.HAND_OVER) && reports.hasListenedFor(Timeouts.ANSWER)) {
      start(
          Task.HAND_OVER,
          () ->
              succession.consider(
                  map, stateMachine.ledger(), timer.oldestSeconds(stateMachine.ledger())));
    }
  }

  private CompletableFuture<Void> setVoters(List<Member> voters) {
    List<Integer> before = log.voters();
    joining =
        voters.stream()
            .map(Member::id)
            .filter(it -> !before.contains(it) || joining.contains(it))
            .toList();
    return log.setVoters(voters)
        .thenRunAsync(
            () -> {
              votersOfLog = voters;
              joining = List.of();
            },
            world.loop());
  }

  /** A member that no leader hears may be leading a history of its own. Voters hear from Raft. */
  private void showLogToNextAbsent(ClusterMap map) {
    List<Member> absent =
        absences.stream()
            .filter(it -> !map.voters().contains(it.node()))
            .flatMap(it -> map.member(it.node()).stream())
            .toList();
    if (!absent.isEmpty()) {
      start(Task.SHOW_LOG, () -> log.showTo(absent.get(Math.floorMod(showings++, absent.size()))));
    }
  }

  /** A backlog that moves may still go at the pace of this node's link. It ends after a rest. */
  private CompletableFuture<Void> tryLink(ClusterMap map) {
    Futures.listen(
        world.loop(),
        peers.linkTrials().shortfall(map, TRIAL_BYTES),
        ownDuties::triedLink,
        _ -> {});
    CompletableFuture<Void> rested = new CompletableFuture<>();
    world.loop().schedule(Timeouts.LASTING, () -> rested.complete(null));
    return rested;
  }

  private void judgeHeadway(ClusterMap map) {
    Ledger ledger = stateMachine.ledger();
    if (headway.observe(ledger.lastPublished(), ledger.lastSaved())) {
      ownDuties.published();
    } else if (ledger.lastPublished() < ledger.lastSaved() && noLeaderCouldPublish(map)) {
      headway.excuse();
    } else if (headway.isOverdue()) {
      ownDuties.stalled();
    }
  }

  /** A shard is dead, or no keeper has the rows that must be decided next. */
  private boolean noLeaderCouldPublish(ClusterMap map) {
    Ledger ledger = stateMachine.ledger();
    return !reports.hasLiveReplicas(map)
        || (ledger.lastPublished() == ledger.lastDecided()
            && ledger
                .custody()
                .logged()
                .filter(it -> it.file().name().exposureId() > ledger.lastDecided())
                .min(Comparator.comparingLong(Custody.Logged::number))
                .filter(
                    next ->
                        reports.allVotersLack(map, next.number())
                            || reports.noKeeperGets(map, next.file()))
                .isPresent());
  }

  /**
   * The watermark waits for all replicas, so that what is below it survives the loss of any two. On
   * a nearly full disk no slack is kept, and replicas that are a majority of the voters will do,
   * since ingest would otherwise stop. Fewer would make the loss of a few disks that of exposures.
   * Nor is the slack kept up to a file that no keeper has, which they would wait for in vain.
   */
  private void raiseWatermark(ClusterMap map) {
    Ledger ledger = stateMachine.ledger();
    boolean isShort = reports.isShortOfSpace(map);
    List<Integer> givenUp = isShort ? rebalancer.stranded(map) : List.of();
    long synced =
        isShort
            ? reports.synced(new TileQuorum(map, givenUp))
            : reports.synced(map, replicas -> replicas);
    long lost = reports.lastWithoutFiles(ledger);
    (lost > ledger.custody().deleteWatermark() && !isShort
            ? ledger.dueWatermark(Math.min(synced, lost), 0)
            : ledger.dueWatermark(synced, isShort ? 0 : slackBytes))
        .stream()
            .mapToObj(
                deleteWatermark ->
                    new Command.RaiseWatermark(
                        reports.receipts(map, deleteWatermark), isShort, givenUp))
            .filter(ledger::allows)
            .forEach(raise -> start(Task.RAISE_WATERMARK, () -> stateMachine.record(raise)));
  }

  private Optional<Command> nextMap(ClusterMap map) {
    Ledger ledger = stateMachine.ledger();
    return rebalancer
        .step(map, ledger.lastDecided())
        .map(
            next ->
                new Command.Move(
                    next,
                    reports.receipts(map, ledger.custody().deleteWatermark()),
                    0,
                    List.of(),
                    homeReceipts.forMove(map, next)))
        .filter(ledger::allows)
        .map(Command.class::cast)
        .or(() -> asReported(map).map(Command.Remap::new));
  }

  /** The next map, if the members' settings call for a change. */
  private Optional<ClusterMap> asReported(ClusterMap map) {
    int replicas = Math.min(reports.commonReplicas(map), map.holders());
    if (replicas > map.charter().replicas()) {
      return Optional.of(map.withReplicaCount(replicas));
    }
    return leastMemoryMib == map.leastMemoryMib()
        ? Optional.empty()
        : Optional.of(map.withLeastMemoryMib(leastMemoryMib));
  }

  private void raiseFeatureLevel(ClusterMap map) {
    int level = reports.dueFeatureLevel(map, log.voters());
    if (level > map.featureLevel()) {
      start(Task.REMAP, () -> stateMachine.record(new Command.Remap(map.withFeatureLevel(level))));
    }
  }

  /** A node that was upgraded too early must not stop the cluster by leading it. */
  private void giveWayToEarlierVoter() {
    if (reports.hasListenedFor(Timeouts.ANSWER)) {
      log.voters().stream()
          .filter(node -> reports.isReady(node) && node != self)
          .findFirst()
          .ifPresent(heir -> start(Task.HAND_OVER, () -> log.handOver(heir)));
    }
  }

  private void noteAcknowledged() {
    timer
        .note(stateMachine.ledger())
        .filter(_ -> map().has(FeatureLevel.TIMELINES))
        .ifPresent(note -> start(Task.NOTE_ACKNOWLEDGED, () -> stateMachine.record(note)));
  }

  private void publish() {
    Ledger ledger = stateMachine.ledger();
    if (ledger.lastPublished() < ledger.lastDecided()
        && !underWay.contains(Task.PUBLISH)
        && stateMachine.term() == term) {
      long through =
          Math.min(ledger.lastDecided(), reports.appliedSomewhere(map(), ledger.lastPublished()));
      if (through > ledger.lastPublished()) {
        start(Task.PUBLISH, () -> stateMachine.record(timer.publish(ledger, through)));
      }
    }
  }

  /**
   * Runs at most one of each duty at a time. One that fails is retried by a later tick or report.
   */
  private void start(Task duty, Supplier<CompletableFuture<Void>> work) {
    if (underWay.add(duty)) {
      Futures.listen(
          world.loop(),
          work.get(),
          _ -> {
            underWay.remove(duty);
            publish();
          },
          failure -> {
            underWay.remove(duty);
            LOG.info("{} did not finish: {}", duty, failure.getMessage());
          });
    }
  }

  /** A voter that could take over from a leader that is stopping. */
  Optional<Integer> heir() {
    return map().voters().stream()
        .filter(node -> node != self && reports.isReady(node))
        .min(
            Comparator.comparing((Integer node) -> !reports.isWell(node))
                .thenComparing(node -> reports.fitness(map(), node))
                .thenComparing(node -> !reports.isInLeadZone(node))
                .thenComparing(peers.distances()::to));
  }

  /** How many shards no replica has just reported that it serves. */
  int unservedShards() {
    return ClusterStatus.Tiles.of(map(), reports::serves).unavailable();
  }

  boolean logHasTheMapsVoters() {
    return !underWay.contains(Task.SET_VOTERS) && votersOfMap().equals(votersOfLog);
  }

  private List<Member> votersOfMap() {
    ClusterMap map = map();
    return map.members().stream().filter(member -> map.voters().contains(member.id())).toList();
  }

  private ClusterMap map() {
    return stateMachine.ledger().map().orElseThrow();
  }
}
