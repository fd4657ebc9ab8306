package skytile.verify;

import static skytile.verify.ReferenceObject.offset;

import java.util.List;

/**
 * A detection and one of its candidates.
 *
 * @param chordSquared to the object's anchor
 * @param pull what its squared gap is divided by when the nearest candidate is chosen
 */
record Pairing(int row, Point direction, ReferenceObject object, double chordSquared, int pull) {

  /** From the object's centroid to the detection, in units of half the match radius. */
  record Gap(
      ReferenceObject object, double east, double north, double centreEast, double centreNorth) {
    /** From where a steady mover would be by now. */
    double aheadSquared() {
      return (east - centreEast) * (east - centreEast)
          + (north - centreNorth) * (north - centreNorth);
    }

    /** From the anchor to the centroid. */
    double driftSquared() {
      return centreEast * centreEast + centreNorth * centreNorth;
    }

    /** What it gives to a chip's scatter. */
    double misfit() {
      return squared() / widening();
    }

    double squared() {
      return east * east + north * north;
    }

    /** How much the error of the centroid adds to the variance of a detection. */
    double widening() {
      return 1 + 1.0 / object.detections;
    }
  }

  /** The gap under a shift. {@code unit} is half the match radius, in micro-arcseconds. */
  Gap gap(Point shift, double unit) {
    ReferenceObject.Axes axes = object.axes();
    double east = (double) object.eastSum / object.detections / unit;
    double north = (double) object.northSum / object.detections / unit;
    double tether = Math.min(1, 3 / Math.sqrt(east * east + north * north));
    return new Gap(
        object,
        (double) offset(axes.east(), direction, shift) / unit - east * tether,
        (double) offset(axes.north(), direction, shift) / unit - north * tether,
        east * tether,
        north * tether);
  }

  /** The greatest squared chord of one detection's pairings, which must be some. */
  static double farthest(List<Pairing> pairings) {
    return pairings.stream().mapToDouble(Pairing::chordSquared).max().orElseThrow();
  }

  /** The gap of the nearest of one detection's pairings, which must be some, by rising id. */
  static Gap nearest(List<Pairing> pairings, Point shift, double unit) {
    Gap least = pairings.getFirst().gap(shift, unit);
    double leastRemoteness = least.squared() / pairings.getFirst().pull;
    for (Pairing pairing : pairings.subList(1, pairings.size())) {
      Gap gap = pairing.gap(shift, unit);
      if (gap.squared() / pairing.pull < leastRemoteness) {
        least = gap;
        leastRemoteness = gap.squared() / pairing.pull;
      }
    }
    return least;
  }
}
