package skytile.cluster;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import skytile.limit.MemoryShare;

/**
 * Where votes and shards should be, as a function of where they are: spread over zones, then evenly
 * over nodes, moving as little as that allows.
 *
 * <p>Voters are <em>pinned</em> to the first shards, so that wherever most voters are away some
 * shard lacks most of its replicas too. So if each shard has its majority, the log has its own.
 * Zones come first: a pin never costs a shard a zone.
 *
 * <p>The holders are <em>assigned</em> equal runs of shards, in the order in which a stream's parts
 * divide them. A shard's assignee is its preferred replica, so a part is read where it lies. The
 * other replicas are scattered, so that all nodes help to replace one. No shard moves only to reach
 * its assignee: it goes there when it must gain a replica, or when that node is short of shards.
 */
public final class Placement {
  private final List<Member> holders;
  private final Set<Integer> holderIds;
  private final Zones zones;
  private final Map<Integer, Member> byId = new HashMap<>();
  private final Int2IntOpenHashMap load = new Int2IntOpenHashMap();
  private int[] assignees = {};

  /**
   * Plans for these nodes.
   *
   * @param holders the members that may hold shards and votes; at least one
   */
  public Placement(List<Member> holders) {
    this(holders, holders);
  }

  /**
   * Plans for some of them.
   *
   * @param all the holders, and those that would be if they were not given up for dead
   */
  public Placement(List<Member> holders, List<Member> all) {
    this.holders = holders;
    this.holderIds = holders.stream().map(Member::id).collect(Collectors.toSet());
    this.zones = new Zones(all);
    all.forEach(member -> byId.put(member.id(), member));
  }

  /**
   * The map of a new cluster. Each machine works out the first voters from its settings, and every
   * release must agree on them. So an uneven plan of an earlier one is left to its first leader.
   */
  public static ClusterMap found(Charter charter, List<Member> members) {
    Placement placement = new Placement(members.stream().filter(Member::holdsTiles).toList());
    List<Integer> voters = placement.usualVoters(List.of(), 0, _ -> true);
    List<List<Integer>> nowhere = Collections.nCopies(charter.shards(), List.of());
    return new ClusterMap(
        1,
        charter,
        members,
        voters,
        placement.replicas(charter, voters, nowhere),
        FeatureLevel.OWN,
        MemoryShare.PROCESS_MIB);
  }

  /** Three voters, or five where there are five nodes, by id. */
  public List<Integer> voters(List<Integer> current) {
    return voters(current, 0, _ -> true);
  }

  /**
   * The same, but seven beside seven replicas, of which three may be away. They are spread over the
   * zones. Within that the present ones stay, and of those the ones that are up.
   *
   * <p>Of three or more zones, none gets most of them. Rather than that, the dead keep their votes,
   * or there are fewer. A zone whose nodes are all given up counts only while it has a vote.
   */
  public List<Integer> voters(List<Integer> current, int replicas, IntPredicate isUp) {
    List<Integer> usual = usualVoters(current, replicas, isUp);
    List<Member> all = zones.members();
    List<Member> atHand =
        all.stream()
            .filter(
                it ->
                    current.contains(it.id())
                        || (holderIds.contains(it.id()) && isUp.test(it.id())))
            .toList();
    boolean hasThreeZones = new Zones(atHand).areThreeOrMore();
    if (!hasThreeZones && !new Zones(holders).areThreeOrMore()) {
      return usual;
    }
    // A change waits for all its newcomers, and one that ends a zone's majority must not.
    boolean wouldWait =
        !zones.spread(current)
            && hasThreeZones
            && !usual.stream().map(byId::get).allMatch(atHand::contains);
    if (zones.spread(usual) && !wouldWait) {
      return usual;
    }
    int most = usualCount(all, replicas);
    return spreadVoters(atHand, most, current, isUp)
        .or(() -> spreadVoters(holders, most, current, isUp))
        .orElse(usual);
  }

  private List<Integer> usualVoters(List<Integer> current, int replicas, IntPredicate isUp) {
    int count = usualCount(holders, replicas);
    return choose(holders, count, count, current, isUp).orElseThrow();
  }

  private static int usualCount(List<Member> nodes, int replicas) {
    return Math.min(replicas, nodes.size()) >= 7
        ? 7
        : nodes.size() >= 5 ? 5 : Math.min(3, nodes.size());
  }

  /** As many as can be. Six would survive no more faults than five, and fewer losses of a zone. */
  private Optional<List<Integer>> spreadVoters(
      List<Member> candidates, int most, List<Integer> current, IntPredicate isUp) {
    return Stream.of(7, 5, 4, 3)
        .filter(count -> count <= most)
        .flatMap(count -> choose(candidates, count, count / 2, current, isUp).stream())
        .findFirst();
  }

  private Optional<List<Integer>> choose(
      List<Member> candidates,
      int count,
      int mostInAZone,
      List<Integer> current,
      IntPredicate isUp) {
    List<Integer> voters = new ArrayList<>();
    for (int seat = 0; seat < count; seat++) {
      candidates.stream()
          .map(Member::id)
          .filter(node -> !voters.contains(node) && crowding(node, voters) < mostInAZone)
          .min(
              Comparator.comparing((Integer node) -> !holderIds.contains(node))
                  .thenComparingInt(node -> crowding(node, voters))
                  .thenComparing(node -> !current.contains(node))
                  .thenComparing(node -> !isUp.test(node)))
          .ifPresent(voters::add);
    }
    return Optional.of(voters.stream().sorted().toList()).filter(it -> it.size() == count);
  }

  /**
   * Why these members should not be a cluster, if one of three or more zones would get most of the
   * usual votes. They would have to do with fewer, and so survive fewer faults than is promised.
   */
  public static Optional<String> objection(List<Member> members, Charter charter) {
    Placement placement = new Placement(members.stream().filter(Member::holdsTiles).toList());
    return placement
        .zones
        .largestShare(placement.usualVoters(List.of(), charter.replicas(), _ -> true))
        .filter(share -> share.isMost() && placement.zones.areThreeOrMore())
        .map(
            share ->
                ("zone %s would have %s of the %s votes, and the cluster must outlive the loss of"
                        + " any zone. Give the other zones more nodes, or that one fewer")
                    .formatted(share.zone(), share.votes(), share.allVotes()));
  }

  /** Each shard's replicas, the preferred one first. */
  public List<List<Integer>> replicas(
      Charter charter, List<Integer> voters, List<List<Integer>> current) {
    int copies = Math.min(charter.replicas(), holders.size());
    List<List<Integer>> pins =
        pins(voters.stream().filter(holderIds::contains).toList(), copies, charter.shards());
    List<List<Integer>> shards = new ArrayList<>();
    load.clear();
    for (int shard = 0; shard < charter.shards(); shard++) {
      List<Integer> nodes = new ArrayList<>(shard < pins.size() ? pins.get(shard) : List.of());
      for (int node : current.get(shard)) {
        if (nodes.size() < copies && holderIds.contains(node) && !nodes.contains(node)) {
          nodes.add(node);
        }
      }
      nodes.forEach(node -> load.addTo(node, 1));
      shards.add(nodes);
    }
    assignees = assignees(charter);
    int share = copies * shards.size() / holders.size();
    for (int shard = 0; shard < shards.size(); shard++) {
      offerToAssignee(
          shard,
          shards.get(shard),
          shard < pins.size() ? pins.get(shard).size() : 0,
          copies,
          share);
    }
    for (int shard = 0; shard < shards.size(); shard++) {
      List<Integer> nodes = shards.get(shard);
      while (nodes.size() < copies) {
        int node = best(shard, nodes, nodes).orElseThrow();
        nodes.add(node);
        load.addTo(node, 1);
      }
    }
    // First move from overloaded nodes directly to underloaded ones, so that nothing moves twice.
    improve(shards, pins, (from, to) -> from > share && to < share);
    improve(shards, pins, (from, to) -> from > to + 1);
    return withPreferredFirst(shards);
  }

  private int[] assignees(Charter charter) {
    List<Integer> ids = holderIds.stream().sorted().toList();
    List<Integer> shards = charter.shardsByPart();
    int[] ofShard = new int[shards.size()];
    for (int rank = 0; rank < ofShard.length; rank++) {
      ofShard[shards.get(rank)] = ids.get((2 * rank + 1) * ids.size() / (2 * ofShard.length));
    }
    return ofShard;
  }

  /** Gives an assignee that is short of shards a free place, or that of a node with too many. */
  private void offerToAssignee(int shard, List<Integer> nodes, int pinned, int copies, int share) {
    int assignee = assignees[shard];
    if (nodes.contains(assignee) || load.get(assignee) >= Math.max(1, share)) {
      return;
    }
    if (nodes.size() < copies) {
      if (crowding(assignee, nodes) == 0) {
        nodes.add(assignee);
        load.addTo(assignee, 1);
      }
      return;
    }
    List<Integer> fullestFirst = new ArrayList<>(nodes.subList(pinned, nodes.size()));
    fullestFirst.sort(Comparator.comparingInt(node -> -load.get(node.intValue())));
    for (int from : fullestFirst) {
      if (move(nodes, nodes.indexOf(from), assignee, (fromLoad, _) -> fromLoad > share)) {
        return;
      }
    }
  }

  /** Rebalances until no move helps. The first shards keep the voters that are pinned to them. */
  private void improve(
      List<List<Integer>> shards, List<List<Integer>> pins, BiPredicate<Integer, Integer> uneven) {
    for (boolean moved = true; moved; ) {
      moved = false;
      for (int shard = 0; shard < shards.size(); shard++) {
        for (int slot = shard < pins.size() ? pins.get(shard).size() : 0;
            slot < shards.get(shard).size();
            slot++) {
          List<Integer> nodes = shards.get(shard);
          int from = nodes.get(slot);
          int to = best(shard, nodes, without(from, nodes)).orElse(from);
          moved |= move(nodes, slot, to, from == assignees[shard] ? (_, _) -> false : uneven);
        }
      }
    }
  }

  /** Moves one replica if that leaves zones less crowded, or else if the two loads are uneven. */
  private boolean move(
      List<Integer> nodes, int slot, int to, BiPredicate<Integer, Integer> uneven) {
    int from = nodes.get(slot);
    List<Integer> others = without(from, nodes);
    int relief = crowding(from, others) - crowding(to, others);
    if (relief < 0 || (relief == 0 && !uneven.test(load.get(from), load.get(to)))) {
      return false;
    }
    nodes.set(slot, to);
    load.addTo(from, -1);
    load.addTo(to, 1);
    return true;
  }

  private static List<Integer> without(int node, List<Integer> nodes) {
    return nodes.stream().filter(other -> other != node).toList();
  }

  private Optional<Integer> best(int shard, List<Integer> taken, List<Integer> beside) {
    return outside(
        taken,
        Comparator.<Integer>comparingInt(node -> crowding(node, beside))
            .thenComparingInt(node -> load.get(node.intValue()))
            .thenComparingLong(node -> HashCommon.murmurHash3(((long) shard << 32) + node)));
  }

  private Optional<Integer> outside(List<Integer> taken, Comparator<Integer> order) {
    return holders.stream().map(Member::id).filter(node -> !taken.contains(node)).min(order);
  }

  /** How many of the others are in this node's zone. */
  private int crowding(int node, List<Integer> others) {
    String zone = zoneOf(node);
    return zone.isEmpty()
        ? 0
        : (int) others.stream().filter(other -> zoneOf(other).equals(zone)).count();
  }

  private String zoneOf(int node) {
    return Optional.ofNullable(byId.get(node)).map(Member::zone).orElse("");
  }

  /**
   * Of two to four replicas two are too many to lose, so any majority of the voters must have two
   * that share a shard. That holds if all pairs do, or if the voters are dealt to two shards.
   */
  private List<List<Integer>> pins(List<Integer> voters, int copies, int shards) {
    List<List<Integer>> pins;
    if (copies >= 2 && copies < 5 && shards >= pairs(voters).size()) {
      pins = pairs(voters);
    } else if (copies == 1 && shards >= holders.size()) {
      pins = List.of(); // every node gets a shard
    } else {
      pins = dealt(voters, Math.ceilDiv(voters.size(), copies));
    }
    long places = holders.stream().map(Member::place).distinct().count();
    return pins.stream().map(pin -> withinZones(pin, copies - places)).toList();
  }

  /** The voters in so many groups, with those of one zone kept apart. */
  private List<List<Integer>> dealt(List<Integer> voters, int groups) {
    List<Integer> byZone = voters.stream().sorted(Comparator.comparing(this::zoneOf)).toList();
    return IntStream.range(0, groups)
        .mapToObj(
            group ->
                IntStream.iterate(group, at -> at < byZone.size(), at -> at + groups)
                    .mapToObj(byZone::get)
                    .toList())
        .toList();
  }

  /** Leaves out the nodes that would repeat a zone more often than a shard must. */
  private List<Integer> withinZones(List<Integer> pin, long repeats) {
    List<Integer> kept = new ArrayList<>();
    for (int node : pin) {
      if (crowding(node, kept) == 0 || repeats-- > 0) {
        kept.add(node);
      }
    }
    return kept;
  }

  private static List<List<Integer>> pairs(List<Integer> voters) {
    List<List<Integer>> pairs = new ArrayList<>();
    for (int first = 0; first < voters.size(); first++) {
      for (int second = 0; second < first; second++) {
        pairs.add(List.of(voters.get(second), voters.get(first)));
      }
    }
    return pairs;
  }

  /** That is its assignee, unless that lacks it or another replica is preferred much less often. */
  private List<List<Integer>> withPreferredFirst(List<List<Integer>> shards) {
    Int2IntOpenHashMap preferred = new Int2IntOpenHashMap();
    for (int shard = 0; shard < shards.size(); shard++) {
      preferred.addTo(assignees[shard], shards.get(shard).contains(assignees[shard]) ? 1 : 0);
    }
    for (int shard = 0; shard < shards.size(); shard++) {
      int assignee = assignees[shard];
      List<Integer> nodes = shards.get(shard);
      nodes.sort(
          Comparator.comparing((Integer node) -> node != assignee)
              .thenComparingInt(node -> preferred.get(node.intValue()))
              .thenComparingInt(node -> node));
      preferred.addTo(nodes.getFirst(), nodes.getFirst() == assignee ? 0 : 1);
    }
    for (List<Integer> nodes : shards) {
      int idlest =
          Collections.min(nodes, Comparator.comparingInt(it -> preferred.get(it.intValue())));
      if (preferred.get(nodes.getFirst().intValue()) > preferred.get(idlest) + 1) {
        preferred.addTo(nodes.getFirst(), -1);
        preferred.addTo(idlest, 1);
        Collections.swap(nodes, 0, nodes.indexOf(idlest));
      }
    }
    return shards.stream().map(List::copyOf).toList();
  }
}
