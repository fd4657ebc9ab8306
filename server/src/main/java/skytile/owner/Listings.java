package skytile.owner;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import skytile.exposure.Ids;
import skytile.exposure.Visit;
import skytile.store.shard.ShardStore;
import skytile.world.Bisection;

/** Finds a shard's alerts in its visits, without reading a history. */
final class Listings {
  private static final int LISTED_AT_ONCE = 100_000;

  private Listings() {}

  /** The alerts of a scope in a range of exposures. */
  static AlertKeys list(ShardStore store, long first, long last, ListScope scope) {
    AlertKeys rows = unmeasured(store, first, last, scope);
    return rows.size() == 0 ? rows : measured(store, rows.objectIds(), rows.alertIds(), last);
  }

  /** The same with lengths of 0, which takes no search of the index. */
  static AlertKeys unmeasured(ShardStore store, long first, long last, ListScope scope) {
    LongArrayList objects = new LongArrayList();
    LongArrayList alerts = new LongArrayList();
    long fromId = scope.patch().isEmpty() ? 0 : scope.patch().getFirst();
    long toId = scope.patch().isEmpty() ? Long.MAX_VALUE : scope.patch().getLast();
    for (long next = first; next <= last; ) {
      List<Visit> visits = store.visits(next, last, LISTED_AT_ONCE);
      int rows = 0;
      for (Visit visit : visits) {
        long[] ids = visit.objectIds();
        int row = Bisection.first(ids.length, it -> ids[it] >= fromId);
        for (; row < ids.length && ids[row] < toId; row++) {
          if (scope.holds(ids[row])) {
            objects.add(ids[row]);
            alerts.add(Ids.alertId(visit.exposureId(), visit.keys()[row]));
          }
        }
        rows += ids.length;
      }
      next = (rows < LISTED_AT_ONCE ? last : visits.getLast().exposureId()) + 1;
    }
    return new AlertKeys(objects.toLongArray(), alerts.toLongArray(), new int[objects.size()]);
  }

  /** Gives some alerts bounds on the lengths of their light curves up to an exposure. */
  static AlertKeys measured(ShardStore store, long[] objectIds, long[] alertIds, long through) {
    AlertKeys rows = new AlertKeys(objectIds, alertIds, new int[objectIds.length]);
    long[] distinct = rows.objects();
    int[] lengths = store.lightCurveBytes(distinct, through);
    for (int row = 0, object = -1; row < objectIds.length; row++) {
      boolean isNext = object + 1 < distinct.length && distinct[object + 1] == objectIds[row];
      object = isNext ? object + 1 : Arrays.binarySearch(distinct, objectIds[row]);
      rows.curveBytes()[row] = lengths[object];
    }
    return rows;
  }
}
