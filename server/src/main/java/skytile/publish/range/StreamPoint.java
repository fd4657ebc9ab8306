package skytile.publish.range;

import java.util.Comparator;
import skytile.exposure.Ids;
import skytile.owner.AlertKeys;

/**
 * A place in the stream's order. What lies at it or after it is still to come.
 *
 * @param key a detection's within its exposure, or one more than the highest, which no id could
 *     hold
 */
public record StreamPoint(long exposureId, long objectId, int key)
    implements Comparable<StreamPoint> {
  private static final Comparator<StreamPoint> IN_ORDER =
      Comparator.comparingLong(StreamPoint::exposureId)
          .thenComparingLong(StreamPoint::objectId)
          .thenComparingInt(StreamPoint::key);

  public static StreamPoint startOf(long exposureId) {
    return new StreamPoint(exposureId, -1, -1);
  }

  public static StreamPoint at(long objectId, long alertId) {
    return new StreamPoint(Ids.exposureOf(alertId), objectId, Ids.keyOf(alertId));
  }

  public static StreamPoint after(long objectId, long alertId) {
    return new StreamPoint(Ids.exposureOf(alertId), objectId, Ids.keyOf(alertId) + 1);
  }

  public static StreamPoint at(AlertKeys keys, int row) {
    return at(keys.objectIds()[row], keys.alertIds()[row]);
  }

  @Override
  public int compareTo(StreamPoint other) {
    return IN_ORDER.compare(this, other);
  }

  /** The first row that is still to come, or else the number of rows. */
  public int rowIn(AlertKeys keys) {
    int low = 0;
    for (int high = keys.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (isAfter(keys, middle)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private boolean isAfter(AlertKeys keys, int row) {
    if (exposureId != keys.exposureId(row)) {
      return exposureId > keys.exposureId(row);
    }
    long object = keys.objectIds()[row];
    return objectId != object ? objectId > object : key > Ids.keyOf(keys.alertIds()[row]);
  }
}
