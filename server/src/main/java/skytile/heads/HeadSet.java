package skytile.heads;

import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import skytile.alert.AlertSchema;
import skytile.alert.Recipe;
import skytile.exposure.Edition;
import skytile.exposure.HistoryDigest;
import skytile.exposure.Ids;
import skytile.world.Bisection;

/**
 * Names the heads of all alerts of some consecutive exposures in some shards, and says where they
 * are cut into {@link HeadPage pages}. A large exposure has a set to itself. Nobody changes it.
 *
 * @param first the id after that of the exposure before them, so that sets meet where ids have gaps
 * @param digest of the history through the last, of which the heads are a function
 * @param shards as the words of a {@link BitSet}
 */
public record HeadSet(
    long first,
    long last,
    HistoryDigest digest,
    Edition edition,
    List<Long> shards,
    List<PageBounds> pages) {
  /** The first and the last alert of a page. */
  public record PageBounds(
      long firstObjectId, long firstAlertId, long lastObjectId, long lastAlertId) {
    public long firstExposure() {
      return Ids.exposureOf(firstAlertId);
    }

    public long lastExposure() {
      return Ids.exposureOf(lastAlertId);
    }
  }

  public boolean has(int shard) {
    return shard / Long.SIZE < shards.size() && (shards.get(shard / Long.SIZE) & 1L << shard) != 0;
  }

  /** Whether it has any exposure of a range. */
  public boolean meets(long from, long through) {
    return first <= through && from <= last;
  }

  /** The only page that can have an alert, or -1. */
  public int pageOf(long objectId, long alertId) {
    IntPredicate isLater =
        index -> {
          PageBounds page = pages.get(index);
          return Ids.compareInStream(page.firstObjectId, page.firstAlertId, objectId, alertId) > 0;
        };
    return Bisection.first(pages.size(), isLater) - 1;
  }

  AlertSchema schema() {
    return Recipe.of(edition).schema();
  }
}
