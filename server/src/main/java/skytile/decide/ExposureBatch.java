package skytile.decide;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import skytile.association.Association;
import skytile.association.KnownObjects;
import skytile.association.SearchArea;
import skytile.cluster.Charter;
import skytile.exposure.Decision;
import skytile.match.NearbyObjects;
import skytile.store.replica.AnchorService.Patches;

/**
 * Consecutive exposures that are resolved on one answer from the tiles. Each also sees what the
 * earlier ones added to the objects, so the result is that of resolving them one by one.
 */
public final class ExposureBatch {
  private final List<Association> exposures;
  private final SearchArea area;
  private final Map<Integer, Patches> patches;

  public ExposureBatch(Charter charter, List<Association> exposures) {
    this.exposures = exposures;
    area = SearchArea.union(exposures.stream().map(Association::area).toList());
    patches = NearbyObjects.byShard(charter, area);
  }

  /** The shards that may hold an object within reach of some detection. */
  public List<Integer> shards() {
    return List.copyOf(patches.keySet());
  }

  public List<Patches> patches(List<Integer> shards) {
    return shards.stream().map(patches::get).toList();
  }

  Map<Integer, Patches> patches() {
    return patches;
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
}
