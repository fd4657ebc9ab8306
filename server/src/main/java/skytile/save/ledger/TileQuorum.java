package skytile.save.ledger;

import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import skytile.cluster.ClusterMap;
import skytile.cluster.FeatureLevel;

/**
 * Which of a shard's replicas may be left with its only copies. They must be most of them, and
 * either all that are not given up for dead, or a majority of the voters. So losing them all is a
 * fault that no promise covers.
 *
 * <p>A move lists its newcomers last. They add to a shard's copies and take none away, so the
 * replicas from before the move may also be counted alone.
 *
 * @param givenUp nodes whose replicas count as lost already
 */
public record TileQuorum(ClusterMap map, Collection<Integer> givenUp) {
  public boolean isMet(int shard, Predicate<Integer> hasIt) {
    List<Integer> replicas = map.replicas().get(shard);
    List<Integer> settled = map.settledReplicas(shard);
    boolean countsSettled =
        map.has(FeatureLevel.EDITIONS) && settled.stream().anyMatch(givenUp::contains);
    return suffice(replicas, hasIt) || (countsSettled && suffice(settled, hasIt));
  }

  private boolean suffice(List<Integer> replicas, Predicate<Integer> hasIt) {
    return Custody.isMajority(replicas, hasIt)
        && (replicas.stream().allMatch(hasIt.or(givenUp::contains))
            || Custody.isMajority(map.voters(), hasIt.and(replicas::contains)));
  }
}
