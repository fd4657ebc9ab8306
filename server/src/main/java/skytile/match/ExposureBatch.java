package skytile.match;

import java.util.List;
import java.util.Map;
import skytile.association.Association;
import skytile.association.KnownObjects;
import skytile.association.Rule;
import skytile.association.SearchArea;
import skytile.association.Seekers;
import skytile.cluster.Charter;
import skytile.exposure.Decision;
import skytile.store.replica.AnchorService.Patches;

/**
 * Consecutive exposures that are resolved on one answer from the tiles. Each also sees what the
 * earlier ones added to the objects, so the result is that of resolving them one by one.
 */
public final class ExposureBatch {
  private final Charter charter;
  private final List<Association> exposures;
  private final List<SearchArea> areas;
  private final SearchArea area;
  private final Map<Integer, Patches> patches;

  public ExposureBatch(Charter charter, List<Association> exposures) {
    this.charter = charter;
    this.exposures = exposures;
    areas = exposures.stream().map(Association::area).toList();
    area = SearchArea.union(areas);
    patches = NearbyObjects.byShard(charter, area);
  }

  /** The shards that may hold an object within reach of some detection. */
  public List<Integer> shards() {
    return List.copyOf(patches.keySet());
  }

  public List<Patches> patches(List<Integer> shards) {
    return shards.stream().map(patches::get).toList();
  }

  Charter charter() {
    return charter;
  }

  Map<Integer, Patches> patches() {
    return patches;
  }

  long detections() {
    return exposures.stream().mapToLong(one -> one.exposure().size()).sum();
  }

  /** It holds every object that the batch can read or add to. */
  SearchArea area() {
    return area;
  }

  /** Some objects, with what other exposures have added within reach of this batch. */
  KnownObjects plus(KnownObjects known, KnownObjects added) {
    return known.plus(area.select(added));
  }

  /** No exposure gets such a recipe while a member runs an earlier release. */
  boolean needsRelease5() {
    return exposures.getFirst().rule() == Rule.BY_AGE;
  }

  List<Seekers> seekers() {
    return exposures.stream().map(Association::seekers).toList();
  }

  /** Each exposure's decision, given each shard's objects as of the exposure before the first. */
  public List<Decision> decide(List<KnownObjects> proposed) {
    return judge(KnownObjects.sum(proposed)).decisions();
  }

  /** Each exposure indexes only the objects within its own reach. */
  Ruling judge(KnownObjects known) {
    Ruling ruling = new Ruling();
    for (int at = 0; at < exposures.size(); at++) {
      SearchArea own = areas.get(at);
      KnownObjects near =
          exposures.size() == 1 ? known : own.select(known).plus(ruling.addedWithin(own));
      ruling.add(exposures.get(at), exposures.get(at).judge(near));
    }
    return ruling;
  }
}
