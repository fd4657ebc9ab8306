package skytile.cluster;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import skytile.world.BadInput;

/**
 * Who is in the cluster and who holds what. Each change is an entry in the log.
 *
 * @param version rises by one with each change
 * @param voters the ids of the members that keep the log
 * @param replicas for each shard, the ids of the members that hold it, the preferred one first
 * @param featureLevel the {@link FeatureLevel} that every member has reached
 * @param leastMemoryMib of the members that vote or hold tiles, as they last reported it; or 0
 */
public record ClusterMap(
    long version,
    Charter charter,
    List<Member> members,
    List<Integer> voters,
    List<List<Integer>> replicas,
    int featureLevel,
    int leastMemoryMib) {

  public ClusterMap(
      long version,
      Charter charter,
      List<Member> members,
      List<Integer> voters,
      List<List<Integer>> replicas,
      int featureLevel) {
    this(version, charter, members, voters, replicas, featureLevel, 0);
  }

  public ClusterMap {
    if (featureLevel > FeatureLevel.OWN) {
      throw new BadInput(
          "the cluster uses feature level %s, and this release has level %s. Upgrade this node."
              .formatted(featureLevel, FeatureLevel.OWN));
    }
  }

  /** Whether every member has reached this {@link FeatureLevel}. */
  public boolean has(int level) {
    return featureLevel >= level;
  }

  /** The next map, with these members. */
  public ClusterMap withMembers(List<Member> next) {
    return new ClusterMap(
        version + 1, charter, next, voters, replicas, featureLevel, leastMemoryMib);
  }

  /** The next map, with these voters and replicas. */
  public ClusterMap withPlacement(List<Integer> nextVoters, List<List<Integer>> nextReplicas) {
    return new ClusterMap(
        version + 1, charter, members, nextVoters, nextReplicas, featureLevel, leastMemoryMib);
  }

  /** The next map, at this level. */
  public ClusterMap withFeatureLevel(int next) {
    return new ClusterMap(version + 1, charter, members, voters, replicas, next, leastMemoryMib);
  }

  /** The next map, with this many copies of each shard in force. */
  public ClusterMap withReplicaCount(int next) {
    return new ClusterMap(
        version + 1,
        charter.withReplicas(next),
        members,
        voters,
        replicas,
        featureLevel,
        leastMemoryMib);
  }

  /** The next map, with this least memory. */
  public ClusterMap withLeastMemoryMib(int next) {
    return new ClusterMap(version + 1, charter, members, voters, replicas, featureLevel, next);
  }

  /** How many members may hold shards and votes. */
  public int holders() {
    return (int) members.stream().filter(Member::holdsTiles).count();
  }

  public Optional<Member> member(int id) {
    return members.stream().filter(member -> member.id() == id).findAny();
  }

  public List<Integer> allShards() {
    return IntStream.range(0, charter.shards()).boxed().toList();
  }

  /** The preferred replica, which a cluster within one site asks first. */
  public int firstReplica(int shard) {
    return replicas.get(shard).getFirst();
  }

  /** A shard's replicas from before any move that is under way, which lists its newcomers last. */
  public List<Integer> settledReplicas(int shard) {
    List<Integer> all = replicas.get(shard);
    return all.subList(0, Math.min(all.size(), charter.replicas()));
  }

  /** For all nodes at once. One without a shard is left out. */
  public Map<Integer, List<Integer>> shardsByNode() {
    Map<Integer, List<Integer>> shards = new HashMap<>();
    for (int shard : allShards()) {
      replicas
          .get(shard)
          .forEach(node -> shards.computeIfAbsent(node, _ -> new ArrayList<>()).add(shard));
    }
    return shards;
  }

  public List<Integer> shardsOf(int node) {
    return allShards().stream().filter(shard -> replicas.get(shard).contains(node)).toList();
  }
}
