package skytile.survey;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import skytile.sky.Vector;

/**
 * Half a degree square of sky, whose sources follow from its seed alone. So nothing is stored, and
 * fields that overlap see the same sources.
 */
record Patch(long seed, TangentPlane plane) {
  private static final int ROWS = 360;
  private static final double SIDE_ARCSEC = 180.0 * 3600 / ROWS;
  private static final double REACH_ARCSEC = (Camera.SIDE_ARCSEC + SIDE_ARCSEC) / Math.sqrt(2);

  /** Measured over the mix of kinds: how many sources it takes to give one detection. */
  private static final double SOURCES_PER_DETECTION = 2.72;

  private static final double CLUSTER_CHANCE = 0.1;
  private static final double CLUSTER_CORE_ARCSEC = 150;

  /** All that a pointing may touch. */
  static List<Patch> around(long skySeed, Vector pointing) {
    List<Patch> patches = new ArrayList<>();
    double pointingDec = pointing.position().decDeg();
    for (int row = 0; row < ROWS; row++) {
      double dec = (row + 0.5) * 180 / ROWS - 90;
      if (Math.abs(dec - pointingDec) * 3600 > REACH_ARCSEC) {
        continue;
      }
      long columns = Math.round(2 * ROWS * StrictMath.cos(Math.toRadians(dec)));
      for (int column = 0; column < columns; column++) {
        double ra = (column + 0.5) * 360 / columns;
        if (Vector.of(ra, dec).separationArcsec(pointing) <= REACH_ARCSEC) {
          patches.add(new Patch(Seeds.of(skySeed, row * 1000L + column), TangentPlane.at(ra, dec)));
        }
      }
    }
    return patches;
  }

  /**
   * Has the visit measure every source, at a density that gives so many detections off the plane.
   */
  void expose(SimulatedVisit visit, int ordinaryDetections, Consumer<SimulatedDetection> out) {
    SplittableRandom layout = new SplittableRandom(seed);
    double inPlane = StrictMath.exp(-StrictMath.pow(plane.centre().galacticLatitudeDeg() / 6, 4));
    double share = SIDE_ARCSEC * SIDE_ARCSEC / (Camera.SIDE_ARCSEC * Camera.SIDE_ARCSEC);
    double expected = ordinaryDetections * share * SOURCES_PER_DETECTION * (1 + 8 * inPlane);
    int spread = (int) (expected + layout.nextDouble());
    // A cluster holds as many stars again as its patch, half of them in a fiftieth of the area.
    int clustered = layout.nextDouble() < CLUSTER_CHANCE * inPlane ? spread : 0;
    for (int i = 0; i < spread + clustered; i++) {
      long id = Seeds.of(seed, i);
      SourceKind kind = SourceKind.draw(Seeds.uniform(id, 0));
      if (kind.isOneOff()) {
        id = Seeds.of(visit.seed(), id);
      }
      double x = Seeds.uniform(id, 1);
      double y = Seeds.uniform(id, 2);
      if (kind == SourceKind.ASTEROID) {
        double sidesPerDay = (5 + 35 * Seeds.uniform(id, 3)) * 24 / SIDE_ARCSEC;
        x = (x + sidesPerDay * visit.day()) % 1;
      }
      if (i < spread || kind == SourceKind.ASTEROID) {
        visit.measure(id, kind, plane, (x - 0.5) * SIDE_ARCSEC, (y - 0.5) * SIDE_ARCSEC, out);
      } else {
        // Plummer's profile, cut off before it leaves the patch.
        double radius = CLUSTER_CORE_ARCSEC * Math.sqrt(0.97 * x / (1 - 0.97 * x));
        double east = radius * StrictMath.cos(2 * Math.PI * y);
        visit.measure(id, kind, plane, east, radius * StrictMath.sin(2 * Math.PI * y), out);
      }
    }
  }
}
