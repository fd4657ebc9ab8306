package skytile.store.read;

import java.util.stream.IntStream;
import skytile.association.AnchorPlane;
import skytile.association.KnownObjects;
import skytile.exposure.Decision;
import skytile.exposure.DetectionCodec;
import skytile.exposure.Ids;
import skytile.exposure.LightCurves;
import skytile.sky.Healpix;
import skytile.sky.Vector;

/** Works out from light curves what {@link KnownObjects#addedBy} gave for their detections. */
public final class OffsetSums {
  private static final int PARALLEL_FROM_ROWS = 4096;

  private OffsetSums() {}

  public static KnownObjects of(LightCurves curves) {
    return sum(curves, Long.MAX_VALUE, 1);
  }

  /** What takes sums that hold these detections back to an exposure, if it is added to them. */
  static KnownObjects takenBack(LightCurves curves, long through) {
    return sum(curves, through, 0);
  }

  /** Detections up to an exposure count with a weight, and later ones with one less. */
  private static KnownObjects sum(LightCurves curves, long through, int weight) {
    int size = curves.objectIds().length;
    KnownObjects sums =
        new KnownObjects(
            curves.objectIds(), new long[size], new long[size], new long[size], new long[size]);
    IntStream objects = IntStream.range(0, size);
    (curves.matches().size() < PARALLEL_FROM_ROWS ? objects : objects.parallel())
        .forEach(object -> add(curves, object, through, weight, sums));
    return sums;
  }

  private static void add(
      LightCurves curves, int object, long through, int weight, KnownObjects sums) {
    AnchorPlane plane = AnchorPlane.at(Healpix.centreVector(curves.objectIds()[object]));
    DetectionCodec.Reader record = curves.reader(object);
    for (int row = curves.firstRow(object); record.next(); row++) {
      long exposureId = Ids.exposureOf(record.id());
      int times = exposureId <= through ? weight : weight - 1;
      if (exposureId <= through) {
        sums.lastExposures()[object] = exposureId;
      }
      if (times != 0) {
        Vector direction = Vector.of(record.ra(), record.dec());
        long east = AnchorPlane.offset(plane.east(), direction, Decision.NO_SHIFT);
        long north = AnchorPlane.offset(plane.north(), direction, Decision.NO_SHIFT);
        sums.counts()[object] += times;
        sums.eastSums()[object] += times * (east - curves.matches().eastShift(row));
        sums.northSums()[object] += times * (north - curves.matches().northShift(row));
      }
    }
  }
}
