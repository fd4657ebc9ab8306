package skytile.control;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import skytile.cluster.ClusterClock;
import skytile.cluster.ClusterMap;
import skytile.cluster.Duty;
import skytile.cluster.FeatureLevel;
import skytile.cluster.GivenUp;
import skytile.cluster.Peers;
import skytile.cluster.Replication;
import skytile.cluster.Request;
import skytile.cluster.Timeouts;
import skytile.exposure.ExposureRecord;
import skytile.save.access.ClusterStatus;
import skytile.save.access.Heartbeat;
import skytile.save.access.HistoryCheck;
import skytile.save.access.LeaderRequests;
import skytile.save.access.NodeReport;
import skytile.save.access.NodeReport.Timeliness;
import skytile.save.files.FileName;
import skytile.save.files.LocalFiles;
import skytile.save.ledger.Command;
import skytile.save.ledger.Forks;
import skytile.save.ledger.LedgerStateMachine;
import skytile.save.ledger.Outlook;
import skytile.save.ledger.Payload;
import skytile.save.ledger.PlannedFork;
import skytile.save.ledger.SurveyDeclarations;
import skytile.save.ledger.TimelineService;
import skytile.save.ledger.Watermarks;
import skytile.save.log.ReplicatedLog;
import skytile.wire.Wire;
import skytile.world.Futures;
import skytile.world.World;

/** Answers heartbeats, and runs a {@link LeaderDuties} for as long as this node leads. */
public final class Controller {
  /**
   * The first entry of a new log, and any exposures that format 1 loaded offline.
   *
   * @param fork empty unless a restore or a promotion filled the node
   */
  public record Founding(
      Command.Found entry, List<ExposureRecord> loaded, Optional<PlannedFork> fork) {
    public Founding(ClusterMap map) {
      this(new Command.Found(map, Optional.empty()), List.of(), Optional.empty());
    }

    private Command.Found withTimelines(long id, long millis, int reboots) {
      long last =
          loaded.isEmpty()
              ? entry.base().map(it -> it.last().id()).orElse(0L)
              : loaded.getLast().id();
      Outlook before = entry.restored().orElse(Outlook.EARLIER);
      return entry.map().has(FeatureLevel.TIMELINES)
          ? entry.with(
              Forks.founding(entry.restored(), fork, last, id, millis, reboots)
                  .begunUnder(
                      entry.map(),
                      before.timelines(),
                      new SurveyDeclarations(before.declarations())))
          : entry;
    }
  }

  /**
   * Asks a voter whether it has all these files, and reaches one of these nodes if any are named.
   *
   * @param fitFor asks also whether it could lead, and do the duties of this kind
   * @param despiteRests whether it may say yes though it has lately given up the lead
   */
  public record HasAll(
      List<Integer> nodes, List<FileName> files, Optional<Duty.Kind> fitFor, boolean despiteRests)
      implements Request<Boolean> {}

  /** A subscriber may hold an exposure a moment before the log records it as published. */
  private static final Duration WAIT_FOR_PUBLISHED = Timeouts.LATE.dividedBy(2);

  private final Peers peers;
  private final OwnDuties ownDuties;
  private final LocalFiles files;
  private final long slackBytes;
  private final World world;
  private final LedgerStateMachine stateMachine;
  private final ReplicatedLog log;
  private final Heartbeat heartbeat;
  private final HistoryCheck historyCheck;
  private final TimelineService timelines;
  private final Supplier<Founding> founding;
  private final Replication replication;
  private final Duration deadAfter;
  private final ClusterClock clock;
  private final PublishTimer timer;
  private final Due due;
  private final Due longDue;
  private final LeadZone leadZone;
  private final List<Consumer<ExposureRecord>> publishListeners = new ArrayList<>();
  private Optional<LeaderDuties> duties = Optional.empty();
  private final IdentityHashMap<ClusterMap, byte[]> lastEncoded = new IdentityHashMap<>();
  private long foundingTerm;
  private Supplier<List<ClusterStatus.WaitingExposure>> waiting = List::of;
  private Runnable alsoTick = () -> {};

  /**
   * Prepares to lead.
   *
   * @param deadAfter a node that is silent this long has its shards and its vote moved to others
   * @param slackBytes this much of the newest files stays after every replica has synced them
   * @param tooDense why this node lacks the memory for the next exposure's field, if it does
   */
  public Controller(
      World world,
      Peers peers,
      ClusterClock clock,
      LedgerStateMachine stateMachine,
      ReplicatedLog log,
      Heartbeat heartbeat,
      HistoryCheck historyCheck,
      TimelineService timelines,
      LocalFiles files,
      Supplier<Founding> founding,
      Replication replication,
      Duration deadAfter,
      boolean isInLeadZone,
      long slackBytes,
      Supplier<Optional<String>> tooDense) {
    this.peers = peers;
    this.ownDuties = new OwnDuties(peers.duties(), stateMachine, this::reachesMajority, tooDense);
    this.files = files;
    this.slackBytes = slackBytes;

    this.world = world;
    this.stateMachine = stateMachine;
    this.log = log;
    this.heartbeat = heartbeat;
    this.historyCheck = historyCheck;
    this.timelines = timelines;
    this.founding = founding;
    this.replication = replication;
    this.deadAfter = deadAfter;
    this.clock = clock;
    this.due = new Due(world.loop(), Timeouts.ANSWER);
    this.longDue = new Due(world.loop(), Timeouts.SLOW);
    this.leadZone = new LeadZone(world.loop(), isInLeadZone);
    this.timer =
        new PublishTimer(
            clock, exposure -> publishListeners.forEach(listener -> listener.accept(exposure)));
    stateMachine.onChange(this::changed);
    peers.handleOnLoop(NodeReport.class, report -> completedFuture(answer(report)));
    peers.handleOnLoop(LeaderRequests.GetStatus.class, _ -> status(LeaderDuties::status));
    peers.handleOnLoop(
        LeaderRequests.GetStatusOf.class, ask -> status(current -> current.statusOf(ask.node())));
    peers.handleOnLoop(
        LeaderRequests.GetMap.class,
        _ ->
            stateMachine.whenCurrent(
                () -> completedFuture(stateMachine.ledger().map().orElseThrow())));
    peers.handleOnLoop(LeaderRequests.RecordRejoin.class, request -> rejoin(request.node()));
    peers.handleOnLoop(
        LeaderRequests.GiveUpLostFiles.class,
        order ->
            stateMachine.whenCurrent(
                () ->
                    duties
                        .map(current -> current.giveUpLostFiles(new GivenUp(order.without())))
                        .orElseGet(LedgerStateMachine::notLeading)));
    peers.handleOnLoop(HasAll.class, this::hasAll);
  }

  /**
   * Calls back with each exposure that this process has published as the leader, and so with each
   * on one node at most. For the control thread alone.
   */
  public void onPublished(Consumer<ExposureRecord> listener) {
    publishListeners.add(listener);
  }

  /** Has the status list these. It comes before the start. */
  public void reportWaiting(Supplier<List<ClusterStatus.WaitingExposure>> exposures) {
    waiting = exposures;
  }

  /** Adds a step to each of its rounds. */
  public void alsoTick(Runnable step) {
    alsoTick = step;
  }

  public void start() {
    world
        .loop()
        .every(
            Timeouts.HEARTBEAT,
            () -> {
              found();
              due.observe(stateMachine.ledger());
              longDue.observe(stateMachine.ledger());
              duties.ifPresent(LeaderDuties::tick);
              alsoTick.run();
            });
  }

  /** Hands the lead, if this node has it, to a voter that is ready. Any thread may call. */
  public CompletableFuture<Void> standDown() {
    return Futures.on(
        world.loop(),
        () -> duties.flatMap(LeaderDuties::heir).map(log::handOver).orElse(completedFuture(null)));
  }

  /** Whether this node leads, and that one has just reported that it is well and has room. */
  public boolean takesFiles(int node) {
    return duties.filter(current -> current.takesFiles(node)).isPresent();
  }

  /** Why a member with no shard and no vote in the map may still be needed; empty if it is not. */
  public Optional<String> needFor(int node) {
    if (duties.filter(LeaderDuties::logHasTheMapsVoters).isEmpty()) {
      return Optional.of("the log's voters are still changing; keep node " + node + " running");
    }
    return duties
        .map(LeaderDuties::unservedShards)
        .filter(unserved -> unserved > 0)
        .map(
            unserved ->
                ("no replica answers for %s of the shards, and node %s may hold the only copy, as"
                     + " after a load. Start it if it is down, and keep its data until every shard"
                     + " is served")
                    .formatted(unserved, node));
  }

  private CompletableFuture<List<Payload.InFile>> rejoin(int node) {
    if (!stateMachine.leads()) {
      return LedgerStateMachine.notLeading();
    }
    return stateMachine
        .record(new Command.Rejoin(node))
        .thenApply(_ -> stateMachine.ledger())
        .thenApply(
            ledger ->
                ledger
                    .custody()
                    .files()
                    .filter(file -> file.keepers(ledger.map().orElseThrow()).contains(node))
                    .toList());
  }

  private CompletableFuture<Boolean> hasAll(HasAll ask) {
    if (!ask.files().stream().allMatch(files::canRead)) {
      return completedFuture(false);
    }
    return ask.fitFor()
        .map(
            kind ->
                log.waitingFor().isEmpty()
                    ? peers.duties().couldDo(kind, ask.despiteRests())
                    : completedFuture(false))
        .orElse(completedFuture(true))
        .thenCombine(
            ping(ask.nodes(), Timeouts.SILENT),
            (isFit, answers) -> isFit && (ask.nodes().isEmpty() || answers > 0));
  }

  private CompletableFuture<Boolean> reachesMajority() {
    List<Integer> voters = heartbeat.map().map(ClusterMap::voters).orElse(List.of());
    return ping(voters, Timeouts.LATE).thenApply(answers -> 2 * answers > voters.size());
  }

  /** Counts the nodes that answer. */
  private CompletableFuture<Integer> ping(List<Integer> nodes, Duration limit) {
    return Futures.all(
            nodes.stream()
                .map(node -> peers.call(node, new Peers.Ping(), limit).exceptionally(_ -> false))
                .toList())
        .thenApply(answers -> Collections.frequency(answers, true));
  }

  private void changed() {
    timer.observe(stateMachine.ledger(), stateMachine.isApplyingNewCommit());
    duties = duties.filter(current -> current.term() == stateMachine.term());
    if (duties.isEmpty() && stateMachine.leads()) {
      duties =
          Optional.of(
              new LeaderDuties(
                  peers,
                  ownDuties,
                  files,
                  world,
                  stateMachine,
                  log,
                  timer,
                  due,
                  longDue,
                  leadZone,
                  replication,
                  deadAfter,
                  slackBytes));
    }
  }

  /**
   * Writes the first map into an empty log. This is safe because a voter that has lost its log may
   * not vote, so only a new cluster can elect a leader with an empty one.
   */
  private void found() {
    if (stateMachine.term() != 0
        && stateMachine.term() != foundingTerm
        && stateMachine.ledger().map().isEmpty()) {
      foundingTerm = stateMachine.term();
      Founding first = founding.get();
      Command.Found entry =
          first.withTimelines(
              world.random().nextLong(), world.loop().currentTimeMillis(), log.reboots());
      Futures.listen(
          world.loop(),
          stateMachine.found(entry, first.loaded()),
          _ -> foundingTerm = 0,
          _ -> foundingTerm = 0);
    }
  }

  private byte[] encoded(ClusterMap map) {
    if (!lastEncoded.containsKey(map)) {
      lastEncoded.clear();
    }
    return lastEncoded.computeIfAbsent(map, _ -> Wire.encode(ClusterMap.class, map));
  }

  private NodeReport.Bulletin answer(NodeReport report) {
    // A leader sends only its ledger's map: one from an earlier heartbeat may have been lost.
    Optional<ClusterMap> heard = heartbeat.map().filter(_ -> duties.isEmpty());
    Optional<byte[]> newer =
        Stream.concat(stateMachine.ledger().map().stream(), heard.stream())
            .max(Comparator.comparingLong(ClusterMap::version))
            .filter(map -> map.version() > report.mapVersion())
            .map(this::encoded);
    duties.ifPresent(current -> current.hear(report));
    // No node may enter the epoch after a fork, and get its exposures, under the old timeline.
    return duties
        .filter(_ -> !timelines.hasForkToLog())
        .map(
            current ->
                new NodeReport.Bulletin(
                    historyCheck.announcedTerm(),
                    newer,
                    stateMachine.ledger().watermarks(),
                    current.syncThrough(),
                    stateMachine.ledger().deletableThrough(),
                    stateMachine.ledger().custody().incarnation(report.node()),
                    current.timeliness(),
                    current.absencesFor(report.node()),
                    clock.now(),
                    current.leastMemoryMib(),
                    current.yielding(),
                    stateMachine.ledger().timelines().current().id()))
        .orElseGet(
            () ->
                new NodeReport.Bulletin(
                    0,
                    newer,
                    Watermarks.NONE,
                    0,
                    0,
                    0,
                    Timeliness.NONE,
                    List.of(),
                    clock.now(),
                    0,
                    List.of(),
                    0));
  }

  private CompletableFuture<ClusterStatus> status(Function<LeaderDuties, ClusterStatus> part) {
    return stateMachine.whenCurrent(() -> statusOncePublished(part));
  }

  private CompletableFuture<ClusterStatus> statusOncePublished(
      Function<LeaderDuties, ClusterStatus> part) {
    long decided = stateMachine.ledger().lastDecided();
    return stateMachine
        .watch()
        .until(() -> stateMachine.ledger().lastPublished() >= decided, WAIT_FOR_PUBLISHED)
        .thenCompose(
            _ ->
                duties
                    .map(
                        current ->
                            completedFuture(
                                part.apply(current).with(waiting.get(), timelines.problem())))
                    .orElseGet(LedgerStateMachine::notLeading));
  }
}
