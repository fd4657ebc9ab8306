package skytile.survey;

import skytile.sky.Vector;

/** Flat coordinates in arcsec about a point of the sky, which also work at a pole. */
public record TangentPlane(Vector centre, Vector east, Vector north) {
  private static final double RADIANS_PER_ARCSEC = Vector.radians(1);

  public static TangentPlane at(double raDeg, double decDeg) {
    return new TangentPlane(
        Vector.of(raDeg, decDeg), Vector.of(raDeg + 90, 0), Vector.of(raDeg, decDeg + 90));
  }

  public Vector direction(double eastArcsec, double northArcsec) {
    double e = eastArcsec * RADIANS_PER_ARCSEC;
    double n = northArcsec * RADIANS_PER_ARCSEC;
    double scale = 1 / Math.sqrt(1 + e * e + n * n);
    return new Vector(
        (centre.x() + e * east.x() + n * north.x()) * scale,
        (centre.y() + e * east.y() + n * north.y()) * scale,
        (centre.z() + e * east.z() + n * north.z()) * scale);
  }

  double eastArcsec(Vector direction) {
    return dot(direction, east) / dot(direction, centre) / RADIANS_PER_ARCSEC;
  }

  double northArcsec(Vector direction) {
    return dot(direction, north) / dot(direction, centre) / RADIANS_PER_ARCSEC;
  }

  private static double dot(Vector a, Vector b) {
    return a.x() * b.x() + a.y() * b.y() + a.z() * b.z();
  }
}
