package skytile.verify;

/** A direction, or a shift, in the frame of the sky. */
record Point(double x, double y, double z) {
  static final Point ZERO = new Point(0, 0, 0);

  static Point of(double raDeg, double decDeg) {
    double ra = Math.toRadians(raDeg);
    double dec = Math.toRadians(decDeg);
    double across = StrictMath.cos(dec);
    return new Point(across * StrictMath.cos(ra), across * StrictMath.sin(ra), StrictMath.sin(dec));
  }

  static double chord(double arcsec) {
    return 2 * StrictMath.sin(Math.toRadians(arcsec / 3600) / 2);
  }

  static double chordSquared(double arcsec) {
    return chord(arcsec) * chord(arcsec);
  }

  Point minus(Point other) {
    return new Point(x - other.x, y - other.y, z - other.z);
  }

  Point cross(Point other) {
    return new Point(
        y * other.z - z * other.y, z * other.x - x * other.z, x * other.y - y * other.x);
  }

  Point times(double factor) {
    return new Point(factor * x, factor * y, factor * z);
  }

  double dot(Point other) {
    return x * other.x + y * other.y + z * other.z;
  }

  double chordSquared(Point to) {
    return (x - to.x) * (x - to.x) + (y - to.y) * (y - to.y) + (z - to.z) * (z - to.z);
  }
}
