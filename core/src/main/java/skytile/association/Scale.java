package skytile.association;

import skytile.sky.Vector;

/**
 * The rule's unit of length, which is half the match radius: an arcsecond by default. Every length
 * of the rule is a number of these, so the rule is the same at any radius.
 */
record Scale(double unitArcsec) {
  static final double RADIUS = 2;

  /** How far a candidate's anchor may be from a detection, and a centroid from its anchor. */
  static final double REACH = 3;

  /** Two detections of one exposure can be twins only if they are nearer than this. */
  static final double TWIN = 0.5;

  static Scale ofRadius(double radiusArcsec) {
    return new Scale(radiusArcsec / RADIUS);
  }

  double unitMicroarcsec() {
    return unitArcsec * 1e6;
  }

  double radians(double length) {
    return Vector.radians(length * unitArcsec);
  }

  double chordSquared(double length) {
    return Vector.chordSquaredOf(length * unitArcsec);
  }

  /** The squared length of a chord between unit vectors. */
  double lengthSquared(double chordSquared) {
    double unitsPerRadian = AnchorPlane.MICROARCSEC_PER_RADIAN / unitMicroarcsec();
    return chordSquared * unitsPerRadian * unitsPerRadian;
  }
}
