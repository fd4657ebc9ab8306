package skytile.save.files;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import skytile.cluster.ClusterMap;
import skytile.cluster.FeatureLevel;
import skytile.cluster.Peers;
import skytile.cluster.Request;
import skytile.cluster.Timeouts;
import skytile.exposure.ExposureRecord;
import skytile.limit.MemoryShare;
import skytile.world.Scheduler;

/**
 * Gives the nodes of a large cluster turns at the exposures of a backlog. A lone exposure is
 * quickest if every voter has its files and cuts it, but then five nodes would bound the rate of
 * any number. So the node whose turn it is keeps the files, with two others, and cuts the slices
 * for its site. Turns follow from an exposure's id, and nodes that disagree on one only move a file
 * once more. The control thread owns this.
 */
public final class Rotation {
  /**
   * Which exposures are taken in turn.
   *
   * @param leastBulk smaller ones share their calls instead
   * @param nanosARow rows that come faster than this are a backlog
   */
  public record Settings(int leastBulk, long nanosARow) {
    public static final Settings USUAL = new Settings(16_384, 4000);
  }

  /** One node holds all the slices of an exposure at once. */
  private static final int MAX_BULK = MemoryShare.rowsAt(MemoryShare.PROCESS_MIB, 450_000);

  /** Fewer nodes all vote. */
  private static final int LEAST_NODES = 6;

  private static final long BACKLOG_ENDS_NANOS = Duration.ofSeconds(2).toNanos();
  private static final Duration GRACE = Timeouts.HEARTBEAT.multipliedBy(2);
  private static final long GRACE_NANOS_A_ROW = 2000;

  /** A node that has refused or lagged misses its turns for so long. */
  private static final Duration REST = Timeouts.SLOW;

  private static final long GOLDEN_RATIO = 0x9e3779b97f4a7c15L;

  private final Scheduler loop;
  private final Peers peers;
  private final Supplier<Optional<ClusterMap>> map;
  private final Settings settings;
  private final Map<Integer, Long> lapsedNanos = new HashMap<>();
  private long backlogEndNanos;
  private long holdersVersion;
  private List<Integer> holders = List.of();

  public Rotation(
      Scheduler loop, Peers peers, Supplier<Optional<ClusterMap>> map, Settings settings) {
    this.loop = loop;
    this.peers = peers;
    this.map = map;
    this.settings = settings;
    backlogEndNanos = loop.nanoTime();
  }

  public boolean isLarge(ExposureRecord exposure) {
    return exposure.bulk() >= settings.leastBulk();
  }

  /** Whether an exposure that came now would be taken in turn. */
  public boolean takes(ExposureRecord exposure) {
    return backlogEndNanos - loop.nanoTime() > 0
        && isLarge(exposure)
        && exposure.bulk() <= MAX_BULK
        && nodeFor(exposure.id()).isPresent();
  }

  /** The same for one that has come. Each of its users counts them with a rotation of its own. */
  public boolean count(ExposureRecord exposure) {
    boolean isTaken = takes(exposure);
    long now = loop.nanoTime();
    long leftNanos = Math.max(0, backlogEndNanos - now) + settings.nanosARow() * exposure.bulk();
    backlogEndNanos = now + Math.min(leftNanos, BACKLOG_ENDS_NANOS);
    return isTaken;
  }

  /** The node of this site whose turn it is, if the cluster is large enough for turns. */
  public Optional<Integer> nodeFor(long exposureId) {
    List<Integer> near =
        map.get().stream()
            .flatMap(it -> holders(it).stream())
            .filter(peers.distances()::isNear)
            .toList();
    // A remainder would give all turns to one node where ids rise by fives or tens.
    return near.isEmpty()
        ? Optional.empty()
        : Optional.of(
            near.get((int) Math.unsignedMultiplyHigh(exposureId * GOLDEN_RATIO, near.size())));
  }

  /** Turns pay if a node holds half of the shards at most. */
  private List<Integer> holders(ClusterMap now) {
    if (holdersVersion != now.version()) {
      holdersVersion = now.version();
      List<Integer> all = now.shardsByNode().keySet().stream().sorted().toList();
      int least = Math.max(LEAST_NODES, 2 * now.charter().replicas());
      holders = now.has(FeatureLevel.TIMELINES) && all.size() >= least ? all : List.of();
    }
    return holders;
  }

  /** Asks the node whose turn it is. All replicas wait for that one, so it gets only a moment. */
  public <R> CompletableFuture<R> ask(
      ExposureRecord exposure, Request<R> request, Supplier<CompletableFuture<R>> otherwise) {
    return nodeFor(exposure.id())
        .filter(node -> !isResting(node))
        .map(
            node ->
                peers
                    .call(node, request, GRACE.plusNanos(GRACE_NANOS_A_ROW * exposure.bulk()))
                    .exceptionallyComposeAsync(
                        _ -> {
                          lapsedNanos.put(node, loop.nanoTime());
                          return otherwise.get();
                        },
                        loop))
        .orElseGet(otherwise);
  }

  private boolean isResting(int node) {
    Long lapsed = lapsedNanos.get(node);
    return lapsed != null && !loop.hasPassed(REST, lapsed);
  }
}
