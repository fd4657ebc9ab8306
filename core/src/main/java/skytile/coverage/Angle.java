package skytile.coverage;

import skytile.sky.Position;
import skytile.sky.Vector;

/**
 * An angle whose neighbours' sines and cosines are quick to find, by a series. They are right to
 * within rounding, but not to the last bit, so no limit may rest on them.
 */
record Angle(double degrees, double sine, double cosine) {
  /** In radians. The first term that the series leave out is below 10⁻¹⁶ here. */
  private static final double NEAR = 0.1;

  static Angle of(double degrees) {
    double radians = Math.toRadians(degrees);
    return new Angle(degrees, Math.sin(radians), Math.cos(radians));
  }

  /** Of a place that is likely near this ra and dec. */
  static Vector direction(Angle nearRa, Angle nearDec, Position place) {
    Angle ra = nearRa.to(place.raDeg());
    Angle dec = nearDec.to(place.decDeg());
    return new Vector(dec.cosine() * ra.cosine(), dec.cosine() * ra.sine(), dec.sine());
  }

  Angle to(double otherDegrees) {
    double step = Math.toRadians(otherDegrees - degrees);
    double otherSine;
    double otherCosine;
    if (Math.abs(step) <= NEAR) {
      double s = step * step;
      double sin = step * (1 + s * (-1 / 6.0 + s * (1 / 120.0 + s * (-1 / 5040.0 + s / 362_880))));
      double cos = 1 + s * (-1 / 2.0 + s * (1 / 24.0 + s * (-1 / 720.0 + s * (1 / 40_320.0))));
      otherSine = sine * cos + cosine * sin;
      otherCosine = cosine * cos - sine * sin;
    } else {
      otherSine = Math.sin(Math.toRadians(otherDegrees));
      otherCosine = Math.cos(Math.toRadians(otherDegrees));
    }
    return new Angle(otherDegrees, otherSine, otherCosine);
  }
}
