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
   */
  public int fewestHolders(Charter inForce) {
    return inForce.replicas() < wanted ? atFounding : inForce.replicas();
  }
}
