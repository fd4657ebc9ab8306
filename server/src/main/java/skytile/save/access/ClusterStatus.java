package skytile.save.access;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import skytile.cluster.ClusterMap;
import skytile.cluster.Member;
import skytile.cluster.Timeouts;
import skytile.save.ledger.Watermarks;

/**
 * The cluster's progress and health.
 *
 * @param leader the node that leads the log, or -1
 * @param leaderFailure a sentence on a duty that the leader is failing at, or empty
 * @param hazards sentences on what leaves the data less safe than it should be
 * @param waiting the exposures that senders are trying to save, and cannot yet
 */
public record ClusterStatus(
    Watermarks watermarks,
    int leader,
    List<Node> nodes,
    Tiles tiles,
    Flow flow,
    String leaderFailure,
    List<String> hazards,
    List<WaitingExposure> waiting) {
  /** A third of the promised minute, so that an operator is warned before the promise breaks. */
  public static final Duration LONG_WAIT = Duration.ofSeconds(20);

  /** Longer than a node that keeps up takes over a crowded exposure. */
  private static final Duration OVERLOADED = Duration.ofSeconds(10);

  public ClusterStatus(
      Watermarks watermarks,
      int leader,
      List<Node> nodes,
      Tiles tiles,
      Flow flow,
      String leaderFailure,
      List<String> hazards) {
    this(watermarks, leader, nodes, tiles, flow, leaderFailure, hazards, List.of());
  }

  /** For one who does not lead. */
  public ClusterStatus(
      Watermarks watermarks, int leader, List<Node> nodes, Tiles tiles, Flow flow) {
    this(watermarks, leader, nodes, tiles, flow, "", List.of());
  }

  /** With what holds senders up. */
  public ClusterStatus with(List<WaitingExposure> unsaved, Optional<String> closure) {
    List<String> all = Stream.concat(closure.stream(), hazards.stream()).toList();
    return new ClusterStatus(watermarks, leader, nodes, tiles, flow, leaderFailure, all, unsaved);
  }

  /**
   * An exposure that is not saved, and what it waits for.
   *
   * @param previous the exposure that must be saved first, if that is what it waits for
   * @param chips those that have yet to come, such as "0-3,7", or ""
   * @param coverage whether that has yet to come
   * @param seconds for how long its senders have been told that it is early, or how long no chip
   *     has come
   * @param deadlineHeld why the camera's deadline does not save it
   */
  public record WaitingExposure(
      long exposureId,
      Optional<Long> previous,
      String chips,
      boolean coverage,
      double seconds,
      Optional<String> deadlineHeld) {
    String describe() {
      String start = "Exposure %s has waited %s s for ".formatted(exposureId, (long) seconds);
      if (previous.isPresent()) {
        return start
            + "exposure %1$s. Send that, or give it up with 'skytile skip %1$s'."
                .formatted(previous.get());
      }
      if (chips.isEmpty() && !coverage) {
        return start
            + "what its receipt names. Send all its chips as they were, and repeat any 'skytile"
            + " camera' or 'skytile units' that was lost.";
      }
      return start
          + (chips.isEmpty()
              ? "its coverage."
              : "chips " + chips + (coverage ? " and its coverage." : "."))
          + deadlineHeld.map(why -> " Its deadline waits, since " + why + ".").orElse("");
    }
  }

  /**
   * Whether exposures get in and alerts get out.
   *
   * @param oldestWaitSeconds how long the oldest saved exposure has waited to be published, or a
   *     listed node has waited for the alerts that its live subscribers want, if that is longer
   * @param stalledSeconds the same, but the first counts only since the last publication. So it
   *     stays small while a backlog drains
   * @param takesUploads false if the disks of so many voters refuse rows that the others are no
   *     majority
   */
  public record Flow(double oldestWaitSeconds, double stalledSeconds, boolean takesUploads) {
    public boolean isStalled() {
      return stalledSeconds > LONG_WAIT.toSeconds();
    }
  }

  /**
   * What keeps exposures out, alerts in or data at risk, in whole sentences. It is empty when all
   * is well.
   */
  public List<String> problems() {
    List<String> found = new ArrayList<>();
    if (!flow.takesUploads()) {
      found.add("Uploads are refused, because too few voters can write to their disks.");
    }
    if (flow.oldestWaitSeconds() > LONG_WAIT.toSeconds()) {
      found.add(
          "The alerts of a saved exposure have been waiting for %s s."
                  .formatted((long) flow.oldestWaitSeconds())
              + (leaderFailure.isEmpty() ? "" : " " + leaderFailure + "."));
    }
    waiting.stream()
        .filter(it -> it.seconds() >= Timeouts.SLOW.toSeconds())
        .forEach(it -> found.add(it.describe()));
    if (tiles.unavailable() > 0) {
      found.add("No replica answers for %s of the shards.".formatted(tiles.unavailable()));
    }
    for (Node node : nodes) {
      if (node.lateSeconds() > OVERLOADED.toSeconds()) {
        found.add(
            "The server at %s:%s is past its capacity: it hands alerts %s s late to readers that keep up."
                .formatted(node.member().host(), node.member().port(), (long) node.lateSeconds()));
      }
    }
    found.addAll(hazards);
    return found;
  }

  /** The cause and the cure, as far as a node that hears no leader knows them. */
  static String whyNoLeader(List<Node> nodes) {
    String silent =
        nodes.stream()
            .filter(node -> node.voter() && !node.connected())
            .map(node -> "node " + node.member().id())
            .collect(Collectors.joining(" or "));
    return silent.isEmpty()
        ? "This node hears no leader. Each voter's own status says what its log waits for."
        : ("This node hears no leader, nor %s. Start or reconnect each, with an empty data folder"
                + " if its disk is lost. Each voter's own status says what its log waits for.")
            .formatted(silent);
  }

  /**
   * One node's health.
   *
   * @param waitingFor what keeps a connected node from its full part, in words; or empty
   * @param version its release, as it last reported it
   * @param servesMeanwhile whether what it waits for keeps it from no stream or look-up
   * @param lateSeconds how late it is itself in handing alerts to readers that keep up
   */
  public record Node(
      Member member,
      boolean voter,
      int shards,
      boolean connected,
      String waitingFor,
      Optional<String> version,
      boolean servesMeanwhile,
      double lateSeconds) {
    public Node(
        Member member,
        boolean voter,
        int shards,
        boolean connected,
        String waitingFor,
        Optional<String> version) {
      this(member, voter, shards, connected, waitingFor, version, false, 0);
    }

    /**
     * Whether clients should be sent to it. A fault that all nodes share must not turn them all
     * away.
     */
    public boolean ready() {
      return reachable() || (connected && servesMeanwhile);
    }

    /** The same node, with one more thing to wait for, which keeps it from no stream or look-up. */
    public Node waitingAlsoFor(String words) {
      return reachable()
          ? new Node(member, voter, shards, connected, words, version, true, lateSeconds)
          : this;
    }

    /** Connected both ways, let back in and caught up. */
    public boolean reachable() {
      return connected && waitingFor.isEmpty();
    }
  }

  /** Counts of shards with all, only some, and none of their replicas able to answer. */
  public record Tiles(int healthy, int degraded, int unavailable) {
    /** Counts shards, given whether a node can answer for a shard. */
    public static Tiles of(ClusterMap map, BiPredicate<Integer, Integer> serves) {
      int healthy = 0;
      int unavailable = 0;
      int owed = Math.min(map.charter().replicas(), map.holders());
      for (int shard : map.allShards()) {
        List<Integer> replicas = map.replicas().get(shard);
        long serving = replicas.stream().filter(node -> serves.test(node, shard)).count();
        healthy += serving == replicas.size() && serving >= owed ? 1 : 0;
        unavailable += serving == 0 ? 1 : 0;
      }
      return new Tiles(healthy, map.charter().shards() - healthy - unavailable, unavailable);
    }
  }
}
