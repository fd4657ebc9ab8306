package skytile.node;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import skytile.catalog.CatalogShelf;
import skytile.cluster.ClusterClock;
import skytile.cluster.Member;
import skytile.cluster.Peers;
import skytile.cluster.ReplicaCalls;
import skytile.cluster.Replication;
import skytile.control.Controller;
import skytile.control.Membership;
import skytile.decide.LostDecisions;
import skytile.decide.Matchers;
import skytile.decide.Resolver;
import skytile.follow.SurveyFollower;
import skytile.heads.HeadLog;
import skytile.limit.StreamLimits;
import skytile.match.FieldIndex;
import skytile.match.MatchSizes;
import skytile.match.Matcher;
import skytile.match.Proposals;
import skytile.owner.PageSource;
import skytile.publish.feed.Feed;
import skytile.publish.feed.LastSaved;
import skytile.publish.feed.LogFiles;
import skytile.publish.send.StreamSender;
import skytile.publish.stream.Streams;
import skytile.save.access.ClusterLedger;
import skytile.save.access.FileKeeper;
import skytile.save.access.Heartbeat;
import skytile.save.access.HistoryCheck;
import skytile.save.access.LoggedExposures;
import skytile.save.access.NodeReport;
import skytile.save.access.RegisterFollower;
import skytile.save.access.RegisterService;
import skytile.save.access.SharedCuts;
import skytile.save.chips.ChipService;
import skytile.save.files.FileReads;
import skytile.save.files.FileRelay;
import skytile.save.files.FileSettings;
import skytile.save.files.LocalFiles;
import skytile.save.files.QuorumWrites;
import skytile.save.files.Rotation;
import skytile.save.ledger.BacklogBound;
import skytile.save.ledger.DeclarationService;
import skytile.save.ledger.Homes;
import skytile.save.ledger.LedgerStateMachine;
import skytile.save.ledger.OutlookService;
import skytile.save.ledger.PayloadWrites;
import skytile.save.ledger.SaveRequests;
import skytile.save.ledger.StoredHistory;
import skytile.save.ledger.TimelineService;
import skytile.save.log.ReplicatedLog;
import skytile.save.register.RegisterKeeper;
import skytile.save.register.RegisterSource;
import skytile.save.register.RegisterStore;
import skytile.save.register.StoredRegisters;
import skytile.serve.api.CameraRoutes;
import skytile.store.replica.Pointings;
import skytile.store.replica.ShardCopy;
import skytile.store.replica.Shards;
import skytile.store.replica.StoredExposures;
import skytile.store.replica.TileSettings;
import skytile.store.shard.Store;
import skytile.world.Disk;
import skytile.world.Futures;
import skytile.world.Network;
import skytile.world.World;

/** One node's logic, wired to a world that is real or simulated. */
public final class Services {
  /**
   * What the logic needs of a node's settings.
   *
   * @param seeds this node, and enough others to find the cluster through
   * @param founding asked for only if this node becomes the first leader of a new log
   * @param deadAfter a node that is silent this long has its shards and its vote moved to others
   */
  public record Config(
      int self,
      List<Member> seeds,
      Supplier<Controller.Founding> founding,
      Replication replication,
      BacklogBound maxBacklog,
      FileSettings files,
      Duration deadAfter,
      boolean isInLeadZone,
      TileSettings tiles,
      StreamLimits streams,
      MatchSizes matching,
      int memoryMib) {}

  private final World world;
  private final Peers peers;
  private final LedgerStateMachine stateMachine;
  private final StoredRegisters registers;
  private final RegisterFollower registerFollower;
  private final Heartbeat heartbeat;
  private final ClusterLedger ledger;
  private final ReplicaCalls replicas;
  private final SurveyFollower follower;
  private final LocalFiles files;
  private final FileKeeper keeper;
  private final Resolver resolver;
  private final SaveRequests saves;
  private final Controller controller;
  private final StoredExposures storedExposures;

  public Services(
      World world,
      Network network,
      Store store,
      RegisterStore register,
      Disk exposures,
      Disk root,
      HeadLog.Settings heads,
      CatalogShelf catalogs,
      Function<Peers, ReplicatedLog> logOf,
      Config config) {
    this.world = world;
    peers = new Peers(config.self(), config.seeds(), world.loop(), network);
    ReplicatedLog log = logOf.apply(peers);

    ClusterClock clock = new ClusterClock(world.loop(), world.random().nextLong());
    heartbeat =
        new Heartbeat(
            world.loop(),
            peers,
            log,
            clock,
            Version.NUMBER,
            config.replication().wanted(),
            config.isInLeadZone(),
            config.memoryMib());
    files = new LocalFiles(world, peers, exposures, config.files(), heartbeat::goOns);
    FileReads reads = new FileReads(world.loop(), peers, files, heartbeat::map);
    QuorumWrites writes = new QuorumWrites(world, peers);
    new FileRelay(world, peers, files);
    registers = new StoredRegisters(world, peers, register);
    stateMachine =
        new LedgerStateMachine(
            world, log, file -> reads.read(file.name(), file.bytes(), file.home()), registers);
    StoredHistory history = store.history();
    ledger = new ClusterLedger(world, peers, heartbeat, writes, config.files());
    replicas = new ReplicaCalls(world.loop(), peers, heartbeat::map);

    Rotation rotation =
        new Rotation(world.loop(), peers, heartbeat::map, config.files().rotation());
    Homes homes = new Homes(stateMachine, rotation);
    RegisterSource rows = RegisterSource.from(replicas);
    RegisterKeeper registerKeeper = new RegisterKeeper(world, register, rows);
    new RegisterService(world, stateMachine, peers, registers, registerKeeper::through, rotation);
    registerFollower = new RegisterFollower(peers.self(), world, ledger, registerKeeper, rows);
    HistoryCheck historyCheck =
        new HistoryCheck(
            world, peers, heartbeat, stateMachine, ledger.decided(), history, registerFollower);
    PayloadWrites payloads =
        new PayloadWrites(
            world, stateMachine, files, writes, peers.duties(), config.files().inlineBytes());
    FieldIndex fieldIndex = new FieldIndex(world, stateMachine, replicas);
    Proposals proposals = new Proposals(world, replicas, config.matching(), config.memoryMib());
    Matcher matcher = new Matcher(world, peers, stateMachine.payloads(), proposals, writes);
    Matchers matchers = new Matchers(world.loop(), peers, matcher, fieldIndex, homes);
    resolver = new Resolver(world, stateMachine, matchers, config.matching(), proposals, payloads);
    files.onArrival(resolver::foresee);
    TimelineService timelines = new TimelineService(world, stateMachine, peers, log);
    DeclarationService _ = new DeclarationService(stateMachine, peers, timelines);
    new OutlookService(stateMachine, peers, timelines);
    saves =
        new SaveRequests(
            world.loop(),
            stateMachine,
            peers,
            clock,
            payloads,
            homes,
            timelines,
            config.maxBacklog(),
            resolver::foresee);
    files.onArrival((name, _) -> saves.noteArrival(name));
    LoggedExposures logged = new LoggedExposures(world, peers, stateMachine, log);
    files.onArrival(logged::foresee);
    follower =
        new SurveyFollower(
            world,
            peers,
            replicas,
            new SurveyFollower.Source(
                ledger,
                heartbeat,
                logged,
                log::wasLedWithin,
                config.files().rotation(),
                new LogFiles(stateMachine, peers, replicas),
                ShardCopy.from(replicas),
                () -> LastSaved.read(ledger)),
            new SurveyFollower.Disks(registerKeeper, store, heads, catalogs),
            config.tiles(),
            config.streams());
    new SharedCuts(
        world, peers, replicas, stateMachine.payloads(), follower.slices(), heartbeat::map);
    var _ = follower.pointings().listen(fieldIndex::announce);
    keeper =
        new FileKeeper(
            world.loop(),
            peers,
            heartbeat,
            ledger,
            stateMachine,
            files,
            reads,
            new LostDecisions(world, peers, stateMachine, matcher, ledger::askLeader)::redo,
            follower.tiles());
    controller =
        new Controller(
            world,
            peers,
            clock,
            stateMachine,
            log,
            heartbeat,
            historyCheck,
            timelines,
            files,
            config.founding(),
            config.replication(),
            config.deadAfter(),
            config.isInLeadZone(),
            config.files().slackBytes(),
            resolver::lackOfMemory);
    storedExposures = new StoredExposures(world, peers, replicas, shards(), heartbeat::map);
    homes.judgeBy(controller::takesFiles);
    ChipService chips =
        new ChipService(
            world,
            peers,
            stateMachine,
            saves,
            ledger,
            storedExposures::read,
            CameraRoutes::cameraIn,
            CameraRoutes::allCamerasIn,
            heartbeat::leastMemoryMib,
            root);
    controller.reportWaiting(chips::waiting);
    controller.alsoTick(chips::tick);
    new Membership(stateMachine, peers, config.replication(), controller::needFor);
  }

  public void start() {
    start(CompletableFuture.completedFuture(null), UnaryOperator.identity());
  }

  /**
   * Starts, but leaves the shards on disk alone until they are cleared for use.
   *
   * @param withCatalogs adds to a report what the node lacks of its catalogues
   */
  public void start(
      CompletableFuture<Void> shardsCleared, UnaryOperator<NodeReport.Files> withCatalogs) {
    Futures.listen(world.loop(), shardsCleared, _ -> follower.tiles().start(), _ -> {});
    world
        .loop()
        .execute(
            () -> {
              heartbeat.start(
                  follower.tiles(),
                  held -> withCatalogs.apply(keeper.standing(held)),
                  files::isSlowAndAsked,
                  follower.streams()::longestLiveWait,
                  follower.sender()::lateness);
              peers.distances().start();
              keeper.start();
              registerFollower.start(shardsCleared, follower.tiles());
              controller.start();
            });
    stateMachine.start();
  }

  /** Hands over the lead, if this node has it, before a planned stop. */
  public CompletableFuture<Void> standDown() {
    return controller.standDown();
  }

  LedgerStateMachine stateMachine() {
    return stateMachine;
  }

  Heartbeat heartbeat() {
    return heartbeat;
  }

  StoredRegisters registers() {
    return registers;
  }

  SurveyFollower follower() {
    return follower;
  }

  Resolver resolver() {
    return resolver;
  }

  SaveRequests saves() {
    return saves;
  }

  Controller controller() {
    return controller;
  }

  public Peers peers() {
    return peers;
  }

  public ClusterLedger ledger() {
    return ledger;
  }

  public ReplicaCalls replicas() {
    return replicas;
  }

  public Pointings pointings() {
    return follower.pointings();
  }

  public StreamSender sender() {
    return follower.sender();
  }

  public Streams streams() {
    return follower.streams();
  }

  public HeadLog heads() {
    return follower.heads();
  }

  public StoredExposures storedExposures() {
    return storedExposures;
  }

  public PageSource pages() {
    return follower.pages();
  }

  public Feed feed() {
    return follower.feed();
  }

  public Shards shards() {
    return follower.tiles().shards();
  }
}
