package skytile.control;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.cluster.ClusterMap;
import skytile.cluster.Member;
import skytile.cluster.PeerHealth;
import skytile.cluster.Peers;
import skytile.cluster.Timeouts;
import skytile.save.access.ClusterStatus;
import skytile.save.access.NodeReport;
import skytile.save.access.NodeReport.Timeliness;
import skytile.save.files.FileName;
import skytile.save.files.LocalFiles;
import skytile.save.ledger.Command;
import skytile.save.ledger.Ledger;
import skytile.save.ledger.LedgerStateMachine;
import skytile.save.ledger.Payload;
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
  private enum Duty {
    PUBLISH,
    RAISE_WATERMARK,
    REMAP,
    CHANGE_VOTERS,
    SET_VOTERS,
    HAND_OVER
  }

  private static final Logger LOG = LoggerFactory.getLogger(LeaderDuties.class);

  private final int self;
  private final Peers peers;
  private final LocalFiles files;
  private final long slackBytes;
  private final LostFiles lostFiles;
  private final long term;
  private final World world;
  private final LedgerStateMachine stateMachine;
  private final ReplicatedLog log;
  private final PublishTimer timer;
  private final NodeReports reports;
  private final Rebalancer rebalancer;
  private final Set<Duty> underWay = new HashSet<>();
  private List<Member> votersOfLog = List.of();

  // Each of these takes a pass over the members, so heartbeats get them as of the last tick.
  private List<PeerHealth.Absence> absences;
  private int leastMemoryMib;
  private double alertWaitSeconds;

  LeaderDuties(
      Peers peers,
      LocalFiles files,
      World world,
      LedgerStateMachine stateMachine,
      ReplicatedLog log,
      PublishTimer timer,
      Duration deadAfter,
      long slackBytes) {
    this.self = peers.self();
    this.peers = peers;
    this.files = files;
    this.slackBytes = slackBytes;
    this.term = stateMachine.term();
    this.world = world;
    this.stateMachine = stateMachine;
    this.log = log;
    this.timer = timer;
    this.reports = new NodeReports(world.loop(), peers.health());
    this.rebalancer = new Rebalancer(world.background(), reports, deadAfter);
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
            : Math.max(
                ledger.custody().deleteWatermark(),
                reports.lastWithoutFiles(map(), ledger.lastPublished()));
    return Math.max(forWatermark, Math.max(rebalancer.syncThrough(), lostFiles.syncThrough()));
  }

  CompletableFuture<String> giveUpLostFiles() {
    return lostFiles.giveUp();
  }

  int leastMemoryMib() {
    return leastMemoryMib;
  }

  List<PeerHealth.Absence> absencesFor(int node) {
    return map().voters().contains(node) ? absences : List.of();
  }

  void hear(NodeReport report) {
    reports.add(report);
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
    double forAlerts = reports.alertWaitSeconds(members);
    return new ClusterStatus(
        ledger.watermarks(),
        self,
        members.stream()
            .map(
                it ->
                    reports.node(
                        map(), it, ledger.custody().deleteWatermark(), ledger.lastDecided()))
            .toList(),
        tiles,
        new ClusterStatus.Flow(
            Math.max(timer.oldestSeconds(ledger), forAlerts),
            Math.max(timer.stalledSeconds(ledger), forAlerts),
            reports.takesUploads(map())));
  }

  Timeliness timeliness() {
    Ledger ledger = stateMachine.ledger();
    return new Timeliness(
        ledger.alertCounts(), Math.max(timer.oldestSeconds(ledger), alertWaitSeconds));
  }

  void tick() {
    ClusterMap map = map();
    absences = reports.noteAbsences(map);
    leastMemoryMib = reports.leastMemoryMib(map);
    alertWaitSeconds = reports.alertWaitSeconds(map.members());
    raiseWatermark(map);
    // The map says who should vote, so a change that a deposed leader began is finished here.
    List<Member> voters = votersOfMap();
    if (!voters.equals(votersOfLog)) {
      start(
          Duty.SET_VOTERS,
          () -> log.setVoters(voters).thenRunAsync(() -> votersOfLog = voters, world.loop()));
    }
    if (!underWay.contains(Duty.REMAP)) {
      nextMap(map).ifPresent(next -> start(Duty.REMAP, () -> stateMachine.record(next)));
    }
    rebalancer
        .nextVoters(map)
        .ifPresent(
            next ->
                start(
                    Duty.CHANGE_VOTERS,
                    () -> new VoterChange(world.loop(), peers, stateMachine, next).start()));
    if (!underWay.contains(Duty.HAND_OVER) && reports.hasListenedFor(Timeouts.ANSWER)) {
      needs(map).ifPresent(this::offerTheLead);
    }
  }

  /**
   * The watermark waits for all replicas, so that what is below it survives the loss of any two. On
   * a nearly full disk a majority will do and no slack is kept, since ingest would otherwise stop.
   * Nor is the slack kept up to a file that no voter has, which the voters would wait for in vain.
   */
  private void raiseWatermark(ClusterMap map) {
    Ledger ledger = stateMachine.ledger();
    boolean isShort = reports.isShortOfSpace(map);
    long synced = reports.synced(map, replicas -> isShort ? replicas / 2 + 1 : replicas);
    long lost = reports.lastWithoutFiles(map, ledger.lastPublished());
    (lost > ledger.custody().deleteWatermark() && !isShort
            ? ledger.dueWatermark(Math.min(synced, lost), 0)
            : ledger.dueWatermark(synced, isShort ? 0 : slackBytes))
        .stream()
            .mapToObj(
                deleteWatermark ->
                    new Command.RaiseWatermark(reports.receipts(map, deleteWatermark), isShort))
            .filter(ledger::allows)
            .forEach(raise -> start(Duty.RAISE_WATERMARK, () -> stateMachine.record(raise)));
  }

  private Optional<Command> nextMap(ClusterMap map) {
    Ledger ledger = stateMachine.ledger();
    return rebalancer
        .step(map, ledger.lastDecided())
        .map(
            next ->
                new Command.Move(
                    next, reports.receipts(map, ledger.custody().deleteWatermark()), 0, List.of()))
        .filter(ledger::allows)
        .map(Command.class::cast)
        .or(() -> withRaisedFeatureLevel(map).map(Command.Remap::new));
  }

  /**
   * What has kept this leader from deciding for a while, if anything: no replica of some shard
   * reports to it, or rows have yet to reach it, as behind a narrow link.
   */
  private Optional<Controller.HasAll> needs(ClusterMap map) {
    List<Integer> unheard =
        map.replicas().stream()
            .filter(
                nodes -> nodes.stream().allMatch(node -> reports.silentFor(node, Timeouts.ANSWER)))
            .findFirst()
            .orElse(List.of());
    Ledger ledger = stateMachine.ledger();
    List<FileName> rows =
        timer.oldestSeconds(ledger) < Timeouts.ANSWER.toSeconds()
            ? List.of()
            : ledger
                .held(ledger.lastDecided(), Long.MAX_VALUE, Integer.MAX_VALUE, Integer.MAX_VALUE)
                .stream()
                .flatMap(held -> held.files().stream())
                .map(Payload.InFile::name)
                .toList();
    return Optional.of(new Controller.HasAll(unheard, rows))
        .filter(_ -> !unheard.isEmpty() || !rows.stream().allMatch(files::canRead));
  }

  /**
   * Hands over only to a voter that has what this leader lacks, so the lead cannot go round in a
   * circle. The leader first puts the same question to itself, since a node that answers its ping
   * is merely late with a heartbeat.
   */
  private void offerTheLead(Controller.HasAll needs) {
    List<Integer> heirs =
        map().voters().stream().filter(node -> node != self && reports.isReady(node)).toList();
    if (!heirs.isEmpty()) {
      int heir = heirs.get(world.random().nextInt(heirs.size()));
      start(
          Duty.HAND_OVER,
          () ->
              peers
                  .call(self, needs, Timeouts.ANSWER)
                  .thenCompose(
                      own ->
                          own ? completedFuture(false) : peers.call(heir, needs, Timeouts.ANSWER))
                  .thenCompose(
                      isBetter -> isBetter ? handOver(heir, needs) : completedFuture(null)));
    }
  }

  private CompletableFuture<Void> handOver(int heir, Controller.HasAll needs) {
    LOG.warn(
        "handing over to node {}, which reaches one of the nodes {} and has the {} files that wait",
        heir,
        needs.nodes(),
        needs.files().size());
    return log.handOver(heir);
  }

  private Optional<ClusterMap> withRaisedFeatureLevel(ClusterMap map) {
    int common = reports.commonFeatureLevel(map);
    return common > map.featureLevel()
        ? Optional.of(map.withFeatureLevel(common))
        : Optional.empty();
  }

  private void publish() {
    Ledger ledger = stateMachine.ledger();
    if (ledger.lastPublished() < ledger.lastDecided()
        && !underWay.contains(Duty.PUBLISH)
        && stateMachine.term() == term) {
      long through =
          Math.min(ledger.lastDecided(), reports.appliedSomewhere(map(), ledger.lastPublished()));
      if (through > ledger.lastPublished()) {
        start(Duty.PUBLISH, () -> stateMachine.record(timer.publish(ledger, through)));
      }
    }
  }

  /**
   * Runs at most one of each duty at a time. One that fails is retried by a later tick or report.
   */
  private void start(Duty duty, Supplier<CompletableFuture<Void>> work) {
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

  boolean logHasTheMapsVoters() {
    return !underWay.contains(Duty.SET_VOTERS) && votersOfMap().equals(votersOfLog);
  }

  private List<Member> votersOfMap() {
    ClusterMap map = map();
    return map.members().stream().filter(member -> map.voters().contains(member.id())).toList();
  }

  private ClusterMap map() {
    return stateMachine.ledger().map().orElseThrow();
  }
}
