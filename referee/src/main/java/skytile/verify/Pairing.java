package skytile.verify;

import static skytile.verify.ReferenceObject.offset;

import java.util.List;

/** A detection and one of its candidates. {@code chordSquared} is to the object's anchor. */
record Pairing(int row, Point direction, ReferenceObject object, double chordSquared) {

  /** From the object's centroid to the detection, in units of half the match radius. */
  record Gap(
      ReferenceObject object, double east, double north, double centreEast, double centreNorth) {
    /** From where a steady mover would be by now. */
    double aheadSquared() {
      return (east - centreEast) * (east - centreEast)
          + (north - centreNorth) * (north - centreNorth);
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

  /** The least gap of one detection's pairings, which must be some, and by rising object id. */
  static Gap nearest(List<Pairing> pairings, Point shift, double unit) {
    Gap least = pairings.getFirst().gap(shift, unit);
    for (int i = 1; i < pairings.size(); i++) {
      Gap gap = pairings.get(i).gap(shift, unit);
      if (gap.squared() < least.squared()) {
        least = gap;
      }
    }
    return least;
  }
}
