package skytile.decide;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import skytile.association.Association;
import skytile.association.KnownObjects;
import skytile.association.SearchArea;
import skytile.cluster.Charter;
import skytile.exposure.Decision;
import skytile.store.replica.AnchorService.Patches;

/**
 * Consecutive exposures that are resolved on one answer from the tiles. Each also sees what the
 * earlier ones added to the objects, so the result is that of resolving them one by one.
 */
public final class ExposureBatch {
  private final List<Association> exposures;
  private final SearchArea area;
  private final Map<Integer, Patches> patches = new TreeMap<>();

  public ExposureBatch(Charter charter, List<Association> exposures) {
    this.exposures = exposures;
    area = SearchArea.union(exposures.stream().map(Association::area).toList());
    Map<Integer, ShardArea> byShard = new TreeMap<>();
    for (int first = 0, end = 0; first < area.size(); first = end) {
      long tile = charter.tileOf(area.start(first));
      while (end < area.size() && charter.tileOf(area.start(end)) == tile) {
        end++;
      }
      byShard
          .computeIfAbsent(charter.shardOf(area.start(first)), _ -> new ShardArea())
          .add(area, first, end);
    }
    byShard.forEach((shard, own) -> patches.put(shard, new Patches(shard, own.build())));
  }

  /** The shards that may hold an object within reach of some detection. */
  public List<Integer> shards() {
    return List.copyOf(patches.keySet());
  }

  public List<Patches> patches(List<Integer> shards) {
    return shards.stream().map(patches::get).toList();
  }

  long detections() {
    return exposures.stream().mapToLong(one -> one.exposure().size()).sum();
  }

  /** Those that are within reach of some detection. */
  KnownObjects within(KnownObjects objects) {
    return area.select(objects);
  }

  /** As {@link Association#thinned}. */
  KnownObjects thinned(KnownObjects piece) {
    return Association.thinned(piece, exposures);
  }

  /** Each exposure's decision, given each shard's objects as of the exposure before the first. */
  public List<Decision> decide(List<KnownObjects> proposed) {
    return decide(KnownObjects.sum(proposed), KnownObjects.NONE);
  }

  /** The same from the sum of older proposals, given what the exposures in between have added. */
  public List<Decision> decide(KnownObjects proposed, KnownObjects addedSince) {
    KnownObjects known = proposed.plus(addedSince);
    List<Decision> decisions = new ArrayList<>();
    for (Association next : exposures) {
      decisions.add(next.decide(known));
      if (decisions.size() < exposures.size()) {
        KnownObjects added = KnownObjects.addedBy(next.exposure(), decisions.getLast());
        known = known.plus(added);
      }
    }
    return decisions;
  }

  private static final class ShardArea {
    private final LongArrayList ranges = new LongArrayList();
    private final LongArrayList masks = new LongArrayList();

    void add(SearchArea area, int first, int end) {
      ranges.addElements(ranges.size(), area.ranges(), 2 * first, 2 * (end - first));
      masks.addElements(masks.size(), area.masks(), first, end - first);
    }

    SearchArea build() {
      return new SearchArea(ranges.toLongArray(), masks.toLongArray());
    }
  }
}
