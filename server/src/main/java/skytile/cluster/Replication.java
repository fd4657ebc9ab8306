package skytile.cluster;

/**
 * How many copies of each shard a node's settings ask for. The map's charter has the number in
 * force, which rises to this as nodes are added.
 *
 * @param atFounding as many of them as the founders could hold
 * @param mayBeUnmeant whether the number is low, and may be a default that release 3.0.0 or an
 *     earlier one wrote into the settings of a small cluster
 */
public record Replication(int wanted, int atFounding, boolean mayBeUnmeant) {
  public static Replication of(int replicas) {
    return new Replication(replicas, replicas, false);
  }

  /**
   * The fewest nodes with tiles that a cluster may shrink to. One that is still small may go back.
   * One that has grown to its full count may give one node back, since the last may have come to
   * replace another, but does not return to a single copy.
   */
  public int fewestHolders(Charter inForce) {
    if (inForce.replicas() < wanted) {
      return atFounding;
    }
    return atFounding < wanted ? Math.max(2, inForce.replicas() - 1) : inForce.replicas();
  }
}
