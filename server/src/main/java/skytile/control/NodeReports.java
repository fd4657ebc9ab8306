package skytile.control;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.function.ToIntFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import skytile.cluster.ClusterMap;
import skytile.cluster.Duty;
import skytile.cluster.FeatureLevel;
import skytile.cluster.Member;
import skytile.cluster.PeerHealth;
import skytile.cluster.Peers;
import skytile.cluster.Timeouts;
import skytile.save.access.NodeReport;
import skytile.save.files.FileName;
import skytile.save.files.Receipt;
import skytile.save.ledger.Ledger;
import skytile.save.ledger.Payload;
import skytile.save.ledger.TileQuorum;
import skytile.save.ledger.TileReceipts;
import skytile.world.Scheduler;

/** What the nodes have told this leader since it began to lead. The control thread owns it. */
final class NodeReports {
  record Heard(long nanos, NodeReport report, Map<Integer, NodeReport.Replica> replicas) {}

  private final Scheduler loop;
  private final PeerHealth health;
  private final CallBacks callBacks;
  private final Due due;
  private final long sinceNanos;
  private final Map<Integer, Heard> heard = new HashMap<>();

  /**
   * What the nodes' last reports call so. Each heartbeat is answered by it, and it is mostly empty.
   */
  private Set<FileName> unobtainable = Set.of();

  private int laggard;
  private long indexedVersion;
  private Map<Integer, List<Integer>> shardsByNode = Map.of();

  NodeReports(Scheduler loop, Peers peers, Due due) {
    this.due = due;
    this.health = peers.health();
    this.callBacks = new CallBacks(loop, peers);
    this.loop = loop;
    this.sinceNanos = loop.nanoTime();
  }

  void add(NodeReport report) {
    Map<Integer, NodeReport.Replica> replicas = new HashMap<>();
    report.replicas().forEach(replica -> replicas.put(replica.shard(), replica));
    heard.put(report.node(), new Heard(loop.nanoTime(), report, replicas));
    if (!unobtainable.isEmpty() || !report.files().unobtainable().isEmpty()) {
      unobtainable =
          heard.values().stream()
              .flatMap(last -> last.report().files().unobtainable().stream())
              .collect(Collectors.toSet());
    }
    if (callBacks.failure(report.node()).isEmpty()) {
      health.reported(report.node());
    }
  }

  /** Checks that calls reach a node that has just reported. While none do, it counts as absent. */
  void callBack(int node) {
    callBacks.pingIfDue(node);
  }

  boolean isInTouchWithMajority(ClusterMap map) {
    return 2 * map.voters().stream().filter(node -> fresh(node).isPresent()).count()
        > map.voters().size();
  }

  /** Whether the leader cannot call the node, and hears from it that it could lead. */
  boolean offersToLeadUnasked(int node, boolean despiteRests) {
    return callBacks.failure(node).isPresent()
        && lately(node)
            .map(Heard::report)
            .filter(
                it ->
                    it.couldLead()
                        || (despiteRests && it.logWaitingFor().isEmpty() && it.failing().isEmpty()))
            .isPresent();
  }

  /** Whether the node has just reported that it is failing at no duty, and could lead. */
  boolean isWell(int node) {
    return fresh(node)
        .map(Heard::report)
        .filter(it -> it.couldLead() && it.failing().isEmpty())
        .isPresent();
  }

  boolean isInLeadZone(int node) {
    return fresh(node).filter(last -> last.report().isInLeadZone()).isPresent();
  }

  /** As it last reported; 0 if it has not. */
  int memoryMib(int node) {
    return Optional.ofNullable(heard.get(node)).map(last -> last.report().memoryMib()).orElse(0);
  }

  /** Its release, as it last reported. */
  Optional<String> version(int node) {
    return Optional.ofNullable(heard.get(node)).map(last -> last.report().version());
  }

  /** Whether the node has just reported, even if calls do not reach it. */
  boolean hears(int node) {
    return lately(node).isPresent();
  }

  Optional<String> callFailure(int node) {
    return callBacks.failure(node);
  }

  Due due() {
    return due;
  }

  /** Whether the node has just reported that its disk has been failing for this long. */
  boolean diskFailsFor(int node, Duration duration) {
    return fresh(node).stream()
        .flatMap(last -> last.report().failing().stream())
        .anyMatch(it -> it.kind() == Duty.Kind.DISK && it.millis() >= duration.toMillis());
  }

  /** Enters the members without a fresh report in the table of health, and gives its absences. */
  List<PeerHealth.Absence> noteAbsences(ClusterMap map) {
    Map<Integer, Long> missed = new HashMap<>();
    for (Member member : map.members()) {
      if (fresh(member.id()).isEmpty()) {
        Heard last = heard.get(member.id());
        missed.put(member.id(), last == null ? sinceNanos : last.nanos());
      }
    }
    health.missed(missed);
    return health.absences();
  }

  boolean hasListenedFor(Duration duration) {
    return loop.hasPassed(duration, sinceNanos);
  }

  /** The watermark that would pass every published file which no keeper can get or keeps; or 0. */
  long lastWithoutFiles(Ledger ledger) {
    ClusterMap map = ledger.map().orElseThrow();
    LongStream lost =
        unobtainable.stream()
            .flatMap(name -> ledger.custody().find(name).stream())
            .filter(file -> noKeeperGets(map, file))
            .mapToLong(file -> file.name().exposureId());
    return LongStream.concat(lost, ledger.lastStranded().stream())
        .flatMap(id -> ledger.watermarkFrom(id).stream())
        .max()
        .orElse(0);
  }

  boolean noKeeperGets(ClusterMap map, Payload.InFile file) {
    return file.keepers(map).stream().allMatch(node -> failsToGet(node, file.name()));
  }

  boolean someKeeperFailsToGet(ClusterMap map, Payload.InFile file) {
    return file.keepers(map).stream().anyMatch(node -> failsToGet(node, file.name()));
  }

  /** Whether the node has just said that it has long failed to get this file. */
  private boolean failsToGet(int node, FileName name) {
    return fresh(node)
        .filter(last -> last.report().files().unobtainable().contains(name))
        .isPresent();
  }

  /** Whether every voter has just said that this is the first logged file that it lacks. */
  boolean allVotersLack(ClusterMap map, long fileNumber) {
    return map.voters().stream()
        .allMatch(
            node ->
                fresh(node)
                    .map(last -> last.report().files())
                    .filter(files -> files.missing() > 0 && files.firstMissing() == fileNumber)
                    .isPresent());
  }

  /** Whether a voter has just said that its disk is nearly full. */
  boolean isShortOfSpace(ClusterMap map) {
    return map.voters().stream()
        .flatMap(node -> fresh(node).stream())
        .anyMatch(last -> last.report().files().isShortOfSpace());
  }

  /** False if so many voters' disks refuse rows that the others who report are no majority. */
  boolean takesUploads(ClusterMap map) {
    List<NodeReport.Files> disks =
        map.voters().stream()
            .flatMap(node -> fresh(node).stream())
            .map(it -> it.report().files())
            .toList();
    long willing = disks.stream().filter(disk -> !disk.refusesRows()).count();
    return willing == disks.size() || 2 * willing > map.voters().size();
  }

  /** The longest that one of these nodes has just said that it is waiting for alerts. */
  double alertWaitSeconds(List<Member> members) {
    return members.stream()
        .flatMap(member -> fresh(member.id()).stream())
        .mapToDouble(last -> last.report().alertWaitSeconds())
        .max()
        .orElse(0);
  }

  /**
   * The receipts of the nodes that follow this map, for the shards that they have synced so far.
   */
  TileReceipts receipts(ClusterMap map, long through) {
    List<TileReceipts.Holder> holders =
        map.members().stream()
            .flatMap(member -> fresh(member.id()).stream())
            .map(Heard::report)
            .filter(report -> report.mapVersion() == map.version())
            .map(
                report ->
                    new TileReceipts.Holder(
                        new Receipt(report.node(), report.incarnation()),
                        report.replicas().stream()
                            .filter(replica -> replica.synced() >= through)
                            .map(NodeReport.Replica::shard)
                            .toList()))
            .toList();
    return new TileReceipts(map.version(), through, holders);
  }

  /**
   * The lowest feature level among the members, of which one that has not just reported counts as
   * 0. But it is at least the oldest that is served, if most voters have that: they can go on
   * alone.
   */
  int dueFeatureLevel(ClusterMap map, List<Integer> voters) {
    long served =
        voters.stream()
            .flatMap(node -> fresh(node).stream())
            .filter(last -> last.report().featureLevel() >= FeatureLevel.OLDEST_SERVED)
            .count();
    int common = leastOf(map.members().stream(), NodeReport::featureLevel);
    return 2 * served > voters.size() ? Math.max(common, FeatureLevel.OLDEST_SERVED) : common;
  }

  /**
   * The same for the replicas that they ask for, but copies do not wait for one that stays away.
   */
  int commonReplicas(ClusterMap map) {
    return leastOf(
        map.members().stream().filter(member -> !silentFor(member.id(), Timeouts.LASTING)),
        NodeReport::replicasWanted);
  }

  /** As it has just reported; 0 if that is not known. */
  int replicasWanted(int node) {
    return fresh(node).map(last -> last.report().replicasWanted()).orElse(0);
  }

  private int leastOf(Stream<Member> members, ToIntFunction<NodeReport> value) {
    return members
        .mapToInt(
            member -> fresh(member.id()).map(last -> value.applyAsInt(last.report())).orElse(0))
        .min()
        .orElse(0);
  }

  /**
   * Among the nodes that vote or hold tiles; 0 if that is not known. One that this leader has not
   * heard may be the one that set the map's.
   */
  int leastMemoryMib(ClusterMap map) {
    return map.members().stream()
        .filter(member -> member.holdsTiles() || map.voters().contains(member.id()))
        .mapToInt(
            member ->
                Optional.ofNullable(heard.get(member.id()))
                    .map(last -> last.report().memoryMib())
                    .orElse(map.leastMemoryMib()))
        .filter(mib -> mib > 0)
        .min()
        .orElse(0);
  }

  /**
   * Whether the node has been absent for this long. Time under earlier leaders counts, but only
   * once the node has had time to find this one.
   */
  boolean silentFor(int node, Duration duration) {
    return hasListenedFor(Timeouts.SILENT) && health.isAbsentFor(node, duration);
  }

  /** Whether the node has a fresh report, takes calls, and its log waits for nothing. */
  boolean isReady(int node) {
    return callBacks.answers(node) && logWaitsForNothing(node);
  }

  boolean logWaitsForNothing(int node) {
    return fresh(node).filter(last -> last.report().logWaitingFor().isEmpty()).isPresent();
  }

  /** What a node has just said that more shards may take of its disk. */
  long spareBytes(int node) {
    return fresh(node).map(last -> last.report().files().spareBytes()).orElse(0L);
  }

  /** What a node has just reported of a shard. */
  Optional<NodeReport.Replica> replica(int node, int shard) {
    return fresh(node).map(last -> last.replicas().get(shard));
  }

  /**
   * The members that have more of a shard than any of its replicas, if those have reported and none
   * serves it. A load leaves them, if it had other settings or was an earlier release's.
   */
  List<Integer> holdersOutsideTheMap(ClusterMap map, int shard) {
    List<NodeReport.Replica> own =
        map.replicas().get(shard).stream().flatMap(node -> replica(node, shard).stream()).toList();
    if (own.isEmpty() || own.stream().anyMatch(NodeReport.Replica::current)) {
      return List.of();
    }
    long furthest = own.stream().mapToLong(NodeReport.Replica::applied).max().orElseThrow();
    return map.members().stream()
        .map(Member::id)
        .filter(node -> replica(node, shard).filter(it -> it.applied() > furthest).isPresent())
        .toList();
  }

  /**
   * The last exposure that every shard has applied on some replica, or the published one if that is
   * later. The search stops at the first shard that has no more than that, and the next search
   * starts there. So most calls read one shard, and all the calls for an exposure read each about
   * twice.
   */
  long appliedSomewhere(ClusterMap map, long published) {
    int shards = map.replicas().size();
    long least = Long.MAX_VALUE;
    for (int left = shards; left > 0; left--, laggard = (laggard + 1) % shards) {
      least = Math.min(least, positions(map, laggard, NodeReport.Replica::applied).max().orElse(0));
      if (least <= published) {
        return published;
      }
    }
    return least;
  }

  /**
   * The last exposure that enough replicas of every shard have freshly reported as synced.
   *
   * @param enough how many that is, given how many the shard has
   */
  long synced(ClusterMap map, IntUnaryOperator enough) {
    return map.allShards().stream()
        .mapToLong(
            shard -> {
              long[] rising = positions(map, shard, NodeReport.Replica::synced).sorted().toArray();
              return rising[rising.length - enough.applyAsInt(rising.length)];
            })
        .min()
        .orElse(0);
  }

  /** The last exposure that such a quorum of each shard has freshly reported as synced. */
  long synced(TileQuorum quorum) {
    return quorum.map().allShards().stream()
        .mapToLong(
            shard ->
                positions(quorum.map(), shard, NodeReport.Replica::synced)
                    .filter(through -> quorum.isMet(shard, node -> hasSynced(node, shard, through)))
                    .max()
                    .orElse(0))
        .min()
        .orElse(0);
  }

  boolean hasSynced(int node, int shard, long through) {
    return replica(node, shard).filter(it -> it.synced() >= through).isPresent();
  }

  /** The last exposure that any replica has freshly reported as applied. */
  long furthestApplied(ClusterMap map) {
    return map.allShards().stream()
        .flatMapToLong(shard -> positions(map, shard, NodeReport.Replica::applied))
        .max()
        .orElse(0);
  }

  boolean serves(int node, int shard) {
    return replica(node, shard).filter(NodeReport.Replica::current).isPresent();
  }

  /** Whether each shard has a replica that serves it, or that answers calls and does not report. */
  boolean hasLiveReplicas(ClusterMap map) {
    return map.allShards().stream()
        .allMatch(
            shard ->
                map.replicas().get(shard).stream()
                    .anyMatch(node -> serves(node, shard) || isMute(node)));
  }

  /** {@link Succession} begins to ping a shard's replicas once none has reported for a while. */
  private boolean isMute(int node) {
    return fresh(node).isEmpty() && health.heardWithin(node, Timeouts.ANSWER.plus(Timeouts.SILENT));
  }

  Fitness fitness(ClusterMap map, int node) {
    return fitness(map, node, due);
  }

  Fitness fitness(ClusterMap map, int node, Due measure) {
    List<Integer> shards = shardsOf(map, node);
    int late = lateShards(map, node, measure).size();
    if (fresh(node).filter(last -> measure.isMetBy(last.report().files())).isEmpty()
        || (late > 0 && late == shards.size())) {
      return Fitness.BEHIND;
    }
    return late > 0 || shards.isEmpty() ? Fitness.PARTLY : Fitness.CAUGHT_UP;
  }

  List<Integer> lateShards(ClusterMap map, int node, Due measure) {
    return shardsOf(map, node).stream()
        .filter(shard -> replica(node, shard).filter(measure::isMetBy).isEmpty())
        .toList();
  }

  List<Integer> shardsOf(ClusterMap map, int node) {
    if (indexedVersion != map.version()) {
      indexedVersion = map.version();
      shardsByNode = map.shardsByNode();
    }
    return shardsByNode.getOrDefault(node, List.of());
  }

  private LongStream positions(
      ClusterMap map, int shard, ToLongFunction<NodeReport.Replica> position) {
    return map.replicas().get(shard).stream()
        .mapToLong(node -> replica(node, shard).map(position::applyAsLong).orElse(0L));
  }

  /** The report of a node that is connected both ways. */
  Optional<Heard> fresh(int node) {
    return lately(node).filter(_ -> callBacks.failure(node).isEmpty());
  }

  private Optional<Heard> lately(int node) {
    return Optional.ofNullable(heard.get(node))
        .filter(last -> !loop.hasPassed(Timeouts.SILENT, last.nanos()));
  }
}
