package skytile.save.ledger;

import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import skytile.cluster.ClusterMap;
import skytile.cluster.Member;
import skytile.exposure.ExposureRecord;
import skytile.save.files.Home;
import skytile.save.files.Rotation;

/**
 * The leader's choice of a home for a new file: a shard of the node whose turn the exposure is. A
 * home has as many replicas as a majority of the voters, in two zones or more, so its file is on as
 * many disks as any other. The control thread owns this.
 */
public final class Homes {
  private final LedgerStateMachine stateMachine;
  private final Rotation rotation;
  private IntPredicate takesFiles = _ -> false;
  private int turn;

  public Homes(LedgerStateMachine stateMachine, Rotation rotation) {
    this.stateMachine = stateMachine;
    this.rotation = rotation;
  }

  /** Says which nodes are well, and have room. It comes before the start. */
  public void judgeBy(IntPredicate nodeTakesFiles) {
    takesFiles = nodeTakesFiles;
  }

  Optional<Home> ofRows(ExposureRecord exposure) {
    return rotation.count(exposure) ? choose(exposure.id()) : Optional.empty();
  }

  /** The node that keeps this exposure's rows in its turn, and will cut it. */
  public Optional<Integer> nodeOf(long exposureId) {
    return stateMachine.ledger().held(exposureId - 1, exposureId, 1, 0).stream()
        .filter(HeldExposure::hasHome)
        .findAny()
        .flatMap(_ -> rotation.nodeFor(exposureId));
  }

  /** The decisions of the exposures up to this one go to the same node. */
  public Optional<Home> ofDecisions(long through) {
    return nodeOf(through).flatMap(_ -> choose(through));
  }

  private Optional<Home> choose(long exposureId) {
    Ledger ledger = stateMachine.ledger();
    ClusterMap map = ledger.map().orElseThrow();
    List<Integer> shards = rotation.nodeFor(exposureId).map(map::shardsOf).orElse(List.of());
    int first = turn++;
    return IntStream.range(0, shards.size())
        .mapToObj(step -> shards.get(Math.floorMod(first + step, shards.size())))
        .filter(shard -> suits(map, map.replicas().get(shard)))
        .findFirst()
        .map(shard -> new Home(shard, ledger.custody().receiptsOf(map.replicas().get(shard))));
  }

  /** A shard that is moving gets no more files, so that its move can end. */
  private boolean suits(ClusterMap map, List<Integer> replicas) {
    return replicas.size() == map.charter().replicas()
        && 2 * replicas.size() > map.voters().size()
        && replicas.stream().allMatch(takesFiles::test)
        && (places(map, replicas) > 1 || places(map, map.voters()) == 1);
  }

  private static long places(ClusterMap map, List<Integer> nodes) {
    return nodes.stream()
        .flatMap(node -> map.member(node).stream())
        .map(Member::place)
        .distinct()
        .count();
  }
}
