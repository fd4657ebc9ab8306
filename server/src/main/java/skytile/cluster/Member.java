package skytile.cluster;

/**
 * One node of the cluster.
 *
 * @param port where it serves HTTP; the next two ports carry messages between nodes, and the log
 * @param zone its failure domain, or empty
 * @param holdsTiles false for a node that only serves streams, or is being emptied
 */
public record Member(int id, String host, int port, String zone, boolean holdsTiles) {
  /** The same for nodes that are known to be side by side: a zone, or one node without any. */
  public String place() {
    return zone.isEmpty() ? "node " + id : "zone " + zone;
  }

  public int peerPort() {
    return port + 1;
  }

  public int logPort() {
    return port + 2;
  }
}
