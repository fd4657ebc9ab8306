package skytile.save.access;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import skytile.cluster.ClusterClock;
import skytile.cluster.ClusterMap;
import skytile.cluster.Duty;
import skytile.cluster.FeatureLevel;
import skytile.cluster.Member;
import skytile.cluster.Peers;
import skytile.cluster.Timeouts;
import skytile.limit.MemoryShare;
import skytile.save.access.EpochStanding.Stage;
import skytile.save.access.NodeReport.Timeliness;
import skytile.save.ledger.Watermarks;
import skytile.save.log.ReplicatedLog;
import skytile.wire.Wire;
import skytile.world.Futures;
import skytile.world.Scheduler;

/**
 * Reports to the leader, and so learns who that is, the map and the watermarks. When the leader
 * goes quiet it reports to all voters, and then to the other nodes in turn too, until one answers
 * as the leader. The control thread owns it, but any thread may read what it has learnt.
 */
public final class Heartbeat implements Supervision {
  /** Exposures that this node has acknowledged since it last asked the leader how things stand. */
  private record Acknowledged(long lastId, int count, long firstNanos, long lastNanos) {}

  static final int NOBODY = -1;

  private static final Duration ASK_VOTERS_AFTER = Timeouts.HEARTBEAT.multipliedBy(2);
  private static final Duration LONGEST_ELECTION = Duration.ofMinutes(2);

  /** A report lists every shard, and may cost a commit. No alert waits for it. */
  private static final Duration NEWS_GAP = Duration.ofMillis(40);

  /** With so many exposures unpublished, news waits for as long as a heartbeat would. */
  private static final int LONG_BACKLOG = 16;

  /**
   * In a cluster of up to this size, a node that misses the leader asks the voters at every tick.
   * It is also the most other nodes that it asks in one round.
   */
  private static final int FEW = 32;

  private final Scheduler loop;
  private final Peers peers;
  private final ReplicatedLog log;
  private final ClusterClock clock;
  private final String version;
  private final int replicasWanted;
  private final boolean isInLeadZone;
  private final int memoryMib;
  private final Set<Integer> awaited = new HashSet<>();
  private final List<Runnable> listeners = new ArrayList<>();
  private final NodeLag lag = new NodeLag();
  private final DiskNeed diskNeed;
  private Optional<LocalTiles> tiles = Optional.empty();
  private Function<List<NodeReport.Replica>, NodeReport.Files> files = _ -> NodeReport.Files.WELL;
  private BooleanSupplier isSlowAndAsked = () -> false;
  private Supplier<Duration> lateness = () -> Duration.ZERO;
  private Supplier<Duration> alertWait = () -> Duration.ZERO;
  private long deleteWatermark;
  private long incarnation;
  private boolean hasNews;
  private boolean isResting;
  private long sentNanos;
  private long searchedNanos;
  private int searched;
  private volatile long term;
  private volatile EpochStanding standing = EpochStanding.AT_START;
  private long syncThrough;
  private volatile Optional<Timeliness> timeliness = Optional.empty();
  private volatile Optional<Acknowledged> acknowledged = Optional.empty();
  private volatile boolean behind;

  private volatile int leastMemoryMib = MemoryShare.PROCESS_MIB;
  private volatile long answeredNanos;
  private volatile int leader = NOBODY;
  private volatile Optional<ClusterMap> map = Optional.empty();
  private volatile Watermarks watermarks = Watermarks.NONE;
  private volatile Optional<Long> timeline = Optional.empty();

  public Heartbeat(
      Scheduler loop,
      Peers peers,
      ReplicatedLog log,
      ClusterClock clock,
      String version,
      int replicasWanted,
      boolean isInLeadZone,
      int memoryMib) {
    this.memoryMib = memoryMib;
    this.replicasWanted = replicasWanted;
    this.isInLeadZone = isInLeadZone;
    this.loop = loop;
    this.peers = peers;
    this.log = log;
    this.clock = clock;
    this.version = version;
    this.sentNanos = loop.nanoTime() - Timeouts.HEARTBEAT.toNanos();
    this.searchedNanos = sentNanos;
    this.diskNeed = new DiskNeed(loop, peers, () -> map, () -> isSlowAndAsked.getAsBoolean());
  }

  public void start(
      LocalTiles local,
      Function<List<NodeReport.Replica>, NodeReport.Files> ownFiles,
      BooleanSupplier isDiskSlowAndAsked,
      Supplier<Duration> ownAlertWait,
      Supplier<Duration> ownLateness) {
    lateness = ownLateness;
    alertWait = ownAlertWait;
    isSlowAndAsked = isDiskSlowAndAsked;
    tiles = Optional.of(local);
    files = ownFiles;
    loop.every(Timeouts.RETRY, () -> tick(local));
  }

  /** Calls back after each answer. */
  @Override
  public void onAnswer(Runnable listener) {
    listeners.add(listener);
  }

  /** Reports as soon as the last report is answered, and the last news is not too fresh. */
  @Override
  public void reportSoon() {
    hasNews = true;
    if (leader != NOBODY && !isResting && !awaited.contains(leader)) {
      send(leader);
      isResting = true;
      loop.schedule(
          watermarks.backlog() < LONG_BACKLOG ? NEWS_GAP : Timeouts.HEARTBEAT,
          () -> {
            isResting = false;
            if (hasNews) {
              reportSoon();
            }
          });
    }
  }

  /** The newest committed map that this node has seen. */
  @Override
  public Optional<ClusterMap> map() {
    return map;
  }

  @Override
  public long syncThrough() {
    return syncThrough;
  }

  /**
   * The delete watermark, or 0 while this node is unsure of the epoch: another epoch's watermark
   * could delete files that are still needed.
   */
  long deleteWatermark() {
    return epoch() == Peers.UNSURE ? 0 : deleteWatermark;
  }

  /** Rises whenever an operator goes on. */
  public int goOns() {
    return Epochs.goOns(Epochs.of(term));
  }

  /** The least {@code memory-mib} among this node and those that every exposure must fit. */
  public int leastMemoryMib() {
    return Math.min(leastMemoryMib, MemoryShare.PROCESS_MIB);
  }

  /** The id that a leader last gave. A node hears it before it enters the fork's epoch. */
  Optional<Long> timeline() {
    return timeline;
  }

  /** The watermarks as the leader last gave them. */
  public Watermarks watermarks() {
    return watermarks;
  }

  /**
   * As the leader last gave it, with the time since then added to the oldest wait, which so keeps
   * growing without a majority.
   */
  public Optional<Timeliness> timeliness() {
    double laterSeconds = watermarks.backlog() == 0 ? 0 : (loop.nanoTime() - answeredNanos) / 1e9;
    double ownSeconds =
        acknowledged.map(own -> (loop.nanoTime() - own.firstNanos()) / 1e9).orElse(0.0);
    return timeliness.map(
        heard ->
            new Timeliness(
                heard.alerts(), Math.max(ownSeconds, heard.oldestWaitSeconds() + laterSeconds)));
  }

  /** This node has acknowledged an exposure, which the leader may never get to tell it of. */
  void acknowledged(long id) {
    long now = loop.nanoTime();
    if (id > watermarks.lastSaved()) {
      acknowledged =
          Optional.of(
              acknowledged
                  .map(
                      own ->
                          new Acknowledged(
                              Math.max(id, own.lastId()), own.count() + 1, own.firstNanos(), now))
                  .orElse(new Acknowledged(id, 1, now, now)));
    }
  }

  /** The watermarks as the leader last gave them, with what this node has acknowledged since. */
  Watermarks ownWatermarks() {
    Watermarks heard = watermarks;
    return acknowledged
        .filter(own -> own.lastId() > heard.lastSaved())
        .map(
            own ->
                new Watermarks(
                    own.lastId(),
                    heard.lastDecided(),
                    heard.lastPublished(),
                    heard.backlog() + own.count()))
        .orElse(heard);
  }

  /** The last node that answered as the leader. */
  int leader() {
    return leader;
  }

  /** The term that that node announced. */
  long term() {
    return term;
  }

  /**
   * This node's epoch. It is {@link Peers#UNSURE} until the node has that epoch's map, and while
   * the leader announces another.
   */
  int epoch() {
    return standing.forCalls(term);
  }

  /**
   * The log may have lost the map that this node has, so the epoch's leader is asked for its own.
   */
  void enter(int epoch) {
    if (epoch != standing.epoch()) {
      standing = standing.confirmed(epoch);
      reportSoon();
    }
  }

  Optional<Duration> sinceAnswer() {
    return leader == NOBODY
        ? Optional.empty()
        : Optional.of(Duration.ofNanos(loop.nanoTime() - answeredNanos));
  }

  boolean answeredWithin(Duration duration) {
    return leader != NOBODY && !loop.hasPassed(duration, answeredNanos);
  }

  @Override
  public boolean isDiskNeeded() {
    return diskNeed.isNeeded();
  }

  @Override
  public boolean isLastReplica(int shard) {
    return diskNeed.isLastReplica(shard);
  }

  DiskNeed diskNeed() {
    return diskNeed;
  }

  boolean isBehind() {
    return behind;
  }

  /** This node's release. */
  String version() {
    return version;
  }

  String logWaitingFor() {
    return peers.protocol().whyNotServing().orElseGet(log::waitingFor);
  }

  private void tick(LocalTiles local) {
    behind =
        lag.isBehind(
            loop.nanoTime(),
            watermarks.lastPublished(),
            answeredWithin(Timeouts.SLOW),
            local.replicas());
    if (answeredWithin(LONGEST_ELECTION) && !answeredWithin(Timeouts.LATE)) {
      diskNeed.noticeSilentLeader();
    }
    if (answeredWithin(ASK_VOTERS_AFTER)) {
      if (loop.hasPassed(Timeouts.HEARTBEAT, sentNanos)) {
        send(leader);
      }
    } else if (loop.hasPassed(Timeouts.HEARTBEAT, searchedNanos)) {
      // This has its own clock, or a stream of news for the old leader would put it off for ever.
      searchedNanos = loop.nanoTime();
      map.ifPresent(known -> known.voters().forEach(this::send));
      List<Member> others = answeredWithin(Timeouts.SILENT) ? List.of() : peers.known();
      for (int left = Math.min(FEW, others.size()); left > 0; left--) {
        searched = (searched + 1) % others.size();
        send(others.get(searched).id());
      }
    } else if (answeredWithin(Timeouts.SILENT)) {
      map.filter(known -> known.members().size() <= FEW)
          .ifPresent(known -> known.voters().forEach(this::send));
    }
  }

  private void send(int node) {
    if (!awaited.add(node)) {
      return;
    }
    hasNews = false;
    long askedNanos = loop.nanoTime();
    sentNanos = askedNanos;
    long known = standing.is(Stage.CONFIRMED) ? 0 : mapVersion();
    List<NodeReport.Replica> replicas = tiles.map(LocalTiles::replicas).orElse(List.of());
    NodeReport report =
        new NodeReport(
            peers.self(),
            known,
            logWaitingFor(),
            epoch() == Peers.UNSURE ? -1 : incarnation,
            files.apply(replicas),
            replicas,
            FeatureLevel.OWN,
            version,
            memoryMib,
            alertWait.get().toMillis() / 1e3,
            lateness.get().toMillis() / 1e3,
            peers.duties().leftToPeers(),
            logWaitingFor().isEmpty() && peers.duties().isClearOf(Duty.Kind.LEAD, false),
            replicasWanted,
            isInLeadZone);
    CompletableFuture<NodeReport.Bulletin> call = peers.call(node, report, Timeouts.ANSWER);
    if (node == leader) {
      // So that the next leader already knows not to wait for a frozen one's replicas.
      peers.health().watch(node, call, Timeouts.ANSWER, () -> {});
    }
    Futures.listen(
        loop,
        call,
        bulletin -> {
          clock.hear(bulletin.answeredAt(), askedNanos);
          answered(node, bulletin, askedNanos);
        },
        _ -> awaited.remove(node));
  }

  private void answered(int node, NodeReport.Bulletin bulletin, long askedNanos) {
    awaited.remove(node);
    bulletin
        .map()
        .ifPresent(next -> consider(Wire.decode(ClusterMap.class, next), bulletin.term()));
    if (bulletin.term() != 0
        && (!Epochs.isBefore(bulletin.term(), term) || !answeredWithin(Timeouts.SILENT))) {
      timeline = Optional.of(bulletin.timeline());
      term = bulletin.term();
      diskNeed.noticeStall(watermarks, bulletin.watermarks());
      watermarks = bulletin.watermarks();
      acknowledged =
          acknowledged.filter(
              own -> own.lastId() > watermarks.lastSaved() && own.lastNanos() - askedNanos >= 0);
      timeliness = Optional.of(bulletin.timeliness());
      syncThrough = bulletin.syncThrough();
      deleteWatermark = bulletin.deleteWatermark();
      incarnation = bulletin.incarnation();
      leastMemoryMib = bulletin.leastMemoryMib() > 0 ? bulletin.leastMemoryMib() : leastMemoryMib;
      log.preferOthersTo(bulletin.yielding());
      answeredNanos = loop.nanoTime();
      leader = node;
      if (node != peers.self()) {
        peers.health().adopt(bulletin.absences());
      }
    }
    listeners.forEach(Runnable::run);
    if (hasNews) {
      reportSoon();
    }
  }

  /**
   * Once this node is in an epoch, it takes a map only from that epoch's leaders. Other maps still
   * give it addresses. So does a map that is too old to be served, and without a map the node
   * neither makes nor answers any call that needs an epoch.
   */
  private void consider(ClusterMap next, long fromTerm) {
    boolean isTooOld = map.isEmpty() && !next.has(FeatureLevel.OLDEST_SERVED);
    peers.protocol().noteMap(isTooOld);
    if (isTooOld) {
      peers.learn(next.members());
      return;
    }
    boolean isFromLeader = standing.includes(fromTerm);
    if (isFromLeader && standing.is(Stage.CONFIRMED)) {
      peers.learn(next.members());
      map = Optional.of(next);
      standing = standing.settled();
    } else if (next.version() > mapVersion()) {
      peers.learn(next.members());
      if (isFromLeader || standing.is(Stage.UNSURE)) {
        map = Optional.of(next);
      }
    }
  }

  private long mapVersion() {
    return map.map(ClusterMap::version).orElse(0L);
  }
}
