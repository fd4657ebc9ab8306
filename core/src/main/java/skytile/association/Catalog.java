package skytile.association;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import skytile.sky.Healpix;
import skytile.sky.Vector;
import skytile.world.Invariants;

/**
 * Known objects as the rule reads them: indexed by place, and each with its anchor and centroid.
 * Those are worked out when a search first comes near, or all beforehand. Thread-safe.
 */
public final class Catalog {
  /**
   * What one that is {@linkplain #ready ready} takes for each object, in a field of any density.
   */
  public static final int BYTES_AN_OBJECT = 72;

  // An object's values lie together. The first is written last, and publishes the others. Were it
  // exactly 0, the object would only be worked out again.
  private static final int CENTROID_EAST = 3;
  private static final int CENTROID_NORTH = 4;
  private static final int VALUES = 5;
  private static final VarHandle VALUE = MethodHandles.arrayElementVarHandle(double[].class);

  private static final long[] SPENT = {};

  /** Its columns are shared and not copied. Once every object is worked out, it has no sums. */
  private final KnownObjects known;

  private final Scale scale;
  private final CellIndex index;
  private final double[] values;

  Catalog(KnownObjects known, Scale scale) {
    this(known, scale, new CellIndex(known.ids(), scale), new double[VALUES * known.size()]);
  }

  private Catalog(KnownObjects known, Scale scale, CellIndex index, double[] values) {
    this.known = known;
    this.scale = scale;
    this.index = index;
    this.values = values;
  }

  /** Does, on the calling thread alone, all the work that needs no detection. */
  public static Catalog ready(KnownObjects known, double radiusArcsec) {
    Catalog all = new Catalog(known, Scale.ofRadius(radiusArcsec));
    for (int object = 0; object < known.size(); object++) {
      all.workOut(object);
    }
    var rest = new KnownObjects(known.ids(), known.counts(), SPENT, SPENT, known.lastExposures());
    return new Catalog(rest, all.scale, all.index, all.values);
  }

  public int size() {
    return known.size();
  }

  Scale scale() {
    return scale;
  }

  long[] ids() {
    return known.ids();
  }

  CellIndex index() {
    return index;
  }

  /** The object's anchor. The methods below may be called only for an object that came here. */
  Vector visit(int object) {
    if ((double) VALUE.getAcquire(values, VALUES * object) == 0) {
      workOut(object);
    }
    return anchor(object);
  }

  Vector anchor(int object) {
    int at = VALUES * object;
    return new Vector(values[at], values[at + 1], values[at + 2]);
  }

  /** In the anchor's plane and in units of length, and no further away than {@link Scale#REACH}. */
  double centroidEast(int object) {
    return values[VALUES * object + CENTROID_EAST];
  }

  double centroidNorth(int object) {
    return values[VALUES * object + CENTROID_NORTH];
  }

  double count(int object) {
    return (double) known.counts()[object];
  }

  long lastExposure(int object) {
    return known.lastExposures()[object];
  }

  /**
   * Brings objects into the processor's cache. A loop that does nothing else has many misses under
   * way at once, where the rule's own loops would wait for each.
   */
  void prefetch(int[] objects, int from, int to) {
    double sum = 0;
    for (int at = from; at < to; at++) {
      int object = objects[at];
      sum += values[VALUES * object] + values[VALUES * object + CENTROID_NORTH] + count(object);
    }
    Invariants.check(!Double.isNaN(sum), "anchors and counts are numbers"); // keeps the reads
  }

  /** Threads that race write the same. */
  private void workOut(int object) {
    Vector anchor = Healpix.centreVector(known.ids()[object]);
    double count = count(object);
    double east = known.eastSums()[object] / count / scale.unitMicroarcsec();
    double north = known.northSums()[object] / count / scale.unitMicroarcsec();
    double away = east * east + north * north;
    double kept = away <= Scale.REACH * Scale.REACH ? 1 : Scale.REACH / Math.sqrt(away);
    int at = VALUES * object;
    values[at + 1] = anchor.y();
    values[at + 2] = anchor.z();
    values[at + CENTROID_EAST] = east * kept;
    values[at + CENTROID_NORTH] = north * kept;
    VALUE.setRelease(values, at, anchor.x());
  }
}
