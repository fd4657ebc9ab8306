package skytile.heads;

import java.util.Arrays;
import java.util.List;
import skytile.exposure.HistoryDigest;
import skytile.exposure.Ids;
import skytile.world.Bisection;

/**
 * Names the heads of all alerts of one exposure in some shards, and says where they are cut into
 * {@link HeadPage pages}. Nobody changes it.
 *
 * @param digest of the history through that exposure
 * @param shards rising
 * @param firstObjectIds of each page
 * @param firstAlertIds of each page
 */
public record HeadSet(
    long exposureId,
    HistoryDigest digest,
    int[] shards,
    long[] firstObjectIds,
    long[] firstAlertIds) {

  public int pages() {
    return firstAlertIds.length;
  }

  public boolean has(int shard) {
    return Arrays.binarySearch(shards, shard) >= 0;
  }

  /** Those of these shards that none of the sets has. */
  public static List<Integer> lacking(List<HeadSet> sets, List<Integer> shards) {
    return shards.stream().filter(it -> sets.stream().noneMatch(set -> set.has(it))).toList();
  }

  /** The page that has an alert of its shards, or -1 if none can. */
  public int pageOf(long objectId, long alertId) {
    int later =
        Bisection.first(
            pages(),
            it ->
                firstObjectIds[it] != objectId
                    ? firstObjectIds[it] > objectId
                    : firstAlertIds[it] > alertId);
    return Ids.exposureOf(alertId) == exposureId ? later - 1 : -1;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof HeadSet set
        && digest.equals(set.digest)
        && Arrays.equals(shards, set.shards)
        && Arrays.equals(firstAlertIds, set.firstAlertIds);
  }

  @Override
  public int hashCode() {
    return digest.hashCode() + (shards.length == 0 ? 0 : shards[0]);
  }
}
