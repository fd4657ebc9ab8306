package skytile.sky;

import java.util.List;

/**
 * A direction, as a unit vector. All of it uses {@link StrictMath}, so every machine gets the same
 * bits. Distances are compared as squared chords, which keep their precision at tiny angles and
 * know nothing of poles or of RA 0.
 */
public record Vector(double x, double y, double z) {
  private static final double ARCSEC_PER_DEGREE = 3600;
  private static final Vector GALACTIC_POLE = of(192.85947789477606, 27.128252414968028);

  public static Vector of(double raDeg, double decDeg) {
    double ra = Math.toRadians(raDeg);
    double dec = Math.toRadians(decDeg);
    double cosDec = Sines.cos(dec);
    return new Vector(cosDec * Sines.cos(ra), cosDec * Sines.sin(ra), Sines.sin(dec));
  }

  /** The direction of their sum, or any if that has none. */
  public static Vector mean(List<Vector> directions) {
    double x = 0;
    double y = 0;
    double z = 0;
    for (Vector direction : directions) {
      x += direction.x;
      y += direction.y;
      z += direction.z;
    }
    double length = Math.sqrt(x * x + y * y + z * z);
    return length == 0 ? new Vector(1, 0, 0) : new Vector(x / length, y / length, z / length);
  }

  public static double radians(double arcsec) {
    return Math.toRadians(arcsec / ARCSEC_PER_DEGREE);
  }

  /** (2 sin(r/2))²: what {@link #chordSquared(Vector)} gives for directions this far apart. */
  public static double chordSquaredOf(double arcsec) {
    double chord = chordOf(arcsec);
    return chord * chord;
  }

  /** 2 sin(r/2). From half a turn on it is longer than any chord, however that was rounded. */
  public static double chordOf(double arcsec) {
    return arcsec >= Cone.WHOLE_SKY_ARCSEC ? 3 : 2 * Sines.sin(radians(arcsec) / 2);
  }

  /** dx² + dy² + dz², summed in that order. */
  public double chordSquared(Vector other) {
    return chordSquared(other.x, other.y, other.z);
  }

  public double chordSquared(double otherX, double otherY, double otherZ) {
    double dx = x - otherX;
    double dy = y - otherY;
    double dz = z - otherZ;
    return dx * dx + dy * dy + dz * dz;
  }

  /** Summed in the order x, y, z. */
  public double dot(Vector other) {
    return x * other.x + y * other.y + z * other.z;
  }

  /** The direction of the cross product. */
  public Vector normalWith(Vector other) {
    return mean(
        List.of(
            new Vector(
                y * other.z - z * other.y, z * other.x - x * other.z, x * other.y - y * other.x)));
  }

  public double separationArcsec(Vector other) {
    return arcsecOfChordSquared(chordSquared(other));
  }

  public static double arcsecOfChordSquared(double chordSquared) {
    double halfChord = Math.min(1, Math.sqrt(chordSquared) / 2);
    return Math.toDegrees(2 * StrictMath.asin(halfChord)) * ARCSEC_PER_DEGREE;
  }

  public double galacticLatitudeDeg() {
    double sine = dot(GALACTIC_POLE);
    return Math.toDegrees(StrictMath.asin(Math.clamp(sine, -1.0, 1.0)));
  }

  public Position position() {
    return new Position(
        Position.wrapRa(Math.toDegrees(StrictMath.atan2(y, x))),
        Math.toDegrees(StrictMath.atan2(z, Math.sqrt(x * x + y * y))));
  }
}
