package skytile.control;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.cluster.Charter;
import skytile.cluster.ClusterMap;
import skytile.cluster.Member;
import skytile.cluster.Placement;
import skytile.cluster.Timeouts;

/**
 * Steps the map towards its {@link Placement}. A move adds the new replica in one step, and drops
 * the old one in a later step, once all that stay have synced what was decided when it began, and
 * the files whose home it is. So a shard never has fewer copies than before. A shard that was
 * loaded onto other nodes than the map's gains those as replicas, and so moves from them. One
 * leader uses it for one term.
 */
final class Rebalancer {
  private record Plan(List<Integer> voters, List<List<Integer>> replicas) {}

  /** What a plan is made for. */
  private record Goal(List<Member> holders, List<Integer> voters, Charter charter) {}

  private static final Logger LOG = LoggerFactory.getLogger(Rebalancer.class);
  private static final int MOVES_A_NODE = 4;

  /**
   * A round of moves takes a second or so however little it copies, so small shards go in greater
   * numbers.
   */
  private static final long MOVING_BYTES_A_NODE = 256 << 20;

  private final Executor background;
  private final NodeReports reports;

  /** Whether a node has vouched for the files whose home a shard is. */
  private final BiPredicate<Integer, Integer> hasVouched;

  private final Duration deadAfter;

  /** For each shard that is moving, the exposure that its replicas must sync. */
  private final Map<Integer, Long> moving = new HashMap<>();

  /** The nodes that have been named in the log for it. */
  private final Set<Integer> warnedOf = new HashSet<>();

  /** As of the last step: the shards that wait for room, and the nodes that have none for each. */
  private final Map<Integer, List<Integer>> lackingRoom = new HashMap<>();

  private Optional<Goal> planned = Optional.empty();
  private CompletableFuture<Plan> plan = new CompletableFuture<>();

  Rebalancer(
      Executor background,
      NodeReports reports,
      BiPredicate<Integer, Integer> hasVouched,
      Duration deadAfter) {
    this.hasVouched = hasVouched;
    this.background = background;
    this.reports = reports;
    this.deadAfter = deadAfter;
  }

  long syncThrough() {
    return moving.values().stream().max(Long::compare).orElse(0L);
  }

  /**
   * The nodes that have been given up for dead, and whose shards wait for room to move to. The
   * files that are kept for them may be what takes that room.
   */
  List<Integer> stranded(ClusterMap map) {
    return lackingRoom.keySet().stream()
        .flatMap(shard -> map.replicas().get(shard).stream())
        .filter(node -> isGivenUp(map, node))
        .distinct()
        .sorted()
        .toList();
  }

  /**
   * A plan also leaves out a node that is merely rebooting while another is removed. That costs
   * only moves, whereas deleting files without it would cost a copy.
   */
  private boolean isGivenUp(ClusterMap map, int node) {
    return isAwayFor(node, Timeouts.LASTING)
        && (isAwayFor(node, deadAfter) || map.member(node).filter(Member::holdsTiles).isEmpty())
        && planned.stream().flatMap(it -> it.holders().stream()).noneMatch(it -> it.id() == node);
  }

  private boolean isAwayFor(int node, Duration duration) {
    return reports.silentFor(node, duration) || reports.diskFailsFor(node, duration);
  }

  /** A sentence on the shards that cannot move for want of room, if there are any. */
  Optional<String> waitForRoom() {
    String nodes =
        lackingRoom.values().stream()
            .flatMap(List::stream)
            .distinct()
            .sorted()
            .map(node -> "node " + node)
            .collect(Collectors.joining(", "));
    return Optional.of(
            ("Shards wait for room to move to %s. A move must leave twice reserve-mib free, so add"
                    + " disk space or a node.")
                .formatted(nodes))
        .filter(_ -> !lackingRoom.isEmpty());
  }

  /** Those who are to vote in the end, whether or not they can yet. */
  List<Integer> dueVoters(ClusterMap map) {
    var _ = planFor(map);
    return planned.orElseThrow().voters();
  }

  /** The voters to change to, if they are others, and the newcomers and most of all are up. */
  Optional<List<Integer>> nextVoters(ClusterMap map) {
    return planFor(map)
        .map(Plan::voters)
        .filter(voters -> !voters.equals(map.voters()))
        .filter(
            voters ->
                voters.stream()
                    .allMatch(node -> map.voters().contains(node) || reports.isReady(node)))
        .filter(voters -> 2 * voters.stream().filter(reports::isReady).count() > voters.size());
  }

  /** The next map, if there is a step to take with the replicas now. */
  Optional<ClusterMap> step(ClusterMap map, long lastDecided) {
    lackingRoom.clear();
    return planFor(map).flatMap(target -> step(map, target, lastDecided));
  }

  private Optional<ClusterMap> step(ClusterMap map, Plan target, long lastDecided) {
    List<List<Integer>> replicas = new ArrayList<>();
    MoveRoom room = new MoveRoom(map, reports);
    long meanBytes =
        target.replicas().equals(map.replicas())
            ? 0
            : map.allShards().stream().mapToLong(room::size).sum() / map.charter().shards();
    int maxMoves =
        map.members().size()
            * Math.clamp(
                MOVING_BYTES_A_NODE / (meanBytes + 1),
                MOVES_A_NODE,
                Math.max(MOVES_A_NODE, map.charter().shards() / 8));
    for (int shard : map.allShards()) {
      List<Integer> now = map.replicas().get(shard);
      List<Integer> sources = reports.holdersOutsideTheMap(map, shard);
      replicas.add(
          sources.isEmpty()
              ? step(shard, now, target.replicas().get(shard), lastDecided, maxMoves, room)
              : Stream.concat(now.stream(), sources.stream()).toList());
    }
    return replicas.equals(map.replicas())
        ? Optional.empty()
        : Optional.of(map.withPlacement(map.voters(), List.copyOf(replicas)));
  }

  private List<Integer> step(
      int shard,
      List<Integer> now,
      List<Integer> wanted,
      long lastDecided,
      int maxMoves,
      MoveRoom room) {
    if (!now.containsAll(wanted)) {
      List<Integer> newcomers = wanted.stream().filter(node -> !now.contains(node)).toList();
      if (!newcomers.stream().allMatch(reports::isReady)
          || (moving.size() >= maxMoves && !moving.containsKey(shard))) {
        return withOwedCopies(shard, now, wanted, room);
      }
      if (!room.take(shard, newcomers)) {
        lackingRoom.put(shard, newcomers.stream().filter(it -> !room.fits(shard, it)).toList());
        if (warnedOf.addAll(newcomers)) {
          LOG.warn("shard {} waits to move to nodes {}, for room on a disk", shard, newcomers);
        }
        return withOwedCopies(shard, now, wanted, room);
      }
      moving.put(shard, lastDecided);
      return Stream.concat(now.stream(), wanted.stream()).distinct().toList();
    }
    if (now.size() > wanted.size()) {
      long needed = moving.computeIfAbsent(shard, _ -> lastDecided);
      if (!wanted.stream()
          .allMatch(
              node ->
                  reports
                          .replica(node, shard)
                          .filter(replica -> replica.current() && replica.synced() >= needed)
                          .isPresent()
                      && hasVouched.test(node, shard))) {
        noteLostRoom(shard, now.subList(wanted.size(), now.size()), needed, room);
        return now;
      }
    }
    moving.remove(shard);
    return wanted;
  }

  /** Uploads may take the room that a move had when it began. */
  private void noteLostRoom(int shard, List<Integer> newcomers, long needed, MoveRoom room) {
    List<Integer> full =
        newcomers.stream()
            .filter(
                it ->
                    reports.isReady(it)
                        && !reports.hasSynced(it, shard, needed)
                        && room.isUsedUp(it))
            .toList();
    if (!full.isEmpty()) {
      lackingRoom.put(shard, full);
    }
  }

  /** A shard with too few replicas gains each that it can, without waiting for the others. */
  private List<Integer> withOwedCopies(
      int shard, List<Integer> now, List<Integer> wanted, MoveRoom room) {
    if (wanted.stream().allMatch(it -> now.contains(it) || canTake(it, shard, room))) {
      return now; // it only waits for its turn
    }
    List<Integer> next = new ArrayList<>(now);
    for (int node : wanted) {
      if (next.size() < wanted.size()
          && !next.contains(node)
          && reports.isReady(node)
          && room.take(shard, List.of(node))) {
        next.add(node);
      }
    }
    return List.copyOf(next);
  }

  private boolean canTake(int node, int shard, MoveRoom room) {
    return reports.isReady(node) && room.fits(shard, node);
  }

  /** Empty while it is being worked out, which takes seconds for a thousand nodes. */
  private Optional<Plan> planFor(ClusterMap map) {
    List<Member> all = map.members().stream().filter(Member::holdsTiles).toList();
    List<Member> holders = holders(map, all);
    Placement placement = new Placement(holders, all);
    List<Integer> voters =
        placement.voters(
            map.voters(),
            map.charter().replicas(),
            node -> !reports.silentFor(node, Timeouts.SILENT));
    Optional<Goal> goal = Optional.of(new Goal(holders, voters, map.charter()));
    if (!planned.equals(goal)) {
      planned = goal;
      moving.clear();
      plan =
          CompletableFuture.supplyAsync(
              () -> new Plan(voters, placement.replicas(map.charter(), voters, map.replicas())),
              background);
    }
    return plan.isDone() ? Optional.of(plan.join()) : Optional.empty();
  }

  /**
   * The members to place shards on. Those that are dead, or whose disks are, are left out only if
   * the rest can hold all replicas and three votes.
   */
  private List<Member> holders(ClusterMap map, List<Member> all) {
    Duration patience =
        isEmptyingNode(map) ? Collections.min(List.of(deadAfter, Timeouts.LASTING)) : deadAfter;
    List<Member> living = all.stream().filter(it -> !isAwayFor(it.id(), patience)).toList();
    return living.size() >= Math.max(map.charter().replicas(), 3) ? living : all;
  }

  /** An operator then waits for moves, which would in turn wait for any other node that is away. */
  private static boolean isEmptyingNode(ClusterMap map) {
    Set<Integer> others =
        map.members().stream()
            .filter(member -> !member.holdsTiles())
            .map(Member::id)
            .collect(Collectors.toSet());
    return !others.isEmpty()
        && Stream.concat(map.voters().stream(), map.replicas().stream().flatMap(List::stream))
            .anyMatch(others::contains);
  }
}
